package io.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Views' percentiles and collections equal PostgreSQL's while their groups grow and shrink. */
class SortedAggregatesTest {
  private static final List<String> VIEWS =
      """
      select k, percentile_cont('{0, 0.1, 0.5, 0.95, 1}'::float8[]) within group (order by v) from t group by rollup (k)
      select k, percentile_disc(0.9) within group (order by v desc), percentile_cont(0.3) within group (order by v * interval '1 hour' desc) from t group by k
      select k, string_agg(v::text, ' ' order by w, v) filter (where w > 1), array_agg(distinct w order by w desc) from t group by k
      select k, sum(6 / coalesce(w, 0)) filter (where coalesce(w, 1) <> 0), percentile_disc(0.5) within group (order by coalesce(v, -1)) from t group by cube (k)
      select k, jsonb_agg(v order by v), jsonb_object_agg(w, v order by v) from t group by k
      select k, array_agg(v) from (select * from t order by w desc, v) s group by k
      select k, array(select v from t where k = o.k and w = 0 order by v desc) from (select distinct k from t) o
      select unnest(a) as v, unnest(b) as w from (select array_agg(v) a, array_agg(w) b from t group by k) s
      """
          .lines()
          .toList();

  private static Servers servers;
  private static Connection oracle;
  private static Connection gateway;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException, SQLException {
    servers = Servers.start(dir);
    oracle = servers.postgres().connect();
    gateway = servers.cluster().connect(0);
  }

  @AfterAll
  static void stop() throws SQLException {
    oracle.close();
    gateway.close();
    servers.close();
  }

  @BeforeEach
  void createTable() {
    change("drop table if exists t cascade");
    change("create table t (k int, v int, w int)");
  }

  @Test
  void randomWritesAndARestart() throws SQLException {
    for (int i = 0; i < VIEWS.size(); i++) {
      create("v" + i, VIEWS.get(i));
    }
    Random random = new Random(7);
    for (int step = 1; step <= 40; step++) {
      // Values lie in a band that moves, so that percentiles have far to go in both directions.
      int low = random.nextInt(-300, 300);
      int high = low + 1 + random.nextInt(150);
      change(
          switch (step % 20 == 0 ? -1 : random.nextInt(4)) {
            case -1 -> "delete from t";
            case 0 -> "delete from t where v between %d and %d".formatted(low - 100, high);
            case 1 -> "update t set v = %d - v where w = %d".formatted(low, step % 5);
            default ->
                Stream.generate(() ->
                        "(%d, nullif(%d, %d), %d)"
                            .formatted(
                                random.nextInt(3),
                                random.nextInt(low, high),
                                low,
                                random.nextInt(5)))
                    .limit(1 << random.nextInt(9))
                    .collect(Collectors.joining(", ", "insert into t values ", ""));
          });
      if (step == 12) {
        gateway.close();
        servers.cluster().restart();
        gateway = servers.cluster().connect(0);
      }
      for (int i = 0; i < VIEWS.size(); i++) {
        assertExact("v" + i, VIEWS.get(i));
      }
    }
  }

  @Test
  void anArrayThatIsTooLongFailsOnlyUntilItShrinksAndItsFirstElementNever() {
    String all = "select k, array_agg(v order by v) from t group by k";
    String first = "select k, (array_agg(v order by v desc))[1] from t group by k";
    create("every", all);
    create("latest", first);
    change("insert into t select 1, v from generate_series(1, 100000) v");

    assertThat(Answer.of(gateway, "table every").toString()).contains("54000");
    assertExact("latest", first);
    change("delete from t where v > 20000");
    assertExact("every", all);
    assertExact("latest", first);
  }

  private static void create(String view, String query) {
    assertThat(Answer.of(gateway, "create materialized view " + view + " as " + query))
        .isInstanceOf(Answer.Rows.class);
  }

  private static void change(String sql) {
    assertThat(Answer.of(gateway, sql))
        .isInstanceOf(Answer.Rows.class)
        .isEqualTo(Answer.of(oracle, sql));
  }

  private static void assertExact(String view, String query) {
    assertThat(Answer.of(gateway, "table " + view).sorted())
        .as(query)
        .isEqualTo(Answer.of(oracle, query).sorted())
        .isEqualTo(Answer.of(gateway, query).sorted());
  }
}
