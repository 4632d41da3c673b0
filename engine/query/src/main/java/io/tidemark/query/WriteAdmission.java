package io.tidemark.query;

import io.tidemark.types.WorkLimit;
import java.time.Duration;

/** Decides how much of an epoch one write may take. All views wait while a write runs. */
public interface WriteAdmission {
  /** Admits everything. */
  WriteAdmission UNLIMITED =
      new WriteAdmission() {
        @Override
        public boolean mayScan(int rows, int bytes) {
          return true;
        }

        @Override
        public boolean admits(Demand demand) {
          return true;
        }

        @Override
        public boolean fitsAtOnce(Demand demand) {
          return true;
        }

        @Override
        public boolean spend(long rows, long bytes) {
          return true;
        }

        @Override
        public void requireDisk() {}

        @Override
        public double freeDiskShare() {
          return 1;
        }

        @Override
        public long freeDiskBytes() {
          return Long.MAX_VALUE;
        }

        @Override
        public boolean isReserveLow() {
          return false;
        }

        @Override
        public long elapsedNanos() {
          return 0;
        }
      };

  /**
   * What a write is about to change.
   *
   * @param rows how many it removes and adds
   * @param bytes the size of those
   * @param viewBytes the most that the tables' indexes and views can make of them
   * @param grows whether a table gets more rows, or rows of twice the size
   */
  record Demand(long rows, long bytes, long viewBytes, boolean grows) {}

  /** Returns whether an UPDATE or DELETE may examine so many more rows inside the epoch. */
  boolean mayScan(int rows, int bytes);

  /**
   * Returns whether a write may begin in this epoch, and throws if it is refused. Nothing has been
   * changed yet.
   */
  boolean admits(Demand demand);

  /** Returns whether the epoch has room for all of a write, whatever its views make of it. */
  boolean fitsAtOnce(Demand demand);

  /** Counts rows that have been written, and returns whether there is room for more. */
  boolean spend(long rows, long bytes);

  /** Throws if there is no disk space for new rows or versions, or for keeping a large write. */
  void requireDisk();

  /** Returns how much of the fullest worker's disk is free, from 0 to 1. */
  double freeDiskShare();

  /** Returns how much tables may still grow on the worker that has the least room. */
  long freeDiskBytes();

  /** Returns whether some worker must keep the rest of its reserve for freeing space. */
  boolean isReserveLow();

  /** Returns for how long the epoch's writes have been running. */
  long elapsedNanos();

  /** Returns a limit to this thread's CPU time, which counts from when it is first asked. */
  default WorkLimit timer(Duration cpuTime) {
    return WorkLimit.NONE;
  }
}
