package io.tidemark.server.cli;

import io.tidemark.server.CommandFailure;
import io.tidemark.server.local.ClusterDescription;
import io.tidemark.server.local.ClusterFolder;
import io.tidemark.server.local.ClusterLayout;
import io.tidemark.server.local.NodeStatus;
import io.tidemark.server.local.RollingChanges;
import io.tidemark.types.NodeId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The commands for a cluster on this machine. */
@Command(
    name = "cluster",
    description = "Runs a cluster on this machine, or this machine's part of one.",
    subcommands = {
      ClusterCommand.Up.class,
      ClusterCommand.Down.class,
      ClusterCommand.Restart.class,
      ClusterCommand.Status.class
    })
final class ClusterCommand {
  @SuppressWarnings("NullAway.Init") // picocli fills in the options.
  static final class FolderOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's folder.")
    Path dir;

    ClusterFolder folder() {
      return new ClusterFolder(dir);
    }
  }

  @Command(
      name = "up",
      description = "Creates a cluster, or starts those of its nodes that are not running.",
      sortOptions = false)
  static final class Up implements Callable<Integer> {
    @Mixin FolderOption where = new FolderOption();

    @Option(
        names = "--nodes",
        paramLabel = "N",
        converter = Positive.class,
        description =
            "The number of node processes. Default: 3, or 1 with --hosts. Another number grows or shrinks the cluster.")
    @Nullable Integer nodes;

    @Option(
        names = "--serving",
        paramLabel = "N",
        description =
            "The number of serving nodes beside those: gateways with replicas of their own, for which no commit waits. Default: 0. Another number adds or removes some.")
    @Nullable Integer serving;

    @Option(
        names = "--base-port",
        paramLabel = "P",
        converter = Positive.class,
        description =
            "All ports lie in P to P + 10 N, for N nodes of all kinds; the first node's SQL is on P. Default: 5440.")
    @Nullable Integer basePort;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        converter = MemorySize.class,
        description =
            "Each node's budget. Default: an equal share of half of the machine's memory.")
    @Nullable Long memoryBytes;

    @Option(
        names = "--shards",
        paramLabel = "N",
        converter = Positive.class,
        description = "The number of shards. Default: 256, or 4 for each node if that is more.")
    @Nullable Integer shards;

    // As for the command node, which says what it gains and when it is needed. See
    // journal/security.md.
    @Option(
        names = "--credentials",
        defaultValue = "${env:TIDEMARK_CREDENTIALS}",
        paramLabel = "DIR",
        description = "What the command credentials made. Turns on TLS and passwords.")
    @Nullable Path credentials;

    @Mixin RestoreOptions restore = new RestoreOptions();

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        converter = Positive.class,
        description = "How long to wait for SQL. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 120;

    // Has a cluster ready after about 6 s instead of 22 s. It is off because the full load then
    // leaves the tables
    // 15-21 s behind instead of 7-10 s. Turn it on for tests and light loads. See
    // journal/warm-up.md.
    @Option(
        names = "--no-warm-up",
        description = "Has a new cluster ready sooner, and slower in its first minute of load.")
    boolean noWarmUp;

    // As for the command node, which says what it gains and when it is needed.
    @Option(
        names = "--lost-workers",
        converter = NodeCommand.NameConverter.class,
        paramLabel = "NAME",
        split = ",",
        description =
            "Workers that are gone for good, so that the coordinators which this starts need not wait for them.")
    Set<NodeId> lostWorkers = Set.of();

    @Mixin HostsOptions hosts = new HostsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (serving != null && serving < 0) {
        throw new CommandFailure("--serving cannot be negative");
      }
      ClusterFolder folder = new ClusterFolder(where.dir, lostWorkers);
      try (Closeable _ = folder.lock()) {
        ClusterDescription cluster;
        boolean isNew = !folder.holdsCluster() && (hosts.create || !hosts.areGiven());
        if (folder.holdsCluster()) {
          if ((restore.areGiven() && !folder.isStartingFrom(restore.toString())) || hosts.create) {
            throw new CommandFailure(
                where.dir + " holds a cluster; --create and --restore need a new folder");
          }
          cluster = updated(folder.description());
          if (!Objects.equals(cluster.credentials(), folder.description().credentials())
              && folder.status().stream().anyMatch(node -> node.pid() != null)) {
            throw new CommandFailure(
                "running nodes would go on without these credentials; run cluster down first");
          }
          // Nodes can start on a full disk, where this file could not be written.
          if (!cluster.equals(folder.description())) {
            folder.describe(cluster);
          }
        } else if (hosts.areGiven() && !hosts.create) {
          if (restore.areGiven()) {
            throw new CommandFailure("--restore needs --create");
          }
          cluster = fresh(shards);
          folder.join(cluster);
        } else if (restore.areGiven()) {
          restore.run(source -> {
            checkUnchanged("--shards", shards, source.origin().shards());
            folder.noteStartingFrom(restore.toString());
            folder.restore(fresh(source.origin().shards()), source);
          });
          cluster = folder.description();
        } else {
          cluster = fresh(shards);
          folder.create(cluster);
        }
        folder.startMissingNodes(Duration.ofSeconds(timeoutSeconds), isNew && !noWarmUp);
        folder.noteStarted();
        RollingChanges changes = new RollingChanges(folder, Duration.ofSeconds(timeoutSeconds));
        changes.resize(Objects.requireNonNullElse(nodes, cluster.nodes()));
        changes.resizeServing(
            Objects.requireNonNullElse(serving, cluster.serving().nodes()), !noWarmUp);
        System.out.println("The cluster is up. Connect with: " + cluster.psqlCommand());
        System.out.println("Its console is at " + cluster.consoleUrl());
        folder.description().adviceOnQueries().ifPresent(System.out::println);
      }
      return 0;
    }

    private ClusterDescription fresh(@Nullable Integer shardCount) throws IOException {
      boolean spread = hosts.areGiven();
      int count = Objects.requireNonNullElse(nodes, spread ? 1 : ClusterDescription.DEFAULT_NODES);
      int port = Objects.requireNonNullElse(basePort, ClusterDescription.DEFAULT_BASE_PORT);
      int servingCount = Objects.requireNonNullElse(serving, 0);
      long share =
          Math.max(
              MemorySize.LEAST_BYTES,
              MemorySize.halfOfThisMachine() / ((long) count + servingCount));
      return ClusterDescription.of(
              spread ? hosts.clusterId() : UUID.randomUUID().toString(),
              count,
              port,
              Objects.requireNonNullElse(memoryBytes, share),
              Objects.requireNonNullElse(
                  shardCount,
                  ClusterDescription.defaultShards(count * Math.max(1, hosts.hosts.size()))),
              credentialsOr(null),
              spread ? hosts.layout(count, port) : ClusterLayout.onThisMachine(count, port))
          .withServingNodes(servingCount);
    }

    private ClusterDescription updated(ClusterDescription old) {
      if (hosts.areGiven() && !hosts.clusterId().equals(old.clusterId())) {
        throw new CommandFailure(where.dir + " belongs to the cluster " + old.clusterId());
      }
      checkUnchanged("--base-port", basePort, old.basePort());
      checkUnchanged("--shards", shards, old.shards());
      return new ClusterDescription(
          old.clusterId(),
          old.nodes(),
          old.basePort(),
          Objects.requireNonNullElse(memoryBytes, old.memoryBytes()),
          old.shards(),
          credentialsOr(old.credentials()),
          old.layout(),
          old.serving());
    }

    private @Nullable String credentialsOr(@Nullable String otherwise) {
      return credentials == null ? otherwise : credentials.toAbsolutePath().toString();
    }

    private static void checkUnchanged(String option, @Nullable Integer given, int original) {
      if (given != null && given != original) {
        throw new CommandFailure(
            "this cluster was created with %s %d, which cannot change".formatted(option, original));
      }
    }
  }

  @Command(name = "down", description = "Stops the nodes and keeps their data.")
  static final class Down implements Callable<Integer> {
    @Mixin FolderOption where = new FolderOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterFolder folder = where.folder();
      // This ends an `up` that waits in vain. A `restart` starts nodes again until it lets go.
      folder.stopNodes();
      try (Closeable _ = folder.lock()) {
        folder.stopNodes();
      }
      return 0;
    }
  }

  @Command(
      name = "restart",
      description = "Restarts one node after the other, while the cluster goes on serving.")
  static final class Restart implements Callable<Integer> {
    @Mixin FolderOption where = new FolderOption();

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        converter = Positive.class,
        description = "How long each node may take to be up again. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 600;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterFolder folder = where.folder();
      try (Closeable _ = folder.lock()) {
        new RollingChanges(folder, Duration.ofSeconds(timeoutSeconds)).restartInTurn();
      }
      return 0;
    }
  }

  @Command(name = "status", description = "Lists the nodes.")
  static final class Status implements Runnable {
    private static final String ROW = "%-8s %-27s %-8s %-8s %s%n";

    @Mixin FolderOption where = new FolderOption();

    @Option(names = "--json", description = "Prints JSON.")
    boolean json;

    @Override
    public void run() {
      List<NodeStatus> nodes = where.folder().status();
      if (json) {
        System.out.println(JsonMapper.shared().writeValueAsString(Map.of("nodes", nodes)));
        return;
      }
      System.out.printf(ROW, "NAME", "ROLES", "PID", "SQL", "DATA");
      for (NodeStatus node : nodes) {
        System.out.printf(
            ROW,
            node.name(),
            String.join(",", node.roles()),
            Objects.toString(node.pid(), "-"),
            Objects.toString(node.sqlPort(), "-"),
            node.dataDir());
      }
    }
  }
}
