package io.tidemark.testkit;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Real node processes, driven through {@code bin/tidemark cluster}. Nodes count from 0. */
public final class LocalCluster implements AutoCloseable {
  /** A cluster on free ports claims those of so many nodes, so that it can grow. */
  private static final int ROOM_FOR_NODES = 5;

  private static final String NODES_DOWN = "nodes down";

  private final Path dir;
  private final Options options;
  private volatile Launcher launcher;
  private final Map<String, String> environment;
  private final Thread stopAtExit = new Thread(this::down, "stop-cluster");
  private volatile List<Member> members = List.of();
  private volatile String output = "";

  /** The processes that were told to end, or whose deaths have been reported. */
  private final Set<Long> accountedFor = ConcurrentHashMap.newKeySet();

  private final Set<String> died = ConcurrentHashMap.newKeySet();
  private final Troubles troubles = new Troubles();

  /**
   * How to start a cluster.
   *
   * @param basePort 0 for any free ports
   * @param memory each node's budget
   * @param cpus the processors for all nodes together, as {@code taskset} lists them; empty for all
   * @param javaOptions further options for the nodes' JVMs
   */
  public record Options(
      int nodes, int basePort, String memory, int shards, String cpus, String javaOptions) {
    /** Three nodes that suit a test on a small machine. */
    public static final Options SMALL = new Options(3, 0, "1g", 16, "", "");

    public Options withNodes(int count) {
      return new Options(count, basePort, memory, shards, cpus, javaOptions);
    }
  }

  /** One node. Its {@code pid} is empty while it is not running. */
  public record Member(
      String name, List<String> roles, OptionalLong pid, Path dataDir, int sqlPort, Path logFile) {}

  private LocalCluster(
      Path dir, Options options, Launcher launcher, Map<String, String> environment) {
    this.launcher = launcher;
    this.environment = environment;
    this.dir = dir;
    this.options = options;
  }

  /** Creates a cluster in the folder, and returns once it serves SQL. */
  public static LocalCluster start(Path dir, Options options) {
    return start(dir, options, Map.of());
  }

  /**
   * Creates a cluster whose commands and nodes get further environment variables, and {@code up}
   * further arguments.
   */
  public static LocalCluster start(
      Path dir, Options options, Map<String, String> environment, String... arguments) {
    return start(dir, options, Launcher.THIS_BUILD, environment, arguments);
  }

  /** Creates a cluster as the other forms do, through the given launcher. */
  public static LocalCluster start(
      Path dir,
      Options options,
      Launcher launcher,
      Map<String, String> environment,
      String... arguments) {
    LocalCluster cluster = new LocalCluster(dir, options, launcher, environment);
    int basePort =
        options.basePort() > 0
            ? options.basePort()
            : FreePorts.range(10 * Math.max(options.nodes(), ROOM_FOR_NODES));
    Runtime.getRuntime().addShutdownHook(cluster.stopAtExit);
    cluster.up(
        Stream.concat(
                Stream.of(
                    "--nodes=" + options.nodes(),
                    "--base-port=" + basePort,
                    "--memory=" + options.memory(),
                    "--shards=" + options.shards()),
                Stream.of(arguments))
            .toArray(String[]::new));
    return cluster;
  }

  /** Starts whichever nodes are not running, and returns once they serve SQL. */
  public void restart() {
    up();
  }

  /** Grows or shrinks the cluster while it runs. */
  public void resize(int nodes) {
    if (options.basePort() == 0 && nodes > Math.max(options.nodes(), ROOM_FOR_NODES)) {
      throw new IllegalArgumentException(
          "claim the ports of " + nodes + " nodes, and pass the first");
    }
    up("--nodes=" + nodes);
  }

  /** Starts or removes serving nodes, until there are so many. New ones run on these CPUs. */
  public void resizeServing(int nodes, String cpus) {
    runOn(cpus, Commands.TIMEOUT, "up", "--serving=" + nodes);
  }

  /** Stops and starts one node after the other. */
  public void restartInTurn() {
    restartInTurn(Commands.TIMEOUT);
  }

  /** Does the same, with another time limit for all nodes together. */
  public void restartInTurn(Duration timeout) {
    try {
      runOn(options.cpus(), timeout, "restart");
    } catch (IllegalStateException e) {
      // It may have replaced some processes. This thread may be interrupted.
      CompletableFuture.runAsync(this::findProcesses, Thread.ofPlatform()::start).join();
      throw e;
    }
  }

  /** Runs all later commands, and the nodes that they start, from another build. */
  public void use(Launcher other) {
    launcher = other;
  }

  public Launcher launcher() {
    return launcher;
  }

  private void up(String... arguments) {
    run("up", arguments);
  }

  private void run(String verb, String... arguments) {
    runOn(options.cpus(), Commands.TIMEOUT, verb, arguments);
  }

