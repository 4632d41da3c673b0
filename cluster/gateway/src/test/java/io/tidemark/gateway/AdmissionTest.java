package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.admission.Habit;
import io.tidemark.router.Pressure;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Clock;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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
  private final Admission admission =
      new Admission(new FakeClock(), cluster::pressure, 0.5, () -> 0);
  private final List<Admission.Applicant> arriving = new ArrayList<>();
  private long answerNanos = 20 * MICRO;
  private long refusalNanos = 15 * MICRO;
  private boolean clientsAskAgain;
  private boolean othersFillTheRests;
  private long answered;
  private long refused;
  private long longestWaitNanos;

  @Test
  void aBurstOfEightThousandRefusesNothing() {
    arrive(8000);
    runFor(SECOND);
    assertThat(answered).isEqualTo(8000);
    assertThat(cluster.holds).hasValue(0);
  }

  @Test
  void theClientsOfAGatewayThatStopsAreNoSpike() {
    offer(5000, 40 * SECOND);
    admission.expectMoreClients();
    for (int logins = 0; logins < 10; logins++) {
      pause(20_000, 300 * MILLI);
      offer(20_000, 200 * MILLI);
    }
    offer(20_000, 20 * SECOND);
    assertThat(refused).isZero();

    refusalNanos = MICRO;
    offer(200_000, 2 * SECOND);
    assertThat(refused).isPositive();
  }

  @Test
  void aSpikeGetsItsRowsOrItsRefusalsQuicklyAndKeepsToTheShare() {
    answerNanos = 30 * MICRO;
    // Costlier refusals would not fit into the share.
    refusalNanos = MICRO;
    offer(5000, 40 * SECOND);
    offer(50_000, 2 * SECOND);
    longestWaitNanos = 0;
    answered = 0;
    long cpuBefore = cpuNanos;
    offer(50_000, 10 * SECOND);
    assertThat(refused).isGreaterThan(300_000);
    assertThat(answered).isGreaterThan(95_000);
    assertThat(longestWaitNanos).isLessThan(30 * MILLI);
    assertThat(cpuNanos - cpuBefore).isLessThan(5100 * MILLI);

    offer(5000, SECOND);
    refused = 0;
    pause(5000, SECOND);
    offer(5000, 5 * SECOND);
    assertThat(refused).isZero();
  }

  @ParameterizedTest
  @EnumSource(Pressure.class)
  void ordinarySessionsGoAheadOfASpikeAndAreNotRefused(Pressure pressure) {
    answerNanos = 30 * MICRO;
    refusalNanos = 5 * MICRO;
    Pool ordinary = new Pool(5000);
    Pool spiking = new Pool(500);
    run(60 * SECOND, ordinary, spiking);
    spiking.perSecond = 35_000;
    run(2 * SECOND, ordinary, spiking);
    ordinary.slowestNanos = 0;
    spiking.slowestNanos = 0;

    cluster.pressure = pressure;
    run(30 * SECOND, ordinary, spiking);

    assertThat(ordinary.refusals).isZero();
    assertThat(ordinary.slowestNanos).isLessThan(10 * MILLI);
    assertThat(spiking.refusals).isGreaterThan(600_000);
    assertThat(spiking.slowestNanos).isLessThan(30 * MILLI);
  }

  @ParameterizedTest
  @CsvSource({"NONE, 6000", "NONE, 11000", "BEHIND, 4000"})
  void allowancesThatTheLoopCannotAffordDoNotMakeEveryoneWait(Pressure pressure, int usual) {
    answerNanos = 30 * MICRO;
    refusalNanos = MICRO;
    Pool ordinary = new Pool(1000);
    Pool spiking = new Pool(usual);
    run(90 * SECOND, ordinary, spiking);
    spiking.perSecond *= 6;
    cluster.pressure = pressure;
    run(10 * SECOND, ordinary, spiking);
    ordinary.slowestNanos = 0;
    spiking.slowestNanos = 0;

    run(20 * SECOND, ordinary, spiking);

    assertThat(ordinary.refusals).isZero();
    assertThat(ordinary.slowestNanos).isLessThan(10 * MILLI);
    assertThat(spiking.slowestNanos).isLessThan(30 * MILLI);
  }

  @Test
  void aQuietSessionThatBeginsDuringASpikeIsRefusedOnlyOnce() {
    answerNanos = 30 * MICRO;
    refusalNanos = MICRO;
    Pool spiking = new Pool(5000);
    run(60 * SECOND, spiking);
    spiking.perSecond = 50_000;
    run(2 * SECOND, spiking);

    Pool newcomers = new Pool(800);
    run(20 * SECOND, spiking, newcomers);

    assertThat(newcomers.refusals).isLessThanOrEqualTo(800);
    assertThat(spiking.refusals).isGreaterThan(600_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 370, 400})
  void theBacklogOfAPauseIsNoSpike(int laterMillis) {
    offer(5000, 40 * SECOND + laterMillis * MILLI);
    pause(5000, 20 * SECOND);
    offer(5000, 10 * SECOND);
    assertThat(longestWaitNanos).isGreaterThan(SECOND);
    assertThat(refused).isZero();
  }

  @Test
  void norIsAColdStart() {
    offer(10, 60 * SECOND);
    offer(15_000, SECOND);
    answerNanos = 200 * MICRO;
    offer(15_000, 5 * SECOND);
    answerNanos = 20 * MICRO;
    offer(15_000, 10 * SECOND);
    assertThat(longestWaitNanos).isGreaterThan(2 * SECOND);
    assertThat(refused).isZero();
  }

  @Test
  void fewEagerClientsAreNotRefusedForHiccups() {
    offer(1000, 200 * SECOND);
    clientsAskAgain = true;
    arrive(64);
    for (int i = 0; i < 100; i++) {
      runFor(100 * MILLI);
      nanos += 30 * MILLI;
    }
    assertThat(refused).isZero();
  }

  @ParameterizedTest
  @CsvSource({"32, 1000", "64, 1000", "200, 1000", "200, 100"})
  void aSmallPoolIsNeitherRefusedNorSlowed(int clients, int answerMicros) {
    offer(100, 2000 * SECOND);
    answerNanos = answerMicros * MICRO;
    answered = 0;
    clientsAskAgain = true;
    arrive(clients);
    runFor(30 * SECOND);
    assertThat(refused).isZero();
    assertThat(answered * answerNanos).isGreaterThan(29 * SECOND);
  }

  @Test
  void aSmallPoolDoesNotKeepASpikeGoing() {
    offer(1000, 200 * SECOND);
    answerNanos = 100 * MICRO;
    offer(20_000, 5 * SECOND);
    assertThat(refused).isPositive();
    runFor(50 * MILLI);
    clientsAskAgain = true;
    arrive(200);
    runFor(SECOND);
    refused = 0;
    runFor(5 * SECOND);
    assertThat(refused).isZero();
    assertThat(admission.isLimited()).isFalse();
  }

  @Test
  void clientsThatRetryAtOnceCannotCrowdAnswersOutOrKeepTheSpikeGoing() {
    offer(1000, 200 * SECOND);
    clientsAskAgain = true;
    answered = 0;
    arrive(2000);
    runFor(10 * SECOND);
    assertThat(refused).isPositive();
    assertThat(answered).isGreaterThan(100_000);

    clientsAskAgain = false;
    offer(1000, SECOND);
    refused = 0;
    offer(1000, 5 * SECOND);
    assertThat(refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void clientsThatRetryAtOnceLeaveMostOfTheLoopToAnswers(int usualSeconds) {
    answerNanos = MILLI;
    offer(500, usualSeconds * SECOND);
    answered = 0;
    clientsAskAgain = true;
    arrive(8000);
    runFor(20 * SECOND);
    assertThat(refused).isPositive();
    assertThat(answered).isGreaterThan(16_000);
    assertThat(refused).isLessThanOrEqualTo(20L * 8000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void refusalsEndOnceStatementsAreCheapAgain(int usualSeconds) {
    offer(30_000, usualSeconds * SECOND);
    answerNanos = MILLI;
    clientsAskAgain = true;
    arrive(8000);
    runFor(10 * SECOND);
    assertThat(refused).isPositive();
    answerNanos = 20 * MICRO;
    runFor(2 * SECOND);
    long before = refused;
    runFor(5 * SECOND);
    assertThat(refused).isEqualTo(before);
  }

  @Test
  void longStatementsShareTheBudgetAndGoOn() {
    cluster.pressure = Pressure.BEHIND;
    admission.addLongStep(this::longStep);
    offer(1000, 4 * SECOND);
    assertThat(cpuNanos).isBetween(1900 * MILLI, 2100 * MILLI);
    assertThat(longestWaitNanos).isLessThan(5 * MILLI);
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
    runFor(4900 * MILLI);
    assertThat(answered + refused).isZero();
    runFor(200 * MILLI);
    assertThat(refused).isEqualTo(10);
  }

  /** Here each statement has a connection of its own, and so no allowance. */
  Habit nextSession() {
    return new Habit();
  }

  private void longStep() {
    nanos += MILLI;
    cpuNanos += MILLI;
    admission.addLongStep(this::longStep);
  }

  /** Stops the loop, while clients save their queries up. */
  private void pause(long perSecond, long durationNanos) {
    nanos += durationNanos;
    arrive((int) (perSecond * durationNanos / SECOND));
  }

  private void offer(long perSecond, long durationNanos) {
    for (long startNanos = nanos, sent = 0; nanos - startNanos < durationNanos; runFor(MILLI)) {
      long due = perSecond * (nanos - startNanos) / SECOND;
      arrive((int) (due - sent));
      sent = due;
    }
  }

  private void arrive(int count) {
    Stream.generate(() -> new Statement(nextSession(), null)).limit(count).forEach(arriving::add);
  }

  private void runFor(long durationNanos) {
    for (long endNanos = nanos + durationNanos; nanos < endNanos; ) {
      nanos += socketNanos * arriving.size();
      cpuNanos += socketNanos * arriving.size();
      admission.add(List.copyOf(arriving), cluster.newest());
      arriving.clear();
      long restNanos = admission.serve();
      long idleNanos = arriving.isEmpty() ? 100 * MICRO : MICRO;
      nanos += restNanos == Admission.EMPTY ? idleNanos : restNanos;
      cpuNanos += othersFillTheRests ? Math.max(0, restNanos) : 0;
    }
  }

  private void run(long durationNanos, Pool... pools) {
    for (long endNanos = nanos + durationNanos; nanos < endNanos; ) {
      long startNanos = nanos;
      runFor(MILLI);
      for (Pool pool : pools) {
        pool.askFor(nanos - startNanos);
      }
    }
  }

  /** Sessions that take turns to send statements at a fixed rate. */
  private final class Pool {
    private final List<Habit> sessions = Stream.generate(Habit::new).limit(800).toList();
    long perSecond;
    long refusals;
    long slowestNanos;
    private double due;
    private int sent;

    Pool(long perSecond) {
      this.perSecond = perSecond;
    }

    void askFor(long durationNanos) {
      for (due += (double) perSecond * durationNanos / SECOND; due >= 1; due--) {
        arriving.add(new Statement(sessions.get(sent++ % sessions.size()), this));
      }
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

  private final class Statement implements Admission.Applicant {
    private final long sentNanos = nanos;
    private final Habit session;
    private final @Nullable Pool pool;

    Statement(Habit session, @Nullable Pool pool) {
      this.session = session;
      this.pool = pool;
    }

    @Override
    public Habit habit() {
      return session;
    }

    @Override
    public void confirmed(Snapshot snapshot) {
      answered++;
      end(answerNanos);
    }

    @Override
    public void failed(SqlException cause) {
      refused++;
      if (pool != null) {
        pool.refusals++;
      }
      end(refusalNanos);
    }

    private void end(long costNanos) {
      nanos += costNanos;
      cpuNanos += costNanos;
      longestWaitNanos = Math.max(longestWaitNanos, nanos - sentNanos);
      if (pool != null) {
        pool.slowestNanos = Math.max(pool.slowestNanos, nanos - sentNanos);
      }
      if (clientsAskAgain) {
        arrive(1);
      }
    }
  }
}
