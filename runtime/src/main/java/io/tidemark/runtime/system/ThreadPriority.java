package io.tidemark.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scheduler's priority of a thread, which {@link Thread#setPriority} does not change on Linux.
 */
public final class ThreadPriority {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

  /** A third of the usual share: enough to yield, but not to starve beside other programs. */
  private static final int NICENESS = 5;

  private ThreadPriority() {}

  /**
   * Lowers the calling thread's priority. Elsewhere than on Linux, {@code nice} would slow the
   * whole process.
   */
  public static void lower() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      int _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("nice"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                  .invokeExact(NICENESS);
    } catch (Throwable e) {
      LOG.warn("Cannot lower the priority of {}", Thread.currentThread().getName(), e);
    }
  }
}
