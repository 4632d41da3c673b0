package io.tidemark.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.fakes.SimulatedNetwork.Impairment;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.exchange.DataMessage;
import io.tidemark.worker.exchange.Parcels;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A ping that waits behind a handshake, work or bulk data shows no slow link. */
class LoadedLinksTest {
  private static final Shape FIVE = new Shape(5, 15, WorkerGroups.GROUPED_FROM, 1);

  private final EventLog wires = new EventLog(5);
  private Payments nodes;

  @Test
  void aYoungWorkersHandshakesNameNobody() {
    start(new Shape(19, 32, 4, 2));
    Set<List<NodeId>> connected = new HashSet<>();
    nodes
        .simulation
        .network()
        .delay(message -> {
          boolean isFirst =
              message.channel() == Channel.DATA
                  && connected.add(List.of(message.from(), message.to()));
          return isFirst && message.message() instanceof DataMessage.Ping
              ? ofSeconds(3)
              : Duration.ZERO;
        });
    nodes.simulation.runFor(ofSeconds(1));
    // Commits become late, so workers ping others with whom they exchange no rows.
    nodes.simulation.network().setDelay(ofMillis(100), ofMillis(110));

    assertNobodyIsLeftOut();
  }

  @Test
  void aBusyControlLoopNamesNobody() {
    start(FIVE);
    nodes.simulation.runFor(PlacementLimits.YOUNG);
    every(ofMillis(500), () -> nodes.node(4).occupyLoop("worker", ofMillis(400)));

    assertNobodyIsLeftOut();
  }

  @Test
  void bulkDataNamesNobody() {
    start(FIVE);
    nodes.simulation.runFor(PlacementLimits.YOUNG);
    SimulatedNode sender = nodes.node(3);
    NodeId receiver = nodes.node(4).id();
    nodes
        .simulation
        .network()
        .impair(sender.id(), receiver, new Impairment(Duration.ZERO, 0, _ -> 50 << 20));
    // These rows take the link for 0.4 s. They are of no generation, so only their size counts.
    DataMessage rows =
        new DataMessage.Numbered(
            0,
            new DataMessage.Rows(
                new DataMessage.Leg(Stamp.ORIGIN, 0, 0),
                new Parcels(new int[2], List.of(new byte[20 << 20])),
                0,
                new BitSet(),
                false));
    every(ofMillis(500), () -> sender.platform().network().send(receiver, Channel.DATA, rows));

    assertNobodyIsLeftOut();
  }

  private void start(Shape shape) {
    nodes = new Payments(shape, Map.of("wires", wires));
    nodes.runAndWait(Bank.SCHEMA.getFirst());
    nodes.runAndWait(
        "CREATE MATERIALIZED VIEW sent AS SELECT payer, count(*) FROM wires GROUP BY payer");
    every(ofMillis(20), () -> wires.append(nodes.simulation.random(), 0));
  }

  private void every(Duration period, Runnable action) {
    action.run();
    nodes.simulation.schedule(period, () -> every(period, action));
  }

  private void assertNobodyIsLeftOut() {
    for (int look = 0; look < 12; look++) {
      nodes.simulation.runFor(ofMillis(500));
      assertThat(nodes.query("SELECT detail FROM tidemark.nodes WHERE detail LIKE '%left out%'"))
          .isEmpty();
    }
  }
}
