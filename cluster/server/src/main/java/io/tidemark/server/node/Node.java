package io.tidemark.server.node;

import io.tidemark.connectors.kafka.KafkaSource;
import io.tidemark.connectors.standard.StandardConnectors;
import io.tidemark.consensus.ReplicatedLogs;
import io.tidemark.coordinator.RestorePointFile;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayLimits;
import io.tidemark.gateway.session.SourceChecks;
import io.tidemark.protocol.Role;
import io.tidemark.router.Cluster;
import io.tidemark.runtime.Affinity;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.net.Creation;
import io.tidemark.runtime.system.SystemDisk;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.server.backup.Restore;
import io.tidemark.server.backup.RestoreSource;
import io.tidemark.server.http.HttpPort;
import io.tidemark.server.objects.ObjectStores;
import io.tidemark.types.NodeMemory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** One node in this process, on real sockets and disks. */
public final class Node implements AutoCloseable {
  /** How long a stopping gateway waits for statements and transactions to end. */
  private static final Duration SESSION_GRACE = Duration.ofSeconds(4);

  /** The disk's reserve must hold the epochs under way, whose size the memory bounds. */
  private static final int MEMORY_PER_RESERVED_BYTE = 64;

  private static final long MAX_DISK_RESERVE_BYTES = 128 << 20;

  private final SystemPlatform platform;
  private final StandardConnectors connectors;
  private final NodeLifecycle lifecycle;
  private final Optional<Gateway> gateway;
  private final Optional<HttpPort> http;

  private Node(
      SystemPlatform platform,
      StandardConnectors connectors,
      NodeLifecycle lifecycle,
      Optional<Gateway> gateway,
      Optional<HttpPort> http) {
    this.http = http;
    this.platform = platform;
    this.connectors = connectors;
    this.lifecycle = lifecycle;
    this.gateway = gateway;
  }

  /** Prepares a coordinator's empty folder for a new cluster. */
  public static void format(NodeConfig config) {
    try (SystemPlatform platform = platform(config)) {
      Founding.format(platform, config);
    }
  }

  /** Does that unless the folder has a log or the cluster exists. It waits for all coordinators. */
  public static void formatIfNew(NodeConfig config) throws InterruptedException {
    if (SystemPlatform.isDataFolder(config.dataDir())
        && ReplicatedLogs.exists(new SystemDisk(config.dataDir()))) {
      return;
    }
    try (SystemPlatform platform = platform(config)) {
      Founding.formatUnlessClusterExists(platform, config);
    }
  }

  /**
   * Fills a new node's folder from a backup: as a worker, with one of several shares, counted from
   * 0.
   */
  public static void restore(NodeConfig config, RestoreSource backup, int share, int shares) {
    try (SystemPlatform platform = platform(config)) {
      platform.recordCreation(_ -> Creation.restoredFrom(backup.id()));
      if (config.roles().contains(Role.COORDINATOR)) {
        RestorePointFile.write(platform.disk(), backup.origin());
      }
      if (config.roles().contains(Role.WORKER)) {
        Restore.load(backup, platform, config.memoryBytes() / 2, share, shares);
      }
    }
  }

  /** Starts the node. It serves queries once it has caught up with the cluster. */
  public static Node start(
      NodeConfig config, Optional<InetSocketAddress> httpAddress, boolean warmedUp) {
    return start(config, platform(config), httpAddress, warmedUp);
  }

  private static Node start(
      NodeConfig config,
      SystemPlatform platform,
      Optional<InetSocketAddress> httpAddress,
      boolean warmedUp) {
    try {
      platform.keepDiskReserve(
          Math.min(config.memoryBytes() / MEMORY_PER_RESERVED_BYTE, MAX_DISK_RESERVE_BYTES));
      platform.useObjectStores(ObjectStores::of);
      NodeLifecycle lifecycle = new NodeLifecycle(platform, config);
      StandardConnectors connectors = new StandardConnectors(platform);
      if (config.lanes() == 1) {
        // It has one CPU's worth, however many it sees. A thread for rows would only add wake-ups.
        platform.network().readWith(Channel.DATA, Channel.WORKER);
      }
      Optional<Cluster> client = Roles.start(config, platform, connectors, lifecycle, warmedUp);
      Optional<Gateway> gateway =
          client.map(cluster ->
              Gateway.start(
                  cluster,
                  config.sqlAddress(),
                  GatewayLimits.of(
                          config.lanes(), config.roles().contains(Role.WORKER), platform.memory())
                      .on(Affinity.shareOf(config.name().name(), config.lanes())),
                  config.credentials() == null ? null : config.credentials().security(),
                  new SourceChecks(
                      StandardConnectors::validate,
                      KafkaSource::withRenamedFields,
                      connectors.fileCopies(),
                      new PostgresDatabases(),
                      Thread::startVirtualThread)));
      gateway.ifPresent(sql -> platform.network().readOn(Channel.CONFIRMED, sql.firstLoop()));
      gateway
          .flatMap(Gateway::onlyLoop)
          .ifPresent(loop -> platform.network().readOn(Channel.ANSWERS, loop));
      // A single lane leaves queries most of a CPU anyway, and all nodes wait if it starves.
      if (config.lanes() > 1) {
        gateway.ifPresent(sql -> sql.whenCrowded(platform::yieldToQueries));
      }
      HttpPort.Sql sql =
          client
              .map(cluster -> new HttpPort.Sql(config.name(), cluster, config.sqlAddress()))
              .orElse(null);
      return new Node(
          platform,
          connectors,
          lifecycle,
          gateway,
          httpAddress.map(address -> new HttpPort(address, platform, sql, config.credentials())));
    } catch (RuntimeException e) {
      platform.close();
      throw e;
    }
  }

  /** Starts a node that shares this process. If it halts, the caller is told and must close it. */
  public static Node startEmbedded(NodeConfig config, Consumer<Throwable> onHalt) {
    return start(
        config,
        new SystemPlatform(settings(config), onHalt),
        Optional.empty(),
        /* warmedUp= */ false);
  }

  /** Returns when an operator has removed the node from its cluster. */
  public void awaitRemoval() {
    lifecycle.removed().join();
  }

  /** Hands the node's duties over and lets its sessions end, and then stops it. */
  public void retire() {
    platform.announceStop();
    lifecycle.leave().join();
    try {
      if (gateway.isPresent()) {
        gateway.get().retire(SESSION_GRACE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    close();
  }

  /** Stops the node. Nothing needs saving first: all that was confirmed is on disk. */
  @Override
  public void close() {
    platform.beginClosing();
    http.ifPresent(HttpPort::close);
    gateway.ifPresent(Gateway::close);
    platform.close();
    connectors.close();
  }

  private static SystemPlatform platform(NodeConfig config) {
    return new SystemPlatform(settings(config));
  }

  private static SystemPlatform.Settings settings(NodeConfig config) {
    return new SystemPlatform.Settings(
        config.name(),
        config.clusterId(),
        config.listen(),
        config.advertise(),
        config.dataDir(),
        config.credentials() == null ? null : config.credentials().peerTls(),
        ProtocolVersion.CURRENT,
        NodeMemory.ofProcess(config.roles().contains(Role.WORKER)));
  }
}
