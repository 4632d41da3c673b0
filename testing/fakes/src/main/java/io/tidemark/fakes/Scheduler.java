package io.tidemark.fakes;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Virtual time, and what is due when. Events of one instant run in the order given. */
final class Scheduler {
  private record Event(long dueNanos, long order, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::order));
  private long nowNanos;
  private long added;

  /** How long the running event has computed so far. Whatever it starts comes that much later. */
  private long spentNanos;

  long nowNanos() {
    return nowNanos + spentNanos;
  }

  void spend(long nanos) {
    spentNanos += nanos;
  }

  void after(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos() + Math.max(0, delayNanos), added++, action));
  }

  /** Runs the next event. If none is due by the deadline, moves time there and returns false. */
  boolean step(long deadlineNanos) {
    Event next = events.peek();
    if (next == null || next.dueNanos > deadlineNanos) {
      nowNanos = Math.max(nowNanos, deadlineNanos);
      return false;
    }
    nowNanos = next.dueNanos;
    events.remove().action.run();
    spentNanos = 0;
    return true;
  }
}
