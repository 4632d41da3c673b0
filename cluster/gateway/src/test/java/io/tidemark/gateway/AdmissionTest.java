package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.admission.RetryPace;
import io.tidemark.router.Cluster;
import io.tidemark.router.Pressure;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Clock;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The queue of new statements, on a clock that only their work and the loop's rests advance. */
class AdmissionTest {
  private static final long MICRO = 1000;
  private static final long MILLI = 1000 * MICRO;
  private static final long SECOND = 1000 * MILLI;

  private final FakeCluster cluster = new FakeCluster();
  private long nanos;
  private long cpuNanos;
  private long socketNanos;
  private final Admission admission = new Admission(new FakeClock(), cluster::pressure, 0.5);
  private final List<Cluster.Confirmation> arriving = new ArrayList<>();
  private long answerNanos = 20 * MICRO;
  private boolean clientsAskAgain;
  private boolean othersFillTheRests;
  private long answered;
  private long refused;

  @Test
  void aBurstOfEightThousandRefusesNothing() {
    arrive(8000);
    runFor(SECOND);
    assertThat(answered).isEqualTo(8000);
    assertThat(cluster.holds).hasValue(0);
  }

  @Test
  void clientsThatRetryAtOnceLeaveMostOfTheLoopToAnswers() {
    answerNanos = MILLI;
    clientsAskAgain = true;
    arrive(8000);
    runFor(20 * SECOND);
    assertThat(refused).isBetween(1L, 20L * 8000);
    assertThat(answered).isGreaterThan(16_000);
  }

  @Test
  void refusalsEndOnceStatementsAreCheapAgain() {
    answerNanos = MILLI;
    clientsAskAgain = true;
    arrive(8000);
    runFor(5 * SECOND);
    assertThat(refused).isPositive();
    answerNanos = 20 * MICRO;
    runFor(2 * SECOND);
    long before = refused;
    runFor(5 * SECOND);
    assertThat(refused).isEqualTo(before);
  }

  @Test
  void theCpuBudgetCountsOnlyWhileIngestIsBehind() {
    clientsAskAgain = true;
    arrive(1000);
    runFor(SECOND);
    assertThat(answered).isBetween(49_000L, 51_000L);
    answered = 0;
    cluster.pressure = Pressure.BEHIND;
    runFor(SECOND);
    assertThat(answered).isBetween(24_000L, 26_000L);
    assertThat(refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1000})
  void theBudgetAlsoCoversWhatTheLoopSpendsOnSockets(int clients) {
    socketNanos = 60 * MICRO;
    clientsAskAgain = true;
    cluster.pressure = Pressure.BEHIND;
    arrive(clients);

    runFor(5 * SECOND);

    assertThat(cpuNanos).isBetween(2400 * MILLI, 2600 * MILLI);
  }

  @Test
  void workThatDoesNotQueueCannotStarveWhatDoes() {
    cluster.pressure = Pressure.BEHIND;
    clientsAskAgain = true;
    othersFillTheRests = true;
    arrive(1000);

    runFor(5 * SECOND);

    assertThat(refused).isZero();
    assertThat(answered).isBetween(25_000L, 60_000L);
  }

  @Test
  void strainedWorkersGetNothingNewAndWhatWaitsTooLongIsRefused() {
    cluster.pressure = Pressure.STRAINED;
    arrive(10);
    runFor(SECOND / 2);
    assertThat(answered + refused).isZero();
    runFor(SECOND);
    assertThat(refused).isEqualTo(10);
  }

  @Test
  void thePauseBeforeARetryGrowsAndIsThenForgotten() {
    RetryPace pace = new RetryPace();
    pace.failed(new SqlException(SqlState.SYNTAX_ERROR, ""), nanos);
    assertThat(pace.remainingNanos(nanos)).isZero();
    List<Long> pauses = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      nanos += i == 7 ? SECOND : 0;
      pace.failed(Admission.REFUSAL, nanos);
      pauses.add(pace.remainingNanos(nanos) / MILLI);
      nanos += pace.remainingNanos(nanos);
    }
    assertThat(pauses).containsExactly(10L, 20L, 40L, 80L, 160L, 320L, 320L, 10L);
  }

  private void arrive(int count) {
    arriving.addAll(Collections.nCopies(count, new Statement()));
  }

  private void runFor(long durationNanos) {
    for (long endNanos = nanos + durationNanos; nanos < endNanos; ) {
      nanos += socketNanos * arriving.size();
      cpuNanos += socketNanos * arriving.size();
      admission.add(List.copyOf(arriving), cluster.newest());
      arriving.clear();
      long restNanos = admission.serve();
      nanos += restNanos == Admission.EMPTY ? MICRO : restNanos;
      cpuNanos += othersFillTheRests ? Math.max(0, restNanos) : 0;
    }
  }

  private final class FakeClock implements Clock {
    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public long threadCpuNanos() {
      return cpuNanos;
    }
  }

  private final class Statement implements Cluster.Confirmation {
    @Override
    public void confirmed(Snapshot snapshot) {
      answered++;
      end(answerNanos);
    }

    @Override
    public void failed(SqlException cause) {
      refused++;
      end(15 * MICRO);
    }

    private void end(long costNanos) {
      nanos += costNanos;
      cpuNanos += costNanos;
      if (clientsAskAgain) {
        arriving.add(this);
      }
    }
  }
}
