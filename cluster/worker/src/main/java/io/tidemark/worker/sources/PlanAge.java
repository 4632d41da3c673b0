package io.tidemark.worker.sources;

import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.ReadingPermit;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Tells whether the open epoch's permits have expired. A plan may have spent a pause on its way,
 * and nodes' clocks differ, so its age is judged by the quickest of the last few plans.
 */
final class PlanAge {
  /** One more than can be on their way at once. */
  private static final int PLANS = Timings.EPOCHS_IN_FLIGHT + 2;

  private final Clock clock;

  /** This node's clock when it opened an epoch, less the leader's when it planned that. */
  private final Deque<Long> offsets = new ArrayDeque<>();

  private volatile long issuedNanos;

  PlanAge(Clock clock) {
    this.clock = clock;
  }

  synchronized void open(EpochPlan plan, boolean beginsGeneration) {
    if (beginsGeneration) {
      offsets.clear();
    }
    plan.expiringPermit()
        .ifPresent(permit -> {
          if (offsets.size() == PLANS) {
            offsets.remove();
          }
          offsets.add(clock.nanos() - permit.issuedNanos());
          issuedNanos = permit.issuedNanos() + Collections.min(offsets);
        });
  }

  /** Counts the plan as new, unless this permit of it has expired. */
  synchronized void renew(ReadingPermit permit) {
    long nowNanos = clock.nanos();
    if (nowNanos - issuedNanos <= permit.validNanos()) {
      issuedNanos = nowNanos;
    }
  }

  /** Returns the latest record time that a permit lets pass now. */
  long limitMillis(ReadingPermit permit) {
    return permit.expires() && clock.nanos() - issuedNanos > permit.validNanos()
        ? ReadingPermit.NO_EVENTS
        : permit.limitMillis();
  }
}
