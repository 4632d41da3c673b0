package io.tidemark.expression.function.kernel;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * What a kernel has made of an argument, and would like to use for the next rows. It can be
 * thousands of times the argument's size, and a statement can have thousands of kernels. So all of
 * them share one part of the heap, and what does not fit there may have to be made again.
 */
public final class Kept<V> {
  /** A program's steps are charged for about so much. */
  private static final int SMALL_BYTES = 384;

  private static final Cache<Object, Weighed> LARGE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
          .weigher((Object _, Weighed kept) -> kept.bytes)
          .build();

  private @Nullable V small;

  /** Reading through this takes no lock, and touches nothing that other threads write. */
  private @Nullable WeakReference<V> large;

  private record Weighed(Object value, int bytes) {}

  public @Nullable V get() {
    return large == null ? small : large.get();
  }

  /** Replaces the value with one of about this size, and returns that. */
  public V set(V value, long bytes) {
    if (bytes > SMALL_BYTES) {
      small = null;
      large = new WeakReference<>(value);
      LARGE.put(this, new Weighed(value, Math.clamp(bytes, 0, Integer.MAX_VALUE)));
    } else {
      if (large != null) {
        LARGE.invalidate(this);
      }
      small = value;
      large = null;
    }
    return value;
  }
}
