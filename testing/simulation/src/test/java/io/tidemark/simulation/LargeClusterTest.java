package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.message.MessageCodec;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Many workers, ten to a machine, through the faults whose cost could grow with their number. Set
 * {@code -Dworkers=N} for another size, and {@code -DgroupedFrom=N} for the other exchange.
 */
@Tag("slow")
class LargeClusterTest {
  private static final int WORKERS = Integer.getInteger("workers", 150);
  private static final int GROUPED_FROM =
      Integer.getInteger("groupedFrom", WorkerGroups.GROUPED_FROM);
  private static final int PER_MACHINE = 10;
  private static final int SERVERS = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration RESUMES_WITHIN = Duration.ofSeconds(5);

  private final Simulation simulation = new Simulation(Long.getLong("firstSeed", 0));
  private final Bank bank = new Bank();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new SimulatedCluster.Shape(
              SERVERS + WORKERS, Math.ceilDiv(WORKERS * 4096, 1000), GROUPED_FROM, PER_MACHINE),
          bank.logs);
  private SimulatedNode gateway = node(0);

  @Test
  void answersStayRightAndFailuresCostSeconds() {
    simulation.runFor(Duration.ofSeconds(1));
    Bank.SCHEMA.forEach(sql -> await(session().define(sql)));
    produce();
    measureTraffic();
    checkAnswers();

    simulation.network().isolate(machine(0).stream().map(SimulatedNode::id).toList());
    checkResumes("a machine with a relay was cut off");
    simulation.network().heal();
    awaitEveryReplica();
    machine(5).forEach(SimulatedNode::crash);
    checkResumes("a machine crashed");
    machine(5).forEach(SimulatedNode::start);
    awaitEveryReplica();
    machine(7).getLast().pause();
    checkResumes("a worker paused");
    for (int i = 0; i < SERVERS; i++) {
      gateway = node((i + 1) % SERVERS);
      node(i).crash();
      checkResumes("coordinator " + i + " crashed");
      node(i).start();
      simulation.runFor(Duration.ofSeconds(2));
    }
    checkAnswers();
  }

  private void produce() {
    long millis = Instant.parse("2026-01-01T00:00:00Z").plus(simulation.now()).toEpochMilli();
    bank.logs.values().forEach(log -> log.append(simulation.random(), millis));
    simulation.schedule(Duration.ofMillis(5), this::produce);
  }

  private void measureTraffic() {
    int epochs = 5;
    AtomicLong exchanged = new AtomicLong();
    AtomicLong toOneCoordinator = new AtomicLong();
    AtomicLong bytesToIt = new AtomicLong();
    simulation.runFor(Duration.ofSeconds(1));
    Duration start = simulation.now();
    simulation
        .network()
        .dropIf(envelope -> {
          if (envelope.channel() == Channel.DATA) {
            exchanged.incrementAndGet();
          } else if (envelope.to().equals(node(1).id())) {
            toOneCoordinator.incrementAndGet();
            bytesToIt.addAndGet(MessageCodec.encode(envelope.message()).length);
          }
          return false;
        });
    awaitEpochs(epochs, PATIENCE);
    simulation.network().heal();
    double seconds = simulation.now().minus(start).toMillis() / 1e3;
    long perWorker = exchanged.get() / epochs / WORKERS;
    System.out.printf(
        "%d workers: %d messages of rows, barriers and deltas for each worker and epoch; %.0f"
            + " messages and %.0f kB a second to a coordinator%n",
        WORKERS, perWorker, toOneCoordinator.get() / seconds, bytesToIt.get() / seconds / 1e3);
    if (WORKERS >= GROUPED_FROM) {
      assertThat(perWorker).isLessThan(30);
    }
  }

  private void checkResumes(String fault) {
    Duration start = simulation.now();
    // What was under way may still commit.
    simulation.runFor(Duration.ofMillis(100));
    awaitEpochs(1, RESUMES_WITHIN.minusMillis(100));
    System.out.printf("%s: commits resumed in %s%n", fault, simulation.now().minus(start));
    awaitEpochs(2, RESUMES_WITHIN);
  }

  /** A second failure before then could leave a shard with one replica, and commits would wait. */
  private void awaitEveryReplica() {
    Duration deadline = simulation.now().plus(PATIENCE);
    String sql = "SELECT name, state FROM tidemark.nodes WHERE state <> 'up'";
    do {
      assertThat(simulation.now()).isLessThan(deadline);
      simulation.runFor(Duration.ofSeconds(1));
    } while (!await(session().query(sql, await(session().latest()))).isEmpty());
  }

  private void awaitEpochs(int count, Duration limit) {
    // They are counted one by one, since a recovery skips numbers.
    Set<Long> seen = new HashSet<>(Set.of(newestEpoch()));
    simulation.await(
        count + " epochs",
        limit,
        () -> {
          seen.add(newestEpoch());
          return seen.size() > count;
        });
  }

  private void checkAnswers() {
    Snapshot snapshot = await(session().latest());
    try (Snapshot.Hold _ = snapshot.hold()) {
      List<String> offsets = await(session().query(Bank.OFFSETS, snapshot));
      var expected = bank.expected(snapshot.catalog(), offsets, List.of());
      assertThat(expected.get("SELECT * FROM balances")).isNotEmpty();
      expected.forEach(
          (query, rows) -> assertThat(await(session().query(query, snapshot))).isEqualTo(rows));
    }
  }

  private long newestEpoch() {
    return session().cluster().newest().epoch();
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("an answer", PATIENCE, operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(gateway);
  }

  private List<SimulatedNode> machine(int number) {
    return IntStream.range(0, PER_MACHINE)
        .mapToObj(i -> node(SERVERS + number * PER_MACHINE + i))
        .toList();
  }

  private SimulatedNode node(int number) {
    return simulation.node(new NodeId("n" + number));
  }
}
