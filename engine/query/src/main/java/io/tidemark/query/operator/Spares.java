package io.tidemark.query.operator;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Operator trees that are ready to run again. Nothing counts their buffers while they are idle, and
 * a node caches thousands of plans, so each is kept only until the collector finds it. Safe from
 * any thread.
 */
public final class Spares<T> {
  private final Supplier<T> factory;
  private final Deque<WeakReference<T>> idle = new ArrayDeque<>();

  public Spares(Supplier<T> factory) {
    this.factory = factory;
  }

  public T take() {
    T spare = null;
    synchronized (idle) {
      while (spare == null && !idle.isEmpty()) {
        spare = idle.removeLast().get();
      }
    }
    return spare == null ? factory.get() : spare;
  }

  public void giveBack(T spare) {
    synchronized (idle) {
      idle.addLast(new WeakReference<>(spare));
    }
  }
}
