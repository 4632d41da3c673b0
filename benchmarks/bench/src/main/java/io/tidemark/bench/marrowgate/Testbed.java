package io.tidemark.bench.marrowgate;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.bench.backup.Archives;
import io.tidemark.bench.backup.Backup;
import io.tidemark.bench.load.Folders;
import io.tidemark.bench.watch.Copies;
import io.tidemark.bench.watch.CopyWatcher;
import io.tidemark.bench.watch.Usage;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.Launcher;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A broker and a cluster: started and cleared away here, unless the options name others. It watches
 * the cluster's copies, and fails a run that lacked some with no fault.
 */
public final class Testbed implements AutoCloseable {
  private static final int PORTS_PER_PROCESS = 10;
  private static final long MIB_PER_ENGINE_CORE = 4096;
  private static final int KAFKA_HEAP_MIB = 2048;

  private final TestbedOptions options;
  private final Path dir;
  private final Path kafkaDir;
  private final Map<Long, Usage> spent = new ConcurrentHashMap<>();
  private @Nullable KafkaBroker broker;
  private @Nullable LocalCluster cluster;
  private @Nullable Backup backup;
  private @Nullable Archives archives;
  private @Nullable CopyWatcher copyWatcher;
  private @Nullable Copies unjudgedCopies;
  private @Nullable Harness harness;
  private int port;
  private CpuSplit cpus = CpuSplit.of(0, 0);
  private @Nullable Duration startUp;
  private boolean closed;

  public Testbed(TestbedOptions options) throws IOException {
    this.options = options;
    dir = Folders.create(options.dir, "marrowgate-");
    kafkaDir =
        options.kafkaDir == null
            ? dir.resolve("kafka")
            : Folders.create(options.kafkaDir, "marrowgate-");
  }

  public void start() {
    start(() -> {});
  }

