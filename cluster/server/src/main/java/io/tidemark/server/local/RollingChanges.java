package io.tidemark.server.local;

import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.server.CommandFailure;
import io.tidemark.types.ClusterVersion;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Resizes or restarts a folder's nodes while their cluster goes on serving. */
public final class RollingChanges {
  private static final Duration POLL = Duration.ofMillis(200);

  /** A share that has not grown for so long is all that a drained, slow or hot worker gets. */
  private static final Duration SETTLED = Duration.ofSeconds(20);

  private final ClusterFolder folder;
  private final Duration timeout;

  /** The time limit is for each node's start, and for its catching up. */
  public RollingChanges(ClusterFolder folder, Duration timeout) {
    this.folder = folder;
    this.timeout = timeout;
  }

  /** Starts further nodes, or removes the last ones. The others must be running. */
  public void resize(int nodes) throws IOException, InterruptedException {
    changeTo(folder.description().withNodes(nodes), false);
    finishGrowth(folder.description());
  }

  /** Does the same with the serving nodes. Nothing waits for those, so they may warm up first. */
  public void resizeServing(int nodes, boolean warmUp) throws IOException, InterruptedException {
    changeTo(folder.description().withServingNodes(nodes), warmUp);
  }

  private void changeTo(ClusterDescription next, boolean warmUp)
      throws IOException, InterruptedException {
    List<NodeId> removed = onlyIn(folder.description(), next);
    List<NodeId> added = onlyIn(next, folder.description());
    if (!removed.isEmpty()) {
      call(NodeVerb.REMOVE_NODES, removed);
      folder.stop(
          folder.nodes().stream().filter(node -> removed.contains(node.config().name())).toList());
      folder.describe(next);
    } else if (!added.isEmpty()) {
      folder.checkThisBuildCanJoin();
      call(NodeVerb.ADD_NODES, added);
      folder.describe(next);
      folder.startMissingNodes(timeout, warmUp);
    }
  }

  private static List<NodeId> onlyIn(ClusterDescription cluster, ClusterDescription other) {
    List<NodeId> names = new ArrayList<>(first(cluster.allNodes(), cluster));
    names.removeAll(first(other.allNodes(), other));
    return names;
  }

  private static List<NodeId> first(int nodes, ClusterDescription cluster) {
    return IntStream.range(0, nodes).mapToObj(cluster::name).toList();
  }

  /**
   * Gives a cluster that began with one coordinator three, as soon as it has the nodes. That is
   * recorded last, so a command that was interrupted goes on when it is run again. The first node
   * then finds in its options that an old copy of its disk does not know all of the cluster.
   */
  private void finishGrowth(ClusterDescription cluster) throws IOException, InterruptedException {
    ClusterLayout grown = cluster.layout().grownTo(cluster.nodes(), cluster::peerPort);
    if (!grown.equals(cluster.layout())) {
      if (grown.coordinators().size() > 1 && coordinatorCount() == 1) {
        // An interrupted command may have left them starting.
        await("the new nodes have not joined", () -> unheard(cluster.layout()));
        call(NodeVerb.SET_COORDINATORS, first(ClusterLayout.COORDINATORS, cluster));
      }
      folder.describe(cluster.withLayout(grown));
    }
  }

  private String unheard(ClusterLayout layout) {
    return IntStream.range(0, ClusterLayout.COORDINATORS)
        .mapToObj(layout::name)
        .map(node ->
            obstacle(
                "SELECT '%s does not run' WHERE NOT EXISTS (SELECT 1 FROM tidemark.nodes WHERE name = '%<s' AND state <> 'down')"
                    .formatted(node)))
        .filter(obstacle -> !obstacle.isEmpty())
        .findFirst()
        .orElse("");
  }

  private int coordinatorCount() {
    try (Connection connection = connect(timeout);
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT count(*) FROM tidemark.nodes WHERE roles LIKE '%coordinator%'")) {
      rows.next();
      return rows.getInt(1);
    } catch (SQLException e) {
      throw new CommandFailure("cannot list the nodes: " + e.getMessage());
    }
  }

  /**
   * Restarts one node after the other, each only while all nodes of the cluster are up. The
   * gateways come last, since they may start with a new password, and those that have yet to
   * restart can still be asked with the old one. The leader comes last of its kind, so that the
   * lead passes on only once.
   */
  public void restartInTurn() throws IOException, InterruptedException {
    folder.checkThisBuildCanJoin();
    folder.startMissingNodes(timeout);
    boolean knowsPassword = true;
    awaitAllUp();
    checkClusterVersion();
    String leader = obstacle("SELECT name FROM tidemark.nodes WHERE is_leader");
    Iterator<NodeProcess> turn =
        folder.nodes().stream()
            .sorted(
                Comparator.comparing(NodeProcess::servesSql)
                    .thenComparing(node -> node.config().name().name().equals(leader)))
            .iterator();
    while (turn.hasNext()) {
      NodeProcess node = turn.next();
      System.out.println("Restarting " + node.config().name());
      try {
        restart(node);
      } catch (RefusedLogin _) {
        knowsPassword = false;
        await(
            node.config().name() + " has a new password, and is not ready",
            () -> Readiness.obstacleWithoutLogin(node));
      }
      if (knowsPassword || turn.hasNext()) {
        awaitAllUp();
        awaitShare(node.config().name());
      }
    }
  }

