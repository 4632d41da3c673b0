package io.tidemark.worker.epochs;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.Priority;
import io.tidemark.query.WriteAdmission;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.CpuBudget;
import io.tidemark.storage.Usage;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The time and memory that one epoch has for users' writes. A write costs its own rows, and the
 * rows that it makes its table's indexes and views send on. It belongs to the lane that runs the
 * writes.
 */
final class WriteRoom {
  /** With more, an epoch would last for over half a second on a slow CPU. */
  private static final long MOST_BYTES = 6 << 20;

  /** As for events: rows lie in memory for some epochs before they can be evicted. */
  private static final int STORE_BYTES_PER_BYTE = 128;

  private static final int EXTRA_BYTES_PER_ROW = 48;

  /**
   * A row for a view is also sent, unpacked and sorted before it becomes a delta as a table's does.
   */
  private static final int VIEW_WEIGHT = 3;

  /** A write that begins may take this many times the room, since readers wait if it goes on. */
  private static final int FIRST_TURN = 2;

  /** A write with no more than this may begin until the room is used up so many times over. */
  private static final int FEW_ROWS = 256;

  private static final int FEW_BYTES = 256 << 10;
  private static final int ROOMS_FOR_FEW_ROWS = 4;

  /** What each statement may scan, and what all of an epoch's statements may beyond that. */
  private static final int OWN_SCANNED_ROWS = 2048;

  private static final int SHARED_SCANNED_ROWS = 50_000;
  private static final int BYTES_PER_SCANNED_ROW = 128;
  private static final double HIGH_PRESSURE = 0.5;

  /** Large writes stop growing tables before the sources have to wait for them. */
  private static final double SHORT_DISK_SHARE = 0.08;

  private final EpochScheduler scheduler;
  private final Clock clock;
  private final long startNanos;
  private final long roomBytes;
  private final FullestDisk disk;
  private final Supplier<Usage> usage;
  private final LongSupplier sentBytes;
  private final long sentBefore;
  private long writtenBytes;
  private long scannedRows;

  /**
   * Makes an epoch's room.
   *
   * @param sentBytes rises by what the views send
   */
  WriteRoom(
      EpochScheduler scheduler,
      Clock clock,
      long storeBytes,
      FullestDisk disk,
      Supplier<Usage> usage,
      LongSupplier sentBytes) {
    this.scheduler = scheduler;
    this.clock = clock;
    startNanos = scheduler.nanos();
    roomBytes = Math.min(MOST_BYTES, storeBytes / STORE_BYTES_PER_BYTE);
    this.disk = disk;
    this.usage = usage;
    this.sentBytes = sentBytes;
    sentBefore = sentBytes.getAsLong();
  }

  WriteAdmission forNextWrite() {
    return new Admission(FIRST_TURN * roomBytes, Priority.INPUT);
  }

  /** Returns the admission of the writes that began in earlier epochs. */
  WriteAdmission forTheRest() {
    return new Admission(
        (long) (roomBytes * Math.max(0, 1 - usage.get().pressure())), Priority.BACKGROUND);
  }

  private long usedBytes() {
    return writtenBytes + VIEW_WEIGHT * (sentBytes.getAsLong() - sentBefore);
  }

  /** The epoch's own writes are in no report yet. They go to the log, and then to a segment. */
  private long freeDiskBytesAfter(long moreBytes) {
    long storedBytes = writtenBytes + sentBytes.getAsLong() - sentBefore + moreBytes;
    return disk.freeBytes() - Math.clamp(2 * storedBytes, 0, disk.freeBytes());
  }

  private double freeDiskShareAfter(long moreBytes) {
    return Math.min(disk.freeShare(), usage.get().freeDiskShare())
        * ((double) freeDiskBytesAfter(moreBytes) / Math.max(1, disk.freeBytes()));
  }

  private final class Admission implements WriteAdmission {
    private final long limitBytes;
    private final Priority priority;
    private long ownRows = OWN_SCANNED_ROWS;

    Admission(long limitBytes, Priority priority) {
      this.priority = priority;
      this.limitBytes = limitBytes;
    }

    @Override
    public boolean mayScan(int rows, int rowBytes) {
      long weight = Math.max(rows, rowBytes / BYTES_PER_SCANNED_ROW);
      long own = Math.min(weight, ownRows);
      ownRows -= own;
      scannedRows += weight - own;
      return own == weight || scannedRows <= SHARED_SCANNED_ROWS;
    }

    @Override
    public boolean admits(Demand demand) {
      if (disk.isFull() && demand.grows()) {
        throw diskIsFull();
      }
      if (demand.rows() <= FEW_ROWS && demand.bytes() <= FEW_BYTES) {
        return usedBytes() <= ROOMS_FOR_FEW_ROWS * roomBytes;
      }
      if (demand.grows() && freeDiskShareAfter(demand.bytes()) < SHORT_DISK_SHARE) {
        throw diskIsFull();
      }
      return usedBytes() <= roomBytes
          && !(demand.grows() && usage.get().pressure() > HIGH_PRESSURE);
    }

    @Override
    public boolean fitsAtOnce(Demand demand) {
      long bytes =
          demand.bytes() + EXTRA_BYTES_PER_ROW * demand.rows() + VIEW_WEIGHT * demand.viewBytes();
      // No part is smaller than a row with its old version.
      return demand.rows() <= 2 || bytes <= Math.max(roomBytes / 4, limitBytes - usedBytes());
    }

    @Override
    public boolean spend(long rows, long bytes) {
      writtenBytes += bytes + EXTRA_BYTES_PER_ROW * rows;
      return usedBytes() < limitBytes && scheduler.hasTime(priority);
    }

    @Override
    public long elapsedNanos() {
      return scheduler.nanos() - startNanos;
    }

    @Override
    public WorkLimit timer(Duration cpuTime) {
      return new CpuBudget(clock, cpuTime);
    }

    @Override
    public double freeDiskShare() {
      return freeDiskShareAfter(0);
    }

    @Override
    public long freeDiskBytes() {
      return freeDiskBytesAfter(0);
    }

    @Override
    public boolean isReserveLow() {
      return disk.isReserveLow();
    }

    @Override
    public void requireDisk() {
      if (disk.isFull()) {
        throw diskIsFull();
      }
    }
  }

  private static SqlException diskIsFull() {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        "a worker's disk is full or nearly so, and tables cannot grow; DROP and a short DELETE from a table with a primary key still work");
  }
}
