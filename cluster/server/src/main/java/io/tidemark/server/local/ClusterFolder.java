package io.tidemark.server.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.protocol.Role;
import io.tidemark.runtime.system.SystemDisk;
import io.tidemark.server.CommandFailure;
import io.tidemark.server.backup.RestoreSource;
import io.tidemark.server.backup.UnfinishedRestore;
import io.tidemark.server.node.Node;
import io.tidemark.server.warmup.WarmUp;
import io.tidemark.types.NodeId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A local cluster's folder. The description, logs and process ids lie beside the nodes' data
 * folders, so that wiping one of those is just the loss of a disk.
 */
public final class ClusterFolder {
  private static final Duration STOP_GRACE = Duration.ofSeconds(15);

  private static final int FORMAT = 1;
  private static final String DESCRIPTION = "cluster.json";
  private static final String STARTING_FROM = "starting-from";

  private final Path root;
  private final Path descriptionFile;
  private final Set<NodeId> lostWorkers;

  public ClusterFolder(Path root) {
    this(root, Set.of());
  }

  /** Takes the workers that the nodes which it starts are not to wait for. */
  public ClusterFolder(Path root, Set<NodeId> lostWorkers) {
    this.lostWorkers = lostWorkers;
    this.root = root.toAbsolutePath().normalize();
    descriptionFile = this.root.resolve(DESCRIPTION);
  }

  /** Returns whether a folder exists and holds more than a new file system does. */
  public static boolean holdsFiles(Path folder) {
    String[] names = folder.toFile().list((_, name) -> !name.equals("lost+found"));
    return names != null && names.length > 0;
  }

  /** Keeps other commands from creating the cluster or starting its nodes at the same time. */
  public Closeable lock() throws IOException {
    SystemDisk.createDurably(root);
    FileChannel file = FileChannel.open(root.resolve("cluster.lock"), CREATE, WRITE);
    file.lock();
    return file;
  }

  public boolean holdsCluster() {
    return Files.exists(descriptionFile);
  }

  public ClusterDescription description() {
    if (!holdsCluster()) {
      throw new CommandFailure(root + " holds no cluster");
    }
    try {
      JsonNode json = JsonMapper.shared().readTree(descriptionFile);
      if (json.path("format").asInt(0) != FORMAT) {
        throw new CommandFailure(
            "%s is not of format %d, which this release reads".formatted(descriptionFile, FORMAT));
      }
      return JsonMapper.shared().treeToValue(json, ClusterDescription.class);
    } catch (JacksonException e) {
      throw new CommandFailure("cannot read " + descriptionFile + ": " + e.getOriginalMessage());
    }
  }

  public void describe(ClusterDescription cluster) throws IOException {
    ObjectNode fields = JsonMapper.shared().valueToTree(cluster);
    byte[] json =
        JsonMapper.shared()
            .writerWithDefaultPrettyPrinter()
            .writeValueAsBytes(fields.put("format", FORMAT));
    new SystemDisk(root).replace(DESCRIPTION, json);
  }

  /** Prepares a new cluster. */
  public void create(ClusterDescription cluster) throws IOException, InterruptedException {
    checkIsNew(cluster);
    format(cluster);
    describe(cluster);
  }

  /**
   * Prepares a new cluster from a backup. It exists only once all its data is in the nodes'
   * folders.
   */
  public void restore(ClusterDescription cluster, RestoreSource source)
      throws IOException, InterruptedException {
    List<Path> folders = nodes(cluster).stream().map(node -> node.config().dataDir()).toList();
    for (Path folder : folders) {
      UnfinishedRestore.discard(folder);
    }
    checkIsNew(cluster);
    List<UnfinishedRestore> unfinished = new ArrayList<>();
    for (Path folder : folders) {
      unfinished.add(new UnfinishedRestore(folder));
    }
    format(cluster);
    cluster.restore(source, root);
    for (UnfinishedRestore each : unfinished) {
      each.finish();
    }
    describe(cluster);
  }

  /**
   * Notes a restore's options, so that the same command can go on if it is killed while the nodes
   * start.
   */
  public void noteStartingFrom(String backup) throws IOException {
    Files.writeString(root.resolve(STARTING_FROM), backup);
  }

  public boolean isStartingFrom(String backup) throws IOException {
    Path note = root.resolve(STARTING_FROM);
    return Files.exists(note) && Files.readString(note).equals(backup);
  }

  public void noteStarted() throws IOException {
    Files.deleteIfExists(root.resolve(STARTING_FROM));
  }