  /** Starts the broker, runs what the load needs of it, and only then starts the cluster. */
  void start(Runnable withBroker) {
    // An interrupted run must not leave gigabytes behind.
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "clear-testbed"));
    cpus = CpuSplit.of(options.engineCores, options.servingCores);
    cpus.leaveEngineCpus();
    boolean startsKafka = options.brokers == null && options.needsKafka;
    if (!startsKafka && !options.gateways.isEmpty()) {
      withBroker.run();
      watchCopies();
      return;
    }
    // A scenario may double the nodes.
    int nodePorts = PORTS_PER_PROCESS * (2 * options.nodes + options.serving);
    port = options.basePort > 0 ? options.basePort : FreePorts.range(nodePorts + PORTS_PER_PROCESS);
    if (startsKafka) {
      int kafkaPort = port + nodePorts + 1;
      Map<String, String> settings =
          Map.of(
              "num.network.threads", "6",
              "socket.send.buffer.bytes", "-1",
              "socket.receive.buffer.bytes", "-1");
      broker =
          cpus.behindQueries(() ->
              KafkaBroker.start(
                  new KafkaBroker.Options(
                      kafkaDir, kafkaPort, kafkaPort + 1, KAFKA_HEAP_MIB, null, settings)));
    }
    withBroker.run();
    if (options.gateways.isEmpty()) {
      if (options.harness != Harness.Reach.NOTHING) {
        List<Integer> firstPorts =
            IntStream.range(0, options.nodes).mapToObj(i -> port + PORTS_PER_PROCESS * i).toList();
        harness = new Harness(options.harness, dir.resolve("agents"), firstPorts);
      }
      long startNanos = System.nanoTime();
      cluster = startCluster("cluster", Map.of());
      if (options.serving > 0) {
        cluster.resizeServing(options.serving, cpus.serving());
      }
      startUp = Duration.ofNanos(System.nanoTime() - startNanos);
    }
    watchCopies();
  }

  private void watchCopies() {
    copyWatcher =
        new CopyWatcher(
            gateways(), cluster == null ? () -> Instant.EPOCH : cluster.troubles()::until);
  }

  private void endCopyWatch() {
    if (copyWatcher != null) {
      unjudgedCopies = copyWatcher.end();
      copyWatcher = null;
    }
  }

  /**
   * Prints whether all copies were in sync whenever no fault was injected, and returns that. Unless
   * a benchmark calls this, closing does.
   */
  synchronized boolean judgeCopies() {
    endCopyWatch();
    Copies copies = unjudgedCopies;
    unjudgedCopies = null;
    if (copies != null) {
      System.out.println("Copies of the shards: " + copies.describe());
    }
    return copies == null || copies.wereKept() || options.allowsMissingCopies;
  }

  private LocalCluster startCluster(
      String folder, Map<String, String> environment, String... arguments) {
    return LocalCluster.start(
        dir.resolve(folder),
        new LocalCluster.Options(
            options.nodes,
            port,
            memory(),
            options.shards,
            cpus.engine(),
            harness().map(Harness::javaOption).orElse("")),
        new Launcher(options.nodeBuild, !options.privileged),
        environment,
        arguments);
  }

  /** Starts the stores for a backup and for archives, if the options ask for them. */
  public void startBackupStore() throws IOException, InterruptedException {
    if (options.backup != null) {
      backup = new Backup(options.backup, options.backupDir == null ? dir : options.backupDir);
    }
    if (options.archive != null) {
      archives = new Archives(options.archive, options.backupDir == null ? dir : options.backupDir);
    }
  }

  public Optional<Archives> archives() {
    return Optional.ofNullable(archives);
  }

  Optional<Harness> harness() {
    return Optional.ofNullable(harness);
  }

  Optional<Backup> backup() {
    return Optional.ofNullable(backup);
  }

  /** Kills all nodes at once, and deletes their data. */
  void destroyCluster() {
    endCopyWatch();
    LocalCluster lost = requireNonNull(cluster);
    List<LocalCluster.Member> members = lost.members();
    List<Long> dead = deadNodes();
    lost.kill(
        IntStream.range(0, members.size())
            .filter(node -> members.get(node).pid().stream().anyMatch(pid -> !dead.contains(pid)))
            .toArray());
    clear(lost, false);
  }

  /**
   * Starts a new cluster from the backup, without serving nodes, and returns the restored epoch.
   */
  long restoreCluster() {
    Backup from = requireNonNull(backup);
    cluster = startCluster("restored", from.environment(), "--restore=" + from.url());
    Matcher epoch = Pattern.compile("Restoring epoch (\\d+)").matcher(cluster.output());
    return Long.parseLong(epoch.results().findFirst().orElseThrow().group(1));
  }

  /** Returns how long the cluster took to be ready, if it was started here. */
  Optional<Duration> startUp() {
    return Optional.ofNullable(startUp);
  }

  public Path dir() {
    return dir;
  }

  /** Returns the engine's CPUs as taskset lists them, or an empty text if it may use all. */
  public String engineCpus() {
    return cpus.engine();
  }

  CpuSplit cpus() {
    return cpus;
  }

  public String brokers() {
    return broker != null ? broker.address() : requireNonNull(options.brokers);
  }

  public List<Gateway> gateways() {
    if (cluster == null) {
      return options.gateways.stream().map(Gateway::parse).toList();
    }
    Predicate<LocalCluster.Member> serves = member -> member.roles().contains("serving");
    return cluster.members().stream()
        .filter(
            cluster.members().stream().anyMatch(serves) ? serves : member -> member.sqlPort() > 0)
        .map(member -> new Gateway("127.0.0.1", member.sqlPort()))
        .toList();
  }

  /** Returns the nodes' logs, if the cluster was started here. */
  List<Path> logs() {
    return cluster == null
        ? List.of()
        : cluster.members().stream().map(LocalCluster.Member::logFile).toList();
  }

  Optional<LocalCluster> cluster() {
    return Optional.ofNullable(cluster);
  }

  public Usage engineUsage() {
    List<LocalCluster.Member> members = cluster == null ? List.of() : cluster.members();
    long memoryBytes = 0;
    for (long pid : pids()) {
      Usage now = Usage.of(List.of(pid), List.of());
      memoryBytes += now.memoryBytes();
      spent.merge(pid, now, Testbed::later);
    }
    return new Usage(
        spent.values().stream().mapToDouble(Usage::cpuSeconds).sum(),
        memoryBytes,
        spent.values().stream().mapToLong(Usage::writtenBytes).sum(),
        Usage.of(List.of(), members.stream().map(LocalCluster.Member::dataDir).toList())
            .diskBytes());
  }

  /** Returns the most memory that any one node has had resident, mapped files included. */
  public OptionalLong peakNodeBytes() {
    return pids().stream()
        .flatMap(pid -> Usage.procField(pid, "status", "VmHWM").stream())
        .mapToLong(kibibytes -> 1024 * Long.parseLong(kibibytes))
        .max();
  }

  /**
   * Returns the least room that any of the run's folders has. One in memory has no more than that.
   */
  long freeBytes() {
    long least = Long.MAX_VALUE;
    if (!options.gateways.isEmpty() && (options.brokers != null || !options.needsKafka)) {
      // Nodes and brokers are both elsewhere, so nothing fills these folders.
      return least;
    }
    for (Path folder :
        Stream.of(dir, options.kafkaDir, options.backupDir)
            .filter(Objects::nonNull)
            .filter(Files::exists)
            .toList()) {
      try {
        FileStore store = Files.getFileStore(folder);
        least = Math.min(least, store.getUsableSpace());
        if (store.type().equals("tmpfs")) {
          least = Math.min(least, Usage.availableMemoryBytes());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return least;
  }

  public List<Long> deadNodes() {
    return pids().stream().filter(pid -> ProcessHandle.of(pid).isEmpty()).toList();
  }

  /** Leaves the engine's CPUs to another program. A cluster that was not started here goes on. */
  public void stopCluster() {
    endCopyWatch();
    if (cluster != null) {
      cluster.down();
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    boolean keptCopies = judgeCopies();
    try {
      if (cluster != null) {
        clear(cluster, options.keep);
      }
    } finally {
      if (broker != null) {
        broker.kill();
      }
      Folders.delete(kafkaDir, _ -> true);
      backup().ifPresent(Backup::close);
      archives().ifPresent(Archives::close);
      harness().ifPresent(Harness::close);
    }
    if (!keptCopies) {
      throw new IllegalStateException("the run does not count, since copies were missing");
    }
  }

  private static void clear(LocalCluster cluster, boolean keepsData) {
    cluster.close();
    for (LocalCluster.Member member : cluster.members()) {
      Folders.delete(member.dataDir(), file -> !keepsData && !member.logFile().startsWith(file));
    }
  }

  /** A process that has ended reads as zero. */
  private static Usage later(Usage seen, Usage now) {
    return now.cpuSeconds() < seen.cpuSeconds() ? seen : now;
  }

  private List<Long> pids() {
    return cluster == null
        ? options.pids
        : cluster.members().stream().flatMapToLong(m -> m.pid().stream()).boxed().toList();
  }

  private String memory() {
    if (options.memory != null) {
      return options.memory;
    }
    long machineMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long allMib =
        options.engineCores > 0 ? options.engineCores * MIB_PER_ENGINE_CORE : machineMib / 4;
    return allMib / options.nodes + "m";
  }
}
