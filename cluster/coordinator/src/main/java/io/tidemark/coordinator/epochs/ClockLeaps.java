package io.tidemark.coordinator.epochs;

import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the epochs from following a leap of the clocks until it has lasted, since rows that have
 * expired do not come back. It measures the clocks by their lead over the leader's monotonic clock.
 */
public final class ClockLeaps {
  /** A smaller step that is taken back only makes the time stand still for a moment. */
  private static final long LEAST_MILLIS = 15_000;

  private static final long LONGEST_DOUBT_MILLIS = 300_000;

  private final Clock clock;
  private @Nullable Long trustedLead;
  private @Nullable Doubt doubt;

  private record Doubt(long lead, long sinceMillis) {}

  public ClockLeaps(Clock clock) {
    this.clock = clock;
  }

  /** A new leader takes over its predecessor's doubt. Otherwise a leap looks like an outage. */
  void continueAfter(CommittedEpoch last) {
    if (trustedLead == null && last.isTimeAhead()) {
      trustedLead = last.timeMicros() / 1000 - monotonicMillis();
    }
  }

  /** Takes the clocks' next reading to be right. */
  void trustClocks() {
    trustedLead = null;
    doubt = null;
  }

  /** Returns the agreed time, or what it would be without a leap ahead that has yet to last. */
  long believedMillis(long agreedMillis) {
    long now = monotonicMillis();
    long lead = agreedMillis - now;
    // Heartbeats that were held up make the agreed time seem earlier, so a fall must last too.
    long trusted = trustedLead == null ? Math.max(lead, clock.wallMillis() - now) : trustedLead;
    if (Math.abs(lead - trusted) <= LEAST_MILLIS) {
      doubt = null;
      trusted = Math.max(trusted, lead);
    } else if (doubt == null || Math.abs(lead - doubt.lead) > LEAST_MILLIS) {
      doubt = new Doubt(lead, now);
    } else if (now - doubt.sinceMillis >= patienceMillis(lead - trusted)) {
      doubt = null;
      trusted = lead;
    }
    trustedLead = trusted;
    return now + Math.min(lead, trusted);
  }

  /** Waiting for longer than a leap is large would cost more than to follow it wrongly. */
  private static long patienceMillis(long leapMillis) {
    return leapMillis > 0 ? Math.min(leapMillis, LONGEST_DOUBT_MILLIS) : LONGEST_DOUBT_MILLIS;
  }

  private long monotonicMillis() {
    return clock.nanos() / 1_000_000;
  }
}