  private void format(ClusterDescription cluster) {
    for (NodeProcess node : nodes(cluster)) {
      if (node.config().roles().contains(Role.COORDINATOR)) {
        Node.format(node.config());
      }
    }
  }

  /** Sets the folder up for nodes that join a cluster on other hosts. */
  public void join(ClusterDescription cluster) throws IOException, InterruptedException {
    checkIsNew(cluster);
    describe(cluster);
  }

  /** Starts the nodes that are not running, and returns once each of them serves SQL. */
  public void startMissingNodes(Duration timeout) throws IOException, InterruptedException {
    startMissingNodes(timeout, false);
  }

  /** Starts them with or without a warm-up, which delays whoever waits for them. */
  public void startMissingNodes(Duration timeout, boolean warmUp)
      throws IOException, InterruptedException {
    List<NodeProcess> missing =
        nodes(description()).stream().filter(node -> node.running().isEmpty()).toList();
    if (!lostWorkers.isEmpty() && missing.size() < nodes().size()) {
      throw new CommandFailure(
          "running nodes would go on without --lost-workers; run cluster down first");
    }
    if (!missing.isEmpty()) {
      checkThisBuildCanJoin();
    }
    for (NodeProcess node : missing) {
      node.checkPortsAreFree();
    }
    if (description().layout().isLarge()) {
      prepare().waitFor();
    }
    // Nodes that warm up have no use for the cache until they restart, so it is made meanwhile.
    // It keeps its priority, or on busy CPUs this would wait many minutes for it.
    Optional<Process> preparing =
        warmUp && missing.stream().map(NodeProcess::config).anyMatch(WarmUp::suits)
            ? Optional.of(prepare())
            : Optional.empty();
    try (NodeSession session = new NodeSession(root)) {
      for (NodeProcess node : missing) {
        session.start(node, warmUp);
      }
      Readiness.await(session, missing, timeout);
    } finally {
      if (preparing.isPresent()) {
        preparing.get().waitFor();
      }
    }
  }

  /** Without the cache of classes the nodes only start more slowly, so a failure is just logged. */
  private Process prepare() throws IOException {
    long memoryBytes = nodes(description()).getLast().config().memoryBytes();
    return ClassCache.command(memoryBytes)
        .redirectOutput(root.resolve("prepare.log").toFile())
        .start();
  }

  /** Refuses before a node is stopped or its folder upgraded, if it could not join again. */
  void checkThisBuildCanJoin() {
    List<NodeId> others =
        nodes().stream()
            .filter(NodeProcess::runsOtherProtocol)
            .map(node -> node.config().name())
            .toList();
    if (!others.isEmpty()) {
      throw new CommandFailure(
          "the nodes %s run a build that cannot work together with this one, so no node was stopped or started. To upgrade, follow the changelog's steps: cluster down on every machine, and then cluster up"
              .formatted(others));
    }
  }

  public void stopNodes() throws InterruptedException {
    stop(nodes());
  }

  List<NodeProcess> nodes() {
    return nodes(description());
  }

  void stop(List<NodeProcess> nodes) throws InterruptedException {
    nodes.forEach(node -> node.running().ifPresent(ProcessHandle::destroy));
    if (!allStop(nodes)) {
      nodes.forEach(node -> node.running().ifPresent(ProcessHandle::destroyForcibly));
      if (!allStop(nodes)) {
        throw new CommandFailure("some nodes outlive SIGKILL; see cluster status");
      }
    }
  }

  public List<NodeStatus> status() {
    return nodes(description()).stream().map(NodeProcess::status).toList();
  }

  private void checkIsNew(ClusterDescription cluster) throws InterruptedException {
    for (NodeProcess node : nodes(cluster)) {
      if (holdsFiles(node.config().dataDir())) {
        throw new CommandFailure(
            "%s holds data, but %s is missing. Restore that file, or use another folder."
                .formatted(node.config().dataDir(), descriptionFile));
      }
      node.checkPortsAreFree();
    }
  }

  private static boolean allStop(List<NodeProcess> nodes) throws InterruptedException {
    long start = System.nanoTime();
    while (nodes.stream().anyMatch(node -> node.running().isPresent())) {
      if (System.nanoTime() - start > STOP_GRACE.toNanos()) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }

  private List<NodeProcess> nodes(ClusterDescription cluster) {
    return IntStream.range(0, cluster.allNodes())
        .mapToObj(i ->
            new NodeProcess(cluster.nodeConfig(i, root, lostWorkers), cluster.peerPort(i), root))
        .toList();
  }
}
