package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Splitter;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RefusalTest {
  private static final int SMALL_STACK_BYTES = 512 * 1024;

  private final FakeDatabase database = new FakeDatabase(Resources.text("tables.sql"));

  static Stream<String> unsupported() {
    return Resources.lines("refused.txt");
  }

  @ParameterizedTest
  @MethodSource("unsupported")
  void namesTheConstructThatIsNotSupported(String line) {
    int arrow = line.lastIndexOf(" => ");
    SqlException error =
        catchThrowableOfType(SqlException.class, () -> database.bind(line.substring(0, arrow)));

    assertThat(error).as(line).hasMessageContaining(line.substring(arrow + 4));
    assertThat(error.state()).as(line).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  static Stream<IntFunction<String>> growingStatements() {
    return Stream.of(
        n -> "select " + "(".repeat(n) + "1" + ")".repeat(n),
        n -> "select " + "(select ".repeat(n) + "a" + ")".repeat(n) + " from t",
        n -> "(".repeat(n) + "select 1" + ")".repeat(n),
        n -> "select " + "not ".repeat(n) + "ok from item",
        n -> "select " + "- ".repeat(n) + "a from t",
        n -> "select ((select " + "not ".repeat(n) + "true))",
        n -> "select ((select " + "case when true then ".repeat(n) + "1" + " end".repeat(n) + "))",
        n -> "select a" + " + a".repeat(n) + " from t",
        n -> "select a" + "::text::int".repeat(n) + " from t",
        n -> "select " + "case when a > 0 then ".repeat(n) + "1" + " end".repeat(n) + " from t",
        n -> "select ok" + " between true and true".repeat(n) + " from item",
        n ->
            "select "
                + "case ".repeat(n)
                + "a"
                + " when 1 then 1 when 2 then 2 end".repeat(n)
                + " from t",
        n -> "select 1" + " union select 1".repeat(n),
        n -> "select 1" + " except select 1".repeat(n),
        n -> "select 1 from t" + numbered(n, i -> ", t t" + i),
        n -> "select 1 from t" + numbered(n, i -> " join t t" + i) + " on true".repeat(n),
        n -> "select 1 from t" + numbered(n, i -> " left join t t" + i + " using (a)"),
        n -> "select a" + ", (select max(b) from u where u.a < t.a)".repeat(n) + " from t",
        n ->
            "select 1 from t where true"
                + " and a not in (select a from u where b < t.b)".repeat(n),
        n ->
            "select 1 from t where "
                + "a not in (select a from u where b > t.b and ".repeat(n)
                + "true"
                + ")".repeat(n),
        n ->
            "with c0 as (select 1)"
                + numbered(n, i -> ", c%d as (table c%d union all table c%<d)".formatted(i + 1, i))
                + " select 1",
        n ->
            "with c0 as (select 1)"
                + numbered(n, i -> ", c%d as (table c%d)".formatted(i + 1, i))
                + " select 1",
        n ->
            "select * from "
                + "(select a + a as a from ".repeat(n)
                + "t"
                + ") s".repeat(n)
                + " where a > 0");
  }

  @ParameterizedTest
  @MethodSource("growingStatements")
  void aGrowingStatementIsRefusedBeforeItOverflowsASmallStack(IntFunction<String> statement)
      throws Exception {
    FutureTask<SqlState> growing =
        new FutureTask<>(() ->
            catchThrowableOfType(
                    SqlException.class,
                    () -> {
                      for (int n = 1; n < 5000; n += 1 + n / 8) {
                        database.bind(statement.apply(n));
                      }
                    })
                .state());
    Thread.ofPlatform().stackSize(SMALL_STACK_BYTES).start(growing);

    assertThat(growing.get()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    assertThat(stateOf(statement.apply(20_000)))
        .isIn(SqlState.STATEMENT_TOO_COMPLEX, SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void longFlatListsAreAccepted() {
    Statement insert =
        database.statement("insert into v values (0, 0)" + ", (1, 2)".repeat(20_000));

    assertThat(((Rel.Values) ((Statement.Insert) insert).rows()).rows()).hasSize(20_001);
    assertThat(
            database.plan("select 1 from t where a in (0" + numbered(10_000, i -> ", " + i) + ")"))
        .contains("= any(#0, {0,0,1,2,");
    assertThat(database.plan("select 1 from t where a = 0" + numbered(5000, i -> " or b = " + i)))
        .contains("=(#1, 4999)");
  }

  @Test
  void constantsCountAsTheyAreWrittenOut() {
    assertThat(stateOf("select 1" + ", 1e131071".repeat(200)))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(stateOf("select 1" + ", '1e131071'::numeric".repeat(200)))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void hugeTextIsRefused() {
    assertThat(stateOf("select '" + "x".repeat(17 << 20) + "'"))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(stateOf("select 1" + ",1".repeat(300_000)))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void mangledStatementsFailOnlyWithSqlErrors() {
    List<String> statements = Resources.lines("agreeing.sql").toList();
    Random random = new Random(1);
    List<String> words = Splitter.on(' ').splitToList(String.join(" ", statements));
    int bound = 0;
    for (int i = 0; i < 10_000; i++) {
      List<String> mangled =
          new ArrayList<>(Splitter.on(' ').splitToList(statements.get(i % statements.size())));
      mangled.set(random.nextInt(mangled.size()), words.get(random.nextInt(words.size())));
      bound += stateOf(String.join(" ", mangled)) == null ? 1 : 0;
    }
    assertThat(bound).isPositive();
  }

  private SqlState stateOf(String sql) {
    try {
      database.bind(sql);
      return null;
    } catch (SqlException e) {
      return e.state();
    } catch (RuntimeException e) {
      throw new AssertionError(sql, e);
    }
  }

  private static String numbered(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining());
  }
}
