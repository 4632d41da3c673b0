package io.tidemark.gateway;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.query.write.Transaction;
import io.tidemark.types.RelationId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a session's writes when another session has come between. */
class ConflictTest extends GatewayFixture {
  private static final String SAVE =
      "INSERT INTO notes VALUES (%d, '%s') ON CONFLICT (n) DO UPDATE SET label = excluded.label";
  private static final String READ = "SELECT label FROM notes WHERE n = 1";

  private WireClient other;

  @BeforeEach
  void storeANote() throws IOException {
    cluster.stored = new HeapShard();
    other = connect();
    other.query("INSERT INTO notes VALUES (1, 'a')");
  }

  @AfterEach
  void disconnect() throws IOException {
    other.close();
  }

  @Test
  void anUpsertOverwritesNoRowThatChangedSinceItsTableWasRead() throws IOException {
    client.query("BEGIN; " + READ + "; " + SAVE.formatted(1, "mine"));
    other.query(SAVE.formatted(1, "theirs"));
    assertThat(client.query("COMMIT")).startsWith("ERROR 40001");
    assertThat(client.value(READ)).isEqualTo("theirs");

    client.query("BEGIN; " + READ + "; " + SAVE.formatted(2, "mine"));
    other.query("INSERT INTO notes VALUES (2, 'theirs')");
    assertThat(client.query("COMMIT")).startsWith("ERROR 40001");
  }

