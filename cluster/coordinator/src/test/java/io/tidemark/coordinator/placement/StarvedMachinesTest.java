package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StarvedMachinesTest {
  private static final double IDLE = 0.1;

  private final Map<String, List<Long>> stops = new TreeMap<>();
  private long nanos;
  private final StarvedMachines starved = new StarvedMachines(new CountedClock(() -> nanos));

  StarvedMachinesTest() {
    stopAll(0);
  }

  @Test
  void onlyAMachineThatStandsOutAsAWholeIsRelieved() {
    stops.put("m1", List.of(Duration.ofSeconds(2).toNanos(), 0L, 0L));
    stop("m2", 200);
    assertThat(after(10, IDLE, true)).containsExactly("m2");
  }

  @Test
  void noneIsWhileAllAreSlowOrCommitsAreOnTimeOrTheOthersAreBusyOrFew() {
    stopAll(300);
    assertThat(after(10, IDLE, true)).isEmpty();

    stopAll(0);
    stop("m2", 300);
    assertThat(after(10, IDLE, false)).isEmpty();
    assertThat(after(10, 0.7, true)).isEmpty();
    stops.remove("m0");
    assertThat(after(10, IDLE, true)).isEmpty();
  }

  @Test
  void oneInEightIsAndGivesUpItsPlaceOnlyAfterItHasBeenQuiet() {
    stop("m1", 200);
    stop("m2", 300);
    stop("m3", 400);
    assertThat(after(10, IDLE, true)).containsExactly("m2", "m3");

    stop("m1", 900);
    assertThat(after(60, IDLE, true)).containsExactly("m2", "m3");
    stop("m2", 0);
    assertThat(after(20, IDLE, true)).containsExactly("m2", "m3");
    assertThat(after(10, IDLE, true)).containsExactly("m1", "m3");
  }

  @Test
  void itComesBackAfterTwoMinutesWithoutTrouble() {
    stop("m2", 200);
    assertThat(after(300, IDLE, true)).containsExactly("m2");
    stopAll(0);
    assertThat(after(120, IDLE, true)).containsExactly("m2");
    assertThat(after(10, IDLE, true)).isEmpty();
  }

  private void stopAll(long millis) {
    for (int machine = 0; machine < 16; machine++) {
      stop("m" + machine, millis);
    }
  }

  private void stop(String machine, long millis) {
    stops.put(machine, Collections.nCopies(3, Duration.ofMillis(millis).toNanos()));
  }

  private Stream<String> after(int seconds, double busy, boolean areCommitsLate) {
    for (int second = 0; second < seconds; second++) {
      nanos += Duration.ofSeconds(1).toNanos();
      starved.review(stops, List.of(busy), areCommitsLate);
    }
    return stops.keySet().stream().filter(starved::isRelieved);
  }
}
