package io.tidemark.expression;

import static io.tidemark.types.SqlType.BIGINT;
import static io.tidemark.types.SqlType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EvaluatorTest {
  private static final Expr X = new Expr.ColumnRef(0, BIGINT);
  private static final Expr Y = new Expr.ColumnRef(1, BIGINT);
  private static final Expr PARAMETER = new Expr.Parameter(0, BIGINT);

  @Test
  void aStrictEvaluatorThrowsAndATolerantOneGoesOn() {
    List<Expr> quotient = List.of(call("/", number(6L), X));
    Batch input = column(BIGINT, "2", "0", null, "3");
    Evaluator tolerant = Evaluator.tolerant(quotient);

    assertThatThrownBy(() -> Evaluator.strict(quotient).evaluate(input))
        .hasMessage("division by zero");
    assertThat(texts(BIGINT, tolerant.evaluate(input))).containsExactly("3", null, null, "2");
    assertThat(tolerant.failures().byRow()).containsOnlyKeys(1);
  }

  @Test
  void aGuardKeepsRowsFromAFailingOperand() {
    Condition condition =
        Condition.strict(
            call(
                "and", call("<>", X, number(0L)), call(">", call("/", number(6L), X), number(2L))));

    assertThat(condition.select(column(BIGINT, "0", "1", null, "3", "2"))).isEqualTo(2);
    assertThat(condition.rows()).startsWith(1, 4);
  }

  @Test
  void aTextParameterChangesWithEachBinding() {
    Evaluator evaluator =
        Evaluator.strict(
            List.of(call("coalesce", new Expr.ColumnRef(0, TEXT), new Expr.Parameter(0, TEXT))));
    for (String value : new String[] {"first", null, "a much longer one"}) {
      evaluator.bind(new Vector[] {TextFormat.parse(TEXT, value)});
      assertThat(texts(TEXT, evaluator.evaluate(column(TEXT, (String) null))))
          .containsExactly(value);
      assertThat(texts(TEXT, evaluator.evaluate(column(TEXT, null, "own", null))))
          .containsExactly(value, "own", value);
    }
  }

  @Test
  void aLongListIsSearchedAlikeBeforeAndAfterItIsSorted() {
    Expr[] arguments =
        Stream.concat(
                Stream.of(X, number(null)),
                LongStream.range(0, 50).mapToObj(i -> number(98 - 2 * i)))
            .toArray(Expr[]::new);
    Batch input =
        column(BIGINT, IntStream.range(0, 100).mapToObj(Integer::toString).toArray(String[]::new));

    assertThat(
            texts(
                SqlType.BOOLEAN, Evaluator.strict(List.of(call("in", arguments))).evaluate(input)))
        .isEqualTo(IntStream.range(0, 100).mapToObj(i -> i % 2 == 0 ? "t" : null).toList());
  }

  @Test
  void randomExpressionsAgreeWithAnInterpreterOfSingleRows() {
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      List<Expr> shared =
          new ArrayList<>(List.of(X, Y, X, Y, PARAMETER, number(0L), number(2L), number(null)));
      List<Expr> expressions =
          List.of(randomNumber(random, 4, shared), randomTest(random, 3, shared));
      Evaluator evaluator = Evaluator.tolerant(expressions);
      for (int run = 0; run < 5; run++) {
        int size = random.nextInt(40);
        Vector[] columns = {
          randomColumn(random, size), randomColumn(random, size), randomColumn(random, 1)
        };
        int[] rows = IntStream.range(0, size).filter(_ -> random.nextInt(4) > 0).toArray();
        evaluator.bind(new Vector[] {columns[2]});
        Batch output = evaluator.evaluate(new Batch(columns, size), rows, rows.length);
        for (int row : rows) {
          Long[] values = {
            valueAt(columns[0], row), valueAt(columns[1], row), valueAt(columns[2], 0)
          };
          List<Long> actual =
              evaluator.failures().failed(row)
                  ? null
                  : Arrays.asList(valueAt(output.column(0), row), valueAt(output.column(1), row));
          assertThat(actual).as("seed %d", seed).isEqualTo(interpretOrNull(expressions, values));
        }
      }
    }
  }

  private static Expr randomNumber(Random random, int depth, List<Expr> shared) {
    if (depth <= 0 || random.nextInt(4) == 0) {
      return shared.get(random.nextInt(shared.size()));
    }
    Expr a = randomNumber(random, depth - 1, shared);
    Expr b = randomNumber(random, depth - 1, shared);
    shared.add(
        random.nextInt(3) == 0
            ? new Expr.Case(
                List.of(
                    randomTest(random, depth - 2, shared), randomTest(random, depth - 2, shared)),
                List.of(a, b),
                randomNumber(random, 0, shared),
                BIGINT)
            : call(List.of("+", "/", "coalesce").get(random.nextInt(3)), a, b));
    return shared.getLast();
  }

  private static Expr randomTest(Random random, int depth, List<Expr> shared) {
    return depth <= 0
        ? call("<", randomNumber(random, 0, shared), randomNumber(random, 0, shared))
        : call(
            random.nextBoolean() ? "and" : "or",
            randomTest(random, depth - 1, shared),
            randomTest(random, depth - 2, shared));
  }

  private static List<Long> interpretOrNull(List<Expr> expressions, Long[] row) {
    try {
      return expressions.stream().map(expression -> interpret(expression, row)).toList();
    } catch (ArithmeticException divisionByZero) {
      return null;
    }
  }

  private static Long interpret(Expr expression, Long[] row) {
    return switch (expression) {
      case Expr.ColumnRef column -> row[column.index()];
      case Expr.Parameter _ -> row[2];
      case Expr.Literal literal -> literal.text() == null ? null : Long.valueOf(literal.text());
      case Expr.Cast cast -> interpret(cast.operand(), row);
      case Expr.Case choice ->
          interpret(
              IntStream.range(0, 2)
                  .filter(i -> Objects.equals(interpret(choice.conditions().get(i), row), 1L))
                  .mapToObj(choice.results()::get)
                  .findFirst()
                  .orElse(choice.otherwise()),
              row);
      case Expr.Call call -> interpretCall(call, row);
    };
  }

  private static Long interpretCall(Expr.Call call, Long[] row) {
    Long deciding = Map.of("and", 0L, "or", 1L).get(call.function());
    Long a = interpret(call.arguments().get(0), row);
    if (a != null && (a.equals(deciding) || call.function().equals("coalesce"))) {
      return a;
    }
    Long b = interpret(call.arguments().get(1), row);
    if (call.function().equals("coalesce") || (b != null && b.equals(deciding))) {
      return b;
    }
    if (a == null || b == null) {
      return null;
    }
    return switch (call.function()) {
      case "+" -> a + b;
      case "/" -> a / b;
      case "<" -> a < b ? 1L : 0L;
      default -> a;
    };
  }

  private static Vector randomColumn(Random random, int size) {
    boolean nullable = random.nextBoolean();
    return column(
            BIGINT,
            random
                .ints(size, -2, 5)
                .mapToObj(i -> (nullable && i == 4) ? null : "" + i)
                .toArray(String[]::new))
        .column(0);
  }

  private static Long valueAt(Vector vector, int row) {
    return vector.isNull(row) ? null : ((LongVector) vector).values[row];
  }

  private static Expr call(String name, Expr... arguments) {
    return Functions.call(name, List.of(arguments));
  }

  private static Expr number(Long value) {
    return new Expr.Literal(Objects.toString(value, null), BIGINT);
  }

  private static Batch column(SqlType type, String... values) {
    Vector vector = Vector.of(type);
    Arrays.stream(values).forEach(value -> TextFormat.parse(type, value, vector));
    return new Batch(new Vector[] {vector}, values.length);
  }

  private static List<String> texts(SqlType type, Batch batch) {
    return IntStream.range(0, batch.size())
        .mapToObj(row -> TextFormat.format(type, batch.column(0), row))
        .toList();
  }
}
