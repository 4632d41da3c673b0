package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends GatewayFixture {
  private static final String INSERT_1 = "INSERT INTO notes VALUES (1, 'a')";
  private static final String INSERT_2 = "INSERT INTO notes VALUES (2, 'b')";
  private static final String READ = "SELECT * FROM numbers WHERE n = 1";
  private static final String CREATE = "CREATE TABLE more (n int)";

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "/* trace */ BEGIN", "-- job\nCOMMIT; START TRANSACTION"})
  void aBeginThatGotNoTurnLeavesItsBlockFailed(String begin) throws IOException {
    client.query("SET statement_timeout = '1ms'");
    assertThat(client.query(begin + "; SET application_name = a".repeat(5000)))
        .endsWith("ERROR 57014", "ready E");
    assertThat(client.query("COMMIT")).endsWith("ROLLBACK", "ready I");
  }

  @Test
  void aBlockWritesOnceAtCommit() throws IOException {
    client.query("BEGIN");
    assertThat(client.query(INSERT_1)).containsExactly("INSERT 0 1", "ready T");
    client.query(INSERT_2);
    assertThat(cluster.writes).isEmpty();
    assertThat(client.query("COMMIT")).containsExactly("COMMIT", "ready I");
    assertThat(cluster.writes).hasSize(1);
  }

  @Test
  void aStringAndAPipelineEachWriteOnce() throws IOException {
    client.query(INSERT_1 + "; " + INSERT_2);
    client.run(INSERT_1).run(INSERT_2).sync();
    assertThat(cluster.writes).hasSize(2);
  }

  @Test
  void aLaterErrorUndoesEarlierWrites() throws IOException {
    assertThat(client.query(INSERT_1 + "; SELECT 1 / 0")).contains("ERROR 22012");
    assertThat(client.run(INSERT_1).message('H').next()).isEqualTo("parsed");
    assertThat(client.run("SELECT 1 / 0").sync()).contains("INSERT 0 1", "ERROR 22012");
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void aFailedBlockIgnoresAllButItsEnd() throws IOException {
    client.query("BEGIN; " + INSERT_1);
    assertThat(client.query("SELECT * FROM numbers")).containsExactly("ERROR 0A000", "ready E");
    assertThat(client.query("SELECT 1")).containsExactly("ERROR 25P02", "ready E");
    assertThat(client.query("COMMIT")).containsExactly("ROLLBACK", "ready I");
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void aFailedCommitGivesNoTagAndEndsTheBlock() throws IOException {
    cluster.changeOutcome =
        CompletableFuture.failedFuture(
            new SqlException(SqlState.SERIALIZATION_FAILURE, "conflict"));
    client.query("BEGIN; " + INSERT_1);
    assertThat(client.query("COMMIT")).containsExactly("ERROR 40001", "ready I");
    assertThat(client.query(INSERT_1 + "; " + INSERT_2))
        .containsExactly("INSERT 0 1", "ERROR 40001", "ready I");
  }

  @Test
  void cancellingAWriteThatWasSentLeavesItsOutcomeUnknown() throws Exception {
    cluster.changeOutcome = new CompletableFuture<>();
    client.message('Q', INSERT_1).send();
    until(() -> cluster.writes.size() == 1);
    client.cancel(client.cancelKey());
    assertThat(client.untilReady()).containsExactly("ERROR 40003", "ready I");
  }

  @Test
  void cancelledDdlWaitsForItsOutcomeUntilItIsCancelledAgain() throws Exception {
    cluster.changeOutcome = new CompletableFuture<>();
    client.message('Q', CREATE).send();
    until(() -> cluster.cancels.size() == 1);
    client.cancel(client.cancelKey());
    assertThat(cluster.cancels.getFirst()).isDone();
    cluster.changeOutcome.complete(null);
    assertThat(client.untilReady()).containsExactly("CREATE TABLE", "ready I");

    cluster.changeOutcome = new CompletableFuture<>();
    client.message('Q', CREATE).send();
    until(() -> cluster.cancels.size() == 2);
    client.cancel(client.cancelKey());
    client.cancel(client.cancelKey());
    assertThat(client.untilReady()).containsExactly("ERROR 40003", "ready I");
  }

  @Test
  void ddlInABlockHappensAtCommitOrNotAtAll() throws IOException {
    assertThat(client.query("BEGIN; " + CREATE + "; ROLLBACK")).endsWith("ROLLBACK", "ready I");
    assertThat(client.query("BEGIN; " + CREATE + "; SELECT * FROM more"))
        .endsWith("ERROR 0A000", "ready E");
    client.query("COMMIT");
    assertThat(cluster.ddl).isEmpty();
    client.query("BEGIN; " + CREATE + "; COMMIT");
    assertThat(cluster.ddl).hasSize(1);
  }

  @Test
  void ddlRollsBackWithItsImplicitTransaction() throws IOException {
    assertThat(client.query(CREATE + "; ROLLBACK"))
        .containsExactly("CREATE TABLE", "ROLLBACK", "ready I");
    assertThat(client.query(CREATE + "; SELECT * FROM nothing")).contains("ERROR 42P01");
    assertThat(cluster.ddl).isEmpty();
    client.query(CREATE);
    assertThat(client.query("ROLLBACK")).containsExactly("ROLLBACK", "ready I");
  }

  @Test
  void aSourceWithBadOptionsNeverReachesTheCluster() throws IOException {
    assertThat(client.query("CREATE SOURCE s (n int) WITH (connector = 'pigeon')"))
        .containsExactly("ERROR 22023", "ready I");
    assertThat(cluster.ddl).isEmpty();
  }

  @Test
  void readOnlyLastsForItsBlock() throws IOException {
    assertThat(client.query("BEGIN READ ONLY; " + INSERT_1)).endsWith("ERROR 25006", "ready E");
    assertThat(client.query("ROLLBACK; " + INSERT_1)).endsWith("INSERT 0 1", "ready I");
  }

  @Test
  void settingsFollowTransactions() throws IOException {
    assertThat(client.query("SET application_name = 'a'")).contains("application_name=a");
    client.query("BEGIN; SET application_name = 'b'; ROLLBACK");
    assertThat(client.value("SHOW application_name")).isEqualTo("a");
    client.query("BEGIN; SET LOCAL application_name = 'c'");
    assertThat(client.value("SHOW application_name")).isEqualTo("c");
    assertThat(client.query("COMMIT")).contains("application_name=a");
    assertThat(client.query("SET TIME ZONE 'Europe/Berlin'")).contains("TimeZone=Europe/Berlin");
    assertThat(client.query("SET DateStyle = 'German'")).startsWith("ERROR 0A000");
    assertThat(client.query("SET colour = 'red'")).startsWith("ERROR 42704");
  }

  @Test
  void ddlThatFailsUndoesTheWritesBeforeIt() throws IOException {
    assertThat(client.query(INSERT_1 + "; CREATE SOURCE s (n int) WITH (connector = 'pigeon')"))
        .contains("ERROR 22023");
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void anErrorAfterDdlThatAQueryCommittedDoesNotClaimThatNothingChanged() throws IOException {
    assertThat(client.query(CREATE + "; " + READ + "; SELECT 1 / (n - n) FROM numbers WHERE n = 1"))
        .contains("ERROR 40003");
    assertThat(cluster.ddl).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM notes | 0A000",
        "COPY notes FROM STDIN | 0A000",
        "DROP TABLE IF EXISTS nothing | 0A000",
        "ROLLBACK | 0A000",
        "BEGIN | 0A000",
        "SELECT misspelled FROM more | 42703",
        "SELECT 1 / 0 | 22012"
      })
  void aQueryAfterDdlCommitsNothingThatALaterStatementWouldExtendOrUndo(String later, String state)
      throws IOException {
    assertThat(client.query(String.join(";", INSERT_1, CREATE, READ, READ, later)))
        .endsWith("ERROR " + state, "ready I");
    assertThat(client.run(INSERT_1).run(CREATE).run(READ).run(READ).run(later).sync())
        .endsWith("ERROR " + state, "ready I");
    assertThat(cluster.ddl).isEmpty();
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void queriesMayEndATransactionThatHasDdl() throws IOException {
    assertThat(client.query(String.join(";", CREATE, READ, "SELECT 2", "COMMIT", INSERT_1)))
        .contains("row 2", "INSERT 0 1");
    client.parse("read", READ).sync();
    client
        .run("CREATE TABLE most (n int)")
        .run(READ)
        .bind("", "read")
        .execute("", 0)
        .run("SELECT 3");
    client.message('S').sendByteByByte();
    assertThat(client.untilReady()).endsWith("row 3", "SELECT 1", "ready I");
    assertThat(cluster.ddl).hasSize(2);
  }

  @Test
  void aQueryAfterDdlIsRefusedIfMoreMayFollowOrAnOlderEpochWasSeen() throws IOException {
    client.run(CREATE).run(READ).message('H');
    while (!client.next().equals("ERROR 0A000")) {}
    client.sync();
    assertThat(client.query(String.join(";", READ, CREATE, READ))).contains("ERROR 0A000");
    assertThat(cluster.ddl).isEmpty();
  }

  @Test
  void anEarlierQueryOnlyStandsInTheWayIfItHasShownItsEpoch() throws IOException {
    for (String earlier : List.of("SELECT current_epoch()", "SELECT now()", "SELECT pin_epoch()")) {
      assertThat(client.query(String.join(";", earlier, CREATE, READ))).contains("ERROR 0A000");
    }
    assertThat(client.query(String.join(";", "SELECT current_user", CREATE, "SELECT 'made'", READ)))
        .endsWith("SELECT 1", "ready I");
    assertThat(cluster.ddl).hasSize(1);
  }

  @Test
  void aCostlyDefaultDoesNotHoldTheSessionsThread() throws IOException {
    String costly =
        IntStream.range(0, 60)
            .mapToObj("repeat('some words ', 1000000) ~* '(bad|worse) +%d'"::formatted)
            .collect(Collectors.joining(" OR "));
    assertThat(client.query("ALTER TABLE notes ADD COLUMN bad bool DEFAULT (%s)".formatted(costly)))
        .contains("ERROR 54000");
    assertThat(cluster.ddl).isEmpty();
  }

  @Test
  void aWriteAfterAddColumnCommitsNothing() throws IOException {
    assertThat(client.query("ALTER TABLE notes ADD COLUMN extra int; UPDATE notes SET extra = 1"))
        .contains("ERROR 0A000");
    assertThat(cluster.ddl).isEmpty();
  }

  @Test
  void queriesOfTheCatalogOrTheSessionNeedNoCommit() throws IOException {
    String queries = "SELECT relname FROM pg_class WHERE relname = 'more'; SELECT current_user";
    assertThat(client.query(String.join(";", CREATE, queries, "ROLLBACK")))
        .contains("row more", "row tidemark", "ROLLBACK");
    assertThat(cluster.ddl).isEmpty();
  }

  @Test
  void aTransactionsDdlIsLimited() throws IOException {
    client.query("BEGIN; " + "DROP TABLE IF EXISTS nothing;".repeat(2000));
    assertThat(client.query(CREATE)).containsExactly("ERROR 54000", "ready E");
  }

  @Test
  void setLocalOutlastsACommitInTheMiddleOfItsString() throws IOException {
    String start = "SET LOCAL application_name = 'local'; " + CREATE;
    assertThat(client.query(start + "; " + READ + "; SHOW application_name"))
        .anyMatch(message -> message.contains("local"));
    assertThat(cluster.ddl).hasSize(1);
    assertThat(client.value("SHOW application_name")).isNotEqualTo("local");
  }

  @Test
  void commitFailsIfADriverHasTriedToRollBackToASavepoint() throws IOException {
    client.query("BEGIN; " + INSERT_1 + "; SAVEPOINT auto");
    client.query("SELECT 1 / 0");
    client.run("ROLLBACK TO SAVEPOINT auto").sync();
    client.query("SAVEPOINT auto");
    assertThat(client.query("COMMIT")).containsExactly("ERROR 25P02", "ready I");
    client.query("BEGIN; SELECT 1 / 0");
    assertThat(client.query("COMMIT")).containsExactly("ROLLBACK", "ready I");
  }

  @Test
  void aSessionIsAtRestAfterAFailedCopy() throws Exception {
    client.message('Q', "COPY notes FROM STDIN").send();
    client.next();
    assertThat(client.message('d', "seven\tx\n").message('c').untilReady()).contains("ERROR 22P02");
    gateway.retire(Duration.ofSeconds(10));
    assertThat(client.next()).contains("57P01");
  }

  @Test
  void aMalformedCloseBeforeSyncUndoesTheWrite() throws IOException {
    assertThat(client.run(INSERT_1).message('C', 'x', "name").sync()).contains("ERROR 08P01");
    assertThat(client.run(INSERT_1).message('C', 'S', 'a').sync()).contains("ERROR 08P01");
    assertThat(client.run(CREATE).message('C').sync()).contains("ERROR 08P01");
    assertThat(cluster.writes).isEmpty();
    assertThat(cluster.ddl).isEmpty();
  }

  @Test
  void noUseOfSavepointsCommitsWhatPostgresWouldNot() throws IOException {
    for (String undo : List.of("ROLLBACK TO a", "RELEASE b", "RELEASE a; RELEASE a")) {
      client.query("BEGIN; SAVEPOINT a; " + INSERT_1);
      assertThat(client.query(undo)).endsWith("ready E");
      assertThat(client.query("COMMIT"))
          .containsExactly(undo.startsWith("ROLLBACK") ? "ERROR 25P02" : "ROLLBACK", "ready I");
    }
    assertThat(cluster.writes).isEmpty();
    client.query("BEGIN; SAVEPOINT a; " + INSERT_1 + "; RELEASE a; COMMIT");
    assertThat(cluster.writes).hasSize(1);
  }

  @Test
  void resettingAllSettingsLeavesABlockReadOnly() throws IOException {
    assertThat(client.query("BEGIN READ ONLY; RESET ALL; " + INSERT_1)).contains("ERROR 25006");
  }

  @Test
  void theDefaultAccessModeHoldsForLaterTransactionsThatStateNone() throws IOException {
    client.query("SET default_transaction_read_only = on");
    assertThat(client.value("SHOW transaction_read_only")).isEqualTo("on");
    assertThat(client.query(INSERT_1)).startsWith("ERROR 25006");
    assertThat(client.query("BEGIN READ WRITE; " + INSERT_1 + "; COMMIT")).contains("COMMIT");
    assertThat(client.query("BEGIN; " + INSERT_2)).contains("ERROR 25006");
  }
}
