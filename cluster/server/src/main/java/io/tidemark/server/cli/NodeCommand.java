package io.tidemark.server.cli;

import io.tidemark.consensus.restart.Loss;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Linux;
import io.tidemark.runtime.system.HeapLimit;
import io.tidemark.runtime.system.HugeHeap;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.server.CommandFailure;
import io.tidemark.server.backup.RestoreSource;
import io.tidemark.server.backup.UnfinishedRestore;
import io.tidemark.server.credentials.Credentials;
import io.tidemark.server.local.ClassCache;
import io.tidemark.server.local.ClusterDescription;
import io.tidemark.server.local.ClusterFolder;
import io.tidemark.server.local.Standby;
import io.tidemark.server.node.Node;
import io.tidemark.server.node.NodeConfig;
import io.tidemark.server.node.ProtocolVersion;
import io.tidemark.server.warmup.WarmUp;
import io.tidemark.types.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node until the process is told to end. */
@Command(name = "node", description = "Runs one node in the foreground.", sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli fills in the options.
final class NodeCommand implements Callable<Integer> {
  @Option(names = "--name", required = true, description = "The node's name in its cluster.")
  String name;

  @Option(
      names = "--cluster-id",
      required = true,
      paramLabel = "ID",
      description = "The same on all nodes of a cluster, and on no others.")
  String clusterId;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Where the node keeps its data.")
  Path dataDir;

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      converter = {NameConverter.class, HostAndPort.Converter.class},
      description =
          "The coordinators that the cluster was created with, or later any of its coordinators.")
  Map<NodeId, HostAndPort> coordinators;

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      description =
          "Any of coordinator, worker and gateway, or serving alone. Default: worker and gateway, and coordinator if"
              + " --coordinators names this node.")
  @Nullable Set<Role> roles;

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:5441",
      paramLabel = "[HOST:]PORT",
      converter = HostAndPort.Converter.class,
      description = "Where other nodes connect. Default: ${DEFAULT-VALUE}.")
  HostAndPort listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      converter = HostAndPort.Converter.class,
      description = "That address as other nodes see it. Default: --listen.")
  @Nullable HostAndPort advertise;

  @Option(
      names = "--sql",
      defaultValue = "127.0.0.1:5440",
      paramLabel = "[HOST:]PORT",
      converter = HostAndPort.Converter.class,
      description = "Where SQL clients connect to a gateway. Default: ${DEFAULT-VALUE}.")
  HostAndPort sql;

  // Gains probes, metrics and the console; its cost was not measured. It is off so that a node
  // opens no port
  // unasked. Turn it on wherever the node is monitored. See journal/console.md.
  @Option(
      names = "--http",
      paramLabel = "[HOST:]PORT",
      converter = HostAndPort.Converter.class,
      description = "Where to serve probes, metrics and the console. Default: nowhere.")
  @Nullable HostAndPort http;

  // Gains encryption and passwords, for about 3% more CPU time. It is off because it needs files
  // that the
  // operator makes. Turn it on for any address but loopback, which insists on it. See
  // journal/security.md.
  @Option(
      names = "--credentials",
      defaultValue = "${env:TIDEMARK_CREDENTIALS}",
      paramLabel = "DIR",
      description = "What the command credentials made. Turns on TLS and passwords.")
  @Nullable Path credentials;

  @Option(
      names = "--machine",
      description = "Copies of a shard go on different machines. Default: the host in --advertise.")
  @Nullable String machine;

  @Option(
      names = "--zone",
      description = "Copies of a shard go in different zones. Default: one zone for all.")
  String zone = "";

  @Option(
      names = "--lanes",
      paramLabel = "N",
      converter = Positive.class,
      description = "Threads for the dataflow. Default: one for each processor.")
  int lanes = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = MemorySize.class,
      description = "The node's memory budget. Default: half of the machine's.")
  long memoryBytes = MemorySize.halfOfThisMachine();

  @Option(
      names = "--create-cluster",
      description =
          "Creates the cluster if no coordinator knows of it. Otherwise the node joins or restarts.")
  boolean createCluster;

  // Under the full load it cut a new cluster's largest lag from 15-21 s to 7-10 s, and delayed its
  // start by about 16 s. It is off after a stop, where clients are waiting. Turn it on for a node
  // that joins a busy cluster and may start slowly. See journal/warm-up.md.
  @Option(
      names = "--warm-up",
      negatable = true,
      description =
          "Runs made-up work first, so that the node meets its load with compiled code. Default:"
              + " with --create-cluster, on an empty folder.")
  @Nullable Boolean warmUp;

  /** Lets the commands of a later build see in the list of processes what this node speaks. */
  @Option(names = "--protocol", hidden = true)
  @Nullable String protocol;

  /** From {@code cluster restart}; see {@link Standby}. */
  @Option(names = "--standby", hidden = true)
  @Nullable String standby;

  @Mixin RestoreOptions restore = new RestoreOptions();

  @Option(
      names = "--share",
      paramLabel = "I/N",
      converter = Share.Converter.class,
      description = "With --restore: this is worker I of N. Default: 1/1.")
  Share share = new Share(1, 1);

  // Lets a cluster start again that would wait for ever. It is off because it can lose commits.
  // Turn it on only
  // for coordinators whose disks are gone for good. See journal/restart-rule.md.
  @Option(
      names = "--lost-coordinators",
      converter = NameConverter.class,
      paramLabel = "NAME",
      split = ",",
      description =
          "Coordinators that are gone for good, so that this one need not wait for them. Epochs that only they held are lost.")
  Set<NodeId> lostCoordinators = Set.of();

  @Option(
      names = "--incident",
      paramLabel = "N",
      converter = Positive.class,
      description =
          "With --lost-coordinators: this is the cluster's Nth such loss. Once it is over, the option does nothing. Default: ${DEFAULT-VALUE}.")
  int incident = 1;

  // Lets a cluster start again without some workers. It is off because only they may know that the
  // other disks are old. Turn it on for workers that are gone for good. See
  // journal/bugs/L5-mixed-histories.md.
  @Option(
      names = "--lost-workers",
      converter = NameConverter.class,
      paramLabel = "NAME",
      split = ",",
      description =
          "Workers that are gone for good, so that the restarted coordinators need not wait for them. Give it only if no other disk is an old copy.")
  Set<NodeId> lostWorkers = Set.of();

  @Option(
      names = "--shards",
      paramLabel = "N",
      converter = Positive.class,
      description = "The shards of a new cluster. Default: ${DEFAULT-VALUE}.")
  int shards = ClusterDescription.DEFAULT_SHARDS;

  @Option(
      names = "--workers",
      paramLabel = "N",
      converter = Positive.class,
      description = "The workers that a new cluster waits for. Default: as many as coordinators.")
  @Nullable Integer workers;

  @Option(
      names = "--grouped-from",
      paramLabel = "N",
      converter = Positive.class,
      description =
          "From this many workers on, they talk through groups. Default: ${DEFAULT-VALUE}.")
  int groupedFrom = WorkerGroups.GROUPED_FROM;

  @Override
  public Integer call() throws Exception {
    Node node = start();
    Runtime.getRuntime().addShutdownHook(new Thread(node::retire, "shutdown"));
    node.awaitRemoval();
    System.err.printf(
        "%s was removed from the cluster, and stops. SELECT add_nodes('%1$s') lets it join again.%n",
        name);
    return 0;
  }

  private Node start() throws IOException, InterruptedException {
    if (protocol != null && !protocol.equals(ProtocolVersion.CURRENT)) {
      throw new CommandFailure(
          "Tidemark was replaced while a command started this node; run that command again");
    }
    NodeConfig config = config();
    if (credentials == null) {
      Stream.of(listen, sql, http).filter(Objects::nonNull).forEach(NodeCommand::checkIsLoopback);
    }
    WarmUp.cleanUp(config);
    boolean isNew = restore.areGiven() || !SystemPlatform.isDataFolder(config.dataDir());
    if (restore.areGiven()) {
      restore.run(source -> fill(config, source));
    } else if (UnfinishedRestore.isIn(config.dataDir())) {
      throw new CommandFailure(
          config.dataDir() + " holds an unfinished restore; give --restore again");
    } else if (createCluster && isNew) {
      checkIsEmpty(config);
    }
    if (Boolean.getBoolean("tidemark.smallWorker")) {
      Linux.batchAllThreads();
    }
    boolean hugeHeap = Boolean.getBoolean("tidemark.hugeHeap");
    if (hugeHeap) {
      HugeHeap.start();
    }
    HeapLimit heapLimit = Boolean.getBoolean("tidemark.heapLimit") ? HeapLimit.impose() : null;
    if (standby != null) {
      Standby.parse(standby).awaitTurn(() -> warmUpIfWanted(config, false));
    }
    // A standby still has to run the cluster's own pipelines before it leads a shard.
    boolean warmedUp = standby == null && warmUpIfWanted(config, createCluster && isNew);
    // The heap never shrinks, so it must not grow for the warm-up's load.
    if (heapLimit != null) {
      heapLimit.followLoad(hugeHeap);
    }
    if (createCluster && config.roles().contains(Role.COORDINATOR)) {
      Node.formatIfNew(config);
    }
    ClassCache.makeInBackground(config.memoryBytes());
    return Node.start(config, Optional.ofNullable(http).map(HostAndPort::resolve), warmedUp);
  }

  private boolean warmUpIfWanted(NodeConfig config, boolean byDefault) {
    return Objects.requireNonNullElse(warmUp, byDefault) && WarmUp.run(config);
  }

  private void fill(NodeConfig config, RestoreSource source) throws IOException {
    UnfinishedRestore.discard(config.dataDir());
    checkIsEmpty(config);
    UnfinishedRestore unfinished = new UnfinishedRestore(config.dataDir());
    Node.restore(config, source, share.number() - 1, share.of());
    if (createCluster && config.roles().contains(Role.COORDINATOR)) {
      Node.format(config);
    }
    unfinished.finish();
  }

  private NodeConfig config() {
    NodeId id = new NodeId(name);
    SortedMap<NodeId, String> addresses = new TreeMap<>();
    coordinators.forEach((coordinator, address) -> addresses.put(coordinator, address.toString()));
    HostAndPort advertised = Objects.requireNonNullElse(advertise, listen);
    return new NodeConfig(
        id,
        clusterId,
        checkedRoles(addresses.containsKey(id)),
        dataDir.toAbsolutePath(),
        listen.toString(),
        advertised.toString(),
        sql.resolve(),
        addresses,
        lostCoordinators.isEmpty() ? Loss.NONE : new Loss(lostCoordinators, incident),
        lostWorkers,
        Objects.requireNonNullElse(machine, advertised.host()),
        zone,
        lanes,
        memoryBytes,
        shards,
        Objects.requireNonNullElse(workers, addresses.size()),
        groupedFrom,
        credentials == null ? null : new Credentials(credentials.toAbsolutePath()));
  }

  private Set<Role> checkedRoles(boolean listedAsCoordinator) {
    if (roles == null) {
      return ClusterDescription.usualRoles(listedAsCoordinator);
    }
    if (roles.contains(Role.COORDINATOR) != listedAsCoordinator) {
      throw new CommandFailure(
          "a node has the coordinator role if and only if --coordinators names it");
    }
    if (roles.contains(Role.SERVING) && (listedAsCoordinator || roles.contains(Role.WORKER))) {
      throw new CommandFailure(
          "a serving node can be neither a coordinator nor a worker, since commits would wait for it");
    }
    return EnumSet.copyOf(roles);
  }

  private static void checkIsLoopback(HostAndPort address) {
    if (!address.isLoopback()) {
      throw new CommandFailure(
          "%s is not a loopback address, so this node needs --credentials. The command \"tidemark credentials\" creates them."
              .formatted(address));
    }
  }

  private static void checkIsEmpty(NodeConfig config) {
    if (ClusterFolder.holdsFiles(config.dataDir())) {
      throw new CommandFailure(
          config.dataDir()
              + " is not empty. Use another folder, or to restart a node, leave out --restore.");
    }
  }

  static final class NameConverter implements ITypeConverter<NodeId> {
    @Override
    public NodeId convert(String text) {
      return new NodeId(text);
    }
  }
}
