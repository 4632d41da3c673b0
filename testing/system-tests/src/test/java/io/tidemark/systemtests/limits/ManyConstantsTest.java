package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small node survives definitions that hold many constants. */
@Timeout(600)
class ManyConstantsTest extends OneSmallNodeTest {
  @Test
  void theLongestSeriesIsBuiltAndReplaced() throws SQLException {
    String view =
        "CREATE OR REPLACE MATERIALIZED VIEW slots AS SELECT g, %s AS n FROM generate_series(1, 100000) g LEFT JOIN t ON id = g GROUP BY g";
    sql.execute(view.formatted("count(id)"));
    sql.execute("INSERT INTO t VALUES (100000, 7, 'a')");
    assertThat(value("SELECT sum(g + n) FROM slots")).isEqualTo(5_000_050_001L);

    sql.execute(view.formatted("coalesce(sum(v), 0)"));
    assertThat(value("SELECT sum(g + n) FROM slots")).isEqualTo(5_000_050_007L);
  }

  @Test
  void aLongListIsComputedOnceAndSkipsItsFailingRow() throws SQLException {
    String view =
        "CREATE OR REPLACE MATERIALIZED VIEW total WITH (on_error = 'skip') AS SELECT sum(n + length(md5(n::text)) + length(lpad(n::text, 8))) AS n FROM (VALUES %s, (1 / 0)) c (n)";
    sql.execute(view.formatted(list("(%d)", 30_000)));
    assertThat(value("TABLE total")).isEqualTo(15_000L * 29_999 + 40 * 30_000);

    sql.execute(view.formatted(list("(%d)", 100)));
    assertThat(value("TABLE total")).isEqualTo(50 * 99 + 40 * 100);
  }

  @Test
  void aFormulaOfASeriesFailsOnlyItsOwnPairs() throws SQLException {
    sql.execute("INSERT INTO t VALUES (1, 7, 'a')");
    sql.execute(
        "CREATE MATERIALIZED VIEW shares WITH (on_error = 'skip') AS SELECT id, 100 / g AS share FROM t, generate_series(0, 40) g");

    assertThat(value("SELECT count(*) FROM shares")).isEqualTo(40);
  }

  @Test
  void wideFormulasOfASeriesAreNotComputedAhead() throws SQLException {
    sql.execute(
        "CREATE MATERIALIZED VIEW wide AS SELECT id, repeat(g::text, 20000) FROM t, generate_series(1, 4096) g");

    assertThat(value("SELECT count(*) FROM wide")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT %s AS n FROM t, generate_series(1, 4096) g",
        "SELECT n FROM t, (SELECT %s AS n FROM generate_series(1, 4096) g) s",
        "SELECT n FROM t, (SELECT g, %s AS n FROM generate_series(1, 4096) g) s WHERE id = g"
      })
  void aLongFormulaIsNotCopiedForEachRowOfASeries(String query) throws SQLException {
    String branches = list("WHEN g = %1$d THEN %1$d", 3000).replace(',', ' ');
    sql.execute("CREATE MATERIALIZED VIEW m AS " + query.formatted("CASE " + branches + " END"));
    sql.execute("INSERT INTO t VALUES (7, 7, 'a')");

    assertThat(value("SELECT count(*) FROM m WHERE n = 7")).isOne();
  }

  @Test
  void aLongListOfWideFormulasIsRefused() throws SQLException {
    String view = "CREATE MATERIALIZED VIEW wide AS SELECT max(md5(s)) FROM (VALUES %s) c (s)";

    assertThatThrownBy(() -> sql.execute(view.formatted(list("(repeat('%04d', 250000))", 2000))))
        .hasMessageContaining("compute long values");

    sql.execute(view.formatted(list("(repeat('%04d', 250000))", 500)));
    assertThat(value("SELECT length(max) FROM wide")).isEqualTo(32);
  }

  @Test
  void listsThatTheHeapHasNoRoomForAreRefused() throws SQLException {
    String view =
        "CREATE OR REPLACE MATERIALIZED VIEW v%d AS SELECT count(*) FROM t WHERE s IN (%s)";
    String ids = list("'%0500d'", 3000);
    sql.execute(view.formatted(0, "'a'"));

    assertThatThrownBy(
            () -> {
              for (int n = 1; n <= 100; n++) {
                sql.execute(view.formatted(n, ids));
              }
            })
        .hasMessageContaining("too many views");
    assertThatThrownBy(() -> sql.execute(view.formatted(0, ids)))
        .hasMessageContaining("too many views");

    sql.execute("INSERT INTO t VALUES (1, 7, 'a')");
    assertThat(value("TABLE v0")).isEqualTo(1);
  }

  private long value(String query) throws SQLException {
    try (ResultSet rows = sql.executeQuery(query)) {
      assertThat(rows.next()).isTrue();
      return rows.getLong(1);
    }
  }

  private static String list(String form, int count) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(Collectors.joining(","));
  }
}
