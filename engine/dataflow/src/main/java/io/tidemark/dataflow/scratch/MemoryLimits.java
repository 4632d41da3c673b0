package io.tidemark.dataflow.scratch;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.WorkClock;

/**
 * What bounds the heap that the lanes of one plan use.
 *
 * @param growth covers the arrays that have grown far beyond what {@code scratch} estimates
 * @param heldEventBytes how much one event may become on its way to an operator that is held
 * @param loadBytes about how much a building view loads from one table of one shard in an epoch
 */
public record MemoryLimits(
    ScratchBudget scratch,
    EpochScheduler scheduler,
    long loadBytes,
    long heldEventBytes,
    ScratchBudget growth) {
  /** More would make an epoch last for seconds, since three copies may store each row. */
  private static final long FAN_OUT_BYTES_PER_CORE = 6 << 20;

  /** With less, a few dozen small joins that change together would already have to wait. */
  private static final long MIN_FAN_OUT_BYTES = 32 << 20;

  public MemoryLimits(
      ScratchBudget scratch, EpochScheduler scheduler, long loadBytes, long heldEventBytes) {
    this(
        scratch,
        scheduler,
        loadBytes,
        heldEventBytes,
        new ScratchBudget(Runtime.getRuntime().maxMemory() / 12));
  }

  /**
   * Returns about how much a slowed operator may do in a shard and an epoch, if it works in so
   * many. One shard may get the rows of them all.
   */
  public long slowedBytes(int shards) {
    return Math.min(4 * loadBytes, Runtime.getRuntime().maxMemory() / 32 / Math.max(2, shards));
  }

  public static MemoryLimits ofThisProcess(WorkClock clock) {
    long heap = Runtime.getRuntime().maxMemory();
    return new MemoryLimits(
        new ScratchBudget(heap / 6),
        new EpochScheduler(
            Math.min(
                heap / 8,
                Math.max(
                    MIN_FAN_OUT_BYTES,
                    FAN_OUT_BYTES_PER_CORE * Runtime.getRuntime().availableProcessors())),
            clock),
        2 << 20,
        heap / 16);
  }
}
