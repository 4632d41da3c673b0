package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.query.spill.SpillDisk;
import io.tidemark.runtime.Disk;
import io.tidemark.types.SqlState;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries give the same rows whether or not they spill, and leave nothing behind. */
class SpillingTest {
  private static final int PART_BYTES = 16 << 10;
  private static final String SORT = "SELECT * FROM sales ORDER BY price, id";

  private static final Database DATABASE =
      Database.onHeap(4)
          .create(
              """
              CREATE TABLE t (id int PRIMARY KEY, buyer int, hot int, price numeric, note text, f float8, span interval);
              CREATE MATERIALIZED VIEW sales AS SELECT id, max(buyer) AS buyer, max(hot) AS hot, max(price) AS price,
                max(note) AS note, max(f) AS f, max(span) AS span FROM t GROUP BY id;
              CREATE MATERIALIZED VIEW repeated AS SELECT buyer FROM sales;
              """);

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final Client client = new Client(DATABASE);
  private final SpillDisk files = new SpillDisk(disk.root());

  SpillingTest() {
    client.memory = new QueryMemory(1 << 20, 16 << 20);
    client.spillTo(files, PART_BYTES);
  }

  @BeforeAll
  static void fill() {
    new Client(DATABASE)
        .write(
            """
            INSERT INTO t SELECT i, nullif(i * 7919 % 25013, 7), CASE WHEN i % 3 > 0 THEN 1 ELSE nullif(i % 999, 3) END,
              CASE WHEN i % 5000 = 0 THEN 1e30 ELSE round(i * 31 % 2003 / 4.0 - 99, i % 3) END,
              nullif(repeat('n', i % 13) || i % 9001, '13'), i % 701 / 8.0 - 3, i % 500 * interval '1 hour'
            FROM generate_series(1, 40000) i\
            """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SORT,
        "SELECT id, note FROM sales ORDER BY note DESC NULLS LAST, f, span",
        "SELECT id, f FROM sales ORDER BY hot",
        "SELECT id, note FROM sales ORDER BY hot, f LIMIT 30000 OFFSET 5",
        "SELECT id, n FROM (SELECT id, rank() OVER (PARTITION BY buyer ORDER BY f) n FROM sales) x",
        "SELECT buyer, count(*), sum(price), min(note) FROM sales GROUP BY 1 LIMIT 20000",
        "SELECT price, f, array_agg(id) FROM sales GROUP BY 1, 2",
        "SELECT g * 7 % 30011, count(*) FROM generate_series(1, 50000) g GROUP BY 1 LIMIT 9999",
        "SELECT count(DISTINCT buyer), count(DISTINCT note) FILTER (WHERE f > 0), sum(DISTINCT price), avg(f) FROM sales",
        "SELECT buyer, count(DISTINCT hot), sum(DISTINCT price), count(*) FROM sales GROUP BY 1 LIMIT 20000",
        "SELECT percentile_cont(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY f), mode() WITHIN GROUP (ORDER BY note) FROM sales",
        "SELECT hot, percentile_disc(0.5) WITHIN GROUP (ORDER BY price) FROM sales GROUP BY 1",
        "SELECT id, lag(note) OVER w, sum(price) OVER w FROM sales WINDOW w AS (PARTITION BY hot ORDER BY f)",
        "SELECT id, ntile(7) OVER w, lead(note, id % 7 * 900) OVER w, cume_dist() OVER w FROM sales WINDOW w AS (ORDER BY price)",
        "SELECT id, min(note) OVER (ORDER BY f GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE TIES) FROM sales",
        "SELECT id, note, sum(f) OVER () FROM sales",
        "SELECT a.id, b.note FROM sales a JOIN sales b ON a.buyer = b.buyer LIMIT 50000",
        "SELECT a.id, b.id FROM sales a LEFT JOIN sales b ON a.note = b.note AND a.f < b.f LIMIT 50000",
        "SELECT a.id, b.id FROM sales a FULL JOIN sales b ON a.buyer = b.buyer + 9000 LIMIT 99999",
        "SELECT a.id, b.id FROM (SELECT * FROM sales ORDER BY f, id LIMIT 900) a LEFT JOIN sales b USING (buyer)",
        "SELECT count(*), sum(a.buyer) FROM repeated a JOIN repeated b USING (buyer)",
        "SELECT count(*) FROM (SELECT buyer, hot FROM sales EXCEPT SELECT id, hot FROM sales) x",
        "SELECT g, id FROM generate_series(0, 6) g FULL JOIN sales ON hot = g AND id % 7 > g LIMIT 99999",
        "SELECT g, id FROM generate_series(1, 9) g LEFT JOIN sales ON hot = g % 2 AND id / g = 5000 LIMIT 99",
        "SELECT g FROM generate_series(1, 9) g WHERE EXISTS (SELECT FROM sales WHERE hot = g % 2 AND id / g = 5000) LIMIT 9",
        "SELECT g FROM generate_series(1, 9) g WHERE NOT EXISTS (SELECT FROM sales WHERE id / g = 5000) LIMIT 9"
      })
  void aQueryThatMemoryCannotHoldGivesTheSameRowsInTheSameOrder(String sql) {
    Client withoutDisk = new Client(DATABASE);
    withoutDisk.memory = client.memory.withoutWorkspace();
    assertThat(Client.failureOf(() -> withoutDisk.query(sql)))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);

