package io.tidemark.runtime;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** A throwaway trace into the folder $TRACE_DIR. All processes of a machine share its clock. */
public final class Trace {
  private static final String FOLDER = System.getenv().getOrDefault("TRACE_DIR", "");
  private static final Queue<Entry> ENTRIES = new ConcurrentLinkedQueue<>();
  private static final ThreadLocal<Own> OWN = ThreadLocal.withInitial(Own::new);

  private record Entry(String kind, long thread, long[] values) {}

  private static final class Own {
    final byte[] text = new byte[96];
    final RandomAccessFile file;

    Own() {
      try {
        file = new RandomAccessFile("/proc/thread-self/schedstat", "r");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    long queuedNanos() {
      try {
        file.seek(0);
        var _ = file.read(text);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      int i = 0;
      while (text[i] != ' ') {
        i++;
      }
      long value = 0;
      for (i++; text[i] != ' '; i++) {
        value = 10 * value + text[i] - '0';
      }
      return value;
    }
  }

  static {
    if (!FOLDER.isEmpty()) {
      Thread.ofPlatform().daemon().name("trace").start(Trace::write);
    }
  }

  private Trace() {}

  /** Returns the time, and this thread's time on a CPU and in the queue for one. */
  public static long[] now() {
    if (FOLDER.isEmpty()) {
      return new long[3];
    }
    long cpu = TimeSlice.cpuNanos();
    long queued = OWN.get().queuedNanos();
    return new long[] {System.nanoTime(), cpu, queued};
  }

  public static void at(String kind, long epoch, long detail) {
    add(kind, epoch, detail, System.nanoTime());
  }

  /** Records a span of this thread, and returns its end. */
  public static long[] span(String kind, long epoch, long detail, long[] from) {
    long[] to = now();
    add(kind, epoch, detail, from[0], from[1], from[2], to[0], to[1], to[2]);
    return to;
  }

  public static void add(String kind, long... values) {
    if (!FOLDER.isEmpty()) {
      ENTRIES.add(new Entry(kind, Thread.currentThread().threadId(), values));
    }
  }

  private static void write() {
    Path path = Path.of(FOLDER, ProcessHandle.current().pid() + ".trace");
    try (var out = Files.newBufferedWriter(path)) {
      StringBuilder line = new StringBuilder();
      while (true) {
        for (Entry entry = ENTRIES.poll(); entry != null; entry = ENTRIES.poll()) {
          line.setLength(0);
          line.append(entry.kind).append(' ').append(entry.thread);
          for (long value : entry.values) {
            line.append(' ').append(value);
          }
          out.append(line.append('\n'));
        }
        out.flush();
        LockSupport.parkNanos(50_000_000);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
