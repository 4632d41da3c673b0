package io.tidemark.checker.faults;

import io.tidemark.checker.faults.Health.Member;
import io.tidemark.checker.history.Clock;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Changes the cluster's nodes as the manual says, and in the end leaves them as they were. */
final class Operator {
  private static final Duration STEP_LIMIT = Duration.ofSeconds(90);

  /** The handover gets 8 s, and the sessions 4. */
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(20);

  private static final Set<String> WORTH_REPEATING =
      Set.of("55000", "57P03", "57P01", "53000", "40003");

  private final Cluster cluster;
  private final Random random;
  private final Disruption disruption;
  private final Disruption.Step meanwhile;

  /** Runs {@code meanwhile} during each command. */
  Operator(Cluster cluster, Random random, Disruption disruption, Disruption.Step meanwhile) {
    this.cluster = cluster;
    this.random = random;
    this.disruption = disruption;
    this.meanwhile = meanwhile;
  }

  void restart(int node) throws IOException {
    Node stopped = disruption.hit(node, "restart");
    stopped.signal("TERM");
    if (stopped.awaitExit(EXIT_LIMIT).isEmpty()) {
      throw new StuckException(stopped.name() + " did not stop on SIGTERM");
    }
    stopped.start();
  }

  void join() throws IOException {
    Node spare = startSpare();
    meanwhile.run();
    await(spare, "has taken no copies", member -> member.copies() > 0);
    Clock.sleepMillis(random.nextLong(8000));
    remove(spare);
  }

  void drain(int node) throws IOException {
    Node spare = startSpare();
    Node drained = cluster.nodes().get(node);
    command("drain_nodes('%s')".formatted(drained.name()));
    await(
        drained,
        "is not drained",
        member -> member.state().equals("drained") && member.copies() == 0);
    command("add_nodes('%s')".formatted(drained.name()));
    remove(spare);
  }

  void replace(int node, boolean dead) throws IOException {
    Node old = disruption.hit(node, dead ? "kill and replace" : "replace");
    if (dead) {
      Node.kill(List.of(old));
    }
    Node spare = startSpare();
    command("replace_node('%s', '%s')".formatted(old.name(), spare.name()));
    if (!dead) {
      awaitRemoval(old);
    }
    old.disk().wipe();
    command("add_nodes('%s')".formatted(old.name()));
    old.start();
    awaitUp(old);
    command("replace_node('%s', '%s')".formatted(spare.name(), old.name()));
    awaitRemoval(spare);
    cluster.drop(spare);
  }

  void setCoordinators() throws IOException {
    Node spare = startSpare();
    List<Node> chosen = cluster.withoutServingNodes();
    Collections.shuffle(chosen, random);
    setCoordinators(chosen.subList(0, 1 + 2 * random.nextInt(chosen.size() < 5 ? 2 : 3)));
    Clock.sleepMillis(random.nextLong(3000));
    setCoordinators(cluster.nodes().subList(0, Cluster.COORDINATORS));
    remove(spare);
  }

  private void setCoordinators(List<Node> chosen) throws IOException {
    command(
        "set_coordinators('%s')"
            .formatted(chosen.stream().map(Node::name).collect(Collectors.joining(","))));
    for (Node node : cluster.nodes()) {
      await(
          node,
          "has the wrong roles",
          member -> member.roles().contains("coordinator") == chosen.contains(node));
    }
  }

  private Node startSpare() throws IOException {
    Node spare = cluster.startSpare();
    disruption.note("start " + spare.name());
    awaitUp(spare);
    return spare;
  }

  private void remove(Node spare) throws IOException {
    command("remove_nodes('%s')".formatted(spare.name()));
    awaitRemoval(spare);
    cluster.drop(spare);
  }

  private static void awaitRemoval(Node node) {
    OptionalInt status = node.awaitExit(STEP_LIMIT);
    if (!status.equals(OptionalInt.of(0))) {
      throw new StuckException(node.name() + " was removed, but its exit status is " + status);
    }
  }

  private void awaitUp(Node node) {
    await(node, "is not up", member -> member.state().equals("up"));
  }

  private void await(Node node, String otherwise, Predicate<Member> wanted) {
    if (!Clock.await(
        STEP_LIMIT,
        () ->
            cluster.health().members().stream()
                .anyMatch(member -> member.name().equals(node.name()) && wanted.test(member)))) {
      throw new StuckException(node.name() + " " + otherwise + ": " + cluster.health().members());
    }
  }

  private void command(String function) throws IOException {
    disruption.note(function);
    CompletableFuture<Optional<String>> failure =
        CompletableFuture.supplyAsync(() -> repeat(function), Thread.ofPlatform().daemon()::start);
    meanwhile.run();
    failure
        .join()
        .ifPresent(why -> {
          throw new StuckException(
              function + " failed with " + why + ": " + cluster.health().members());
        });
  }

  /** Repeating a command is harmless. Returns the last failure, unless it succeeded in time. */
  private Optional<String> repeat(String function) {
    long deadline = Clock.now() + STEP_LIMIT.toSeconds() * Clock.SECOND;
    List<String> gateways = cluster.gateways();
    for (int tries = 0; ; tries++) {
      try (Connection connection =
              Health.connect(gateways.get(tries % gateways.size()), (int) STEP_LIMIT.toSeconds());
          Statement statement = connection.createStatement()) {
        statement.execute("SELECT " + function);
        return Optional.empty();
      } catch (SQLException e) {
        String code = String.valueOf(e.getSQLState());
        if (Clock.now() > deadline || !(code.startsWith("08") || WORTH_REPEATING.contains(code))) {
          return Optional.of(code + " " + e.getMessage());
        }
        Clock.sleepMillis(300);
      }
    }
  }
}
