package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.placement.StallDetector.Verdict;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator.Wait;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Who is blamed, and when, if an epoch of Ann, Bob and Cy does not commit. */
class StallDetectorTest {
  private static final NodeId ANN = new NodeId("ann");
  private static final NodeId BOB = new NodeId("bob");
  private static final NodeId CY = new NodeId("cy");
  private static final long STEP_NANOS = Duration.ofMillis(50).toNanos();

  private long nanos;
  private final StallDetector stalls = new StallDetector(new CountedClock(() -> nanos));

  private record Outcome(long afterMillis, Verdict verdict) {}

  @Test
  void cyIsBlamedAfterASecondIfBothOthersLackHerRows() {
    assertThat(stall(Map.of(ANN, waitsFor(CY), BOB, waitsFor(CY)), false, List.of()))
        .isEqualTo(new Outcome(1050, new Verdict(List.of(CY), true)));
  }

  @Test
  void withGroupsAHandOverIsWaitedForAsLongAsARollbackWouldTake() {
    Timings grouped = new WorkerGroups(List.of(List.of(ANN), List.of(BOB))).timings();
    Duration out = Duration.ofSeconds(10);
    long second = Duration.ofSeconds(1).toNanos();

    assertThat(StallDetector.isSlowToHandOver(out, second, Timings.DIRECT)).isTrue();
    assertThat(StallDetector.isSlowToHandOver(out, 4 * second, grouped)).isFalse();
    assertThat(StallDetector.isSlowToHandOver(out, 5 * second, grouped)).isTrue();
  }

  @Test
  void oneLostMessageBlamesNobodyUnlessItHappensAgain() {
    assertThat(stall(Map.of(ANN, waitsFor(CY)), false, List.of()).verdict)
        .isEqualTo(new Verdict(List.of(), true));
    assertThat(stall(Map.of(ANN, waitsFor(CY)), false, List.of()))
        .isEqualTo(new Outcome(2050, new Verdict(List.of(CY), true)));
  }

  @Test
  void aWorkerThatHearsNoBarrierIsBlamedSooner() {
    assertThat(stall(Map.of(ANN, waitsFor(CY), CY, Wait.NONE), false, List.of(CY)))
        .isEqualTo(new Outcome(700, new Verdict(List.of(CY), true)));
  }

  @Test
  void aWorkerThatHasJustWokenFromAPauseIsNotTakenForDeaf() {
    var holdup =
        new StallDetector.Holdup(
            900_000_000, 0, 3, new TreeMap<>(Map.of(CY, Wait.NONE)), List.of(CY));

    assertThat(stalls.judge(holdup, Timings.DIRECT, _ -> true)).isEmpty();
  }

  @Test
  void workThatIsMerelySlowGetsSixSeconds() {
    assertThat(stall(Map.of(ANN, waitsFor(CY), CY, Wait.NONE), false, List.of()))
        .isEqualTo(new Outcome(6050, new Verdict(List.of(CY), true)));
  }

  @Test
  void aWorkerIsNotBlamedForTheTimeThatOthersTookBeforeIt() {
    var holdup =
        new StallDetector.Holdup(
            5_000_000_000L,
            0,
            3,
            new TreeMap<>(Map.of(ANN, Wait.NONE, CY, waitsFor(ANN))),
            List.of());
    assertThat(stalls.judge(holdup, Timings.DIRECT, _ -> true)).isEmpty();

    holdup =
        new StallDetector.Holdup(
            7_000_000_000L,
            0,
            3,
            new TreeMap<>(Map.of(ANN, waitsFor(CY), CY, Wait.NONE)),
            List.of());
    assertThat(stalls.judge(holdup, Timings.DIRECT, _ -> true)).isEmpty();
  }

  @Test
  void nobodyIsBlamedIfMostAreSlowTogether() {
    assertThat(stall(Map.of(ANN, Wait.NONE, CY, Wait.NONE), false, List.of()).verdict.culprits())
        .isEmpty();
  }

  @Test
  void aSealedEpochCommitsWithoutCysDiskAndNothingRollsBack() {
    assertThat(stall(Map.of(CY, Wait.NONE), true, List.of()))
        .isEqualTo(new Outcome(1050, new Verdict(List.of(CY), false)));
  }

  @Test
  void thePatienceFollowsTheUsualEpochUpAndDown() {
    commit(20, Duration.ofMillis(1500));
    assertThat(stalls.patienceNanos(Timings.DIRECT)).isBetween(5_000_000_000L, 6_000_000_000L);

    commit(15, Duration.ofMillis(100));
    assertThat(stalls.patienceNanos(Timings.DIRECT)).isEqualTo(1_000_000_000L);
  }

  private void commit(int epochs, Duration took) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      stalls.committed(took.toNanos(), Timings.DIRECT);
    }
  }

  private static Wait waitsFor(NodeId node) {
    return new Wait(0, List.of(node));
  }

  private Outcome stall(Map<NodeId, Wait> stragglers, boolean sealed, List<NodeId> deaf) {
    for (long overdue = STEP_NANOS; ; overdue += STEP_NANOS) {
      nanos += STEP_NANOS;
      var holdup =
          new StallDetector.Holdup(
              overdue, sealed ? overdue : 0, 3, new TreeMap<>(stragglers), deaf);
      Optional<Verdict> verdict = stalls.judge(holdup, Timings.DIRECT, _ -> true);
      if (verdict.isPresent()) {
        return new Outcome(Duration.ofNanos(overdue).toMillis(), verdict.get());
      }
    }
  }
}