  private void runOn(String cpus, Duration timeout, String verb, String... arguments) {
    reportDeaths();
    ProcessBuilder call = command(verb, arguments);
    if (!cpus.isEmpty()) {
      call.command().addAll(0, List.of("taskset", "-c", cpus));
    }
    call.environment().merge("TIDEMARK_JAVA_OPTS", options.javaOptions(), (a, b) -> a + " " + b);
    troubles.begin(verb);
    try {
      output = Commands.run(call, timeout).checkedOutput();
    } finally {
      troubles.end(verb);
    }
    troubles.end(NODES_DOWN);
    findProcesses();
  }

  private void findProcesses() {
    // The command may have stopped nodes, by a rolling restart or by shrinking the cluster.
    members.stream()
        .flatMapToLong(node -> node.pid().stream())
        .filter(NodeLogs::hasEnded)
        .forEach(accountedFor::add);
    members = status();
  }

  /** Returns what is being done to the nodes. Whoever harms them by other means adds that. */
  public Troubles troubles() {
    return troubles;
  }

  /** Returns what the last command that started nodes has printed. */
  public String output() {
    return output;
  }

  /** Stops all nodes in an orderly way. */
  public void down() {
    reportDeaths();
    members.forEach(node -> node.pid().ifPresent(accountedFor::add));
    Commands.run(command("down")).checkedOutput();
  }

  /** Returns the names of the nodes that have ever ended although nothing here stopped them. */
  public Set<String> deaths() {
    reportDeaths();
    return Set.copyOf(died);
  }

  /** Prints the end of the log of each node that has ended although nothing here stopped it. */
  private void reportDeaths() {
    for (Member node : members) {
      long pid = node.pid().orElse(0);
      if (pid != 0 && NodeLogs.hasEnded(pid) && accountedFor.add(pid)) {
        died.add(node.name());
        NodeLogs.printEnd(node.name(), node.logFile());
      }
    }
  }

  /** Asks the command line for the nodes as they are now. */
  public List<Member> status() {
    String json = Commands.run(command("status", "--json")).checkedOutput();
    reportDeaths();
    return JsonMapper.shared()
        .readTree(json)
        .get("nodes")
        .valueStream()
        .map(LocalCluster::member)
        .toList();
  }

  /** Returns the nodes as they were after the last start. */
  public List<Member> members() {
    return members;
  }

  /** Sends SIGKILL to the nodes at once, and returns when they are gone. */
  public void kill(int... nodes) {
    end("KILL", nodes);
  }

  /** Sends SIGTERM to a node, and returns when it is gone. */
  public void stop(int node) {
    end("TERM", node);
  }

  private void end(String signal, int... nodes) {
    Arrays.stream(nodes).forEach(node -> members.get(node).pid().ifPresent(accountedFor::add));
    troubles.begin(NODES_DOWN);
    signal(signal, nodes);
    List<Member> now;
    do {
      now = status();
    } while (anyRunning(now, nodes));
  }

  public void killAll() {
    kill(IntStream.range(0, members.size()).toArray());
  }

  public void pause(int node) {
    troubles.begin("pause of " + node);
    signal("STOP", node);
  }

  public void resume(int node) {
    signal("CONT", node);
    troubles.end("pause of " + node);
  }

  public int sqlPort(int node) {
    return members.get(node).sqlPort();
  }

  /** Returns a URL to which further parameters can be appended with {@code &}. */
  public String jdbcUrl(int node) {
    return "jdbc:postgresql://127.0.0.1:" + sqlPort(node) + "/tidemark?user=tidemark";
  }

  public Connection connect(int node) throws SQLException {
    return DriverManager.getConnection(jdbcUrl(node));
  }

  /** Stops the nodes and leaves the folder to its owner. */
  @Override
  public void close() {
    down();
    try {
      Runtime.getRuntime().removeShutdownHook(stopAtExit);
    } catch (IllegalStateException exiting) {
      // The hook is running too, and stopping twice does no harm.
    }
  }

  private static boolean anyRunning(List<Member> members, int[] nodes) {
    return Arrays.stream(nodes).anyMatch(node -> members.get(node).pid().isPresent());
  }

  private void signal(String name, int... nodes) {
    String pids =
        Arrays.stream(nodes)
            .mapToObj(node -> Long.toString(members.get(node).pid().orElseThrow()))
            .collect(Collectors.joining(" "));
    Commands.run("sh", "-c", "kill -s " + name + " " + pids).checkedOutput();
  }

  private ProcessBuilder command(String verb, String... arguments) {
    ProcessBuilder call = launcher.tidemark("cluster", verb, "--dir=" + dir);
    call.command().addAll(List.of(arguments));
    call.environment().putAll(environment);
    return call;
  }

  private static Member member(JsonNode node) {
    return new Member(
        node.get("name").asString(),
        node.get("roles").valueStream().map(JsonNode::asString).toList(),
        node.get("pid").isNull() ? OptionalLong.empty() : OptionalLong.of(node.get("pid").asLong()),
        Path.of(node.get("data_dir").asString()),
        node.get("sql_port").asInt(0),
        Path.of(node.get("log_file").asString()));
  }
}
