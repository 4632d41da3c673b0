package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.connectors.parquet.GroupRows;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The decoding of one piece, which runs a few slices ahead of the lanes on a thread that may block.
 * Safe from any thread.
 */
final class PieceLoad {
  private static final int MOST_SLICES = 8;
  private static final int MOST_BYTES = 2 << 20;

  final FileLog.Piece piece;
  final FoundFile file;

  /** Whether its slices have the misfits of all columns, and not only of those that are wanted. */
  final boolean checksAll;

  private final Function<LongConsumer, GroupRows> opener;
  private final ReadingRoom.Seat seat;
  private final Runnable listener;
  private final Deque<DecodedRows> ready = new ArrayDeque<>();
  private long readyBytes;
  private long offsetsLeft;
  private boolean isRunning;
  private boolean isClosed;
  private @Nullable RuntimeException failure;

  /** Only the running task uses it. */
  private @Nullable GroupRows rows;

  /** Makes one that has yet to be {@linkplain #refill started}. */
  PieceLoad(
      FileLog.Piece piece,
      FoundFile file,
      long from,
      boolean checksAll,
      Function<LongConsumer, GroupRows> opener,
      ReadingRoom.Seat seat,
      Runnable listener) {
    this.piece = piece;
    this.file = file;
    this.checksAll = checksAll;
    this.opener = opener;
    this.seat = seat;
    this.listener = listener;
    offsetsLeft = piece.to() - from;
  }

  /** Has more decoded if half of what may wait has been taken. */
  synchronized void refill(Executor pool) {
    if (!isRunning && failure == null && offsetsLeft > 0 && !isFull(2)) {
      isRunning = true;
      pool.execute(this::run);
    }
  }

  synchronized @Nullable DecodedRows peek() {
    return ready.peek();
  }

  synchronized void remove() {
    readyBytes -= ready.remove().bytes();
  }

  /** Returns why no slice follows, once all before have been taken. */
  synchronized @Nullable RuntimeException failure() {
    return ready.isEmpty() ? failure : null;
  }

  /** Returns how much memory it has needed. It holds once it has failed or is at its end. */
  synchronized long peakBytes() {
    return seat.peakBytes;
  }

  synchronized void close() {
    isClosed = true;
    if (!isRunning) {
      seat.close();
    }
  }

  private boolean isFull(int times) {
    return times * ready.size() > MOST_SLICES || times * readyBytes > MOST_BYTES;
  }

  private void run() {
    try {
      if (rows == null) {
        seat.accept(MOST_BYTES);
        rows = opener.apply(seat);
      }
      boolean goesOn;
      do {
        goesOn = add(requireNonNull(rows).next());
      } while (goesOn);
    } catch (RuntimeException e) {
      synchronized (this) {
        failure = e;
        isRunning = false;
        rows = null;
        seat.close();
      }
      listener.run();
    }
  }

  /** Returns whether the task goes on. */
  private boolean add(DecodedRows slice) {
    boolean wasEmpty;
    boolean goesOn;
    synchronized (this) {
      wasEmpty = ready.isEmpty();
      ready.add(slice);
      readyBytes += slice.bytes();
      offsetsLeft -= slice.size();
      goesOn = !isClosed && offsetsLeft > 0 && !isFull(1);
      isRunning = goesOn;
      if (isClosed) {
        seat.close();
      }
    }
    if (wasEmpty) {
      listener.run();
    }
    return goesOn;
  }
}
