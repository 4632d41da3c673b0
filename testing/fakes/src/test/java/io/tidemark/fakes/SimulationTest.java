package io.tidemark.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SimulationTest {
  record Note(int number) {}

  private static final NodeId ANN = new NodeId("ann");
  private static final NodeId BOB = new NodeId("bob");
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** Two nodes that send each other a rising number every 10 ms. */
  private static final class Pair {
    final Simulation simulation;
    final Map<NodeId, List<Integer>> received =
        Map.of(ANN, new ArrayList<>(), BOB, new ArrayList<>());

    Pair(long seed) {
      simulation = new Simulation(seed);
      simulation.addNode(ANN, platform -> chat(platform, BOB)).start();
      simulation.addNode(BOB, platform -> chat(platform, ANN)).start();
    }

    private void chat(Platform platform, NodeId peer) {
      Loop loop = platform.newLoop("chat");
      Network network = platform.network();
      var sent = new AtomicInteger();
      network.listen(
          Channel.DATA,
          Note.class,
          loop,
          (_, note) -> received.get(network.self()).add(note.number()));
      loop.repeat(
          Duration.ofMillis(10),
          () -> network.send(peer, Channel.DATA, new Note(sent.getAndIncrement())));
    }
  }

  private final Pair pair = new Pair(1);
  private final Simulation simulation = pair.simulation;

  @Test
  void aSeedDecidesWhatIsLostAndReordered() {
    assertThat(lossyRun(1))
        .isEqualTo(lossyRun(1))
        .isNotEqualTo(lossyRun(2))
        .doesNotHaveDuplicates()
        .hasSizeBetween(50, 95);
    assertThat(lossyRun(1)).isNotEqualTo(lossyRun(1).stream().sorted().toList());
  }

  @Test
  void aHealthyChannelKeepsItsOrderAndACutIsOneWay() {
    simulation.network().setDelay(Duration.ZERO, Duration.ofMillis(100));
    simulation.network().cut(BOB, ANN);

    simulation.runFor(SECOND);

    assertThat(pair.received.get(BOB)).hasSizeGreaterThan(80).isSorted();
    assertThat(pair.received.get(ANN)).isEmpty();
  }

  @Test
  void aPausedNodeGetsItsMessagesWhenItResumes() {
    simulation.node(BOB).pause();
    simulation.runFor(SECOND);
    assertThat(pair.received.get(BOB)).isEmpty();
    assertThat(pair.received.get(ANN)).isEmpty();

    simulation.node(BOB).resume();
    simulation.runFor(Duration.ofMillis(50));

    assertThat(pair.received.get(BOB)).hasSizeGreaterThan(99).isSorted();
  }

  @Test
  void aCrashEndsTimersAndAccessToTheDisk() {
    Platform old = simulation.node(BOB).platform();

    simulation.node(BOB).restart();
    old.network().send(ANN, Channel.DATA, new Note(-1));
    simulation.runFor(SECOND);

    assertThat(pair.received.get(ANN)).startsWith(0).doesNotHaveDuplicates();
    assertThatThrownBy(() -> old.disk().create("late")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aHaltFailsTheTestUnlessItIsTolerated() {
    simulation.tolerateHalts(halt -> halt.node().equals(ANN));
    simulation.node(ANN).platform().halt(new InvariantViolation("expected"));
    simulation.runFor(SECOND);
    assertThat(simulation.node(ANN).isRunning()).isFalse();

    simulation
        .node(BOB)
        .platform()
        .newLoop("faulty")
        .execute(() -> {
          throw new InvariantViolation("unexpected");
        });

    assertThatThrownBy(() -> simulation.runFor(SECOND))
        .hasMessageContaining("bob halted")
        .hasRootCauseMessage("unexpected");
    assertThat(simulation.halts()).hasSize(2);
  }

  @Test
  void onlyTheWallClockJumps() {
    Clock clock = simulation.node(ANN).platform().clock();
    long nanos = clock.nanos();
    long millis = clock.wallMillis();

    simulation.node(ANN).jumpWallClock(Duration.ofSeconds(-5));
    simulation.runFor(SECOND);

    assertThat(clock.nanos() - nanos).isEqualTo(SECOND.toNanos());
    assertThat(clock.wallMillis() - millis).isEqualTo(-4000);
  }

  @Test
  void aNodeReachesOnlyThoseThatItKnowsOrHasHeard() {
    simulation.network().requireIntroductions();
    simulation.runFor(SECOND);
    assertThat(pair.received.get(BOB)).isEmpty();

    simulation.node(ANN).platform().network().introduce(BOB, "bob:1");
    simulation.runFor(SECOND);

    assertThat(pair.received.get(ANN)).isNotEmpty();
  }

  private static List<Integer> lossyRun(long seed) {
    var lossy = new Pair(seed);
    lossy.simulation.network().setLoss(0.2);
    lossy.simulation.network().setReordering(0.2, Duration.ofMillis(50));
    lossy.simulation.runFor(SECOND);
    return lossy.received.get(BOB);
  }
}
