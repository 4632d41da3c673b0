package io.tidemark.bench.marrowgate;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.bench.backup.Backup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Options that say where and on what a benchmark runs. */
public final class TestbedOptions {
  @Option(names = "--nodes", description = "Node processes. Default: 3.")
  int nodes = 3;

  @Option(
      names = "--engine-cores",
      description = "Confines all nodes to this many CPUs, and Kafka and the load to the others.")
  int engineCores;

  @Option(
      names = "--serving",
      description = "Serving nodes beside the others, which then get all queries. Default: 0.")
  int serving;

  @Option(
      names = "--serving-cores",
      description =
          "With --engine-cores: the serving nodes get this many further CPUs. Default: they share the engine's.")
  int servingCores;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "Each node's budget. Default: a share of 4 GiB for each engine core, or else of a"
              + " quarter of the machine's memory.")
  @Nullable String memory;

  @Option(names = "--shards", description = "Default: 256.")
  int shards = 256;

  @Option(
      names = "--dir",
      description = "Where to make the run's folder. Default: the system's temporary folder.")
  Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--kafka-dir",
      description = "Where to make the broker's folder, such as /dev/shm. Default: as --dir.")
  @Nullable Path kafkaDir;

  @Option(
      names = "--backup",
      paramLabel = "folder|s3",
      description =
          "Runs a continuous backup until the load ends, and then checks a restore of it. s3 starts MinIO.")
  Backup.@Nullable Store backup;

  @Option(
      names = "--backup-dir",
      description = "Where to make the backup's folder. Default: as --dir.")
  @Nullable Path backupDir;

  @Option(
      names = "--archive",
      paramLabel = "folder|s3",
      description = "Archives the sources, in --backup-dir. s3 starts MinIO.")
  Backup.@Nullable Store archive;

  @Option(
      names = "--node-build",
      paramLabel = "DIR",
      description = "Runs the nodes of the checkout in this folder, to time another commit.")
  @Nullable Path nodeBuild;

  @Option(
      names = "--privileged",
      description =
          "Leaves the nodes this user's rights and priority limit. Default: they get neither.")
  boolean privileged;

  /**
   * Lets a run pass on busy CPUs, where cold nodes can be left out with no fault. It is off since a
   * cluster that lacks copies does less work, so its figures are not the job's. Turn it on only to
   * check answers, as the tests do. See journal/runs/checker-of-order-and-gray-failures.md.
   */
  @Option(
      names = "--allow-missing-copies",
      description =
          "Only prints whether all copies were in sync, for a run whose figures nobody uses.")
  boolean allowsMissingCopies;

  @Option(names = "--keep", description = "Keeps the nodes' data. Their logs are always kept.")
  boolean keep;

  @Option(
      names = "--base-port",
      description = "The first of 20 ports for each node, and 10 for Kafka. Default: free ones.")
  int basePort;

  @Option(
      names = "--brokers",
      paramLabel = "HOST:PORT",
      description = "Uses this Kafka, which must not have the three topics yet.")
  @Nullable String brokers;

  @Option(
      names = "--gateways",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Uses this cluster, which must not have the sources and views yet.")
  List<String> gateways = new ArrayList<>();

  @Option(
      names = "--pids",
      split = ",",
      description = "With --gateways: the node processes whose CPU and memory to report.")
  List<Long> pids = new ArrayList<>();

  boolean needsKafka = true;
  Harness.Reach harness = Harness.Reach.NOTHING;

  /** Returns these options, changed so that no broker is started. */
  public TestbedOptions withoutKafka() {
    needsKafka = false;
    return this;
  }

  /** Returns these options, changed so that there is a store for archives. */
  public TestbedOptions withArchives() {
    archive = requireNonNullElse(archive, Backup.Store.FOLDER);
    return this;
  }
}
