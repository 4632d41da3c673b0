package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.SqlState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class LargeResultsTest {
  private static final int ROWS = 150_000;
  private static final Database DATABASE = load();

  private final Client client = new Client(DATABASE);

  private static Database load() {
    Database database =
        Database.onHeap(3)
            .create(
                """
                CREATE SOURCE s (id bigint, bucket int)
                  WITH (connector = 'kafka', brokers = 'localhost:9092', topic = 's', format = 'json');
                CREATE MATERIALIZED VIEW by_id AS SELECT id, max(bucket) AS bucket FROM s GROUP BY id;
                CREATE MATERIALIZED VIEW by_bucket WITH (shard_by = 'first_column') AS
                  SELECT bucket, id, count(*) AS n FROM s WHERE id < 7000 GROUP BY bucket, id;
                CREATE MATERIALIZED VIEW by_parity AS SELECT bucket % 2 AS odd, id, count(*) FROM s GROUP BY 1, 2;
                CREATE MATERIALIZED VIEW buckets AS SELECT bucket FROM s;
                """);
    database.ingest("s", IntStream.range(0, ROWS).mapToObj(id -> id + "," + id % 5));
    return database;
  }

  @Test
  void aggregatesAndTopRowsAreComputedNextToTheData() {
    assertThat(
            client.query(
                "SELECT count(*), sum(id), count(DISTINCT bucket) FROM by_id WHERE id >= $1", "10"))
        .containsExactly("149990|11249924955|5");
    assertThat(client.query("SELECT id FROM by_id ORDER BY bucket, id DESC LIMIT $1 OFFSET 1", "2"))
        .containsExactly("149990", "149985");
    assertThat(
            client.query(
                "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY bucket ORDER BY id) AS n FROM by_id) r WHERE n = 2"))
        .containsExactlyInAnyOrder("5", "6", "7", "8", "9");
    assertThat(client.access.bulkRequests).as("two pages of each shard, three times").isEqualTo(18);
    assertThat(client.access.mostInFlight).isGreaterThan(1);
    assertThat(client.access.answerBytes).isLessThan(2000);
  }

  @Test
  void aPrefixThatTurnsOutHugeIsWorkedOnNextToTheData() {
    Client.Prepared sum = client.prepare("SELECT count(*), sum(id) FROM by_parity WHERE odd = $1");
    assertThat(client.query(sum, "2")).containsExactly("0|null");
    assertThat(client.access.bulkRequests).isZero();
    assertThat(client.query(sum, "1")).containsExactly("60000|4499970000");
    assertThat(client.query("SELECT id FROM by_parity WHERE odd = 0 ORDER BY -id LIMIT 2"))
        .containsExactly("149999", "149997");
    assertThat(client.access.bulkRequests).isEqualTo(6);
  }

  @Test
  void aFullSortReturnsEveryRowInOrder() {
    assertThat(client.query("SELECT id FROM by_id ORDER BY id"))
        .isEqualTo(IntStream.range(0, ROWS).mapToObj(Integer::toString).toList());
  }

  @Test
  void aClientThatStopsReadingStopsTheScan() {
    Cursor cursor = client.open(client.prepare("SELECT * FROM by_id"));
    client.nextBatch(cursor);
    client.access.deliverAll();
    assertThat(client.access.bulkRequests).isEqualTo(2);
    cursor.close();
    assertThat(Client.failureOf(cursor::next)).isEqualTo(SqlState.QUERY_CANCELED);
  }

  @ParameterizedTest
  @EnumSource
  void longPrefixesAndKeyListsAreReadInPages(FakeAccess.Copy copy) {
    client.access.copies = _ -> copy;
    assertThat(
            client.query(
                "SELECT count(*), count(DISTINCT id) FROM by_bucket WHERE bucket IN (0, 1, 2, 4, 9)"))
        .containsExactly("5600|5600");
    String ids =
        IntStream.range(-10, 30_000)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(",", "{", "}"));
    assertThat(client.query("SELECT count(*) FROM by_id WHERE id = ANY ($1)", ids))
        .containsExactly("30000");
    assertThat(client.access.bulkRequests).isZero();
  }

  @Test
  void repeatedRowsTravelAsCounts() {
    assertThat(client.query("SELECT count(*) FROM buckets a JOIN buckets b USING (bucket)"))
        .containsExactly("4500000000");
    assertThat(client.query("SELECT bucket FROM buckets ORDER BY bucket LIMIT 2 OFFSET 29999"))
        .containsExactly("0", "1");
    assertThat(client.query("SELECT bucket FROM buckets")).hasSize(ROWS);
  }

  @Test
  void aLongComputationKeepsGivingUpTheThread() {
    String sql =
        "SELECT count(*) FROM by_bucket a, by_bucket b WHERE a.bucket = 0 AND b.bucket = 1 AND a.id + b.id < 0";
    try (Cursor cursor = client.open(client.prepare(sql))) {
      int turns = 0;
      while (cursor.next() instanceof Step.Wait(CompletableFuture<?> ready) && ready.isDone()) {
        turns++;
      }
      assertThat(turns).isGreaterThan(100);
    }
  }

  @Test
  void holdingTooManyRowsFailsAndGivesTheMemoryBack() {
    client.memory = new QueryMemory(1 << 20, 1 << 30);
    for (String sql :
        List.of(
            "SELECT id FROM by_id ORDER BY id",
            "SELECT id + 1, count(*) FROM by_id GROUP BY 1",
            "SELECT count(DISTINCT id * 1000000007) FROM by_id",
            "SELECT count(*) FROM by_id a FULL JOIN by_id b USING (id)")) {
      assertThat(Client.failureOf(() -> client.query(sql)))
          .as(sql)
          .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
      assertThat(client.memory.usedBytes()).isZero();
    }
    assertThat(client.query("SELECT count(*) FROM by_id a JOIN by_id b ON b.id = a.id + 1"))
        .containsExactly("149999");
  }

  @Test
  void aQueryThatFindsTheNodesMemoryTakenMayRetry() {
    client.memory = new QueryMemory(6 << 20, 6 << 20);
    Client.Prepared sort = client.prepare("SELECT id, bucket FROM by_id ORDER BY id");
    try (Cursor first = client.open(sort)) {
      client.nextBatch(first);
      assertThat(Client.failureOf(() -> client.query(sort)))
          .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    }
    assertThat(client.query(sort)).hasSize(ROWS);
  }
}
