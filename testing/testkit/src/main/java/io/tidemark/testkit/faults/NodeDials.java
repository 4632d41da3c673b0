package io.tidemark.testkit.faults;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A few numbers in a file, which one node's {@link NodeAgent} shares with whoever harms it. */
final class NodeDials {
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int PID = 0;
  private static final int SYNC_MILLIS = 8;
  private static final int HANGS = 16;
  private static final int SYNCS = 24;
  private static final int BYTES = 32;

  private final ByteBuffer shared;

  NodeDials(Path folder, String node) {
    try (FileChannel file =
        FileChannel.open(folder.resolve(node + ".dials"), CREATE, READ, WRITE)) {
      shared = file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Notes this process as the node's. */
  void claim() {
    LONGS.setVolatile(shared, PID, ProcessHandle.current().pid());
  }

  /** Returns the process that last ran the node, or 0. */
  long pid() {
    return read(PID);
  }

  /** Returns how many fsyncs the agent has seen. */
  long syncs() {
    return read(SYNCS);
  }

  void slowEachSync(Duration by) {
    LONGS.setVolatile(shared, SYNC_MILLIS, by.toMillis());
  }

  void hang(boolean hangs) {
    LONGS.setVolatile(shared, HANGS, hangs ? 1L : 0L);
  }

  /** Holds one fsync back. */
  void awaitDisk() {
    var _ = (long) LONGS.getAndAdd(shared, SYNCS, 1L);
    long startNanos = System.nanoTime();
    while (read(HANGS) != 0 || System.nanoTime() - startNanos < read(SYNC_MILLIS) * 1_000_000) {
      LockSupport.parkNanos(5_000_000);
    }
  }

  private long read(int dial) {
    return (long) LONGS.getVolatile(shared, dial);
  }
}
