package io.tidemark.worker.epochs;

import io.tidemark.query.WriteAdmission;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongBiFunction;

/**
 * The time and memory that one epoch has for users' writes. A write costs its own rows, and the
 * rows that it makes its table's indexes and views send on. It belongs to the lane that runs the
 * writes.
 */
final class WriteRoom {
  /** More takes longer than a second, or does not fit beside the copies that are made of it. */
  private static final long MAX_BYTES = Math.min(96 << 20, Runtime.getRuntime().maxMemory() / 6);

  private static final int EXTRA_BYTES_PER_ROW = 16;

  /**
   * A row for a view is also sent, unpacked and sorted before it becomes a delta as a table's does.
   */
  private static final int VIEW_WEIGHT = 3;

  /** A write with no more than this is never put off, and its views' cost is not measured. */
  private static final int FEW_ROWS = 256;

  private static final int FEW_BYTES = 256 << 10;

  /** What each statement may scan, and what all of an epoch's statements may beyond that. */
  private static final int OWN_SCANNED_ROWS = 2048;

  private static final int SHARED_SCANNED_ROWS = 50_000;
  private static final int BYTES_PER_SCANNED_ROW = 128;
  private static final double HIGH_PRESSURE = 0.5;

  private final boolean diskFull;
  private final DoubleSupplier memoryPressure;
  private final ToLongBiFunction<RelationId, Batch> viewBytes;
  private long usedBytes;
  private long scannedRows;

  /** Says that a write has to wait for a later epoch. Its gateway sends it again. */
  static final class Postponed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Postponed() {
      super(null, null, false, false);
    }
  }

  /**
   * Makes an epoch's room.
   *
   * @param viewBytes returns how much some changes of a table would make its views send
   */
  WriteRoom(
      boolean diskFull,
      DoubleSupplier memoryPressure,
      ToLongBiFunction<RelationId, Batch> viewBytes) {
    this.diskFull = diskFull;
    this.memoryPressure = memoryPressure;
    this.viewBytes = viewBytes;
  }

  WriteAdmission forNextWrite() {
    return new Admission();
  }

  private final class Admission implements WriteAdmission {
    private long ownRows = OWN_SCANNED_ROWS;
    private long bytes;

    @Override
    public boolean mayScan(int rows, int rowBytes) {
      long weight = Math.max(rows, rowBytes / BYTES_PER_SCANNED_ROW);
      long own = Math.min(weight, ownRows);
      ownRows -= own;
      scannedRows += weight - own;
      return own == weight || scannedRows <= SHARED_SCANNED_ROWS;
    }

    @Override
    public void admit(Demand demand) {
      if (diskFull && demand.grows()) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "a worker's disk is full, so tables cannot grow; DELETE and DROP still work");
      }
      if (demand.rows() <= FEW_ROWS && demand.bytes() <= FEW_BYTES) {
        return;
      }
      if (usedBytes > MAX_BYTES / 8
          || (demand.grows() && memoryPressure.getAsDouble() > HIGH_PRESSURE)) {
        throw new Postponed();
      }
      take(demand.bytes() + EXTRA_BYTES_PER_ROW * demand.rows());
      demand
          .changes()
          .accept((table, rows) -> take(VIEW_WEIGHT * viewBytes.applyAsLong(table, rows)));
    }

    private void take(long moreBytes) {
      bytes += moreBytes;
      usedBytes += moreBytes;
      if (bytes > MAX_BYTES) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a transaction can change at most %d MB of rows in its tables and their indexes and views; split it into smaller ones"
                .formatted(MAX_BYTES >> 20));
      }
    }
  }
}
