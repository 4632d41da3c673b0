package io.tidemark.runtime;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts a node's heavy threads that have work, whether or not they have a CPU. Thread-safe. */
public final class Crowd {
  public static final int UNLIMITED = Integer.MAX_VALUE;

  private final AtomicInteger working = new AtomicInteger();
  private volatile int room = UNLIMITED;

  public void join() {
    working.incrementAndGet();
  }

  public void leave() {
    working.decrementAndGet();
  }

  /** Says how many may work at once before those that can wait {@link TimeSlice#standAside}. */
  public void setRoom(int threads) {
    room = threads;
  }

  boolean isTooLarge() {
    return working.get() > room;
  }
}
