package io.tidemark.query.spill;

import io.tidemark.runtime.Platform;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * What a gateway's large queries share besides memory.
 *
 * @param threads works on the parts into which an operator has divided its rows
 * @param partBytes an operator divides its rows once they take more than this
 */
public record Workspace(SpillDisk disk, Executor threads, int threadCount, long partBytes) {
  /** A larger hash table mostly misses the CPU's caches. */
  private static final long MAX_PART_BYTES = 16 << 20;

  private static final int PARTS_PER_POOL = 32;

  /** Lets a test of a whole cluster divide and spill a few rows as if they were millions. */
  private static final String PART_BYTES_PROPERTY = "tidemark.test.partBytes";

  /** Returns a node's workspace, whose threads yield to all others. */
  public static Workspace of(Platform platform) {
    int cpus = Runtime.getRuntime().availableProcessors();
    long poolBytes = platform.memory().queries().limitBytes();
    return new Workspace(
        new SpillDisk(platform.disk()),
        new LoopPool(
            IntStream.range(0, cpus)
                .mapToObj(i -> platform.newBulkLoop("query-part-" + i))
                .toList()),
        cpus,
        Long.getLong(PART_BYTES_PROPERTY, Math.min(MAX_PART_BYTES, poolBytes / PARTS_PER_POOL)));
  }

  /** Returns how much of the queries' pool may be in use before pages go to the disk. */
  long spillThresholdBytes() {
    return partBytes * PARTS_PER_POOL / 3;
  }
}
