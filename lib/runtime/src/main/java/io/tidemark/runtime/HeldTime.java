package io.tidemark.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Adds up for how long something has lately been overdue. The longest spell that is over counts for
 * little, so only a trouble that repeats or lasts adds up to much. Safe from any thread.
 */
public final class HeldTime {
  /**
   * The most that the longest spell counts for, unless it has lasted a second and still goes on.
   */
  public static final long SPELL_NANOS = Duration.ofMillis(400).toNanos();

  /** How far back it looks. */
  public static final long WINDOW_NANOS = Duration.ofMillis(2500).toNanos();

  private static final long LASTING_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final Deque<Spell> spells = new ArrayDeque<>();

  /** When each wait that has not ended is due, the earliest first. */
  private final Deque<Long> dueNanos = new ArrayDeque<>();

  private record Spell(long fromNanos, long toNanos) {}

  public HeldTime(Clock clock) {
    this.clock = clock;
  }

  /** Begins a wait that may take this long, and returns when it is due, which also names it. */
  public synchronized long begin(Duration allowance) {
    long due = clock.nanos() + allowance.toNanos();
    dueNanos.add(due);
    return due;
  }

  /** Ends a wait, and all that began before it. */
  public synchronized void end(long due) {
    if (!dueNanos.isEmpty()) {
      overdueSince(dueNanos.getFirst());
    }
    dueNanos.removeIf(each -> each - due <= 0);
  }

  /** Counts the time from then until now, if any. */
  public synchronized void overdueSince(long due) {
    long now = clock.nanos();
    if (now - due > 0) {
      Spell last = spells.peekLast();
      boolean goesOn = last != null && due - last.toNanos <= 0;
      spells.add(new Spell(goesOn ? spells.removeLast().fromNanos : due, now));
    }
    spells.removeIf(spell -> now - spell.toNanos >= WINDOW_NANOS);
  }

  /** Returns the sum over the window. */
  public synchronized long nanos() {
    long now = clock.nanos();
    long due = dueNanos.isEmpty() ? now + WINDOW_NANOS : dueNanos.getFirst();
    overdueSince(due);
    long sum = 0;
    long longest = 0;
    for (Spell spell : spells) {
      long length = spell.toNanos - spell.fromNanos;
      long inWindow = Math.clamp(WINDOW_NANOS - (now - spell.toNanos), 0, length);
      boolean lasts = spell.toNanos - due > 0 && length >= LASTING_NANOS;
      sum += inWindow;
      longest = lasts ? longest : Math.max(longest, inWindow);
    }
    return sum - Math.max(0, longest - SPELL_NANOS);
  }
}
