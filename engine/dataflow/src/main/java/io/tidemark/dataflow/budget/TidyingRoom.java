package io.tidemark.dataflow.budget;

import io.tidemark.storage.runs.Room;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Shares out the disks' room among a worker's deletions and merges. Safe from any thread. */
public final class TidyingRoom implements Room {
  /**
   * A disk takes the changes of three workers, for four epochs that are planned from the same free
   * space, and once more in a checkpoint.
   */
  private static final int FREE_BYTES_PER_TIDYING_BYTE = 32;

  /** Such merges go into the reserve, so few may pass before its use has been reported. */
  private static final long NANOS_PER_FREEING = Duration.ofMillis(250).toNanos();

  private final LongSupplier nanos;
  private long spareBytes = Long.MAX_VALUE;
  private boolean isReserveLow;
  private boolean hasFreed;
  private long freedNanos;

  TidyingRoom(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Takes the state of the fullest disk as an epoch begins. */
  public synchronized void beginEpoch(long freeDiskBytes, boolean isReserveLow) {
    spareBytes = freeDiskBytes / FREE_BYTES_PER_TIDYING_BYTE;
    this.isReserveLow = isReserveLow;
  }

  @Override
  public synchronized boolean canSpare(long bytes) {
    return bytes <= spareBytes;
  }

  @Override
  public synchronized boolean mayTidy(long bytes) {
    boolean fits = canSpare(bytes);
    spareBytes -= fits ? bytes : 0;
    return fits;
  }

  @Override
  public synchronized boolean mayFree() {
    long now = nanos.getAsLong();
    if (isReserveLow || (hasFreed && now - freedNanos < NANOS_PER_FREEING)) {
      return false;
    }
    hasFreed = true;
    freedNanos = now;
    return true;
  }
}
