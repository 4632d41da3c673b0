package io.tidemark.gateway.admission;

import io.tidemark.client.Pressure;
import java.time.Duration;

/**
 * Decides what share of new statements an event loop admits. It hears at short intervals how the
 * loop fares, and refuses nothing until trouble has lasted: a pause or a burst is not overload.
 */
final class Throttle {
  static final long TICK_NANOS = Duration.ofMillis(4).toNanos();

  /**
   * A query takes three to five rounds of its loop: to be read, confirmed and answered by workers.
   * Only the loop's own CPU time counts, since refusals would not shorten a wait for the CPU.
   */
  private static final long LONG_ROUND_NANOS = Duration.ofMillis(7).toNanos();

  /** Once some are refused anyway, the others should be answered quickly. */
  private static final long LONG_ROUND_WHILE_REFUSING_NANOS = Duration.ofMillis(5).toNanos();

  /** A loop that mostly waited for the CPU finds much work gathered, without being behind. */
  private static final long LONG_ROUND_AFTER_WAITING_NANOS = Duration.ofMillis(30).toNanos();

  private static final long PATIENCE_NANOS = Duration.ofMillis(250).toNanos();

  /** How much longer it waits for a cause that will pass by itself. */
  private static final int PATIENCE_FACTOR = 12;

  /** Trouble at no more than this multiple of the usual rate is not the clients' doing. */
  private static final double SURGE = 1.25;

  private static final double USUAL_RATE_MEMORY_NANOS = 2e9;

  /** One long step, such as loading classes, must not use up the patience alone. */
  private static final long MOST_TROUBLE_PER_TICK_NANOS = PATIENCE_NANOS / 4;

  /** How much CPU time the loop may save up, or owe. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(100).toNanos();

  private static final long MAX_DEBT_NANOS = Duration.ofMillis(20).toNanos();

  /** A refusal still costs two system calls, so with less the loop would do little but refuse. */
  private static final double LEAST_SHARE = 1.0 / 4;

  /** A standing queue goes sooner with less, and whoever is answered from it has waited long. */
  private static final double LEAST_SHARE_OF_QUEUE = 1.0 / 8;

  /** A refusal costs a worker nothing. */
  private static final double LEAST_SHARE_FOR_WORKERS = 1.0 / 16;

  private static final double DECREASE = 0.93;
  private static final double INCREASE = 0.02;

  private final double cpuBudget;
  private double share = 1;
  private double tickets;
  private long troubledNanos;
  private boolean unsettled;

  /** Statements for each nanosecond, while the loop was calm. */
  private double usualRate;

  private long askedSinceCalm;
  private long nanosSinceCalm;

  private long creditNanos = MAX_CREDIT_NANOS;

  /** Makes a throttle for a loop that may use this much of a CPU while ingest is behind. */
  Throttle(double cpuBudget) {
    this.cpuBudget = cpuBudget;
  }

  boolean admit() {
    askedSinceCalm++;
    tickets += share;
    if (tickets < 1) {
      return false;
    }
    tickets--;
    return true;
  }

  /** Says whether long rounds have a cause that will pass, so that queries had better wait. */
  void setUnsettled(boolean unsettled) {
    this.unsettled = unsettled;
  }

  boolean isCalm() {
    return troubledNanos == 0 && !isRefusing();
  }

  boolean isRefusing() {
    return share < 1;
  }

  /**
   * Takes the time since the last tick and the CPU time used in it. Returns how long the loop must
   * stand still, which is zero unless even its refusals take more than the budget.
   */
  long tick(long elapsedNanos, long cpuNanos, Pressure pressure) {
    nanosSinceCalm += elapsedNanos;
    long earnedNanos = (long) (elapsedNanos * cpuBudget) - cpuNanos;
    creditNanos =
        pressure == Pressure.NONE
            ? MAX_CREDIT_NANOS
            : Math.min(creditNanos + earnedNanos, MAX_CREDIT_NANOS);
    if (pressure == Pressure.STRAINED) {
      cutBack(elapsedNanos, LEAST_SHARE_FOR_WORKERS, 1);
    } else if (creditNanos < 0) {
      cutBack(elapsedNanos, LEAST_SHARE, 1);
    } else if (isLongRound(elapsedNanos, cpuNanos)) {
      boolean usualDemand = askedSinceCalm < SURGE * usualRate * nanosSinceCalm;
      cutBack(elapsedNanos, LEAST_SHARE_OF_QUEUE, unsettled || usualDemand ? PATIENCE_FACTOR : 1);
    } else {
      // Not back to zero: even a swamped loop is idle while it waits for a confirmation.
      troubledNanos = Math.max(0, troubledNanos - elapsedNanos);
      share = Math.min(1, share + INCREASE);
    }
    if (isCalm()) {
      learnUsualRate();
    }
    return (long) (Math.max(0, -creditNanos - MAX_DEBT_NANOS) / cpuBudget);
  }

  private void learnUsualRate() {
    usualRate =
        (usualRate * USUAL_RATE_MEMORY_NANOS + askedSinceCalm)
            / (USUAL_RATE_MEMORY_NANOS + nanosSinceCalm);
    askedSinceCalm = 0;
    nanosSinceCalm = 0;
  }

  private boolean isLongRound(long elapsedNanos, long cpuNanos) {
    if (2 * cpuNanos < elapsedNanos) {
      return cpuNanos > LONG_ROUND_AFTER_WAITING_NANOS;
    }
    return cpuNanos > (isRefusing() ? LONG_ROUND_WHILE_REFUSING_NANOS : LONG_ROUND_NANOS);
  }

  private void cutBack(long elapsedNanos, double least, int patienceFactor) {
    long moreNanos = Math.min(elapsedNanos, MOST_TROUBLE_PER_TICK_NANOS);
    troubledNanos = Math.min(PATIENCE_NANOS, troubledNanos + moreNanos / patienceFactor);
    if (isRefusing() || troubledNanos == PATIENCE_NANOS) {
      // By time, since ticks grow rarer as the queue grows.
      double fall = Math.pow(DECREASE, (double) elapsedNanos / TICK_NANOS);
      share = Math.max(Math.min(least, share + INCREASE), share * fall);
    }
  }
}
