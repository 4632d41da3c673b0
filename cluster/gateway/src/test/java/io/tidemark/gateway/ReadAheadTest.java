package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A point query is read while its epoch is being confirmed, and nothing of that leaves early. */
class ReadAheadTest extends GatewayFixture {
  private static final String POINT_READ = "SELECT label FROM notes WHERE n = 1";

  private WireClient other;

  @BeforeEach
  void storeARow() throws IOException {
    cluster.stored = new HeapShard();
    other = connect();
    other.query("INSERT INTO notes VALUES (1, 'early')");
    assertThat(client.value(POINT_READ)).isEqualTo("early");
    cluster.epochRises = false;
  }

  @AfterEach
  void disconnect() throws IOException {
    other.close();
  }

  @Test
  void theEarlyReadIsSentIfItsEpochIsConfirmed() throws IOException {
    Runnable confirmation = readAhead();
    cluster.shardsSilent = true;
    confirmation.run();
    assertThat(client.untilReady()).endsWith("row early", "SELECT 1", "ready I");
  }

  @Test
  void itIsReadAgainAtALaterEpoch() throws IOException {
    cluster.unheardEpochs = 1;
    Runnable confirmation = readAhead();
    cluster.stored = new HeapShard();
    other.query("INSERT INTO notes VALUES (1, 'late')");
    confirmation.run();
    assertThat(client.untilReady()).contains("row late").doesNotContain("row early");
  }

  @Test
  void stalenessIsJudgedWhenTheRowsWouldLeave() throws IOException {
    client.query("SET max_staleness = '1s'");
    Runnable confirmation = readAhead();
    cluster.staleness = Duration.ofSeconds(2);
    confirmation.run();
    assertThat(client.untilReady()).containsExactly("ERROR 57P03", "ready I");
  }

  @Test
  void anEarlyErrorIsNeverSent() throws Exception {
    cluster.shardsSilent = true;
    Runnable confirmation = readAhead();
    cluster.reads.getFirst().completeExceptionally(new SqlException(SqlState.SNAPSHOT_TOO_OLD, ""));
    other.query("SELECT 1");
    until(() -> cluster.holds.get() == 0);
    cluster.shardsSilent = false;
    confirmation.run();
    assertThat(client.untilReady()).endsWith("row early", "SELECT 1", "ready I");
  }

  @Test
  void aServingNodeDoesNotAskReplicasThatLackTheEpoch() throws IOException {
    cluster.replicasTrail = true;
    cluster.shardsSilent = true;
    Runnable confirmation = readAhead();
    assertThat(cluster.reads).isEmpty();
    cluster.replicasTrail = false;
    cluster.shardsSilent = false;
    confirmation.run();
    assertThat(client.untilReady()).endsWith("row early", "SELECT 1", "ready I");
  }

  @Test
  void aCancelDropsTheEarlyRows() throws IOException {
    Runnable confirmation = readAhead();
    client.cancel(client.cancelKey());
    confirmation.run();
    assertThat(client.untilReady()).containsExactly("ERROR 57014", "ready I");
    assertThat(client.value("SELECT 2")).isEqualTo("2");
  }

  private Runnable readAhead() throws IOException {
    CompletableFuture<Runnable> confirmation = new CompletableFuture<>();
    cluster.interceptor.set(confirmation);
    client.message('Q', POINT_READ).send();
    Runnable answer = confirmation.join();
    // There is one loop, so it has done what it can for the first client by then.
    other.query("SELECT 1");
    return answer;
  }
}
