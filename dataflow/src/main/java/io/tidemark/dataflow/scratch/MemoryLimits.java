package io.tidemark.dataflow.scratch;

/**
 * What bounds the heap that the lanes of one plan use.
 *
 * @param loadBytes about how much a building view loads from one table of one shard in an epoch
 */
public record MemoryLimits(ScratchBudget scratch, FanOutBudget fanOut, long loadBytes) {
  /** More would make an epoch last for seconds. */
  private static final long MAX_FAN_OUT_BYTES = 256 << 20;

  public static MemoryLimits ofThisProcess() {
    long heap = Runtime.getRuntime().maxMemory();
    return new MemoryLimits(
        new ScratchBudget(heap / 6),
        new FanOutBudget(Math.min(heap / 8, MAX_FAN_OUT_BYTES)),
        2 << 20);
  }
}
