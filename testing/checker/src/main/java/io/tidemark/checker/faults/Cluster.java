package io.tidemark.checker.faults;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.tidemark.checker.history.Clock;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.faults.Agents;
import io.tidemark.testkit.faults.GrayFault;
import io.tidemark.testkit.faults.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A broker and nodes on this machine, with a network between the nodes that can fail. */
public final class Cluster implements AutoCloseable, GrayFault.Machines {
  static final int COORDINATORS = 3;

  private static final String HOST = "127.0.0.1:";
  private static final int PORTS_PER_NODE = 3;
  private static final String BACKUP = "backup";
  private static final Pattern RESTORED_EPOCH = Pattern.compile("Restoring epoch (\\d+)");

  private final Layout layout;
  private final Path dir;
  private final int basePort;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final Network network = new Network(() -> nodes.stream().map(Node::pid).toList());
  private final Thread killAtExit = new Thread(() -> Node.kill(nodes));
  private final KafkaBroker broker;
  private final List<Node> lostNodes = new ArrayList<>();
  private final @Nullable Path faketime;
  private final @Nullable Agents agents;
  private String clusterId = UUID.randomUUID().toString();
  private int spares;

  private Cluster(Path dir, Layout layout, @Nullable Path faketime, boolean slowsDisks) {
    agents = slowsDisks ? new Agents(dir.resolve("agents")) : null;
    this.faketime = faketime;
    this.layout = layout;
    this.dir = dir;
    int nodePorts = PORTS_PER_NODE * (layout.allNodes() + 1);
    basePort = layout.basePort > 0 ? layout.basePort : FreePorts.range(nodePorts + 2);
    int kafkaPort = basePort + nodePorts;
    broker =
        KafkaBroker.start(
            new KafkaBroker.Options(
                dir.resolve("kafka"), kafkaPort, kafkaPort + 1, 512, null, Map.of()));
    Runtime.getRuntime().addShutdownHook(killAtExit);
  }

  /**
   * Creates a cluster in an empty folder that can suffer these faults, and waits for its health.
   */
  public static Cluster start(Path dir, Layout layout, List<FaultKind> faults) throws IOException {
    if (layout.nodes < COORDINATORS) {
      throw new IllegalArgumentException("--nodes must be at least " + COORDINATORS);
    }
    Path faketime =
        faults.contains(FaultKind.CLOCK)
            ? WallClock.findLibrary()
                .orElseThrow(() ->
                    new IllegalArgumentException(
                        "the clock fault needs libfaketime; install it, or leave clock out of --kinds"))
            : null;
    boolean slowsDisks =
        faults.stream().flatMap(kind -> kind.gray().stream()).anyMatch(GrayFault::hitsDisk);
    Cluster cluster = new Cluster(dir.toAbsolutePath(), layout, faketime, slowsDisks);
    try {
      cluster.createNodes();
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public List<String> gateways() {
    return IntStream.range(0, layout.allNodes()).mapToObj(node -> HOST + sqlPort(node)).toList();
  }

  public KafkaBroker broker() {
    return broker;
  }

  public String backupUrl() {
    return "file://" + dir.resolve(BACKUP);
  }

  /** Kills all nodes, starts new ones from the backup on their ports, and returns its epoch. */
  public long restore() throws IOException {
    Node.kill(nodes);
    lostNodes.addAll(nodes);
    nodes.clear();
    clusterId = UUID.randomUUID().toString();
    startNodes(worker ->
        List.of("--restore=" + backupUrl(), "--share=" + (worker + 1) + "/" + layout.nodes));
    Matcher epoch = RESTORED_EPOCH.matcher(Files.readString(nodes.getFirst().log()));
    return Long.parseLong(epoch.results().findFirst().orElseThrow().group(1));
  }

  List<Node> nodes() {
    return nodes;
  }

  /** Returns, as a new list, the nodes that could be coordinators. */
  List<Node> withoutServingNodes() {
    List<Node> others = new ArrayList<>(nodes);
    others.subList(layout.nodes, layout.allNodes()).clear();
    return others;
  }

  /** Starts a further worker under a new name. It is the last of the nodes until it is dropped. */
  Node startSpare() throws IOException {
    Node spare =
        newNode(
            layout.allNodes(), "spare" + ++spares, arguments(layout.allNodes(), "--roles=worker"));
    nodes.add(spare);
    spare.start();
    return spare;
  }

  void drop(Node spare) throws IOException {
    nodes.remove(spare);
    spare.disk().wipe();
  }

  @Override
  public long pid(int node) {
    return nodes.get(node).pid();
  }

  @Override
  public String name(int node) {
    return nodes.get(node).name();
  }

  @Override
  public Agents agents() {
    return requireNonNull(agents);
  }

  @Override
  public Network network() {
    return network;
  }

  Health health() {
    return new Health(gateways(), layout.shards);
  }

  @Override
  public void close() {
    Node.kill(nodes);
    network.close();
    broker.close();
    Runtime.getRuntime().removeShutdownHook(killAtExit);
  }

  /** Frees the space of a closed cluster. Its logs stay. */
  public void deleteData() throws IOException {
    Disk.delete(broker.logDir());
    Disk.delete(dir.resolve(BACKUP));
    for (Node node : Iterables.concat(lostNodes, nodes)) {
      Disk.delete(node.disk().data());
      Disk.delete(node.disk().copy());
    }
  }

  private List<String> arguments(int node, String role) {
    String coordinators =
        IntStream.range(0, COORDINATORS)
            .mapToObj(other -> nameOf(other) + "=" + HOST + advertisedPort(other))
            .collect(Collectors.joining(","));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                role,
                "--cluster-id=" + clusterId,
                "--coordinators=" + coordinators,
                "--listen=" + listeningPort(node),
                "--advertise=" + HOST + advertisedPort(node),
                "--machine=" + nameOf(node),
                "--memory=" + layout.memory,
                "--shards=" + layout.shards,
                "--workers=" + layout.nodes,
                "--lanes=2"));
    if (layout.groupedFrom > 0) {
      arguments.add("--grouped-from=" + layout.groupedFrom);
    }
    return arguments;
  }

