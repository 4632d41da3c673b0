package io.tidemark.gateway;

import io.tidemark.gateway.wire.Readers;
import io.tidemark.types.NodeMemory;
import java.util.List;

/**
 * What a gateway may take of its node.
 *
 * @param cpuShare how many CPUs its statements may keep busy while ingest is behind, or in a spike
 * @param memory the node's, of which it takes the pool of sessions and the room for cached plans
 * @param scans how many statements may scan at once
 * @param cpus the CPUs to divide among its threads, or none if they may run anywhere
 */
public record GatewayLimits(
    int threads,
    Readers readers,
    double cpuShare,
    NodeMemory memory,
    int scans,
    List<Integer> cpus) {
  private static final int SCANS = 256;
  private static final double FULL_LOOP = 0.8;

  public GatewayLimits(int threads, double cpuShare, NodeMemory memory, int scans) {
    this(threads, Readers.NONE, cpuShare, memory, scans, List.of());
  }

  public GatewayLimits on(List<Integer> ownCpus) {
    return new GatewayLimits(threads, readers, cpuShare, memory, scans, ownCpus);
  }

  /** Returns the limits on a node with so many CPUs, most of which a worker needs if it has one. */
  public static GatewayLimits of(int cpus, boolean besideWorker, NodeMemory memory) {
    int loops = Math.max(1, cpus / 2);
    return besideWorker
        ? new GatewayLimits(
            loops, new Readers(cpus / loops - 1, FULL_LOOP), cpus / 3.0, memory, SCANS, List.of())
        : new GatewayLimits(cpus, cpus, memory, SCANS);
  }
}
