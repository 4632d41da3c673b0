package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Set {@code -Dseeds=N} and {@code -DfirstSeed=S} for a longer run, or to repeat one that failed.
 */
@Tag("slow")
class ClusterSimulationTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 200);

  @Test
  void promisesHoldThroughRandomFaultsAndTheClusterRecovers() {
    check(SEEDS, Run::of);
  }

  @Test
  void theyHoldThroughGroupsToo() {
    check(Math.ceilDiv(SEEDS, 8), Run::inGroups);
  }

  @Test
  void theyHoldWhileWorkMovesAllTheTime() {
    check(Math.ceilDiv(SEEDS, 4), Run::whileMoving);
  }

  @Test
  void theyHoldWhileOneNodeAfterAnotherLosesItsDisk() {
    assertThat(check(Math.ceilDiv(SEEDS, 4), Run::losingDisksInTurn))
        .anyMatch(run -> run.diskTurns() > 0);
  }

  @Test
  void theyHoldWhileMachinesHalfWork() {
    check(Math.ceilDiv(SEEDS, 8), Run::withGrayFaults);
  }

  @Test
  void theyHoldWhileMachinesHalfWorkBesideDrainsAndLostDisks() {
    check(Math.ceilDiv(SEEDS, 16), Run::withGrayFaultsAndChanges);
  }

  @Test
  void theyHoldOnServingNodes() {
    check(Math.ceilDiv(SEEDS, 16), Run::withServingNodes);
  }

  @Test
  void pinsHoldBesideAViewThatFallsBehind() {
    check(Math.ceilDiv(SEEDS, 32), seed -> Run.besideALaggard(seed, 0));
  }

  /** Six seeds in ten read a pin meanwhile, so it plays three at a time until one has. */
  @Test
  void pinsHoldBesideAViewThatIsDrivenBehind() {
    boolean hasRead = false;
    for (int round = 0; round < 5 && !hasRead; round++) {
      long skipped = 3L * round;
      hasRead =
          check(3, seed -> Run.besideALaggard(seed + skipped, 30)).stream()
              .anyMatch(run -> run.pinsReadWhileBehind() > 0);
    }
    assertThat(hasRead).as("some pin was read while the view was behind").isTrue();
  }

  @CanIgnoreReturnValue
  private static List<Run.Summary> check(int seeds, LongFunction<Run.Summary> play) {
    SortedMap<Long, AssertionError> failures = Collections.synchronizedSortedMap(new TreeMap<>());
    List<Run.Summary> runs =
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
            .parallel()
            .mapToObj(seed -> {
              try {
                return play.apply(seed);
              } catch (AssertionError e) {
                failures.put(seed, e);
                return null;
              }
            })
            .filter(Objects::nonNull)
            .toList();

    failures.forEach((seed, failure) ->
        System.out.printf(
            "Seed %d: %.300s%n", seed, String.valueOf(failure.getCause()).replace('\n', ' ')));
    if (!failures.isEmpty()) {
      throw failures.firstEntry().getValue();
    }
    System.out.printf(
        "%d seeds: %d faults, %d epochs read in full, %d inserts confirmed, %d view versions served, %d transactions with DDL, %d changes of nodes%n",
        seeds,
        runs.stream().mapToInt(run -> run.faults().size()).sum(),
        runs.stream().mapToInt(Run.Summary::epochsChecked).sum(),
        runs.stream().mapToInt(Run.Summary::writesConfirmed).sum(),
        runs.stream().mapToInt(Run.Summary::versionsServed).sum(),
        runs.stream().mapToInt(Run.Summary::stepsServed).sum(),
        runs.stream().mapToInt(Run.Summary::nodeChanges).sum());
    assertThat(runs).allSatisfy(run -> assertThat(run.epochsChecked()).isPositive());
    return runs;
  }

  @Test
  void theSameSeedGivesTheSameRun() {
    assertThat(Run.of(FIRST_SEED)).isEqualTo(Run.of(FIRST_SEED));
  }
}
