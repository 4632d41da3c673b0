package io.tidemark.server.node;

import io.tidemark.connectors.Connectors;
import io.tidemark.coordinator.Coordinator;
import io.tidemark.coordinator.placement.PlacementManager;
import io.tidemark.protocol.Role;
import io.tidemark.router.Cluster;
import io.tidemark.router.ClusterClient;
import io.tidemark.router.LocalShards;
import io.tidemark.runtime.Platform;
import io.tidemark.upgrade.Upgrade;
import io.tidemark.worker.Worker;
import io.tidemark.worker.serving.ServingNode;
import io.tidemark.worker.status.WorkerSettings;
import java.util.Optional;

/** Starts a node's roles on any platform, real or simulated. */
public final class Roles {
  /** What a process needs beside its heap and store: compiled code, classes, stacks and buffers. */
  private static final long JVM_BYTES = 256 << 20;

  /** On top of that, the collector's tables and the network's buffers grow with the budget. */
  private static final int MEMORY_PER_JVM_BYTE = 32;

  private Roles() {}

  /** Starts the roles, and returns the connection to the cluster if the node is a gateway. */
  public static Optional<Cluster> start(
      NodeConfig config,
      Platform platform,
      Connectors connectors,
      NodeLifecycle lifecycle,
      boolean warmedUp) {
    lifecycle.start(() ->
        Coordinator.start(
            platform,
            config.machine(),
            config.coordinators(),
            config.lostCoordinators(),
            config.lostWorkers(),
            connectors,
            new PlacementManager.Formation(config.shards(), config.workers(), config.groupedFrom()),
            new Upgrade()));
    LocalShards localShards = LocalShards.NONE;
    long memory = config.memoryBytes();
    long jvmBytes = platform.memory().heapBytes() + JVM_BYTES + memory / MEMORY_PER_JVM_BYTE;
    long storeBytes = Math.max(memory / 8, memory - jvmBytes);
    if (config.roles().contains(Role.SERVING)) {
      ServingNode serving = ServingNode.start(platform, config.lanes(), storeBytes);
      localShards = new LocalShards(serving::snapshotInMemory, serving::directory, serving);
    } else if (config.roles().contains(Role.WORKER)) {
      WorkerSettings settings =
          new WorkerSettings(
              lifecycle::roster,
              config.advertise(),
              config.machine(),
              config.zone(),
              config.lanes(),
              storeBytes,
              warmedUp);
      Worker worker = Worker.start(platform, settings, connectors);
      localShards = new LocalShards(worker::snapshotInMemory, worker::directory, null);
    }
    return Role.servesSql(config.roles())
        ? Optional.of(ClusterClient.start(platform, lifecycle::roster, localShards))
        : Optional.empty();
  }
}
