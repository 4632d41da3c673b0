package io.tidemark.gateway;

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
    int threads, double cpuShare, NodeMemory memory, int scans, List<Integer> cpus) {
  private static final int SCANS = 256;

  public GatewayLimits(int threads, double cpuShare, NodeMemory memory, int scans) {
    this(threads, cpuShare, memory, scans, List.of());
  }

  public GatewayLimits on(List<Integer> ownCpus) {
    return new GatewayLimits(threads, cpuShare, memory, scans, ownCpus);
  }

  /** Returns the limits on a node with so many CPUs, most of which a worker needs if it has one. */
  public static GatewayLimits of(int cpus, boolean besideWorker, NodeMemory memory) {
    return besideWorker
        ? new GatewayLimits(Math.max(1, cpus / 2), cpus / 3.0, memory, SCANS)
        : new GatewayLimits(cpus, cpus, memory, SCANS);
  }
}
