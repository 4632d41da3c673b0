package io.tidemark.consensus.raft;

import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Lengthens a voter's timeouts while leaders do not last. On starved CPUs a live leader misses the
 * normal timeout, and so would each of its successors.
 */
final class Backoff {
  private static final int LONGEST_STRETCH = 12;

  /** A leader that is lost sooner than this was probably only slow. */
  private static final long YOUNG_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long HALF_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Clock clock;
  private final IntSupplier least;
  private int stretchWhenFound = 1;
  private boolean hasLeader;
  private int term;
  private long foundNanos;

  /** Takes the stretch that even a leader which has lasted gets. */
  Backoff(Clock clock, IntSupplier least) {
    this.least = least;
    this.clock = clock;
  }

  /** Returns how many times their normal length the timeouts are. */
  int stretch() {
    return Math.max(learnt(), hasLeader ? least.getAsInt() : 1);
  }

  private int learnt() {
    long halvings = hasLeader ? (clock.nanos() - foundNanos) / HALF_LIFE_NANOS : 0;
    return Math.max(1, stretchWhenFound >> Math.min(halvings, Integer.SIZE - 1));
  }

  /** Takes note of the voter's term, and of whether it knows that term's leader. */
  void observe(int newTerm, boolean knowsLeader) {
    if (hasLeader && (!knowsLeader || newTerm != term)) {
      boolean young = clock.nanos() - foundNanos < YOUNG_NANOS;
      stretchWhenFound = young ? Math.min(2 * learnt(), LONGEST_STRETCH) : learnt();
      hasLeader = false;
    }
    if (knowsLeader && !hasLeader) {
      hasLeader = true;
      term = newTerm;
      foundNanos = clock.nanos();
    }
  }
}
