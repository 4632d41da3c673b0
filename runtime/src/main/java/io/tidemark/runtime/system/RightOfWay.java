package io.tidemark.runtime.system;

import io.tidemark.runtime.Cpus;
import io.tidemark.runtime.Linux;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the threads of lowered priority in Linux's idle class while the CPUs have room. A query's
 * thread that wakes then finds their CPUs as good as free. That class would starve on full CPUs, so
 * there they go back to their usual share.
 */
final class RightOfWay implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RightOfWay.class);

  /** Loops start their threads late, so all are looked at again after so many periods. */
  private static final int PERIODS_PER_SWEEP = 20;

  private final Thread thread =
      Thread.ofPlatform().name("right-of-way").daemon().unstarted(this::run);
  private final int leastNiceness;
  private final LongSupplier heavyNanos;

  /** Takes the smallest step by which heavy threads lower their priority, and their CPU time. */
  RightOfWay(int leastNiceness, LongSupplier heavyNanos) {
    this.leastNiceness = leastNiceness;
    this.heavyNanos = heavyNanos;
  }

  void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    if (!mayLeaveIdleClass()) {
      LOG.info("Queries cannot go ahead of heavy work here. On Linux, that needs `ulimit -e 20`.");
      return;
    }
    try {
      try {
        watch();
      } finally {
        sweep(false);
      }
    } catch (IOException e) {
      LOG.warn("Queries no longer go ahead of heavy work", e);
    } catch (InterruptedException closed) {
      LOG.trace("The platform is closed", closed);
    }
  }

  private void watch() throws IOException, InterruptedException {
    Headroom headroom = new Headroom();
    List<Integer> cpus = List.of();
    boolean idleClass = false;
    for (long period = 0; ; period++) {
      boolean due = period % PERIODS_PER_SWEEP == 0;
      cpus = due ? Cpus.allowed() : cpus;
      boolean enough = headroom.isEnough(Cpus.times(cpus), heavyNanos.getAsLong());
      if (enough != idleClass || due) {
        sweep(enough);
      }
      idleClass = enough;
      Thread.sleep(Headroom.PERIOD);
    }
  }

  /** Asks Linux for the threads, since those that a heavy one starts inherit its class. */
  private static void sweep(boolean idleClass) throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      int usual = Linux.niceness(Linux.THIS_THREAD);
      for (Path thread : threads) {
        int id = Integer.parseInt(thread.getFileName().toString());
        if (Linux.niceness(id) > usual) {
          var _ = Linux.setIdleClass(id, idleClass);
        }
      }
    }
  }

  /** Any thread may enter the class, so one that is not needed tries the way back. */
  private boolean mayLeaveIdleClass() {
    return CompletableFuture.supplyAsync(
            () ->
                Linux.setIdleClass(Linux.THIS_THREAD, true)
                    && Linux.setIdleClass(Linux.THIS_THREAD, false),
            trial -> Thread.ofPlatform().daemon().start(Linux.yielding(leastNiceness, trial)))
        .join();
  }
}