    assertThat(client.query(sql)).isEqualTo(new Client(DATABASE).query(sql));
    assertNothingIsLeft();
  }

  @Test
  void aFrameToThePartitionsEndKeepsFewPartialResults() {
    client.memory = new QueryMemory(2 << 20, 16 << 20);
    client.spillTo(files, PART_BYTES);
    assertThat(
            client.query(
                """
                SELECT count(*) FROM (SELECT g, sum(g) OVER (ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) s
                FROM generate_series(1, 50000) g) x WHERE s = (50000::bigint + g) * (50001 - g) / 2\
                """))
        .containsExactly("50000");
  }

  @ParameterizedTest
  @ValueSource(strings = {SORT, "SELECT * FROM sales a JOIN sales b USING (buyer)"})
  void aCancelAtAnyStepLeavesNothing(String sql) {
    long mostFileBytes = 0;
    for (int steps = 1; steps < 2000; steps *= 2) {
      try (Cursor cursor = client.open(client.prepare(sql))) {
        for (int i = 0; i < steps; i++) {
          if (cursor.next() instanceof Step.Wait(CompletableFuture<?> ready)) {
            client.access.deliverUntil(ready);
          }
        }
        mostFileBytes = Math.max(mostFileBytes, files.usedBytes());
        assertThat(disk.paths()).as("what a crash would leave").isEmpty();
      }
      assertNothingIsLeft();
    }
    assertThat(mostFileBytes).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SORT,
        "SELECT id, lead(note, id % 7 * 900) OVER (ORDER BY price) FROM sales",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY note) FROM sales"
      })
  void aStepThatAnEventLoopMayTakeReadsNoFile(String sql) {
    List<String> calls = new ArrayList<>();
    client.spillTo(new SpillDisk(watched(Disk.class, disk.root(), calls)), PART_BYTES);
    int writingSteps = 0;
    try (Cursor cursor = client.open(client.prepare(sql))) {
      for (Step step = null; !(step instanceof Step.Done); ) {
        boolean isOnLoop = !cursor.mayBlock();
        int before = calls.size();
        step = cursor.next();
        if (isOnLoop) {
          List<String> made = calls.subList(before, calls.size());
          assertThat(made).doesNotContain("read");
          writingSteps += made.contains("append") ? 1 : 0;
        }
        if (step instanceof Step.Wait(CompletableFuture<?> ready)) {
          client.access.deliverUntil(ready);
        }
      }
      assertThat(cursor.mayBlock()).isFalse();
    }
    assertThat(calls).contains("read");
    assertThat(writingSteps).as("the steps that begin a spool").isLessThanOrEqualTo(2);
  }

  /** Notes the names of the methods that are called on a disk and on its files. */
  private static <T> T watched(Class<T> type, T target, List<String> calls) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          calls.add(method.getName());
          Object result = method.invoke(target, arguments);
          return result instanceof Disk.File file ? watched(Disk.File.class, file, calls) : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void aValueCountsOnceWhateverItsWeightsAndShards() {
    assertThat(
            client.query(
                "SELECT buyer IS NULL, count(DISTINCT buyer), count(buyer) FROM repeated GROUP BY 1 ORDER BY 1"))
        .containsExactly("f|25012|39998", "t|0|0");
  }

  @Test
  void whatWorkersHaveLearntFromEarlierPagesDoesNotChooseTheRows() {
    String sql = "SELECT min(id) FROM sales GROUP BY repeat(md5((id / 2)::text), 20) LIMIT 20000";
    Client repeating = new Client(DATABASE);
    assertThat(repeating.query(sql)).isEqualTo(repeating.query(sql));
  }

  @Test
  void aQueryPastTheQuotaIsRefused() {
    disk.setCapacity(4 << 20);
    assertThatThrownBy(() -> client.query("SELECT md5(note) || id, * FROM sales ORDER BY 1"))
        .hasMessageContaining("a third of its free disk space");
    assertNothingIsLeft();
  }

  private void assertNothingIsLeft() {
    client.access.deliverAll();
    assertThat(client.memory.usedBytes()).isZero();
    assertThat(files.usedBytes()).isZero();
  }
}
