package io.tidemark.query.operator;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Operator trees that are ready to run again. Safe from any thread. */
public final class Spares<T> {
  private static final int MAX_SPARES = 32;

  private final Supplier<T> factory;
  private final Deque<T> idle = new ArrayDeque<>();
  private final Deque<WeakReference<T>> large = new ArrayDeque<>();

  public Spares(Supplier<T> factory) {
    this.factory = factory;
  }

  public T take() {
    T spare;
    synchronized (idle) {
      spare = idle.pollLast();
      while (spare == null && !large.isEmpty()) {
        spare = large.removeLast().get();
      }
    }
    return spare == null ? factory.get() : spare;
  }

  /** Keeps one with large buffers only until the collector finds it. */
  public void giveBackLarge(T spare) {
    synchronized (idle) {
      large.addLast(new WeakReference<>(spare));
    }
  }

  public void giveBack(T spare) {
    synchronized (idle) {
      if (idle.size() < MAX_SPARES) {
        idle.addLast(spare);
      }
    }
  }
}
