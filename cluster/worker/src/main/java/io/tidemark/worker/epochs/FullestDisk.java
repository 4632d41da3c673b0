package io.tidemark.worker.epochs;

import io.tidemark.protocol.EpochPlan;
import io.tidemark.storage.Store;

/** The least room that any worker's disk is known to have. See {@link EpochPlan} for the parts. */
record FullestDisk(double freeShare, long freeBytes, boolean isReserveLow) {
  /** Goes by the newest plan, since a running epoch's own may be much older than its writes. */
  static FullestDisk of(EpochPlan newest, Store own) {
    return new FullestDisk(
        newest.freeDiskShare(),
        Math.min(newest.freeDiskBytes(), own.freeDiskBytes()),
        newest.isReserveLow() || own.isReserveLow());
  }

  boolean isFull() {
    return freeShare == 0;
  }
}
