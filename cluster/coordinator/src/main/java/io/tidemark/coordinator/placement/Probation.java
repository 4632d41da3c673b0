package io.tidemark.coordinator.placement;

import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps something that held the cluster up from being relied on again at once. The wait doubles
 * each time that it does so again, or a sick node would stall the cluster over and over.
 *
 * @param <K> names the offender
 */
public final class Probation<K> {
  private final Clock clock;
  private final long firstNanos;
  private final Map<K, Term> terms = new HashMap<>();

  private record Term(long startNanos, long endNanos, long lengthNanos) {}

  public Probation(Clock clock, Duration first) {
    this.clock = clock;
    firstNanos = first.toNanos();
  }

  /** Starts a term, unless one is running. */
  public void impose(K offender) {
    impose(offender, 0);
  }

  /** Starts the next term before the running one ends, for an offence that is known to go on. */
  void renew(K offender) {
    impose(offender, firstNanos);
  }

  private void impose(K offender, long earlyNanos) {
    long now = clock.nanos();
    terms.values().removeIf(this::hasLapsed);
    Term last = terms.get(offender);
    if (last == null || last.endNanos - now <= earlyNanos) {
      long length =
          last == null
              ? firstNanos
              : Math.min(2 * last.lengthNanos, PlacementLimits.LONGEST_PROBATION.toNanos());
      terms.put(
          offender,
          new Term(
              applies(offender) ? now - served(offender).toNanos() : now, now + length, length));
    }
  }

  /**
   * Has the running term count from now, and last at least a quarter as long as the offence has.
   */
  void prolong(K offender) {
    Term term = terms.get(offender);
    if (term != null && applies(offender)) {
      long now = clock.nanos();
      long length =
          Math.clamp(
              (now - term.startNanos) / 4,
              term.lengthNanos,
              PlacementLimits.LONGEST_PROBATION.toNanos());
      terms.put(offender, new Term(term.startNanos, now + length, length));
    }
  }

  /** Returns for how long the offender has been on probation without a break. */
  Duration served(K offender) {
    Term term = terms.get(offender);
    return term != null && applies(offender)
        ? Duration.ofNanos(clock.nanos() - term.startNanos)
        : Duration.ZERO;
  }

  void pardon(K offender) {
    terms.remove(offender);
  }

  public boolean applies(K offender) {
    return term(offender).isPositive();
  }

  private boolean hasLapsed(Term term) {
    return clock.nanos() - term.endNanos >= 2 * term.lengthNanos + firstNanos;
  }

  /** Returns the whole length of the term that is running, or zero. */
  Duration term(K offender) {
    Term term = terms.get(offender);
    return term != null && clock.nanos() - term.endNanos < 0
        ? Duration.ofNanos(term.lengthNanos)
        : Duration.ZERO;
  }
}
