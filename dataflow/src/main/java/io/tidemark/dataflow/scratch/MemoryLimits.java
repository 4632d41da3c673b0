package io.tidemark.dataflow.scratch;

/**
 * What bounds the heap that the lanes of one plan use.
 *
 * @param loadBytes about how much a building view loads from one table of one shard in an epoch
 */
public record MemoryLimits(ScratchBudget scratch, long loadBytes) {
  public static MemoryLimits ofThisProcess() {
    return new MemoryLimits(new ScratchBudget(Runtime.getRuntime().maxMemory() / 6), 2 << 20);
  }
}