  /**
   * Stops a node only once its next process has warmed up. With cold code, that one could not take
   * the clients and the lead of the node after it.
   */
  private void restart(NodeProcess node) throws IOException, InterruptedException {
    Standby next = new Standby(ProcessHandle.current().pid(), node.pidFile());
    Files.deleteIfExists(next.readyFile());
    List<String> command = new ArrayList<>(node.command(true));
    command.add(next.option());
    try (NodeSession session = new NodeSession(node.clusterFolder())) {
      session.launch(node, command);
      Readiness.await(session, node, next, timeout);
      awaitAllUp();
      folder.stop(List.of(node));
      node.checkPortsAreFree();
      session.register(node);
      Readiness.await(session, List.of(node), timeout);
    }
  }

  /**
   * Waits while a worker's share of the work grows back. Its code is cold until then, and the next
   * node's leads would make it hold commits up for seconds.
   */
  private void awaitShare(NodeId worker) throws InterruptedException {
    String query =
        "SELECT coalesce(min(weight), %d) FROM tidemark.progress WHERE node = '%s'"
            .formatted(Member.FULL_WEIGHT, worker);
    int highest = 0;
    long grownNanos = System.nanoTime();
    while (highest < Member.FULL_WEIGHT && System.nanoTime() - grownNanos < SETTLED.toNanos()) {
      Thread.sleep(POLL);
      int weight = number(query);
      if (weight > highest) {
        highest = weight;
        grownNanos = System.nanoTime();
      }
    }
  }

  /** Returns a query's number, or 0 if it fails. */
  private int number(String query) {
    String answer = obstacle(query);
    return answer.matches("\\d+") ? Integer.parseInt(answer) : 0;
  }

  private void checkClusterVersion() {
    checkClusterVersion(() -> connect(timeout));
  }

  /** Opens a connection to the running cluster. */
  interface Connector {
    Connection connect() throws SQLException;
  }

  /**
   * Refuses to stop a node that this release may be unable to start again. Only a release from
   * before cluster versions lacks the row, or its table.
   */
  static void checkClusterVersion(Connector cluster) {
    int version = 0;
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT value FROM tidemark.decisions WHERE name = 'cluster_version'")) {
      version = rows.next() ? rows.getInt(1) : 0;
    } catch (SQLException e) {
      if (!SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())) {
        throw new CommandFailure(
            "no node was stopped, since the cluster version cannot be read: "
                + LocalSql.obstacle(e));
      }
    }
    if (version > ClusterVersion.NEWEST) {
      throw new CommandFailure(
          "no node was stopped, since " + ClusterVersion.tooNew(version).getMessage());
    }
  }

  private void call(NodeVerb verb, List<NodeId> nodes) {
    List<String> names = nodes.stream().map(NodeId::name).toList();
    try (Connection connection = connect(Duration.ZERO)) {
      NodeCalls.call(connection, verb, names);
    } catch (SQLException e) {
      throw new CommandFailure("cannot change the nodes: " + e.getMessage());
    }
  }

  private void awaitAllUp() throws InterruptedException {
    await(
        "the restart has stopped, since not all nodes are up",
        () ->
            obstacle(
                "SELECT name || ' is ' || state FROM tidemark.nodes WHERE state NOT IN ('up', 'drained')"));
  }

  private void await(String failure, Supplier<String> check) throws InterruptedException {
    long start = System.nanoTime();
    for (String obstacle = check.get(); !obstacle.isEmpty(); obstacle = check.get()) {
      if (System.nanoTime() - start > timeout.toNanos()) {
        throw new CommandFailure(
            "%s after %d s: %s".formatted(failure, timeout.toSeconds(), obstacle));
      }
      Thread.sleep(POLL);
    }
  }

  /** Returns a query's first value, or an empty string if it has no row. */
  private String obstacle(String query) {
    try (Connection connection = connect(timeout);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {

      return rows.next() ? rows.getString(1) : "";
    } catch (SQLException e) {
      return LocalSql.obstacle(e);
    }
  }

  /** Connects to the first running gateway that takes the password. */
  private Connection connect(Duration patience) throws SQLException {
    Iterator<NodeProcess> gateways =
        folder.nodes().stream()
            .filter(node -> node.servesSql() && node.running().isPresent())
            .iterator();
    while (gateways.hasNext()) {
      try {
        return LocalSql.connect(gateways.next().config().sqlAddress(), patience);
      } catch (SQLException e) {
        if (!RefusedLogin.isCauseOf(e) || !gateways.hasNext()) {
          throw e;
        }
      }
    }
    throw new CommandFailure("no gateway of this folder is running");
  }
}
