package io.tidemark.gateway.wire;

import io.tidemark.gateway.session.QueryBatcher;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.TimeSlice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Has other threads make the costlier of one event loop's {@linkplain ShortRead short reads} while
 * that loop is full. More loops would do the same, but at all times, with smaller rounds. It
 * belongs to that loop.
 */
final class Offloader {
  /** Handing a read over and back costs a third of this. */
  private static final long WORTHWHILE_NANOS = 8_000;

  /** The loop makes the others itself, so no queue forms here. */
  private static final int READS_PER_THREAD = 8;

  private static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();

  private static final ThreadLocal<ReplyWriter> WRITERS = ThreadLocal.withInitial(ReplyWriter::new);

  private final QueryBatcher rounds;
  private final Executor threads;
  private final Readers readers;
  private final List<ShortRead> gathered = new ArrayList<>();
  private @Nullable Snapshot epoch;
  private int away;
  private boolean full;
  private long windowNanos = System.nanoTime();
  private long countedCpuNanos;
  private long offloadedNanos;

  Offloader(QueryBatcher rounds, Executor threads, Readers readers) {
    this.rounds = rounds;
    this.threads = threads;
    this.readers = readers;
  }

  /** Returns whether it takes the read. */
  @SuppressWarnings("ReferenceEquality")
  boolean offer(ShortRead read, Snapshot snapshot) {
    long usualNanos = read.prepared().runTime().usualNanos();
    if (away == READS_PER_THREAD * readers.count()
        || usualNanos < WORTHWHILE_NANOS
        || (epoch != null && epoch != snapshot)
        || !rounds.mayUseFreeCpus()
        || !isLoopFull()) {
      return false;
    }
    if (epoch == null) {
      epoch = snapshot;
      rounds.execute(() -> dispatch(snapshot));
    }
    away++;
    offloadedNanos += usualNanos;
    return gathered.add(read);
  }

  /** Goes by CPU time, so a loop that finds no free CPU itself never counts as full. */
  private boolean isLoopFull() {
    long nanos = System.nanoTime();
    if (nanos - windowNanos > WINDOW_NANOS) {
      long cpuNanos = TimeSlice.cpuNanos();
      full =
          cpuNanos - countedCpuNanos + offloadedNanos > readers.fromLoad() * (nanos - windowNanos);
      windowNanos = nanos;
      countedCpuNanos = cpuNanos;
      offloadedNanos = 0;
    }
    return full;
  }

  private void dispatch(Snapshot snapshot) {
    int size = Math.ceilDiv(gathered.size(), readers.count());
    for (int from = 0; from < gathered.size(); from += size) {
      List<ShortRead> reads =
          List.copyOf(gathered.subList(from, Math.min(from + size, gathered.size())));
      Snapshot.Hold hold = snapshot.hold();
      threads.execute(() -> {
        List<Runnable> sequels = new ArrayList<>();
        try (hold) {
          snapshot.readTogether(
              () -> reads.forEach(read -> sequels.add(read.runElsewhere(WRITERS.get()))));
        }
        rounds.execute(() -> {
          away -= reads.size();
          sequels.forEach(rounds::runAlone);
        });
      });
    }
    gathered.clear();
    epoch = null;
  }
}
