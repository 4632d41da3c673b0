package io.tidemark.connectors.files;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.parquet.PagesTooLarge;
import io.tidemark.types.MemoryPool;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * The memory in which a node reads files. Nobody knows how large a page is before coming to it. So
 * a reader that finds no room gives all of its own back and starts again later, except for the
 * oldest, which may overdraw. Safe from any thread.
 */
final class ReadingRoom {
  static final Duration PAUSE = Duration.ofMillis(20);

  private final MemoryPool pool;
  private final long mostBytes;
  private final SequencedSet<Seat> seats = new LinkedHashSet<>();
  private long refusals;

  /** Takes the pool of all that sources fetch. */
  ReadingRoom(MemoryPool fetches) {
    pool = fetches.child(0, fetches.limitBytes() / 4);
    mostBytes = fetches.limitBytes() / 2 * 3;
  }

  static ReadingRoom of(SourceType.Surroundings node) {
    return node.budget(ReadingRoom.class, ReadingRoom::new);
  }

  /** Counts how often anybody has found no room. */
  synchronized long refusals() {
    return refusals;
  }

  Seat seat() {
    return new Seat();
  }

  /** Runs something with a seat of its own, and waits until there is room for that. */
  <T> T patiently(Function<LongConsumer, T> work) {
    while (true) {
      try (Seat seat = seat()) {
        return work.apply(seat);
      } catch (PagesTooLarge _) {
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }

  /** What one reader holds. It takes changes of that, and throws {@link PagesTooLarge}. */
  final class Seat implements LongConsumer, AutoCloseable {
    private long usedBytes;
    private long reservedBytes;

    /** The most that it has asked for. */
    long peakBytes;

    @Override
    public void accept(long change) {
      usedBytes += change;
      peakBytes = Math.max(peakBytes, usedBytes);
      if (usedBytes > mostBytes || !tryReserve(usedBytes)) {
        throw new PagesTooLarge(usedBytes, mostBytes);
      }
    }

    /** Makes sure of so many bytes in all, until it is closed, and returns whether it could. */
    boolean tryReserve(long bytes) {
      if (bytes <= reservedBytes) {
        return true;
      }
      synchronized (ReadingRoom.this) {
        if (seats.isEmpty() || seats.getFirst().equals(this)) {
          pool.reserve(bytes - reservedBytes);
        } else if (!pool.tryReserve(bytes - reservedBytes)) {
          refusals++;
          return false;
        }
        seats.add(this);
      }
      reservedBytes = bytes;
      return true;
    }

    @Override
    public void close() {
      synchronized (ReadingRoom.this) {
        seats.remove(this);
        pool.release(reservedBytes);
      }
      reservedBytes = 0;
    }
  }
}
