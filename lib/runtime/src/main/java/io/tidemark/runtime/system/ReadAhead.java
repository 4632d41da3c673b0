package io.tidemark.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.runtime.Linux;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has Linux start many small reads at once. That only costs time while files are in its cache, so
 * it is done for a moment after each small read that was slow.
 */
final class ReadAhead {
  private static final int SMALL_READ_BYTES = 16 << 10;
  private static final long SLOW_NANOS = 50_000;
  private static final long MOMENT_NANOS = Duration.ofMillis(20).toNanos();
  private static final int WILL_NEED = 3;

  private static final @Nullable MethodHandle ADVISE =
      Linux.find(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private static volatile long slowAtNanos = System.nanoTime() - MOMENT_NANOS;

  private ReadAhead() {}

  static void noteRead(int bytes, long startNanos) {
    long now = System.nanoTime();
    if (bytes <= SMALL_READ_BYTES && now - startNanos > SLOW_NANOS) {
      slowAtNanos = now;
    }
  }

  /** Does nothing for a file that has been deleted. */
  static void start(Path path, Supplier<long[]> ranges) {
    MethodHandle advise = ADVISE;
    if (advise == null || System.nanoTime() - slowAtNanos > MOMENT_NANOS) {
      return;
    }
    long[] bounds = ranges.get();
    if (bounds.length <= 2) {
      return;
    }
    var _ =
        Descriptors.use(
            path,
            Descriptors.READ_ONLY,
            file -> {
              for (int i = 0; i < bounds.length; i += 2) {
                advise.invokeExact(file, bounds[i], bounds[i + 1] - bounds[i], WILL_NEED);
              }
              return true;
            });
  }
}