  /** Starts the nodes of a new cluster, and gives each worker some further arguments. */
  private void startNodes(IntFunction<List<String>> ofWorker) throws IOException {
    for (int node = 0; node < layout.nodes; node++) {
      nodes.add(newNode(node, nameOf(node), arguments(node, "--sql=" + sqlPort(node))));
    }
    for (int node = layout.nodes; node < layout.allNodes(); node++) {
      List<String> arguments = arguments(node, "--roles=serving");
      arguments.add("--sql=" + sqlPort(node));
      nodes.add(newNode(node, nameOf(node), arguments));
    }
    for (int node = 0; node < layout.allNodes(); node++) {
      List<String> further =
          new ArrayList<>(node < layout.nodes ? ofWorker.apply(node) : List.of());
      if (node < COORDINATORS) {
        further.add("--create-cluster");
      }
      nodes.get(node).start(further.toArray(String[]::new));
    }
    awaitStart();
  }

  private void createNodes() throws IOException {
    // The last is for a spare node.
    for (int node = 0; node <= layout.allNodes(); node++) {
      network.forward(node, advertisedPort(node), listeningPort(node));
    }
    startNodes(_ -> List.of());
    // Only now, since a cluster that the later build had formed would be finalized.
    if (layout.nextRelease != null) {
      Node.kill(List.of(nodes.get(1)));
      nodes.get(1).start();
      awaitStart();
    }
  }

  private Node newNode(int node, String name, List<String> arguments) throws IOException {
    Path folder = lostNodes.isEmpty() ? dir : Files.createDirectories(dir.resolve("restored"));
    return new Node(
        name,
        folder,
        arguments,
        faketime,
        agents == null ? "" : agents.javaOption(0),
        start -> layout.build(node, start));
  }

  private void awaitStart() {
    if (!Clock.await(Duration.ofMinutes(2), () -> health().complaint(false).isEmpty())) {
      throw new IllegalStateException(
          "the cluster in " + dir + " did not start: " + health().complaint(false).orElse(""));
    }
  }

  /** Nodes count from 0, like the gateways of a history. */
  private static String nameOf(int node) {
    return "node" + node;
  }

  private int sqlPort(int node) {
    return basePort + PORTS_PER_NODE * node;
  }

  private int listeningPort(int node) {
    return sqlPort(node) + 1;
  }

  private int advertisedPort(int node) {
    return sqlPort(node) + 2;
  }
}
