package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.TableLock;
import io.tidemark.query.write.WaitingPins;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that waits or is on its way when its client gives up. */
class WithdrawalTest extends GatewayFixture {
  private static final String INSERT = "INSERT INTO notes VALUES (1, 'a')";

  private final CompletableFuture<Void> outcome = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(strings = {INSERT, "BEGIN; " + INSERT + "; COMMIT"})
  void aCancelWithdrawsItAndWaitsForItsOutcome(String sql) throws Exception {
    send(sql);
    client.cancel(client.cancelKey());
    assertThat(cluster.withdrawals.getFirst()).isDone();
    outcome.complete(null);
    assertThat(client.untilReady()).noneMatch(line -> line.startsWith("ERROR"));
  }

  @Test
  void itIsWithdrawnWhenItsClientLeaves() throws Exception {
    send("BEGIN; " + INSERT + "; COMMIT");
    client.close();
    assertThat(cluster.withdrawals.getFirst()).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void onceCancelledItIsNotRunAgainAfterAConflict() throws Exception {
    send(INSERT);
    client.cancel(client.cancelKey());
    outcome.completeExceptionally(new SqlException(SqlState.SERIALIZATION_FAILURE, "conflict"));
    assertThat(client.untilReady()).containsExactly("ERROR 57014", "ready I");
    assertThat(cluster.writes).hasSize(1);
  }

  @Test
  void lockTimeoutEndsTheWaitForALargeWrite() throws Exception {
    cluster.errors = List.of(new TableLock(FakeCluster.NOTES.id(), 1));
    client.query("SET lock_timeout = 1; SET statement_timeout = '20s'");
    assertThat(client.query(INSERT)).containsExactly("ERROR 55P03", "ready I");
    assertThat(client.query("SELECT * FROM notes WHERE n = 1")).startsWith("ERROR 55P03");
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void aPinThatWaitsForALargeWriteTellsTheShard() throws Exception {
    cluster.errors = List.of(new TableLock(FakeCluster.NOTES.id(), 1));
    client.message('Q', "SELECT pin_epoch()").send();
    until(() -> !cluster.writes.isEmpty());
    assertThat(cluster.writes.getFirst()).isEqualTo(WaitingPins.request());
    cluster.errors = List.of();
    assertThat(client.untilReady()).noneMatch(line -> line.startsWith("ERROR"));
  }

  private void send(String sql) throws Exception {
    cluster.changeOutcome = outcome;
    client.message('Q', sql).send();
    until(() -> cluster.writes.size() == 1);
  }
}
