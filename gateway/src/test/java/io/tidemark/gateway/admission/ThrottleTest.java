package io.tidemark.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Pressure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final long MILLI = 1_000_000;

  private final Throttle throttle = new Throttle(0.5);

  @Test
  void aPauseOrAShortBurstRefusesNothing() {
    ticks(1, 3000, 1, Pressure.NONE);
    ticks(1, 4, 1, Pressure.NONE);
    ticks(10, 20, 20, Pressure.NONE);
    assertThat(admittedOfThousand()).isEqualTo(1000);
  }

  @Test
  void anInfluxOfClientsGetsSecondsToSettle() {
    throttle.setUnsettled(true);
    ticks(100, 20, 20, Pressure.NONE);
    assertThat(admittedOfThousand()).isEqualTo(1000);

    ticks(100, 20, 20, Pressure.NONE);
    assertThat(admittedOfThousand()).isEqualTo(125);
  }

  @Test
  void troubleAtTheUsualRateGetsSecondsToPass() {
    serve(3000, 4, 1, 5);
    serve(100, 20, 20, 5);
    assertThat(throttle.isRefusing()).isFalse();

    serve(60, 20, 20, 5);
    assertThat(throttle.isRefusing()).isTrue();
  }

  @Test
  void aSurgeIsShedAtOnce() {
    serve(3000, 4, 1, 5);
    serve(14, 20, 20, 10);
    assertThat(throttle.isRefusing()).isTrue();
  }

  @Test
  void waitingForTheCpuRefusesNothing() {
    ticks(100, 40, 3, Pressure.NONE);
    ticks(100, 40, 12, Pressure.NONE);
    assertThat(admittedOfThousand()).isEqualTo(1000);
  }

  @Test
  void aQueueIsShedEvenByALoopThatGetsLittleCpu() {
    ticks(20, 200, 60, Pressure.NONE);
    assertThat(admittedOfThousand()).isEqualTo(125);
  }

  @Test
  void waitsForConfirmationsDoNotHideAQueue() {
    for (int round = 0; round < 40; round++) {
      ticks(1, 40, 40, Pressure.NONE);
      ticks(1, 4, 0, Pressure.NONE);
    }
    assertThat(admittedOfThousand()).isLessThan(500);
  }

  @Test
  void aStandingQueueIsShedUntilItIsGone() {
    ticks(100, 20, 20, Pressure.NONE);
    assertThat(admittedOfThousand()).isEqualTo(125);
    ticks(50, 4, 1, Pressure.NONE);
    assertThat(admittedOfThousand()).isEqualTo(1000);
  }

  @Test
  void theCpuBudgetCountsOnlyWhileIngestIsBehind() {
    assertThat(ticks(500, 4, 4, Pressure.NONE)).isZero();
    assertThat(ticks(500, 4, 1, Pressure.BEHIND)).isZero();
    assertThat(admittedOfThousand()).isEqualTo(1000);
    assertThat(ticks(500, 4, 4, Pressure.BEHIND)).isPositive();
    assertThat(admittedOfThousand()).isEqualTo(250);
  }

  @Test
  void strainedWorkersAreSparedMore() {
    ticks(200, 4, 1, Pressure.STRAINED);
    assertThat(admittedOfThousand()).isBetween(62L, 63L);
  }

  private void serve(int count, int millis, long cpuMillis, int statementsPerMilli) {
    for (int i = 0; i < count; i++) {
      IntStream.range(0, millis * statementsPerMilli).forEach(_ -> throttle.admit());
      ticks(1, millis, cpuMillis, Pressure.NONE);
    }
  }

  private long ticks(int count, long millis, long cpuMillis, Pressure pressure) {
    long restNanos = 0;
    for (int i = 0; i < count; i++) {
      restNanos = throttle.tick(millis * MILLI, cpuMillis * MILLI, pressure);
    }
    return restNanos;
  }

  private long admittedOfThousand() {
    return IntStream.range(0, 1000).filter(_ -> throttle.admit()).count();
  }
}
