package io.tidemark.query;

import static io.tidemark.query.Client.failureOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.TableLock;
import io.tidemark.query.write.TablesRead;
import io.tidemark.query.write.Transaction;
import io.tidemark.query.write.Upload;
import io.tidemark.types.Batch;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritesTest {
  private final Database database =
      Database.onHeap(4)
          .create(
              """
              CREATE TABLE stock (id int PRIMARY KEY, n int NOT NULL);
              CREATE TABLE notes (note text);
              CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM stock;
              """);
  private final Client client = new Client(database);
  private final Transaction transaction =
      Transaction.begin(_ -> {}, Upload.none(), new TablesRead());

  @BeforeEach
  void stockTwoItems() {
    assertThat(client.write("INSERT INTO stock VALUES (1, 10), (2, 0)")).isEqualTo(2);
  }

  @Test
  void aFailureAfterRowsAreStoredIsNotReportedAsOneWithoutEffect() {
    byte[] request = client.request("INSERT INTO stock VALUES (3, 1)");
    assertThatThrownBy(() -> database.commitWithFailingViews(request))
        .isInstanceOf(InvariantViolation.class);
  }

  @Test
  void concurrentIncrementsAreAllKept() {
    byte[] first = client.request("UPDATE stock SET n = n + $1 WHERE id = 1", "1");
    byte[] second = client.request("UPDATE stock SET n = n + 1");
    assertThat(database.commit(first)).isOne();
    assertThat(database.commit(second)).isEqualTo(2);
    assertThat(stock()).containsExactly("1|12", "2|1");
    assertThat(client.query("SELECT n FROM total")).containsExactly("13");
  }

  @Test
  void aStatementThatFailsOnAnyRowChangesNothing() {
    assertThat(failureOf(() -> client.write("INSERT INTO stock VALUES (3, 1), (1, 1)")))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertThat(failureOf(() -> client.write("INSERT INTO stock VALUES (3, 1), (3, 2)")))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertThat(failureOf(() -> client.write("UPDATE stock SET id = 7")))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
    assertThat(failureOf(() -> client.write("INSERT INTO stock VALUES (NULL, 1)")))
        .isEqualTo(SqlState.NOT_NULL_VIOLATION);
    assertThat(failureOf(() -> client.write("UPDATE stock SET n = nullif(n, 0)")))
        .isEqualTo(SqlState.NOT_NULL_VIOLATION);
    assertThat(failureOf(() -> client.write("UPDATE stock SET n = 1 / n")))
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
    assertThat(stock()).containsExactly("1|10", "2|0");
    assertThat(client.query("SELECT n FROM total")).containsExactly("10");
  }

  @Test
  void upsertsOfConcurrentBatchesAreAllKept() {
    String add = "INSERT INTO stock VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET n = stock.n + $2";
    Transaction other = Transaction.begin(_ -> {}, Upload.none(), new TablesRead());
    for (String id : List.of("1", "3", "3")) {
      assertThat(client.write(transaction, add, id, "5")).isOne();
      assertThat(client.write(other, add, id, "100")).isOne();
    }
    byte[] lone = client.request(add, "3", "1000");
    database.commit(transaction.request());
    database.commit(other.request());
    assertThat(database.commit(lone)).isOne();
    assertThat(stock()).containsExactly("1|115", "2|0", "3|1206");
    assertThat(client.query("SELECT n FROM total")).containsExactly("1321");
  }

  @Test
  void onlyOneOfTwoClaimsOfAKeyIsToldThatItInserted() {
    String claim = "INSERT INTO stock VALUES (3, $1) ON CONFLICT DO NOTHING";
    assertThat(client.write(transaction, claim, "1")).isOne();
    byte[] late = client.request(claim, "2");
    assertThat(client.write(claim, "3")).isOne();
    assertThat(database.commit(late)).isZero();
    assertThat(failureOf(() -> database.commit(transaction.request())))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(stock()).containsExactly("1|10", "2|0", "3|3");
  }

  @Test
  void aTruncateAndALoadReplaceWhatTheTableHasAtTheCommit() {
    client.write(transaction, "TRUNCATE stock");
    client.write(transaction, "INSERT INTO stock VALUES (1, 7), (4, 8)");
    client.write("INSERT INTO stock VALUES (3, 1), (4, 1)");
    assertThat(stock()).hasSize(4);
    database.commit(transaction.request());
    assertThat(stock()).containsExactly("1|7", "4|8");
    assertThat(client.query("SELECT n FROM total")).containsExactly("15");
  }

  @Test
  void keysMaySwapWithinAStatement() {
    client.write("UPDATE stock SET id = 3 - id");
    assertThat(stock()).containsExactly("1|0", "2|10");
  }

  @Test
  void aWriteToATableThatWasDroppedMeanwhileFails() {
    byte[] insert = client.request("INSERT INTO notes VALUES ('a')");
    byte[] delete = client.request("DELETE FROM notes");
    database.drop("notes");
    assertThat(failureOf(() -> database.commit(insert))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(failureOf(() -> database.commit(delete))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aTransactionSeesItsOwnWritesAndNobodyElseDoes() {
    client.access.copies = _ -> FakeAccess.Copy.NONE;
    assertThat(client.write(transaction, "INSERT INTO stock VALUES (3, 5)")).isOne();
    assertThat(client.write(transaction, "DELETE FROM stock WHERE id = 2")).isOne();
    assertThat(client.write(transaction, "UPDATE stock SET n = n + 1 WHERE id IN (2, 3)")).isOne();
    assertThat(client.access.bulkRequests).isZero();
    assertThat(client.write(transaction, "UPDATE stock SET n = -n WHERE 60 / n > 0")).isEqualTo(2);
    assertThat(client.write(transaction, "INSERT INTO stock VALUES (2, 7)")).isOne();
    assertThat(stock()).containsExactly("1|10", "2|0");
    database.commit(transaction.request());
    assertThat(stock()).containsExactly("1|-10", "2|7", "3|-6");
  }

  @Test
  void aConcurrentChangeOfTheSameRowFailsTheWholeCommit() {
    client.write(transaction, "INSERT INTO notes VALUES ('sold one')");
    client.write(transaction, "UPDATE stock SET n = n WHERE id = 1");
    client.write("UPDATE stock SET n = 3 WHERE id = 1");
    assertThat(failureOf(() -> database.commit(transaction.request())))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(client.query("SELECT * FROM notes")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE stock SET n = n WHERE id = 1",
        "UPDATE stock SET n = n + 1; UPDATE stock SET n = n - 1",
        "DELETE FROM stock WHERE id = 1; INSERT INTO stock VALUES (1, 10)",
        "TRUNCATE stock; INSERT INTO stock VALUES (1, 10)",
        "INSERT INTO stock VALUES (1, 10) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        "DELETE FROM notes; INSERT INTO notes VALUES ('a')"
      })
  void aRowThatOthersHaveWrittenConflictsEvenIfItIsAsItWas(String statements) {
    client.write("INSERT INTO notes VALUES ('a')");
    client.write(transaction, "UPDATE stock SET n = n WHERE id = 1");
    client.write(transaction, "DELETE FROM notes");
    Stream.of(statements.split(";", -1)).forEach(client::write);
    assertThat(failureOf(() -> database.commit(transaction.request())))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aConflictIsFoundBehindManyLaterWritesWhichAreNoneThemselves() {
    Transaction other = Transaction.begin(_ -> {}, Upload.none(), new TablesRead());
    client.write(transaction, "UPDATE stock SET n = 1 WHERE id = 1");
    client.write(other, "UPDATE stock SET n = 1 WHERE id = 2");
    client.write("UPDATE stock SET n = n WHERE id = 1");
    client.write("INSERT INTO stock SELECT n, 0 FROM generate_series(3, 300000) n");
    for (int id = 3; id < 200; id++) {
      client.write("UPDATE stock SET n = 1 WHERE id = " + id);
    }
    assertThat(failureOf(() -> database.commit(transaction.request())))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(database.commit(other.request())).isOne();
  }

  @Test
  void aLongUpdateDoesNotTakeAnotherRowForTheOneThatHadItsKey() {
    String sell = "UPDATE stock SET n = n - 1 WHERE n > 0";
    byte[] scanned = client.scan(Upload.none(), sell);
    client.write("UPDATE stock SET id = 3 - id");
    assertThat(failureOf(() -> database.commit(scanned))).isEqualTo(SqlState.SERIALIZATION_FAILURE);

    byte[] again = client.scan(Upload.none(), sell);
    client.write(transaction, "UPDATE stock SET id = 3 - id");
    database.commit(transaction.request());
    assertThat(failureOf(() -> database.commit(again))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aLongUpdateSeesNoHalfOfAnotherTransaction() {
    String sell = "UPDATE stock SET n = n - 1 WHERE n > 0";
    byte[] scanned = client.scan(Upload.none(), sell);
    client.write("UPDATE stock SET n = 10 - n");
    assertThat(failureOf(() -> database.commit(scanned))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(database.commit(client.scan(Upload.none(), sell))).isOne();
    assertThat(stock()).containsExactly("1|0", "2|9");
  }

  @Test
  void aLongUpdateDoesNotConflictWithWritesOfOtherRows() {
    byte[] scanned = client.scan(Upload.none(), "UPDATE stock SET n = n - 1");
    client.write("INSERT INTO stock VALUES (3, 0), (4, 0)");
    client.write(transaction, "UPDATE stock SET n = 20 WHERE id = 4");
    client.write(transaction, "DELETE FROM stock WHERE id = 3");
    database.commit(transaction.request());
    client.write("UPDATE stock SET id = 5 WHERE id = 4");
    client.write("INSERT INTO stock VALUES (6, 0)");
    client.write("DELETE FROM stock WHERE id = 6");
    assertThat(database.commit(scanned)).isEqualTo(2);
    assertThat(stock()).containsExactly("1|9", "2|-1", "5|20");
  }

  @Test
  void aCopiedDuplicateAfterAnUpsertIsNoConflict() {
    client.write(transaction, "INSERT INTO stock VALUES (3, 1) ON CONFLICT DO NOTHING");
    Vector one = TextFormat.parse(SqlType.INTEGER, "1");
    transaction.insert(table("stock"), new Batch(new Vector[] {one, one}, 1));
    assertThat(failureOf(() -> database.commit(transaction.request())))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void anInsertDoesNotFailForTheRelationThatWasCreatedAfterItsTable() {
    client.errors = List.of(new TableLock(table("notes").id(), 1));
    assertThat(client.write(transaction, "INSERT INTO stock VALUES (3, 1)")).isOne();
  }

  @Test
  void concurrentChangesOfOtherRowsDoNotConflict() {
    client.write("INSERT INTO notes VALUES ('a'), ('a')");
    assertThat(client.write(transaction, "DELETE FROM notes")).isEqualTo(2);
    client.write(transaction, "UPDATE stock SET n = 9 WHERE id = 1");
    client.write("INSERT INTO notes VALUES ('a')");
    client.write("DELETE FROM stock WHERE id = 2");
    database.commit(transaction.request());
    assertThat(stock()).containsExactly("1|9");
    assertThat(client.query("SELECT * FROM notes")).containsExactly("a");
    assertThat(failureOf(() -> database.commit(transaction.request())))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aTakenKeyFailsTheStatementOrElseTheCommit() {
    assertThat(
            failureOf(() ->
                client.write(
                    Transaction.begin(_ -> {}, Upload.none(), new TablesRead()),
                    "INSERT INTO stock VALUES (1, 1)")))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
    client.write(transaction, "INSERT INTO stock VALUES (3, 1)");
    client.write("INSERT INTO stock VALUES (3, 2)");
    assertThat(failureOf(() -> database.commit(transaction.request())))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void aLaterDeleteCannotHideACopiedDuplicate() {
    Vector one = TextFormat.parse(SqlType.INTEGER, "1");
    transaction.insert(table("stock"), new Batch(new Vector[] {one, one}, 1));
    assertThat(failureOf(() -> client.write(transaction, "DELETE FROM stock")))
        .isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void insertSelectReadsTheEpochButNotWhatTheTransactionHasWritten() {
    assertThat(client.write(transaction, "INSERT INTO stock SELECT id + 2, n FROM stock"))
        .isEqualTo(2);
    assertThat(
            failureOf(
                () -> client.write(transaction, "INSERT INTO notes SELECT n::text FROM total")))
        .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void aTransactionThatUndoesItsInsertsHasNothingToCommit() {
    client.write(transaction, "INSERT INTO notes VALUES ('a')");
    assertThat(transaction.isEmpty()).isFalse();
    client.write(transaction, "DELETE FROM notes");
    assertThat(transaction.isEmpty()).isTrue();
  }

  @Test
  void aCancelledStatementAsksForNoMore() {
    client.access.copies = _ -> FakeAccess.Copy.NONE;
    client
        .start(
            transaction,
            "INSERT INTO notes SELECT n::text FROM stock UNION ALL SELECT note FROM notes")
        .cancel(false);
    client.access.deliverAll();
    assertThat(client.access.pointRequests + client.access.bulkRequests).isOne();
  }

  @Test
  void aTransactionPastTheSizeLimitFails() {
    Batch megabyte =
        new Batch(new Vector[] {TextFormat.parse(SqlType.TEXT, "x".repeat(1_000_000))}, 1);
    for (int i = 0; i < Transaction.MAX_REQUEST_BYTES / 1_000_000; i++) {
      transaction.insert(table("notes"), megabyte);
    }
    assertThat(failureOf(() -> transaction.insert(table("notes"), megabyte)))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void aTableThatATransactionGivesUpTakesNoWritesUntilItsDdlHasTakenEffect() {
    Catalog before = database.catalog();
    client.write(transaction, "INSERT INTO stock SELECT 3, count(*) FROM notes");
    transaction.follow(before, before.removing(List.of(table("notes").id())));
    RelationId build = new RelationId(before.nextId());
    database.define(
        before.with(
            before.nextId() + 1,
            before.userRelations(),
            List.of(new Build(List.of(build), List.of(), false, null))));
    byte[] late = client.request("INSERT INTO notes VALUES ('a')");

    assertThat(send(transaction.request(), build)).isEqualTo(WriteResult.done(1));
    assertThat(send(late, null)).isEqualTo(WriteResult.LOCKED);
    database.define(before);
    assertThat(send(late, null)).isEqualTo(WriteResult.done(1));
  }

  @Test
  void aTransactionFailsRatherThanMissAChangeThatIsForgotten() {
    client.write("INSERT INTO notes SELECT n::text FROM generate_series(1, 280000) n");
    client.write(transaction, "DELETE FROM notes WHERE note = '1'");
    client.write("UPDATE notes SET note = note WHERE note = '1'");
    for (int digit = 0; digit < 10; digit++) {
      client.write("DELETE FROM notes WHERE note LIKE '%_" + digit + "'");
    }
    assertThat(failureOf(() -> database.commit(transaction.request())))
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void takenKeysAreFoundWithoutFetchingAllTheirLongRows() {
    database.create("CREATE TABLE documents (id int PRIMARY KEY, body text)");
    for (int first = 0; first < 1000; first += 100) {
      client.write(
          "INSERT INTO documents SELECT n + %d, repeat('x', 50000) FROM generate_series(0, 99) n"
              .formatted(first));
    }
    byte[] request = client.request("INSERT INTO documents (id) SELECT generate_series(0, 999)");
    assertThat(
            allocatedBy(() ->
                assertThat(failureOf(() -> database.commit(request)))
                    .isEqualTo(SqlState.UNIQUE_VIOLATION)))
        .isLessThan(30 << 20);
  }

  @Test
  void anUpdateStopsBeforeItHasMadeManyLongValues() {
    database.create("CREATE TABLE lists (id int PRIMARY KEY, numbers int[])");
    client.write("INSERT INTO lists SELECT generate_series(1, 2000)");
    byte[] request =
        client.request("UPDATE lists SET numbers = '{1" + ",100000".repeat(30_000) + "}'");
    assertThat(allocatedBy(() -> assertThat(send(request, null)).isEqualTo(WriteResult.NEEDS_SCAN)))
        .isLessThan(150 << 20);
  }

  @Test
  void theClausesOfUpsertsCountAsTheTransactionsMemory() {
    AtomicLong used = new AtomicLong();
    Transaction upserts = Transaction.begin(used::set, Upload.none(), new TablesRead());
    for (int i = 0; i < 100; i++) {
      client.write(
          upserts, "INSERT INTO stock VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = " + i);
    }
    assertThat(used).hasValueGreaterThan(100 * 300);
  }

  private static long allocatedBy(Runnable work) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private WriteResult send(byte[] request, RelationId build) {
    AtomicReference<byte[]> result = new AtomicReference<>();
    database.runEpoch(
        new ArrayList<>(),
        0,
        target ->
            result.set(database.requests.write(request, build, target, WriteAdmission.UNLIMITED)));
    return WriteResult.of(result.get());
  }

  private Relation.Table table(String name) {
    return (Relation.Table) database.relation(name);
  }

  private List<String> stock() {
    return client.query("SELECT * FROM stock ORDER BY id");
  }
}