  @Test
  void upsertsOfOtherRowsOrOfAnUnreadTableDoNotConflict() throws IOException {
    client.query("BEGIN; " + READ + "; " + SAVE.formatted(1, "mine"));
    other.query(SAVE.formatted(2, "theirs"));
    assertThat(client.query("COMMIT")).startsWith("COMMIT");

    client.query("BEGIN; " + SAVE.formatted(1, "last"));
    other.query(SAVE.formatted(1, "theirs"));
    assertThat(client.query("COMMIT")).startsWith("COMMIT");
    assertThat(client.value(READ)).isEqualTo("last");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM notes WHERE n = 1; TRUNCATE notes",
        "SELECT * FROM notes WHERE n = 1; DROP TABLE notes",
        "COPY (SELECT * FROM notes WHERE n = 1) TO STDOUT; INSERT INTO notes VALUES (9, ''); DROP TABLE notes",
        "CREATE TABLE copy (n bigint); INSERT INTO copy SELECT n FROM notes WHERE n = 1; DROP TABLE notes",
        "ALTER TABLE notes RENAME TO old; INSERT INTO old SELECT n + 9, label FROM old WHERE n = 1"
      })
  void aTableThatWasReadIsNotThrownAwayWithRowsThatCameLater(String statements) throws IOException {
    assertThat(client.query("BEGIN; " + statements)).endsWith("ready T");
    other.query("INSERT INTO notes VALUES (2, 'b')");
    assertThat(client.query("COMMIT")).startsWith("ERROR 40001");
  }

  @Test
  void theReadsOfAnImplicitTransactionCountToo() throws IOException {
    client.run(READ).message('H').send();
    while (!client.next().equals("SELECT 1")) {}
    other.query("INSERT INTO notes VALUES (2, 'b')");
    assertThat(client.run("TRUNCATE notes").sync()).contains("ERROR 40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE notes SET label = 'mine' WHERE n = 1", "DELETE FROM notes WHERE n = 1"})
  void aPipelineOverwritesNoRowThatChangedSinceItsFirstQuery(String write) throws IOException {
    client.run(READ).message('H').send();
    while (!client.next().equals("SELECT 1")) {}
    other.query(SAVE.formatted(1, "theirs"));
    assertThat(client.run(write).sync()).contains("ERROR 40001");
    assertThat(client.value(READ)).isEqualTo("theirs");
  }

  @Test
  void aTransactionsOwnRenameIsNoConflict() throws IOException {
    client.query("BEGIN; ALTER TABLE notes RENAME TO old; UPDATE old SET label = 'b' WHERE n = 1");
    other.query("INSERT INTO notes VALUES (2, 'b')");
    assertThat(client.query("COMMIT")).startsWith("COMMIT");
  }

  @Test
  void aTransactionDoesNotWriteATableThatHasLostItsName() throws IOException {
    client.query("BEGIN; INSERT INTO notes VALUES (2, 'b')");
    rotate();
    assertThat(client.query("COMMIT")).startsWith("ERROR 40001");
    assertThat(client.value("SELECT count(*) FROM old WHERE n IN (1, 2)")).isEqualTo("1");
  }

  @Test
  void aLoneStatementIsBoundAgainToTheTableThatHasTheName() throws Exception {
    assertThat(whileUnderWay("INSERT INTO notes VALUES (2, 'b')", this::rotate))
        .containsExactly("INSERT 0 1", "ready I");
    assertThat(client.value("SELECT n FROM notes WHERE n IN (1, 2)")).isEqualTo("2");
    assertThat(client.value("SELECT count(*) FROM old WHERE n IN (1, 2)")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO notes VALUES (2, 'b')", "DELETE FROM notes"})
  void aLoneStatementFindsThatItsTableWasDropped(String write) throws Exception {
    other.query("DROP TABLE notes CASCADE");
    Catalog without = Transactions.applyAtOnce(cluster.catalog, cluster.ddl.getLast(), List.of());
    assertThat(whileUnderWay(write, () -> cluster.catalog = without))
        .containsExactly("ERROR 42P01", "ready I");
  }

  @Test
  void aLoneUpsertThatReadsItsTableRunsAgain() throws Exception {
    String append =
        "INSERT INTO notes SELECT n, label || '+' FROM notes WHERE n = 1"
            + " ON CONFLICT (n) DO UPDATE SET label = excluded.label";
    assertThat(whileUnderWay(append, () -> other.query(append))).startsWith("INSERT 0 1");
    assertThat(client.value(READ)).isEqualTo("a++");
  }

  @Test
  void aLongLoneUpsertReservesItsTableAfterAConflict() throws Exception {
    String append =
        "INSERT INTO notes VALUES (1, '') ON CONFLICT (n) DO UPDATE SET label = CASE %s END"
            .formatted(
                IntStream.range(0, 1500)
                    .mapToObj("WHEN notes.n = %d THEN notes.label || '+'"::formatted)
                    .collect(Collectors.joining(" ")));
    cluster.writes.clear();
    assertThat(whileUnderWay(append, () -> other.query(SAVE.formatted(1, "b"))))
        .startsWith("INSERT 0 1");
    assertThat(cluster.writes).as("the reservation").anyMatch(not(Transaction::carriesItsRows));
    assertThat(client.value(READ)).isEqualTo("b+");
  }

  @Test
  void aLoneUpsertOutlivesANewColumn() throws Exception {
    other.query("ALTER TABLE notes ADD COLUMN more text DEFAULT 'x'");
    Catalog wider = Transactions.applyAtOnce(cluster.catalog, cluster.ddl.getLast(), List.of());
    assertThat(whileUnderWay(SAVE.formatted(1, "b"), () -> cluster.catalog = wider))
        .startsWith("INSERT 0 1");
    assertThat(client.value("SELECT label || more FROM notes WHERE n = 1")).isEqualTo("bx");
  }

  @Test
  void aStatementThatRunsAgainChecksTheStalenessAgain() throws Exception {
    client.query("SET max_staleness = '1s'");
    String copy = "INSERT INTO notes SELECT n + 1, label FROM notes WHERE n = 1";
    Callable<?> event =
        () -> {
          cluster.staleness = Duration.ofMinutes(1);
          return rotate();
        };
    assertThat(whileUnderWay(copy, event)).startsWith("ERROR 57P03");
  }

  private Catalog rotate() {
    Relation.Table notes = (Relation.Table) FakeCluster.NOTES;
    Relation old =
        new Relation.Table(
            notes.id(), RelationHeader.inPublic("old"), notes.columns(), List.of(0), List.of(0));
    cluster.catalog =
        new Catalog(2, 1003, List.of(old, notes.renumbered(_ -> new RelationId(1002))));
    return cluster.catalog;
  }

  /** Lets something happen after a statement has been sent, and before it reaches the shard. */
  private List<String> whileUnderWay(String sql, Callable<?> event) throws Exception {
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    cluster.changeOutcome = arrival;
    client.message('Q', sql).send();
    until(() -> arrival.getNumberOfDependents() > 0);
    cluster.changeOutcome = CompletableFuture.completedFuture(null);
    event.call();
    arrival.complete(null);
    return client.untilReady();
  }
}
