package io.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Values of each type pass through keys, state and retractions, and come out spelled as PostgreSQL
 * spells them. No two of a type's values are equal, so each view has one right answer.
 */
@SharedCluster
class TypedViewsTest {
  private static final int STEPS = 12;
  private static final String ORDERED =
      """
      select x, count(*) as n, count(distinct y) as kinds from t group by x
      select l.x, r.y from t l full join t r on l.x = r.y where l.x is null or l.y < r.x
      select * from (select x, y, rank() over (partition by x order by y desc) as r from t) s where r < 3
      select x, y, grouping(x, y), count(*) as n, count(distinct y) as kinds from t group by cube (x, y)
      (select x from t except select y from t) union all (select x from t order by x limit 2)
      """;
  private static final String COLLECTED =
      """
      select x, array_agg(y order by y desc) as every, array_agg(distinct y) as kinds, (array_agg(y order by y nulls first))[1] as first from t group by rollup (x)
      select percentile_disc('{0, 0.3, 0.5, null, 1}'::float8[]) within group (order by y) as up, percentile_disc(0.25) within group (order by x desc) filter (where y is not null) as down from t
      """;
  private static final String EXTREMES =
      "select x, min(y) as least, max(y) as most from t group by x\n";
  private static final String SUMS =
      "select x, sum(y) as total, avg(y) as mean, sum(distinct y) as once from t group by x\n";

  private static Servers servers;

  @BeforeAll
  static void start(LocalCluster shared) throws IOException {
    servers = Servers.beside(shared);
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          boolean       | order    | t;f
          uuid          | order    | 00000000-0000-0000-0000-000000000000;ffffffff-0000-0000-0000-000000000001;7fffffff-0000-0000-0000-000000000000
          jsonb         | order    | null;[];{};"a";2;-1.5;true;[1, "x"];{"b": {"c": []}};{"aa": 1};"\\n"
          bytea         | order    | \\x;\\x00;\\x0000;\\xff;\\x00ff
          text          | extremes | ;a;a b;B;é;😀;～;a text that is longer than sixteen bytes
          date          | extremes | 0044-03-15 BC;1969-12-31;1970-01-01;20000-01-01;infinity;-infinity
          time          | extremes | 00:00;00:00:00.000001;12:30;23:59:59.999999;24:00
          timestamptz   | extremes | 1969-12-31 23:59:59.999999Z;1970-01-01 00:00Z;2030-01-01 01:00+02;infinity;-infinity
          interval      | extremes | 1 mon;25:00:00;-1 day;1 day -00:00:01;45 days
          integer[]     | extremes | {};{1};{1,NULL};{1,2};{-1,5}
          bigint        | sums     | -9223372036854775808;9223372036854775807;0;-1;9223372036854775806
          numeric       | sums     | 0.00;1.50;-2;100;0.0000000000000000000001;123456789012345678901234567890.1
          numeric       | sums     | 1.5;NaN;Infinity;-Infinity;-123456789012345678901234567890
          numeric(30,4) | sums     | 0;1.5;-99999999999999999999999999.9999;99999999999999.9999
          float8        | sums     | 0.25;-1.5;1024;Infinity;-Infinity;NaN
          real          | sums     | 0.25;-1.5;1024;Infinity;NaN
          """)
  void viewsKeepValuesExactly(String type, String aggregates, String values) throws SQLException {
    List<String> views =
        (ORDERED
                + (type.endsWith("[]") ? "" : COLLECTED)
                + (aggregates.equals("order") ? "" : EXTREMES)
                + (aggregates.equals("sums") ? SUMS : ""))
            .lines()
            .toList();
    List<String> literals =
        Stream.concat(
                Stream.of(values.split(";", -1)).map(value -> "'" + value + "'"), Stream.of("null"))
            .toList();
    Random random = new Random(1);
    Supplier<String> value = () -> literals.get(random.nextInt(literals.size()));
    try (Connection oracle = servers.postgres().connect();
        Connection gateway = servers.cluster().connect(0)) {
      Consumer<String> agree =
          sql ->
              assertThat(Answer.of(gateway, sql).sorted())
                  .as(sql)
                  .isEqualTo(Answer.of(oracle, sql).sorted());
      agree.accept("drop table if exists t cascade");
      agree.accept("create table t (x %1$s, y %1$s)".formatted(type));
      for (int i = 0; i < views.size(); i++) {
        assertThat(
                Answer.of(gateway, "create materialized view v%d as %s".formatted(i, views.get(i))))
            .isInstanceOf(Answer.Rows.class);
      }
      for (int step = 0; step < STEPS; step++) {
        agree.accept(
            step % 3 == 2
                ? "delete from t where y is not distinct from " + value.get()
                : Stream.generate(() -> "(" + value.get() + ", " + value.get() + ")")
                    .limit(3)
                    .collect(Collectors.joining(", ", "insert into t values ", "")));
        for (int i = 0; i < views.size(); i++) {
          agree.accept(views.get(i));
          assertThat(Answer.of(gateway, "select * from v" + i).sorted())
              .as("the view of %s", views.get(i))
              .isEqualTo(Answer.of(oracle, views.get(i)).sorted());
        }
      }
    }
  }
}
