package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query may be interrupted wherever a function looks at its limit, and loses nothing by that. */
class InterruptedQueriesTest {
  private static final String ONE = "length($1::text)";

  /** Their formulas are computed when they are read. */
  private static final String VIEWS =
      """
      CREATE MATERIALIZED VIEW totals AS SELECT a, b, sum(c) % 7 + 1 AS c FROM keyed GROUP BY a, b HAVING sum(c) + 1 > 1;
      CREATE MATERIALIZED VIEW sizes AS SELECT a, count(*) * 2 AS n FROM keyed GROUP BY a;
      CREATE MATERIALIZED VIEW leaders AS SELECT a, b + 1 AS b FROM (SELECT * FROM keyed ORDER BY b, a LIMIT 9) top;
      """;

  private final Client client = new Client(Database.onHeap(3).create(RandomSql.SCHEMA + VIEWS));

  @Test
  void randomQueriesGiveTheSameRows() {
    RandomSql sql = new RandomSql(1);
    client.write("INSERT INTO keyed SELECT g % 6, g / 6, g % 5, 'a' FROM generate_series(0, 35) g");
    client.write("INSERT INTO bag SELECT g % 5, g % 4, g % 3, 'b' FROM generate_series(0, 35) g");
    for (int i = 0; i < 150; i++) {
      assertResumes(sql.query());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a FROM keyed WHERE a = ONE AND b = 2 UNION ALL SELECT a + 1 FROM keyed WHERE a = ONE + 1",
        "SELECT x.a, y.c FROM bag x JOIN keyed y ON y.a = x.a AND y.b = ONE AND y.c + x.b > 1",
        "SELECT x.a, y.a FROM bag x FULL JOIN bag y ON x.a = y.b AND x.c + y.c > ONE",
        "SELECT a FROM bag x WHERE NOT EXISTS (SELECT FROM bag y WHERE y.a > x.a + ONE)",
        "SELECT a, lag(b, ONE) OVER (ORDER BY a, b) FROM keyed ORDER BY a, b LIMIT ONE + 4",
        "SELECT a FROM by_a WHERE a BETWEEN ONE AND ONE + 2",
        "SELECT a FROM keyed WHERE a > ONE ORDER BY a DESC, b DESC LIMIT ONE + 8",
        "SELECT a, percentile_cont(0.5) WITHIN GROUP (ORDER BY b * INTERVAL '1 s') FROM keyed WHERE a >= ONE GROUP BY a",
        "SELECT count(*), sum(c) FROM totals WHERE c > ONE",
        "SELECT c FROM totals WHERE a = ONE AND b = 2",
        "SELECT c FROM totals WHERE a IN (ONE, 2)",
        "SELECT b, c FROM totals WHERE a = ONE ORDER BY b LIMIT 4",
        "SELECT a, n FROM sizes WHERE a >= ONE ORDER BY a LIMIT 4",
        "SELECT x.a, n FROM bag x JOIN sizes y ON y.a = x.a WHERE x.b = ONE",
        "SELECT a, b FROM leaders WHERE a >= ONE",
        "VALUES (ONE), (ONE + 1), (ONE + 2)"
      })
  void soDoThoseThatComputeTheirKeysAndLimits(String sql) {
    client.write("INSERT INTO keyed SELECT g % 6, g / 6, g % 5, 'a' FROM generate_series(0, 35) g");
    client.write("INSERT INTO bag SELECT g % 5, g % 4, g % 3, 'b' FROM generate_series(0, 35) g");
    assertResumes(sql.replace("ONE", ONE), "x");
    client.access.cache = null;
    assertResumes(sql.replace("ONE", ONE), "x");
  }

  @Test
  void aPageOfCostlyRowsEndsEarly() {
    client.write("INSERT INTO bag SELECT g, 1, 1, 'b' FROM generate_series(1, 2000) g");
    client.access.cache = null;
    // The work between two checks takes 10 ms.
    client.access.timer = time -> after(time.dividedBy(Duration.ofMillis(10)));

    assertThat(client.query("SELECT count(*), sum(a) FROM bag WHERE sqrt(a::numeric) > 10"))
        .containsExactly("1900|1995950");
    assertThat(client.access.bulkRequests).isGreaterThan(10);
    // Its result depends on where pages end.
    assertThat(
            Client.failureOf(
                () -> client.query("SELECT array_agg(a) FROM bag WHERE sqrt(a::numeric) > 10")))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  private static WorkLimit after(long checks) {
    AtomicInteger count = new AtomicInteger();
    return () -> count.incrementAndGet() > checks;
  }

  private void assertResumes(String sql, String... parameters) {
    Client.Prepared prepared = client.prepare(sql);
    List<SqlType> types = ((Statement.Query) prepared.bound().statement()).plan().types();
    List<String> expected = client.query(prepared, parameters);
    AtomicInteger checks = new AtomicInteger(1);
    for (int i = 0; i < Math.min(40, checks.get()); i++) {
      int interrupted = i;
      checks.set(0);
      // Otherwise the first result would be shared.
      client.access.cache = client.access.cache == null ? null : new ReadCache(1 << 20);
      WorkLimit once = () -> checks.getAndIncrement() == interrupted;
      List<String> rows = new ArrayList<>();
      try (Cursor cursor = once.over(() -> client.open(prepared, parameters))) {
        for (Step step = next(cursor, once);
            !(step instanceof Step.Done);
            step = next(cursor, once)) {
          if (step instanceof Step.Wait(CompletableFuture<?> ready)) {
            client.access.deliverUntil(ready);
          } else if (step instanceof Step.Rows(Batch batch)) {
            for (int row = 0; row < batch.size(); row++) {
              rows.add(Client.format(types, batch, row));
            }
          }
        }
      }
      assertThat(rows).as("check %d of %s", i, sql).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static Step next(Cursor cursor, WorkLimit limit) {
    try {
      return limit.over(cursor::next);
    } catch (WorkLimit.Reached _) {
      return cursor.next();
    }
  }
}
