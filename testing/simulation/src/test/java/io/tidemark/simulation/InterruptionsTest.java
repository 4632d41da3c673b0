package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tidemark.fakes.SimulatedNetwork.Envelope;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToWorker;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Channel;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How long commits pause, in simulated time, when one thing happens to six busy nodes, and what the
 * cluster changes because of it. Every answer is checked all the while. The tests run side by side,
 * but not beside those of other classes.
 */
@Tag("slow")
class InterruptionsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration UNNOTICED = Duration.ofMillis(500);
  private static final int SHARDS = 24;

  private final Simulation simulation = new Simulation(Long.getLong("firstSeed", 0));
  private final Bank bank = new Bank();
  private final Referee referee = new Referee(bank);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, new SimulatedCluster.Shape(6, SHARDS, 96, 1), bank.logs);
  private final Clients clients = new Clients(simulation, cluster, bank, referee, () -> false);

  /** Every placement since the cluster was calm. */
  private final List<Placement> placements = new ArrayList<>(List.of(Placement.NONE));

  private Predicate<Envelope> lost = _ -> false;
  private NodeId leader;
  private long epoch;
  private Duration committedAt = Duration.ZERO;
  private Duration longestGap = Duration.ZERO;

  @BeforeEach
  void startLoad() {
    simulation.network().dropIf(this::overhear);
    simulation.afterEveryStep(referee::rule);
    simulation.runFor(Duration.ofSeconds(2));
    Bank.SCHEMA.forEach(sql -> await(session().define(sql)));
    await(session().write("INSERT INTO counter VALUES ($1, 0)", 1));
    Snapshot ready = await(session().latest());
    clients.start(ready.epoch());
    simulation.runFor(Duration.ofSeconds(11));
    placements.subList(0, placements.size() - 1).clear();
    longestGap = Duration.ZERO;
  }

  @Test
  @Execution(CONCURRENT)
  void aRollingRestartGoesUnnoticedAndOnlyANewLeaderStartsAGeneration() {
    int leadersStopped = 0;
    for (SimulatedNode node : simulation.nodes()) {
      leadersStopped += node.id().equals(leader) ? 1 : 0;
      cluster.stop(node);
      simulation.await("its return", PATIENCE, cluster::allRun);
      awaitEvenLeads();
    }

    assertThat(longestGap()).isLessThan(UNNOTICED);
    assertThat(generations()).isEqualTo(leadersStopped);
  }

  @Test
  @Execution(CONCURRENT)
  void halvingAndDoublingStayWithinOneGeneration() {
    List<NodeId> half = List.of(node(3).id(), node(4).id(), node(5).id());

    await(session().cluster().administer(NodeVerb.DRAIN_NODES.name(), half));
    assertThat(placements.getLast().memberNodes()).doesNotContainAnyElementsOf(half);
    await(session().cluster().administer(NodeVerb.ADD_NODES.name(), half));
    awaitEvenLeads();

    assertThat(longestGap()).isLessThan(UNNOTICED);
    assertThat(generations()).isZero();
    assertThat(decided("behind")).isZero();
    // The clients add partitions, and the newest may be yet to be found.
    long read = number("SELECT count(*) FROM tidemark.source_offsets");
    assertThat(decided("partitions")).isBetween(read, partitions());
    clients.stop();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(decided("partitions")).isEqualTo(partitions());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void aKillCostsUnderASecondAndTheReturnNothing(boolean ofLeader) {
    SimulatedNode victim = victim(ofLeader);

    victim.crash();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(longestGap()).isLessThan(Duration.ofSeconds(1));
    assertOnlyTouched(victim);
    List<ShardPlacement> before = placements.getFirst().shards();
    Placement recovered =
        placements.stream().filter(p -> !p.memberNodes().contains(victim.id())).findFirst().get();
    for (int shard = 0; shard < SHARDS; shard++) {
      if (!before.get(shard).leader().equals(victim.id())) {
        assertThat(recovered.shards().get(shard).leader()).isEqualTo(before.get(shard).leader());
      }
    }

    longestGap = Duration.ZERO;
    victim.start();
    awaitEvenLeads();
    assertThat(longestGap()).isLessThan(UNNOTICED);
    assertThat(generations()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void aPauseCostsUnderTwoSeconds(boolean ofLeader) {
    SimulatedNode victim = victim(ofLeader);

    victim.pause();
    simulation.runFor(Duration.ofSeconds(10));
    victim.resume();

    assertRecoversFromSilenceOf(victim);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void aNodeThatHearsNothingCostsUnderTwoSeconds(boolean ofLeader) {
    SimulatedNode victim = victim(ofLeader);

    loseFor(10, letter -> letter.to().equals(victim.id()) && !letter.from().equals(victim.id()));

    assertRecoversFromSilenceOf(victim);
  }

  @Test
  @Execution(CONCURRENT)
  void aWorkerWhoseRowsAreLostCostsUnderTwoSeconds() {
    SimulatedNode victim = victim(false);

    loseFor(
        10,
        letter ->
            letter.channel() == Channel.DATA
                && letter.from().equals(victim.id())
                && !letter.to().equals(victim.id()));

    assertRecoversFromSilenceOf(victim);
  }

  @Test
  @Execution(CONCURRENT)
  void whileCommitsWaitForReplicasNoHealthyNodeIsBlamed() {
    List<NodeId> cutOff = List.of(node(4).id(), node(5).id());

    loseFor(15, letter -> cutOff.contains(letter.from()) != cutOff.contains(letter.to()));
    awaitEvenLeads();

    assertOnlyTouched(node(4), node(5));
  }

  @Test
  @Execution(CONCURRENT)
  void aDiskThatHangsIsLeftOutWithoutARollback() {
    SimulatedNode victim = victim(false);

    victim.slowLoops(name -> name.equals("store-log"), Duration.ofSeconds(4));
    simulation.runFor(Duration.ofSeconds(10));
    victim.restoreLoopSpeed();
    awaitEvenLeads();

    assertThat(longestGap()).isLessThan(Duration.ofMillis(1500));
    assertThat(generations()).isZero();
    assertOnlyTouched(victim);
  }

  @Test
  @Execution(CONCURRENT)
  void soIsAReplicaWhoseLanesHang() {
    SimulatedNode victim = victim(false);
    victim.crash();
    simulation.runFor(Duration.ofSeconds(1));
    victim.start();
    simulation.await(
        "its copies",
        PATIENCE,
        () -> {
          Placement now = placements.getLast();
          return !now.memberNodes().contains(victim.id())
              && now.shards().stream().anyMatch(shard -> shard.inSync().contains(victim.id()));
        });
    long generations = generations();
    longestGap = Duration.ZERO;

    victim.slowLoops(name -> name.startsWith("lane"), Duration.ofSeconds(20));
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(longestGap()).isBetween(Duration.ofSeconds(1), Duration.ofMillis(1500));
    assertThat(generations()).isEqualTo(generations);
    assertOnlyTouched(victim);
  }

  @Test
  @Execution(CONCURRENT)
  void afterAPowerCutNoReplicaMovesBecauseItsWorkerIsSlowToLoad() {
    simulation.nodes().forEach(SimulatedNode::crash);
    List.of(node(4), node(5))
        .forEach(node -> node.slowLoops(name -> name.equals("copy"), Duration.ofSeconds(15)));
    simulation.nodes().forEach(SimulatedNode::start);
    simulation.nodes().forEach(SimulatedNode::restoreLoopSpeed);
    simulation.runFor(Duration.ofSeconds(16));
    awaitEvenLeads();

    assertThat(placements).extracting(InterruptionsTest::assigned).containsOnly(assigned(first()));
  }

  @Test
  @Execution(CONCURRENT)
  void afterAPowerCutTheFirstToLoadWaitForTheLast() {
    simulation.nodes().forEach(SimulatedNode::crash);
    node(5).slowLoops(name -> name.equals("copy"), Duration.ofSeconds(4));
    simulation.nodes().forEach(SimulatedNode::start);
    simulation.nodes().forEach(SimulatedNode::restoreLoopSpeed);
    simulation.runFor(Duration.ofSeconds(6));
    awaitEvenLeads();

    assertThat(placements).allMatch(placement -> placement.members().size() == 6);
  }

  private long decided(String name) {
    return number("SELECT sum(value) FROM tidemark.decisions WHERE name = '%s'".formatted(name));
  }

  private long number(String query) {
    return Long.parseLong(await(session().query(query, await(session().latest()))).getFirst());
  }

  private long partitions() {
    return bank.logs.values().stream().mapToLong(EventLog::partitionCount).sum();
  }

  private void assertRecoversFromSilenceOf(SimulatedNode victim) {
    awaitEvenLeads();
    assertThat(longestGap()).isLessThan(Duration.ofSeconds(2));
    assertOnlyTouched(victim);
  }

  /** Checks that every other node has stayed a member, and in sync for the shards that it hosts. */
  private void assertOnlyTouched(SimulatedNode... victims) {
    List<NodeId> healthy = new ArrayList<>(first().memberNodes());
    List.of(victims).forEach(victim -> healthy.remove(victim.id()));
    for (Placement placement : placements) {
      assertThat(placement.memberNodes()).containsAll(healthy);
      for (int shard = 0; shard < SHARDS; shard++) {
        int number = shard;
        assertThat(placement.shards().get(shard).inSync())
            .containsAll(
                healthy.stream()
                    .filter(node ->
                        placements.stream()
                            .allMatch(any -> any.shards().get(number).assigned().contains(node)))
                    .toList());
      }
    }
  }

  private void awaitEvenLeads() {
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await("even leads", PATIENCE, () -> isEven(placements.getLast()));
    simulation.runFor(Duration.ofSeconds(2));
  }

  private boolean isEven(Placement placement) {
    return placement.shards().stream().allMatch(shard -> shard.inSync().size() == 3)
        && IntStream.range(0, 6)
            .allMatch(node ->
                placement.shards().stream()
                        .filter(shard -> shard.leader().equals(node(node).id()))
                        .count()
                    == SHARDS / 6);
  }

  private void loseFor(int seconds, Predicate<Envelope> which) {
    lost = which;
    simulation.runFor(Duration.ofSeconds(seconds));
    lost = _ -> false;
  }

  /** Follows the placement and the commits by what the leader tells the workers. */
  private boolean overhear(Envelope letter) {
    if (letter.message() instanceof ToWorker.Assign(var changes)) {
      Placement next = PlacementChange.apply(placements.getLast(), changes);
      if (next.version() > placements.getLast().version()) {
        placements.add(next);
      }
    } else if (letter.message() instanceof ToWorker.Committed notice
        && notice.stamp().epoch() > epoch) {
      longestGap = longestGap();
      committedAt = simulation.now();
      epoch = notice.stamp().epoch();
      leader = letter.from();
    }
    return lost.test(letter);
  }

  private Duration longestGap() {
    Duration open = simulation.now().minus(committedAt);
    return open.compareTo(longestGap) > 0 ? open : longestGap;
  }

  private long generations() {
    return placements.getLast().generation() - first().generation();
  }

  private Placement first() {
    return placements.getFirst();
  }

  private static List<List<NodeId>> assigned(Placement placement) {
    return placement.shards().stream().map(ShardPlacement::assigned).toList();
  }

  private SimulatedNode victim(boolean isLeader) {
    return isLeader ? simulation.node(leader) : node(4);
  }

  private SimulatedNode node(int number) {
    return simulation.nodes().get(number);
  }

  private Session session() {
    return cluster.sessionOn(node(0));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("an answer", PATIENCE, operation::isDone);
    return operation.join();
  }
}
