package io.tidemark.query;

import static io.tidemark.query.Client.failureOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.query.write.TablesRead;
import io.tidemark.query.write.Transaction;
import io.tidemark.query.write.Upload;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that take many epochs, since each has room for only a few thousand rows. */
class StagedWritesTest {
  private static final int ROWS_PER_EPOCH = 5000;
  private static final String LOAD =
      "INSERT INTO %s SELECT n, n %% 10 FROM generate_series(%d, %d) n";

  private final SqlException refusal =
      new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "blocked");

  private final Database database =
      Database.onHeap(2)
          .create(
              """
              CREATE TABLE keyed (id int PRIMARY KEY, n int);
              CREATE TABLE bag (id int, n int);
              CREATE TABLE other (id int PRIMARY KEY, n int);
              CREATE TABLE wide (id int PRIMARY KEY, n int, pad text);
              CREATE TABLE counted (id int PRIMARY KEY, n int, pad text);
              CREATE MATERIALIZED VIEW counted_sum AS SELECT count(*), sum(n) FROM counted;
              CREATE TABLE indexed (id int PRIMARY KEY, n int, pad text);
              CREATE INDEX ON indexed (n);
              CREATE TABLE tagged (id int PRIMARY KEY, tag text, pad text);
              CREATE MATERIALIZED VIEW tags AS SELECT tag, count(*) FROM tagged GROUP BY tag;
              CREATE MATERIALIZED VIEW keyed_sum AS SELECT count(*) AS rows, sum(n) FROM keyed;
              CREATE MATERIALIZED VIEW bag_sum AS SELECT count(*) AS rows, sum(n) FROM bag;
              """);
  private final Client client = new Client(database);
  private final List<RelationStatus> notes = new ArrayList<>();
  private final List<Upload> uploads = new ArrayList<>();
  private final int rowsAtFirst = storedRows();
  private long timeMicros;
  private boolean diskFull;
  private boolean isReserveLow;
  private long freeDiskBytes = Long.MAX_VALUE;
  private double freeDiskShare = 1;

  /** How much time seems to pass between two looks at the clock. */
  private Duration slowness = Duration.ZERO;

  /** How much work each step of an expression seems to take. */
  private long stepMillis;

  @AfterEach
  void nothingIsLeftBehind() {
    uploads.forEach(Upload::abandon);
    assertThat(locks()).isZero();
    for (String table : List.of("keyed", "bag", "other")) {
      assertThat(commit(client.request("TRUNCATE " + table)).kind())
          .isEqualTo(WriteResult.Kind.DONE);
    }
    for (int epoch = 0; epoch < 10; epoch++) {
      idle();
    }
    // Only the list of staged writes is new.
    assertThat(storedRows() - historyEntries()).isEqualTo(rowsAtFirst + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed", "bag"})
  void aLoadLocksOnlyItsTableAndUntilItsLastRow(String table) {
    WriteResult begun = send(client.request(upload(), LOAD.formatted(table, 1, 60_000)));

    assertThat(begun.kind()).isEqualTo(WriteResult.Kind.RUNNING);
    assertThat(locks()).isOne();
    assertThat(send(client.request("DELETE FROM " + table + " WHERE id = 1")))
        .isEqualTo(WriteResult.LOCKED);
    assertThat(send(client.request("INSERT INTO other VALUES (1, 1)")).number()).isOne();
    client.errors = List.copyOf(notes);
    assertThat(failureOf(() -> client.query("SELECT * FROM " + table + "_sum")))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    client.errors = List.of();

    assertThat(finish(begun).number()).isEqualTo(60_000);
    assertHolds(table, "60000|270000");
  }

  @Test
  void aLateDuplicateTakesBackTheTruncationAndAllRows() {
    commit(client.request(upload(), LOAD.formatted("keyed", 1, 60_000)));
    Transaction transaction = Transaction.begin(_ -> {}, upload(), new TablesRead());
    client.write(transaction, "TRUNCATE keyed");
    client.write(transaction, LOAD.formatted("keyed", 30_001, 100_000));
    client.write(transaction, LOAD.formatted("other", 1, 3));
    transaction.prepare().join();
    assertThat(commit(client.request("INSERT INTO other VALUES (3, 0)")).number()).isOne();

    assertThat(failureOf(() -> commit(transaction.request()))).isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertHolds("keyed", "60000|270000");
    assertThat(client.query("SELECT max(id) FROM keyed")).containsExactly("60000");
    assertThat(client.query("SELECT * FROM other")).containsExactly("3|0");
  }

  @Test
  void aTransactionFromTheMiddleOfAWriteConflictsWithItsEarlierParts() {
    commit(client.request(upload(), LOAD.formatted("other", 1, 60_000)));
    WriteResult begun =
        send(
            client.request(
                upload(),
                LOAD.formatted("other", 1, 60_000)
                    + " ON CONFLICT (id) DO UPDATE SET n = excluded.id"));
    idle();
    assertThat(locks()).isOne();
    Transaction late = Transaction.begin(_ -> {}, upload(), new TablesRead());
    assertThat(client.write(late, "UPDATE other SET n = n + 1 WHERE id = 1")).isOne();
    late.prepare().join();
    assertThat(finish(begun).number()).isEqualTo(60_000);

    assertThat(failureOf(() -> commit(late.request()))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aKeyThatComesTwiceInDifferentPiecesFailsTheLoad() {
    byte[] request =
        client.request(
            upload(), "INSERT INTO keyed SELECT n % 59999, 1 FROM generate_series(1, 60000) n");
    assertThat(failureOf(() -> commit(request))).isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertHolds("keyed", "0|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed", "bag"})
  void aLongUpdateKeepsWhatOthersWroteWhileItWasStaged(String table) {
    commit(client.request(upload(), LOAD.formatted(table, 1, 60_000)));
    byte[] update = client.scan(upload(), "UPDATE %s SET n = n + 1".formatted(table));
    if (table.equals("keyed")) {
      commit(client.request("UPDATE keyed SET n = n + 100 WHERE id = 59000"));
      byte[] overtaken = update;
      assertThat(failureOf(() -> commit(overtaken))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
      assertHolds(table, "60000|270100");
      update = client.scan(upload(), "UPDATE keyed SET n = n + 1");
    } else {
      commit(client.request("INSERT INTO bag VALUES (0, 100)"));
    }

    assertThat(commit(update).number()).isEqualTo(60_000);
    assertHolds(table, (table.equals("keyed") ? "60000" : "60001") + "|330100");
  }

  @Test
  void aLongUpdateDoesNotTakeItsOwnRowsForThoseThatOthersHaveDeleted() {
    commit(client.request(upload(), LOAD.formatted("keyed", 1, 60_000)));
    commit(client.request("INSERT INTO keyed VALUES (100001, 0)"));
    byte[] update = client.scan(upload(), "UPDATE keyed SET id = id + 100000");
    commit(client.request("DELETE FROM keyed WHERE id = 100001"));
    assertThat(failureOf(() -> commit(update))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(client.query("SELECT max(id) FROM keyed")).containsExactly("60000");
  }

  @Test
  void aTruncateTakesAnyNumberOfCopiesOfARow() {
    database.create("CREATE TABLE pages (url text)");
    for (int load = 0; load < 4; load++) {
      commit(
          client.request(
              upload(),
              "INSERT INTO pages SELECT repeat('x', 2000) FROM generate_series(1, 9000)"));
    }
    commit(client.request("TRUNCATE pages"));
    assertThat(client.query("SELECT count(*) FROM pages")).containsExactly("0");
  }

  @Test
  void aLongUpdateMakesLongRowsNoFasterThanTheShardTakesThem() {
    database.create("CREATE TABLE pages (id int PRIMARY KEY, body text)");
    commit(client.request("INSERT INTO pages SELECT generate_series(1, 1000)"));
    uploads.add(
        new Upload(request ->
            CompletableFuture.supplyAsync(() -> send(request).toBytes(), client.access::defer)));
    AtomicLong mostBytes = new AtomicLong();
    client.writeMemory = bytes -> mostBytes.accumulateAndGet(bytes, Math::max);
    byte[] update =
        client.scan(uploads.getLast(), "UPDATE pages SET body = repeat('x', 50000 + id)");
    assertThat(mostBytes).hasValueLessThan(25 << 20);
    assertThat(commit(update).number()).isEqualTo(1000);
    commit(client.request("TRUNCATE pages"));
  }

  @Test
  void aLongUpdateConflictsWithALargeTransactionOnlyIfThatHasWrittenItsRows() {
    commit(client.request(upload(), LOAD.formatted("keyed", 1, 60_000)));
    byte[] update = client.scan(upload(), "UPDATE keyed SET n = n + 1 WHERE id <= 10");
    byte[] late = client.scan(upload(), "UPDATE keyed SET n = n + 1 WHERE id = 60000");
    byte[] apart = client.scan(upload(), "UPDATE keyed SET n = n + 10 WHERE id = 21");
    Transaction transaction = Transaction.begin(_ -> {}, upload(), new TablesRead());
    client.write(transaction, "UPDATE keyed SET n = 1 WHERE id <> 21");
    client.write(transaction, "DELETE FROM keyed WHERE id = 60000");
    client.write(transaction, "INSERT INTO keyed VALUES (60000, 1)");
    transaction.prepare().join();
    commit(transaction.request());

    assertThat(failureOf(() -> commit(update))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(failureOf(() -> commit(late))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertHolds("keyed", "60000|60000");
    assertThat(commit(apart).number()).isOne();
    assertHolds("keyed", "60000|60010");
  }

  @Test
  void aLargeUpsertMergesPieceByPiece() {
    commit(client.request(upload(), LOAD.formatted("keyed", 1, 60_000)));
    String upsert =
        LOAD.formatted("keyed", 30_001, 90_000)
            + " ON CONFLICT (id) DO UPDATE SET n = keyed.n + excluded.n";

    assertThat(commit(client.request(upload(), upsert)).number()).isEqualTo(60_000);
    assertHolds("keyed", "90000|540000");
  }

  @Test
  void aCostlyStatementIsSentOutOfTheEpoch() {
    commit(client.request(LOAD.formatted("keyed", 1, 6000)));
    commit(client.request(upload(), LOAD.formatted("other", 1, 100)));
    slowness = Duration.ofMillis(60);
    assertThat(send(client.request("DELETE FROM other WHERE n < 0")))
        .isEqualTo(WriteResult.NEEDS_SCAN);
    assertThat(send(client.request("UPDATE keyed SET n = 1 WHERE id = 7")).number()).isOne();
    slowness = Duration.ZERO;
  }

  /** Fills the table with a key, and stages one write, as the check after each test expects. */
  private void loadKeyed(int rows) {
    commit(client.request(LOAD.formatted("other", 1, 6000)));
    commit(client.request(LOAD.formatted("keyed", 1, rows)));
  }

  private static String terms(int count, String separator, String term) {
    return IntStream.range(0, count)
        .mapToObj(term::formatted)
        .collect(Collectors.joining(separator));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE keyed SET n = %s WHERE id = 7",
        "DELETE FROM keyed WHERE id = 7 AND %s > 0"
      })
  void oneCostlyRowIsSentOutOfTheEpoch(String statement) {
    loadKeyed(10);
    String sql = statement.formatted(terms(40, " + ", "(n::text ~ '^%d')::int"));
    stepMillis = 10;
    assertThat(send(client.request(sql))).isEqualTo(WriteResult.NEEDS_SCAN);
    assertHolds("keyed", "10|45");
    assertThat(send(client.scan(upload(), sql)).number()).isOne();
    assertHolds("keyed", sql.startsWith("UPDATE") ? "10|39" : "9|38");
  }

  @Test
  void soIsACostlyBoundOfAKeyThoughNoRowMeetsIt() {
    loadKeyed(0);
    stepMillis = 10;
    String bound = terms(40, " + ", "($1 ~ '^%d')::int");
    assertThat(send(client.request("DELETE FROM keyed WHERE id < " + bound, "7")))
        .isEqualTo(WriteResult.NEEDS_SCAN);
  }

  @Test
  void aLongStatementIsNotCompiledInTheEpoch() {
    loadKeyed(2000);
    String sql = "DELETE FROM keyed WHERE " + terms(1000, " OR ", "(id = %d AND n < 10)");
    assertThat(send(client.request(sql))).isEqualTo(WriteResult.NEEDS_SCAN);
    assertThat(send(client.request("DELETE FROM keyed WHERE n::text = $1", "x".repeat(2 << 20))))
        .isEqualTo(WriteResult.NEEDS_SCAN);
    assertThat(send(client.scan(upload(), sql)).number()).isEqualTo(999);
    String list = "DELETE FROM keyed WHERE id IN (%s)".formatted(terms(2000, ", ", "%d"));
    assertThat(send(client.request(list)).number()).isEqualTo(1000);
  }

  @Test
  void aLongUpsertIsMergedByTheGateway() {
    loadKeyed(10);
    stepMillis = 10_000;
    String sql =
        "INSERT INTO keyed VALUES (7, 0), (11, 1) ON CONFLICT (id) DO UPDATE SET n = CASE %s END"
            .formatted(terms(2000, " ", "WHEN keyed.n + 1 = %d THEN 100"));
    assertThat(send(client.request(sql)).number()).isEqualTo(2);
    assertHolds("keyed", "11|139");
  }

  @Test
  void aLongUpsertConflictsOverARowThatItsConditionHasSkipped() {
    loadKeyed(2);
    String swap =
        "INSERT INTO keyed VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET n = %d WHERE keyed.n = %d AND NOT (%s)";
    String barred = terms(1000, " OR ", "(keyed.id = %d AND keyed.n < 0)");
    commit(client.request("UPDATE keyed SET n = id"));
    byte[] late = client.request(swap.formatted(1, 2, barred));
    assertThat(send(client.request(swap.formatted(2, 1, barred))).number()).isOne();
    assertThat(failureOf(() -> send(late))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(send(client.request(swap.formatted(1, 2, barred))).number()).isEqualTo(2);
    assertHolds("keyed", "2|2");
  }

  @Test
  void aLongUpsertMayFollowALargeLoad() {
    String sql =
        "INSERT INTO keyed VALUES (7, 0) ON CONFLICT (id) DO UPDATE SET n = CASE %s END"
            .formatted(terms(1500, " ", "WHEN keyed.n = %d THEN 100"));
    Transaction load = Transaction.begin(_ -> {}, upload(), new TablesRead());
    client.write(load, LOAD.formatted("keyed", 1, 2_000_000));
    client.write(load, sql);
    load.prepare().join();
    commit(load.request());
    assertHolds("keyed", "2000000|9000093");
  }

  @Test
  void anUpsertGoesRowByRowIfARunOfThemTakesTooLong() {
    loadKeyed(60);
    String sql =
        "INSERT INTO keyed SELECT i, 0 FROM generate_series(1, 60) i ON CONFLICT (id) DO UPDATE SET n = "
            + terms(20, " + ", "(keyed.n::text ~ '^%d')::int");
    stepMillis = 2;
    slowness = Duration.ofMillis(20);
    assertThat(commit(client.request(sql)).number()).isEqualTo(60);
    slowness = Duration.ZERO;
    assertHolds("keyed", "60|60");
  }

  @Test
  void anUpsertWithOneCostlyRowIsRefusedUnlessItReturnsRows() {
    loadKeyed(10);
    String sql =
        "INSERT INTO keyed VALUES (11, 1), (7, 0) ON CONFLICT (id) DO UPDATE SET n = "
            + terms(40, " + ", "(keyed.n::text ~ '^%d')::int");
    stepMillis = 100;
    assertThatThrownBy(() -> finish(send(client.request(sql))))
        .hasMessageContaining("add RETURNING");
    assertHolds("keyed", "10|45");

    Transaction advised = Transaction.begin(_ -> {}, Upload.none(), new TablesRead());
    client.writeReturning(advised, sql + " RETURNING id");
    var _ = send(advised.request());
    assertHolds("keyed", "11|40");
  }

  @Test
  void aStatementOnAFewKeysOfALargeTableRunsInTheEpoch() {
    commit(client.request(upload(), LOAD.formatted("keyed", 1, 60_000)));
    assertThat(send(client.request("DELETE FROM keyed WHERE id BETWEEN 11 AND 20 AND n < 5")))
        .isEqualTo(WriteResult.done(5));
  }

  @Test
  void aCostlyUpsertIsMergedOverManyEpochs() {
    commit(client.request(LOAD.formatted("keyed", 1, 50)));
    slowness = Duration.ofMillis(200);
    WriteResult begun =
        send(
            client.request(
                LOAD.formatted("keyed", 1, 100)
                    + " ON CONFLICT (id) DO UPDATE SET n = keyed.n + 1"));
    assertThat(begun.kind()).isEqualTo(WriteResult.Kind.RUNNING);
    assertThat(finish(begun).number()).isEqualTo(100);
    slowness = Duration.ZERO;
    assertHolds("keyed", "100|500");
  }

  @Test
  void aSmallUpsertMayRewriteManyLongRows() {
    database.create("CREATE TABLE products (id int PRIMARY KEY, price int, description text)");
    for (int first = 0; first < 4000; first += 500) {
      commit(
          client.request(
              "INSERT INTO products SELECT n, 0, repeat('x', 9000) FROM generate_series(%d, %d) n"
                  .formatted(first, first + 499)));
    }
    commit(
        client.request(
            "INSERT INTO products (id) SELECT generate_series(0, 3999)"
                + " ON CONFLICT (id) DO UPDATE SET price = products.price + 1"));
    assertThat(client.query("SELECT sum(price), max(price) FROM products"))
        .containsExactly("4000|1");
    commit(client.request("TRUNCATE products"));
  }

  @Test
  void aDiskThatFillsUpTakesTheLoadBack() {
    WriteResult begun = send(client.request(upload(), LOAD.formatted("bag", 1, 60_000)));
    diskFull = true;
    assertThat(failureOf(() -> finish(begun))).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    diskFull = false;
    assertHolds("bag", "0|null");
  }

  @Test
  void aLoadIsTakenBackWhileTheDiskStillHasRoomForThat() {
    freeDiskShare = 0.6;
    WriteResult begun = send(client.request(upload(), LOAD.formatted("bag", 1, 60_000)));
    freeDiskShare = 0.35;
    for (int epoch = 0; epoch < 4; epoch++) {
      assertThat(send(begun.inquiry())).isEqualTo(begun);
    }
    freeDiskShare = 0.25;
    assertThat(failureOf(() -> finish(begun))).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertHolds("bag", "0|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed", "bag"})
  void aTruncateOnItsOwnKeepsNoRowsForTakingItBack(String table) {
    commit(client.request(upload(), LOAD.formatted(table, 1, 60_000)));
    commit(client.request(upload(), LOAD.formatted("other", 1, 20_000)));
    freeDiskShare = 0.55;
    WriteResult begun = send(client.request("TRUNCATE other, " + table));
    assertThat(begun.kind()).isEqualTo(WriteResult.Kind.RUNNING);
    freeDiskShare = 0.2;

    finish(begun);
    assertHolds(table, "0|null");
    assertThat(client.query("SELECT count(*) FROM other")).containsExactly("0");
  }

  @Test
  void aTruncateThatCannotBeTakenBackWaitsRatherThanFillTheDisk() {
    commit(client.request(upload(), LOAD.formatted("bag", 1, 20_000)));
    WriteResult begun = send(client.request("TRUNCATE bag"));
    freeDiskShare = 0.05;
    int rows = storedRows();

    idle();
    idle();
    assertThat(storedRows()).isEqualTo(rows);

    freeDiskShare = 0.2;
    finish(begun);
    assertHolds("bag", "0|null");
  }

  @Test
  void aTruncateThatMayHaveToBeTakenBackLeavesMoreRoomThanItHasUsed() {
    commit(client.request(upload(), LOAD.formatted("keyed", 1, 60_000)));
    freeDiskShare = 0.4;
    WriteResult begun = send(client.request("TRUNCATE keyed"));
    freeDiskShare = 0.22;

    assertThat(failureOf(() -> finish(begun))).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertHolds("keyed", "60000|270000");
  }

  @Test
  void aFullDiskTakesDeletionsButOnlySmallUpdates() {
    commit(client.request(upload(), LOAD.formatted("other", 1, 60_000)));
    commit(client.request(LOAD.formatted("keyed", 1, 4000)));
    diskFull = true;
    assertThat(failureOf(() -> commit(client.request("UPDATE keyed SET n = 1000000"))))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(commit(client.request("UPDATE keyed SET n = 7 WHERE id = 1")).number()).isOne();
    assertThat(commit(client.request("DELETE FROM keyed WHERE id > 1")).number()).isEqualTo(3999);
    diskFull = false;
    assertHolds("keyed", "1|7");
  }

  @Test
  void aFullDiskTakesTheKeysOfADeletionThatIsTooLargeForAnEpoch() {
    commit(client.request(upload(), LOAD.formatted("keyed", 1, 20_000)));
    byte[] outdated = client.deleteByKeys("DELETE FROM keyed WHERE n > 2");
    commit(client.request("UPDATE keyed SET n = 0 WHERE id = 9"));
    diskFull = true;
    assertThat(failureOf(() -> commit(outdated))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(failureOf(() -> client.deleteByKeys("DELETE FROM keyed")))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);

    int rowsBefore = storedRows() - historyEntries();
    WriteResult begun = send(client.deleteByKeys("DELETE FROM keyed WHERE n > 2"));
    assertThat(locks()).isOne();
    assertThat(storedRows() - historyEntries()).isLessThan(rowsBefore);
    assertThat(finish(begun).number()).isEqualTo(13_999);
    assertThat(commit(client.deleteByKeys("DELETE FROM keyed WHERE n > 2")).number()).isZero();
    diskFull = false;
    assertHolds("keyed", "6001|6000");
  }

  @Test
  void aDeletionByKeysIsRefusedIfAnIndexWouldHaveToStoreMuch() {
    String load = "INSERT INTO %s SELECT n, n, repeat('x', 1000) FROM generate_series(1, 2000) n";
    commit(client.request(upload(), load.formatted("wide")));
    commit(client.request(upload(), load.formatted("indexed")));
    diskFull = true;
    assertThat(commit(client.deleteByKeys("DELETE FROM wide")).number()).isEqualTo(2000);
    assertThat(failureOf(() -> commit(client.deleteByKeys("DELETE FROM indexed"))))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(commit(client.deleteByKeys("DELETE FROM indexed WHERE id > 1700")).number())
        .isEqualTo(300);
    diskFull = false;
    assertThat(commit(client.scan(upload(), "DELETE FROM indexed")).number()).isEqualTo(1700);
  }

  @Test
  void aDeletionByKeysMayGiveAnIndexAThirdOfTheFreeSpaceAndWaitsIfThatIsTaken() {
    String load =
        "INSERT INTO indexed SELECT n, n, repeat('x', 200) FROM generate_series(1, 15000) n";
    commit(client.request(upload(), load));
    freeDiskBytes = 9_000_000;
    assertThat(failureOf(() -> commit(client.deleteByKeys("DELETE FROM indexed"))))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);

    freeDiskBytes = 10_500_000;
    WriteResult begun = send(client.deleteByKeys("DELETE FROM indexed"));
    diskFull = true;
    int rows = storedRows();
    idle();
    assertThat(locks()).isOne();
    assertThat(storedRows()).isEqualTo(rows);

    diskFull = false;
    assertThat(finish(begun).number()).isEqualTo(15_000);
  }

  @Test
  void aDeletionThatWaitsForSpaceEndsWhenItsTableIsDropped() {
    String load =
        "INSERT INTO indexed SELECT n, n, repeat('x', 200) FROM generate_series(1, 15000) n";
    commit(client.request(upload(), load));
    WriteResult begun = send(client.deleteByKeys("DELETE FROM indexed"));
    diskFull = true;
    Catalog before = database.catalog();
    database.drop("indexed_n_idx");
    database.drop("indexed");
    idle();
    assertThat(finish(begun).number()).isEqualTo(15_000);

    // Nothing here collects a dropped table's rows.
    database.define(before);
    diskFull = false;
    commit(client.request("TRUNCATE indexed"));
  }

  @Test
  void aDeletionThatFitsAnEpochMustFitTheDiskToo() {
    commit(
        client.request(
            "INSERT INTO indexed SELECT n, n, repeat('x', 1000) FROM generate_series(1, 100) n"));
    freeDiskShare = 0.01;
    freeDiskBytes = 1_000_000;
    assertThat(failureOf(() -> commit(client.scan(upload(), "DELETE FROM indexed"))))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);

    isReserveLow = true;
    assertThat(failureOf(() -> commit(client.deleteByKeys("DELETE FROM indexed"))))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(commit(client.deleteByKeys("DELETE FROM indexed WHERE id <= 10")).number())
        .isEqualTo(10);

    isReserveLow = false;
    assertThat(commit(client.deleteByKeys("DELETE FROM indexed")).number()).isEqualTo(90);
  }

  @Test
  void aDeletionByKeysCountsATextThatAViewReadsByItsLength() {
    String load = "INSERT INTO tagged SELECT n, %s FROM generate_series(%d, %d) n";
    commit(client.request(upload(), load.formatted("'a', repeat('x', 1000)", 1, 1000)));
    commit(client.request(upload(), load.formatted("repeat('x', 1000), 'a'", 1001, 2000)));
    diskFull = true;
    assertThat(commit(client.deleteByKeys("DELETE FROM tagged WHERE id <= 1000")).number())
        .isEqualTo(1000);
    assertThat(failureOf(() -> commit(client.deleteByKeys("DELETE FROM tagged"))))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    diskFull = false;
    commit(client.scan(upload(), "DELETE FROM tagged"));
  }

  @Test
  void aDeletionByKeysCountsOnlyTheColumnsThatViewsRead() {
    commit(
        client.request(
            upload(),
            "INSERT INTO counted SELECT n, n, repeat('x', 1000) FROM generate_series(1, 2000) n"));
    diskFull = true;
    assertThat(commit(client.deleteByKeys("DELETE FROM counted WHERE id > 2")).number())
        .isEqualTo(1998);
    assertHolds("counted", "2|3");
    commit(client.deleteByKeys("DELETE FROM counted"));
    diskFull = false;
  }

  @Test
  void aLoadUnderABlockedViewStandsStillAndIsThenTakenBack() {
    WriteResult begun = send(client.request(upload(), LOAD.formatted("keyed", 1, 60_000)));
    assertStandsStillWhileBlocked();
    assertThatThrownBy(() -> finish(begun)).hasMessage("blocked");
    assertHolds("keyed", "0|null");
  }

  @Test
  void aTruncationUnderABlockedViewIsRefusedUnlessItHasBegun() {
    commit(client.request(upload(), LOAD.formatted("keyed", 1, 60_000)));
    database.block(refusal);
    assertThatThrownBy(() -> commit(client.request("TRUNCATE keyed"))).hasMessage("blocked");
    assertHolds("keyed", "60000|270000");

    database.block(null);
    WriteResult begun = send(client.request("TRUNCATE keyed"));
    assertStandsStillWhileBlocked();
    finish(begun);
    assertHolds("keyed", "0|null");
  }

  private void assertStandsStillWhileBlocked() {
    List<String> before = client.query("SELECT * FROM keyed_sum");
    database.block(refusal);
    idle();
    idle();
    assertThat(client.query("SELECT * FROM keyed_sum")).isEqualTo(before);
    assertThat(locks()).isOne();
    database.block(null);
  }

  @Test
  void piecesThatNobodyCommitsAreDeleted() {
    byte[] request = client.request(upload(), LOAD.formatted("keyed", 1, 60_000));
    timeMicros += TimeUnit.MICROSECONDS.convert(Duration.ofMinutes(31));
    idle();
    assertThatThrownBy(() -> commit(request)).hasMessageContaining("was given up");
    assertHolds("keyed", "0|null");
  }

  @Test
  void aLoadWhoseTransactionRecoveryHasGivenUpHasNoEffectAndIsToldOfNoConflict() {
    byte[] request = client.request(upload(), LOAD.formatted("keyed", 1, 60_000));
    RelationId lostBuild = new RelationId(database.catalog().nextId());

    assertThat(failureOf(() -> finish(send(request, lostBuild))))
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    assertHolds("keyed", "0|null");
  }

  private void assertHolds(String table, String countAndSum) {
    assertThat(client.query("SELECT count(*), sum(n) FROM " + table)).containsExactly(countAndSum);
    assertThat(client.query("SELECT * FROM " + table + "_sum")).containsExactly(countAndSum);
  }

  private long locks() {
    return RelationStatus.all(TableLock.class, notes).mapToLong(TableLock::writes).sum();
  }

  private int storedRows() {
    return ((HeapShard) database.shards().getFirst()).rowCount();
  }

  /** Counts what the shard remembers of the tables' latest writes. */
  private int historyEntries() {
    BytesVector keys = new BytesVector();
    for (Relation relation : database.catalog().userRelations()) {
      if (relation instanceof Relation.Table) {
        TableId history = new TableId(relation.id(), 1, false);
        database
            .shards()
            .getFirst()
            .scan(history, KeyRange.ALL, null, 10_000, keys, new BytesVector());
      }
    }
    return keys.size;
  }

  private Upload upload() {
    uploads.add(new Upload(request -> CompletableFuture.completedFuture(send(request).toBytes())));
    return uploads.getLast();
  }

  private WriteResult commit(byte[] request) {
    return finish(send(request));
  }

  private WriteResult finish(WriteResult begun) {
    WriteResult result = begun;
    while (result.kind() == WriteResult.Kind.RUNNING) {
      result = send(result.inquiry());
    }
    return result;
  }

  private WriteResult send(byte[] request) {
    return send(request, null);
  }

  /** Runs an epoch that has one request, which belongs to a build if its transaction has DDL. */
  private WriteResult send(byte[] request, RelationId build) {
    AtomicReference<Object> outcome = new AtomicReference<>();
    database.runEpoch(
        notes,
        timeMicros,
        target -> {
          try {
            outcome.set(database.requests.write(request, build, target, new FewRows()));
          } catch (SqlException e) {
            outcome.set(e);
          }
          database.requests.resumeWrites(target, new FewRows());
        });
    if (outcome.get() instanceof SqlException e) {
      throw e;
    }
    return WriteResult.of((byte[]) outcome.get());
  }

  private void idle() {
    database.runEpoch(
        notes, timeMicros, target -> database.requests.resumeWrites(target, new FewRows()));
  }

  private final class FewRows implements WriteAdmission {
    private long left = ROWS_PER_EPOCH;
    private long scanned;
    private long nanos;

    @Override
    public boolean mayScan(int rows, int bytes) {
      scanned += rows;
      return scanned <= ROWS_PER_EPOCH;
    }

    @Override
    public boolean admits(Demand demand) {
      return true;
    }

    @Override
    public boolean fitsAtOnce(Demand demand) {
      return demand.rows() <= left;
    }

    @Override
    public boolean spend(long rows, long bytes) {
      left -= rows;
      return left > 0 && nanos < Duration.ofMillis(400).toNanos();
    }

    @Override
    public long elapsedNanos() {
      nanos += slowness.toNanos();
      return nanos;
    }

    @Override
    public WorkLimit timer(Duration cpuTime) {
      AtomicLong asked = new AtomicLong();
      return () -> asked.incrementAndGet() * stepMillis > cpuTime.toMillis();
    }

    @Override
    public double freeDiskShare() {
      return freeDiskShare;
    }

    @Override
    public long freeDiskBytes() {
      return diskFull ? 0 : freeDiskBytes;
    }

    @Override
    public boolean isReserveLow() {
      return isReserveLow;
    }

    @Override
    public void requireDisk() {
      if (diskFull) {
        throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "the disk is full");
      }
    }
  }
}
