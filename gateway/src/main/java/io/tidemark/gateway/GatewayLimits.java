package io.tidemark.gateway;

/**
 * What a gateway may take of its node.
 *
 * @param cpusWhileBehind how many CPUs its threads may keep busy while ingest is behind
 * @param memoryBytes for its connections, their input and output, statements and unsent writes
 * @param scans how many statements may scan at once
 */
public record GatewayLimits(int threads, double cpusWhileBehind, long memoryBytes, int scans) {
  private static final int SCANS = 256;

  /** Returns the limits on a node with so many CPUs, most of which a worker needs if it has one. */
  public static GatewayLimits of(int cpus, boolean besideWorker) {
    long memoryBytes = Runtime.getRuntime().maxMemory() / 4;
    return besideWorker
        ? new GatewayLimits(Math.max(1, cpus / 2), cpus / 3.0, memoryBytes, SCANS)
        : new GatewayLimits(cpus, cpus, memoryBytes, SCANS);
  }
}
