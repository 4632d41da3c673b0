package io.tidemark.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A long OR of keys gives what its alternatives give one by one, in far less memory. */
class KeyListsTest {
  private final Random random = new Random(1);

  private static Expr call(String function, Expr... arguments) {
    return Functions.call(function, List.of(arguments));
  }

  private static Expr column(int index) {
    return new Expr.ColumnRef(index, SqlType.BIGINT);
  }

  private static Expr number(Integer value) {
    return new Expr.Literal(value == null ? null : value.toString(), SqlType.INTEGER);
  }

  private Integer draw(int bound, int nullOneIn) {
    return random.nextInt(nullOneIn) == 0 ? null : random.nextInt(bound);
  }

  private Batch rows(int count, int bound) {
    Vector[] columns = new Vector[3];
    for (int i = 0; i < columns.length; i++) {
      LongVector column = new LongVector();
      for (int row = 0; row < count; row++) {
        Optional.ofNullable(draw(bound, 8)).ifPresentOrElse(column::add, column::addNull);
      }
      columns[i] = column;
    }
    return new Batch(columns, count);
  }

  private static List<String> outcomes(Expr condition, Batch rows) {
    Evaluator evaluator = Evaluator.tolerant(List.of(condition));
    LongVector truths = (LongVector) evaluator.evaluate(rows).column(0);
    return IntStream.range(0, rows.size())
        .mapToObj(row ->
            evaluator.failures().failed(row)
                ? "fails"
                : truths.isNull(row) ? "null" : Long.toString(truths.values[row]))
        .toList();
  }

  @Test
  void nullsAndFailuresAreThoseOfTheAlternatives() {
    List<Expr> fields = List.of(column(0), column(1), call("/", number(6), column(2)));
    for (int trial = 0; trial < 200; trial++) {
      int bound = random.nextInt(2, 12);
      int nullOneIn = random.nextBoolean() ? 10 : 1000;
      List<Expr> used = fields.subList(random.nextInt(2), 3);
      List<Expr> alternatives = new ArrayList<>();
      for (int i = 0; i < 80; i++) {
        alternatives.add(
            random.nextInt(100) == 0
                ? call(">", column(0), number(9))
                : Functions.call(
                    "and",
                    used.stream()
                        .map(field -> call("=", field, number(draw(bound, nullOneIn))))
                        .toList()));
      }
      Expr oneByOne = alternatives.stream().reduce((a, b) -> call("or", a, b)).orElseThrow();
      Batch rows = rows(300, bound);

      assertThat(outcomes(Functions.call("or", alternatives), rows))
          .isEqualTo(outcomes(oneByOne, rows));
    }
  }

  private static Expr keys(int count, String operator) {
    return Functions.call(
        "or",
        IntStream.range(0, count)
            .mapToObj(i ->
                call("and", call("=", column(0), number(i)), call(operator, column(1), number(i))))
            .toList());
  }

  private long chargeFor(Expr condition, int rows) {
    AtomicLong charged = new AtomicLong();
    var _ = Evaluator.charging(List.of(condition), charged::addAndGet).evaluate(rows(rows, 1000));
    return charged.get();
  }

  @Test
  void manyKeysHoldNoVectorEach() {
    assertThat(chargeFor(keys(25_000, "="), 1024)).isLessThan(1 << 20);
  }

  @Test
  void stepsArePaidForThoughFewRowsReachThem() {
    assertThat(chargeFor(keys(5000, ">="), 0)).isGreaterThan(5 << 20);
    assertThatThrownBy(() -> Evaluator.strict(List.of(keys(150_000, ">="))))
        .hasMessageContaining("once they are compiled");
  }
}
