package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNetwork.Envelope;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.query.QueryContext;
import io.tidemark.query.write.Transaction;
import io.tidemark.query.write.Upload;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write whose client has given up does not take effect behind its back. */
class AbandonedWritesTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 4, Map.of());
  private final List<Envelope> writes = new ArrayList<>();
  private Session session;

  @BeforeEach
  void createATable() {
    simulation.runFor(Duration.ofSeconds(3));
    // The last node leads the shard of the tables, and its own writes would not cross the network.
    session = cluster.sessionOn(simulation.nodes().get(1));
    await(session.define("CREATE TABLE prices (price int)"));
  }

  @Test
  void aCancelledWriteIsNotSentAgain() {
    loseWrites();
    CompletableFuture<Boolean> cancel = new CompletableFuture<>();
    CompletableFuture<byte[]> write = session.cluster().write(insert(), cancel, Duration.ZERO);
    simulation.await("its sending", Duration.ofSeconds(5), () -> !writes.isEmpty());
    cancel.complete(true);
    simulation.network().heal();

    simulation.await("its outcome", Duration.ofSeconds(5), write::isDone);
    assertThat(prices()).isEmpty();
    assertThat(((SqlException) write.exceptionNow()).state()).isEqualTo(SqlState.QUERY_CANCELED);
  }

  @Test
  void aWriteThatWasHeldUpDoesNotRunAfterItsGatewayHasGivenUp() {
    byte[] request = insert();
    simulation
        .network()
        .dropIf(letter -> {
          boolean late = letter.message() instanceof ShardRequest.Write;
          Duration delay = late ? Duration.ofSeconds(50) : Duration.ofMillis(1);
          simulation.network().setDelay(delay, delay);
          return false;
        });
    CompletableFuture<byte[]> write = session.cluster().write(request);
    simulation.await("its outcome", Duration.ofMinutes(2), write::isDone);
    assertThat(((SqlException) write.exceptionNow()).state())
        .isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    simulation.network().heal();
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(prices()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewaysNewProcessDoesNotKeepTheOldOnesTransactionAlive(boolean newLeader) {
    SimulatedNode gateway = simulation.nodes().get(1);
    loseWrites();
    var _ =
        session.commit(
            await(session.latest()),
            1,
            List.of("CREATE TABLE applied (n int)"),
            List.of("INSERT INTO applied VALUES (1)"),
            new CompletableFuture<>());
    simulation.await("its sending", Duration.ofSeconds(5), () -> !writes.isEmpty());
    simulation.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> restarted = newLeader ? simulation.nodes().subList(0, 3) : List.of(gateway);
    restarted.forEach(SimulatedNode::kill);
    restarted.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(12));
    assertThat(await(cluster.sessionOn(gateway).latest()).catalog().builds()).isEmpty();
  }

  private void loseWrites() {
    simulation
        .network()
        .dropIf(letter -> letter.message() instanceof ShardRequest.Write && writes.add(letter));
  }

  private byte[] insert() {
    Snapshot snapshot = await(session.latest());
    return Transaction.autocommit(
            (Statement.Write) Session.bind("INSERT INTO prices VALUES (1)", snapshot),
            snapshot.catalog(),
            new QueryContext(
                new Vector[0], snapshot, snapshot.epoch(), 0, List.of(), snapshot::rows),
            Runnable::run,
            _ -> {},
            Upload.none())
        .resultNow();
  }

  private List<String> prices() {
    return await(session.query("SELECT * FROM prices", await(session.latest())));
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("an answer", Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
