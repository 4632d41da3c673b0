package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Channel;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A transaction keeps the epoch that it was given, however soon that is let go by all others. */
class HeldEpochsTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 4, new Bank().logs);
  private final SimulatedNode gateway = simulation.nodes().getLast();
  private final Session reader;
  private final Session other;
  private boolean heartbeatsLost;
  private long rows;

  HeldEpochsTest() {
    simulation.runFor(Duration.ofSeconds(5));
    reader = cluster.sessionOn(gateway);
    other = cluster.sessionOn(simulation.nodes().getFirst());
    await(other.define("CREATE TABLE t (id bigint PRIMARY KEY)"));
    simulation
        .network()
        .dropIf(sent ->
            heartbeatsLost
                && sent.message() instanceof ToCoordinator.GatewayStatus status
                && status.gateway().equals(gateway.id()));
  }

  @Test
  void aPinThatIsReleasedBeforeTheNextHeartbeatIsKept() {
    write(1);
    Snapshot pin = await(other.latest());
    await(other.pin(pin));
    write(40);

    Snapshot read = await(reader.cluster().pinned(pin.epoch()));
    heartbeatsLost = true;
    try (Snapshot.Hold _ = read.hold()) {
      await(other.cluster().release(pin.epoch()));
      heartbeatsLost = false;
      write(40);
      assertThat(await(reader.query("SELECT count(*) FROM t", read))).containsExactly("1");
    }

    write(60);
    Snapshot latest = await(other.latest());
    assertThat(await(other.query("SELECT * FROM tidemark.pins", latest))).isEmpty();
  }

  @Test
  void aGatewayWhoseHeartbeatsAreLostStartsNothingThatItCouldNotFinish() {
    heartbeatsLost = true;
    write(40);

    CompletableFuture<Snapshot> first = reader.latest();
    var _ = first.thenAccept(Snapshot::hold);
    write(22);
    heartbeatsLost = false;
    write(60);

    Snapshot read = await(first);
    assertThat(await(reader.query("SELECT count(*) >= 40 FROM t", read))).containsExactly("t");
  }

  @Test
  void aGatewayThatTheLeaderCannotReachStillHearsOfCommits() {
    Set<NodeId> announcers = new HashSet<>();
    simulation
        .network()
        .dropIf(sent -> {
          if (sent.message() instanceof ToGateway.Update && announcers.isEmpty()) {
            announcers.add(sent.from());
          }
          return sent.to().equals(gateway.id())
              && sent.channel() == Channel.GATEWAY
              && announcers.contains(sent.from());
        });

    write(20);

    long committed = await(other.latest()).epoch();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(reader.cluster().newest().epoch()).isGreaterThanOrEqualTo(committed);
  }

  @Test
  void aNodeThatIsRemovedWhileItIsCutOffKeepsItsTransactionsEpoch() {
    write(1);
    Snapshot read = await(reader.latest());
    try (Snapshot.Hold _ = read.hold()) {
      simulation.network().isolate(List.of(gateway.id()));
      removeGateway();
      write(60);

      simulation.network().heal();
      // The read comes before the news of the removal.
      simulation
          .network()
          .dropIf(sent -> sent.to().equals(gateway.id()) && sent.channel() == Channel.MEMBERSHIP);
      write(40);
      assertThat(await(reader.query("SELECT count(*) FROM t", read))).containsExactly("1");
    }
  }

  @Test
  void aRemovedNodeThatHasStoppedHoldsNoEpoch() {
    removeGateway();
    simulation.await("the stop", Duration.ofSeconds(10), () -> !gateway.isRunning());
    simulation.network().isolate(List.of(gateway.id()));
    simulation.runFor(Duration.ofSeconds(15));

    Snapshot latest = await(other.latest());
    assertThat(await(other.query("SELECT * FROM tidemark.pins", latest))).isEmpty();
  }

  @Test
  void aNodeThatRestartsInOrderHoldsNoEpochMeanwhile() {
    write(20);
    var _ = await(reader.latest()).hold();
    cluster.stop(gateway);
    simulation.await("the stop", Duration.ofSeconds(10), () -> !gateway.isRunning());

    simulation.runFor(Duration.ofMillis(1200));
    write(5);

    Snapshot latest = await(other.latest());
    assertThat(await(other.query("SELECT * FROM tidemark.pins", latest))).isEmpty();
  }

  @Test
  void aNodeThatIsCutOffWhileItStopsKeepsItsTransactionsEpoch() {
    write(1);
    Snapshot read = await(reader.latest());
    try (Snapshot.Hold _ = read.hold()) {
      cluster.beginToStop(gateway);
      write(10);
      simulation.network().isolate(List.of(gateway.id()));
      write(60);

      simulation.network().heal();
      write(40);
      assertThat(await(reader.query("SELECT count(*) FROM t", read))).containsExactly("1");
    }
  }

  @Test
  void aLastHeartbeatThatIsRepeatedAfterTheRestartEndsNoLaterLease() {
    List<ToCoordinator.GatewayStatus> last = new ArrayList<>();
    simulation
        .network()
        .dropIf(sent ->
            sent.message() instanceof ToCoordinator.GatewayStatus status
                && status.endsLease()
                && sent.from().equals(gateway.id())
                && last.add(status));
    cluster.stop(gateway);
    simulation.await("the stop", Duration.ofSeconds(10), () -> !gateway.isRunning());
    simulation.runFor(Duration.ofSeconds(10));
    write(1);

    Session restarted = cluster.sessionOn(gateway);
    Snapshot read = await(restarted.latest());
    try (Snapshot.Hold _ = read.hold()) {
      simulation.network().isolate(List.of(gateway.id()));
      List<NodeId> all = simulation.nodes().stream().map(SimulatedNode::id).toList();
      for (int repeat = 0; repeat < 16; repeat++) {
        simulation
            .nodes()
            .getFirst()
            .platform()
            .network()
            .sendToAll(all, Channel.COORDINATOR, last.getFirst());
        write(3);
      }

      simulation.network().heal();
      write(40);
      assertThat(await(restarted.query("SELECT count(*) FROM t", read))).containsExactly("1");
    }
  }

  private void removeGateway() {
    CompletableFuture<?> removal =
        other.cluster().administer(NodeVerb.REMOVE_NODES.name(), List.of(gateway.id()));
    simulation.await("the removal", Duration.ofSeconds(60), removal::isDone);
    assertThat(removal).isCompleted();
  }

  private void write(int times) {
    for (int i = 0; i < times; i++) {
      await(other.write("INSERT INTO t VALUES ($1)", ++rows));
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("a statement", Duration.ofSeconds(10), future::isDone);
    return future.join();
  }
}
