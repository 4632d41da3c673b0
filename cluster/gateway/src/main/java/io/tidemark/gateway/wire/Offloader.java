package io.tidemark.gateway.wire;

import io.netty.channel.unix.Socket;
import io.tidemark.gateway.session.QueryBatcher;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.TimeSlice;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Has other threads make the costlier of one event loop's {@linkplain ShortRead short reads}, and
 * send its replies, while that loop is full. More loops would do the same, but at all times, with
 * smaller rounds. It belongs to that loop.
 */
final class Offloader {
  /** Handing a read over and back costs a third of this. */
  private static final long WORTHWHILE_NANOS = 8_000;

  /** The loop makes the others itself, so no queue forms here. */
  private static final int READS_PER_THREAD = 8;

  /** Each takes a second descriptor. */
  private static final int MAX_LENT_SOCKETS = 256;

  private static final long WINDOW_NANOS = Duration.ofMillis(50).toNanos();

  private static final ThreadLocal<ReplyWriter> WRITERS = ThreadLocal.withInitial(ReplyWriter::new);

  private final QueryBatcher rounds;
  private final Executor threads;
  private final Readers readers;
  private final List<ShortRead> gathered = new ArrayList<>();
  private @Nullable Snapshot epoch;
  private final AtomicInteger sending = new AtomicInteger();
  private final AtomicLong sentNanos = new AtomicLong();
  private int lentSockets;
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

  /** Returns whether another thread should send so many replies. Waking it costs as much as one. */
  boolean sends(int replies) {
    return replies > 1
        && sending.get() < readers.count()
        && rounds.mayUseFreeCpus()
        && isLoopFull();
  }

  /** Works as {@link LentSocket#of} does. Call {@link #close} afterwards. */
  @Nullable LentSocket lend(Socket socket, Runnable onLeftover) {
    LentSocket lent = lentSockets < MAX_LENT_SOCKETS ? LentSocket.of(socket, onLeftover) : null;
    lentSockets += lent == null ? 0 : 1;
    return lent;
  }

  void close(LentSocket socket) {
    socket.close();
    lentSockets--;
  }

  void send(List<LentSocket> sockets) {
    sending.incrementAndGet();
    threads.execute(() -> {
      long startNanos = System.nanoTime();
      ByteBuffer buffer = WRITERS.get().memory;
      sockets.forEach(socket -> socket.send(buffer));
      sentNanos.addAndGet(System.nanoTime() - startNanos);
      sending.decrementAndGet();
    });
  }

  /** Goes by CPU time, so a loop that finds no free CPU itself never counts as full. */
  private boolean isLoopFull() {
    long nanos = System.nanoTime();
    if (nanos - windowNanos > WINDOW_NANOS) {
      long cpuNanos = TimeSlice.cpuNanos();
      offloadedNanos += sentNanos.getAndSet(0);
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
