package io.tidemark.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each of these rows took seconds, or megabytes, before it had a limit. */
@Timeout(60)
@Tag("slow")
class RowLimitsTest {
  private static final String HUGE = "a".repeat(500_000);
  private static final SqlType PRICE = SqlType.numeric(12, 2);

  static Stream<Row> costly() {
    return Stream.of(
        call("repeat", "*", 15_000_000),
        call("repeat", "*", 9000),
        call("lpad", "1", 15_000_000),
        call("rpad", "1", 15_000_000, "ab"),
        call("replace", "a".repeat(3000), "a", "b".repeat(3000)),
        call("regexp_replace", "a".repeat(3000), "a", "b".repeat(3000), "g"),
        call("regexp_replace", HUGE, ".*", "\\&".repeat(5000)),
        call("regexp_replace", HUGE, "", "\\1".repeat(100_000), "g"),
        call("regexp_replace", HUGE, "a*b|a", "", "g"),
        call("like", HUGE, "%" + "a".repeat(200_000) + "b"),
        call("ilike", HUGE, "%" + "_".repeat(200_000) + "b%"),
        call("~", HUGE, "a?".repeat(2000) + "b"),
        call("btrim", HUGE, "b".repeat(200_000) + "a"),
        call("round", BigDecimal.ONE, 16_000),
        call("power", BigDecimal.valueOf(9), BigDecimal.valueOf(131_000)),
        call("*", new BigDecimal("9e60000"), new BigDecimal("9e60000")),
        call("sqrt", new BigDecimal("9e131000")),
        cast("9e131000", SqlType.NUMERIC),
        cast("1e-16000", SqlType.NUMERIC),
        cast("{1,9e131000}", SqlType.arrayOf(SqlType.NUMERIC)));
  }

  @ParameterizedTest
  @MethodSource("costly")
  void aRowThatCostsTooMuchFailsAloneAndAmongOthers(Row row) {
    Evaluator view = Evaluator.tolerant(List.of(row.expression));
    for (int copies : new int[] {1, 3}) {
      view.evaluate(row.times(copies));
      assertThat(view.failures().byRow().values())
          .hasSize(copies)
          .allMatch(error -> error.state() == SqlState.PROGRAM_LIMIT_EXCEEDED);
    }
  }

  @Test
  void aRowMayCostAsMuchAsItsSizeSuggests() {
    assertThat(inView(call("repeat", "*", 8000))).hasSize(8000);
    assertThat(inView(call("replace", HUGE, "a", "bcd"))).hasSize(3 * HUGE.length());
    assertThat(inView(call("regexp_replace", HUGE, "a{5}", "b", "g"))).hasSize(HUGE.length() / 5);
    assertThat(inView(call("like", HUGE + "b", "%" + "a".repeat(50) + "b"))).isEqualTo("t");
    assertThat(inView(call("~*", HUGE + "Junk7", "(spam|junk)[0-9]+"))).isEqualTo("t");
    assertThat(inView(call("strpos", HUGE + "b", "a".repeat(200_000) + "b"))).isEqualTo("300001");
    assertThat(inView(call("strpos", HUGE, "a".repeat(200_000) + "b"))).isEqualTo("0");
    assertThat(inView(call("translate", HUGE, "b".repeat(200_000) + "a", "c"))).isEmpty();
    assertThat(inView(call("power", new BigDecimal("1.000137"), BigDecimal.valueOf(365))))
        .startsWith("1.0512");
    assertThat(inView(call("round", BigDecimal.valueOf(51), -131_000))).isEqualTo("0");
    assertThat(inView(call("round", BigDecimal.valueOf(51), -2))).isEqualTo("100");
    assertThat(inView(cast("1e308", SqlType.NUMERIC))).hasSize(309);
    assertThat(inView(cast("1e-16000", PRICE))).isEqualTo("0.00");
    assertThat(inView(cast("5e-3", PRICE))).isEqualTo("0.01");
  }

  @Test
  void aQueryMaySpendMore() {
    Row row = call("repeat", "*", 15_000_000);
    Batch result = Evaluator.strict(List.of(row.expression)).evaluate(row.times(1));
    assertThat(TextFormat.format(SqlType.TEXT, result.column(0), 0)).hasSize(15_000_000);
  }

  @Test
  void whatCannotBeRightIsRefusedBeforeItIsWrittenOut() {
    assertThat(statesOf(cast("9e131000", PRICE), 50_000))
        .containsOnly(SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    assertThat(statesOf(cast("1." + "1".repeat(900_000) + " s", SqlType.INTERVAL), 20))
        .containsOnly(SqlState.INVALID_DATETIME_FORMAT);
    assertThat(statesOf(call("~", "a", "(" + "a".repeat(4000) + "){1000}"), 20))
        .containsOnly(SqlState.INVALID_REGULAR_EXPRESSION);
  }

  private static List<SqlState> statesOf(Row row, int copies) {
    Evaluator view = Evaluator.tolerant(List.of(row.expression));
    view.evaluate(row.times(copies));
    return view.failures().byRow().values().stream().map(SqlException::state).toList();
  }

  private static @Nullable String inView(Row row) {
    Evaluator view = Evaluator.tolerant(List.of(row.expression));
    Batch result = view.evaluate(row.times(1));
    assertThat(view.failures().byRow()).isEmpty();
    return TextFormat.format(row.expression.type(), result.column(0), 0);
  }

  /** An expression, and one value for each column that it reads. */
  record Row(Expr expression, List<Object> values) {
    Batch times(int copies) {
      Vector[] columns = Batch.vectorsOf(values.stream().map(RowLimitsTest::typeOf).toList());
      for (int i = 0; i < copies * columns.length; i++) {
        Object value = values.get(i % columns.length);
        TextFormat.parse(typeOf(value), value.toString(), columns[i % columns.length]);
      }
      return new Batch(columns, copies);
    }

    @Override
    public String toString() {
      return expression.toString();
    }
  }

  private static Row call(String function, Object... values) {
    List<Expr> columns =
        IntStream.range(0, values.length)
            .<Expr>mapToObj(i -> new Expr.ColumnRef(i, typeOf(values[i])))
            .toList();
    return new Row(Functions.call(function, columns), List.of(values));
  }

  private static Row cast(String text, SqlType type) {
    return new Row(new Expr.Cast(new Expr.ColumnRef(0, SqlType.TEXT), type), List.of(text));
  }

  private static SqlType typeOf(Object value) {
    return value instanceof String
        ? SqlType.TEXT
        : value instanceof Integer ? SqlType.INTEGER : SqlType.NUMERIC;
  }
}
