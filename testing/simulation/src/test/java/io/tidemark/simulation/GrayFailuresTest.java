package io.tidemark.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.router.Snapshot;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine that half works costs no more than a dead one, and a healthy one is never left out. */
@Tag("slow")
class GrayFailuresTest {
  private static final Shape FIVE = new Shape(5, 15, WorkerGroups.GROUPED_FROM, 1);
  private static final Duration FAULT = ofSeconds(25);
  private static final Duration SAMPLE = ofMillis(50);
  private static final String TWO_COPIES =
      "SELECT value::bigint FROM tidemark.decisions WHERE name = 'shards_with_two_copies'";
  private static final String LEFT_OUT = "detail LIKE 'it is left out%'";

  private final EventLog wires = new EventLog(5);
  private Payments nodes;
  private final long[] served = new long[5];
  private long seed = 1;
  private int leader;
  private long struckMillis;

  @ParameterizedTest
  @EnumSource
  void tablesStayFreshBesideAWorker(GrayFault fault) {
    start(FIVE);
    assertFreshThrough(fault, 4);
  }

  @ParameterizedTest
  @EnumSource
  void tablesStayFreshBesideTheLeader(GrayFault fault) {
    start(FIVE);
    assertFreshThrough(fault, leader);
  }

  @ParameterizedTest
  @EnumSource(names = {"HARD_STUTTER", "SLOW_LINKS", "NARROW_LINKS"})
  void tablesStayFreshOnThreeNodes(GrayFault fault) {
    start(Shape.small(3));
    assertFreshThrough(fault, leader);
  }

  @ParameterizedTest
  @EnumSource(names = {"HARD_STUTTER", "SLOW_LINKS"})
  void aLeaderThatIsNoWorkerHandsOn(GrayFault fault) {
    start(new Shape(9, 12, WorkerGroups.GROUPED_FROM, 2));
    strike(fault, leader);
    assertFresh(ages(FAULT, (leader + 1) % 3));

    assertThat(nodes.nodesWhere("is_leader")).doesNotContain(leader);
    assertThat(nodes.nodesWhere(LEFT_OUT)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"HARD_STUTTER", "QUARTER_CPU", "SLOW_FSYNC", "NARROW_LINKS"})
  void theOperatorSeesWhoIsLeftOutWithinTwoSecondsAndWhy(GrayFault fault) {
    start(FIVE);
    strike(fault, 4);
    nodes.simulation.runFor(ofSeconds(2));

    assertThat(nodes.query("SELECT name, detail FROM tidemark.nodes WHERE " + LEFT_OUT))
        .singleElement()
        .asString()
        .startsWith("n4")
        .contains(
            fault == GrayFault.SLOW_FSYNC
                ? "disk"
                : fault == GrayFault.NARROW_LINKS ? "link" : "standing still");
    nodes.simulation.runFor(ofSeconds(1));
    assertThat(nodes.nodesWhere("shards_led > 0 OR copies_in_sync > 0")).doesNotContain(4);
    assertThat(nodes.query(TWO_COPIES)).containsExactly("9");
  }

  @Test
  void aWorkerThatStopsAgainIsLeftOutBeforeItWakes() {
    start(FIVE);
    strike(GrayFault.HARD_STUTTER, 4);
    nodes.simulation.runFor(ofMillis(1500));

    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactly(4);
    assertThat(nodes.node(4).isPaused()).isTrue();
  }

  @Test
  void oneEndOfABadLinkIsLeftOutAndNotTheLeader() {
    start(FIVE);
    strike(GrayFault.NARROW_LINK, leader);
    nodes.simulation.runFor(ofSeconds(10));

    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactly(3);
    assertThat(nodes.nodesWhere("is_leader")).containsExactly(leader);
  }

  @Test
  void twoMachinesAtOnceAreLeftOutAndTheShardsThatTheyShareGetOthers() {
    start(FIVE);
    strike(GrayFault.HARD_STUTTER, 3);
    strike(GrayFault.LOSSY_LINKS, 4);
    nodes.simulation.runFor(ofSeconds(4));

    assertThat(ages(ofSeconds(8), 0)).allMatch(age -> age < 2000);
    assertThat(nodes.nodesWhere("copies_in_sync = 0")).containsExactly(3, 4);
  }

  @Test
  void aWholeMachineIsLeftOutWithItsRelays() {
    start(new Shape(19, 32, 4, 2));
    strike(GrayFault.HARD_STUTTER, 3, 4);
    nodes.simulation.runFor(ofSeconds(5));

    assertThat(ages(ofSeconds(10), 0)).allMatch(age -> age < 1000);
    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactlyInAnyOrder(3, 4);
  }

  @ParameterizedTest
  @EnumSource(names = {"QUARTER_CPU", "SLOW_FSYNC", "SLOW_LINKS"})
  void whatAllSufferAlikeNamesNobody(GrayFault fault) {
    start(FIVE);
    IntStream.range(0, 5).forEach(node -> strike(fault, node));

    assertNobodyIsLeftOutFor(15);
  }

  @Test
  void disksThatStallInTurnNameNobodyUntilOneHangs() {
    start(Shape.small(3));
    stallDisks(ofMillis(1500), 0, 1, 2);
    assertNobodyIsLeftOutFor(4);
    for (int turn = 0; turn < 9; turn++) {
      stallDisks(ofMillis(1500), turn % 3);
      assertNobodyIsLeftOutFor(4);
    }

    stallDisks(ofSeconds(10), 2);
    nodes.simulation.runFor(ofSeconds(4));
    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPauseNowAndThenNamesNobody(int node) {
    start(Shape.small(3));
    for (int pause = 0; pause < 3; pause++) {
      nodes.node(node).pause();
      nodes.simulation.runFor(ofMillis(850));
      nodes.node(node).resume();
      assertNobodyIsLeftOutFor(4);
    }
  }

  @Test
  void aWorkerThatHasMoreToDoIsNotLeftOut() {
    start(Shape.small(3));
    nodes.node(1).slowLoops(name -> name.startsWith("lane"), ofMillis(300));

    assertNobodyIsLeftOutFor(15);
  }

  @Test
  void eachRelapseKeepsAWorkerOutForLonger() {
    start(FIVE);
    List<Duration> absences = new ArrayList<>();
    for (int relapse = 0; relapse < 3; relapse++) {
      GrayFault.HARD_STUTTER.strike(
          nodes.simulation, List.of(nodes.node(4)), nodes.node(3), ofSeconds(3));
      nodes.simulation.runFor(ofSeconds(3));
      Duration healed = nodes.simulation.now();
      while (nodes.nodesWhere(LEFT_OUT).length > 0) {
        nodes.simulation.runFor(ofMillis(200));
      }
      absences.add(nodes.simulation.now().minus(healed));
      nodes.simulation.runFor(ofSeconds(3));
    }

    assertThat(absences.get(1)).isGreaterThan(absences.get(0).plusSeconds(3));
    assertThat(absences.get(2)).isGreaterThan(absences.get(1).plusSeconds(6));
  }

  @ParameterizedTest
  @EnumSource(names = {"HARD_STUTTER", "SLOW_FSYNC", "SLOW_LINKS"})
  void whileOneMachineLeadsAllShardsCommitsWaitForTheDiskOfOneThatIsOut(GrayFault fault) {
    start(new Shape(9, 12, WorkerGroups.GROUPED_FROM, 2));
    strike(fault, 7, 8);
    nodes.simulation.runFor(ofSeconds(4));
    loseDisks(5, 6);
    nodes.simulation.runFor(ofSeconds(8));
    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactly(7, 8);
    assertThat(nodes.nodesWhere("shards_led > 0")).containsExactly(3, 4);

    assertThat(nodes.pay(0, 3)).isTrue();
    loseDisks(3, 4);
    IntStream.of(7, 8).mapToObj(nodes::node).forEach(SimulatedNode::restart);
    nodes.start(3, 4, 5, 6);

    assertThat(nodes.count(0)).contains(3);
  }

  @ParameterizedTest
  @CsvSource({"3, STUTTER", "3, SLOW_FSYNC", "3, SLOW_LINKS", "5, HARD_STUTTER", "5, NARROW_LINKS"})
  void commitsGoOnWhenAnotherNodeLosesItsDiskWhileOneIsOut(int count, GrayFault fault) {
    assertCommitsGoOnAfterALoss(count, fault);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7})
  void aRecoveryWaitsForASlowDiskOnlyAFewTimes(long otherSeed) {
    seed = otherSeed;
    assertCommitsGoOnAfterALoss(3, GrayFault.SLOW_FSYNC);
  }

  private void assertCommitsGoOnAfterALoss(int count, GrayFault fault) {
    start(new Shape(count, 15, WorkerGroups.GROUPED_FROM, 1));
    strike(fault, count - 1);
    nodes.simulation.runFor(ofSeconds(6));
    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactly(count - 1);
    assertThat(nodes.pay(0, 3)).isTrue();

    loseDisks(1);

    assertPaidWithin(ofSeconds(10));
    assertThat(nodes.count(0)).contains(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aDrainEndsWhileOneIsOut(int drained) {
    start(FIVE);
    GrayFault.HARD_STUTTER.strike(
        nodes.simulation, List.of(nodes.node(4)), nodes.node(4), ofSeconds(60));
    nodes.simulation.runFor(ofSeconds(4));
    var _ = nodes.order(NodeVerb.DRAIN_NODES, drained);

    // No replica moves until those of the slow one do.
    assertFresh(ages(PlacementLimits.REBUILD_AFTER, 0));
    assertThat(nodes.nodesWhere("state = 'drained'")).containsExactly(drained);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aRestartBesideOneThatIsOutNamesNoOther(int count) {
    start(new Shape(count, 15, WorkerGroups.GROUPED_FROM, 1));
    strike(GrayFault.STUTTER, count - 1);
    nodes.simulation.runFor(ofSeconds(6));
    nodes.cluster.stop(nodes.node(1));

    assertThat(ages(ofSeconds(14), 0)).allMatch(age -> age < 3000);
    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactly(count - 1);
  }

  @Test
  void aWholeZoneIsLeftOut() {
    start(new Shape(6, 15, WorkerGroups.GROUPED_FROM, 1).inZones(node -> "z" + node % 3));
    strike(GrayFault.LOSSY_LINKS, 2, 5);

    assertFresh(ages(ofSeconds(15), 0));
    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactlyInAnyOrder(2, 5);
  }

  @ParameterizedTest
  @EnumSource(names = {"HARD_STUTTER", "SLOW_LINKS", "NARROW_LINKS"})
  void aSlowServingNodeCostsTheWorkersNothing(GrayFault fault) {
    start(FIVE.withServing(1));
    fault.strike(
        nodes.simulation, List.of(nodes.simulation.nodes().getLast()), nodes.node(0), FAULT);

    assertThat(ages(ofSeconds(10), 0)).allMatch(age -> age < 1000);
    assertThat(nodes.query(TWO_COPIES)).containsExactly("0");
  }

  @ParameterizedTest
  @EnumSource(names = {"HARD_STUTTER", "QUARTER_CPU", "SLOW_FSYNC", "SLOW_LINKS"})
  void afterAPowerCutOnlyTheSlowOneIsLeftOut(GrayFault fault) {
    start(FIVE);
    nodes.simulation.nodes().forEach(SimulatedNode::restart);
    strike(fault, 4);
    nodes.simulation.runFor(ofSeconds(12));

    assertThat(ages(ofSeconds(8), 0)).allMatch(age -> age < 2000);
    assertThat(nodes.nodesWhere(LEFT_OUT)).containsExactly(4);
  }

  @Test
  void sixteenNodesStayFreshWhileEachIsStoppedForATenthOfTheTime() {
    start(new Shape(17, 32, WorkerGroups.GROUPED_FROM, 1));
    IntStream.range(0, 16).mapToObj(nodes::node).forEach(this::stopAtRandom);

    assertThat(ages(ofSeconds(20), 16)).allMatch(age -> age < 2000).anyMatch(age -> age > 400);
  }

  private void stopAtRandom(SimulatedNode node) {
    RandomGenerator random = nodes.simulation.random();
    Duration running = ofMillis((long) (1800 * random.nextExponential()));
    nodes.simulation.schedule(running, node::pause);
    nodes.simulation.schedule(
        running.plusMillis(random.nextInt(100, 300)),
        () -> {
          node.resume();
          stopAtRandom(node);
        });
  }

  private void stallDisks(Duration length, int... victims) {
    IntStream.of(victims).forEach(victim -> nodes.node(victim).occupyLoop("store-log", length));
  }

  private void loseDisks(int... victims) {
    for (int victim : victims) {
      nodes.node(victim).crash();
      nodes.disk(victim).wipe();
    }
  }

  private void assertPaidWithin(Duration limit) {
    Duration before = nodes.simulation.now();
    assertThat(nodes.pay(0, 1)).isTrue();
    assertThat(nodes.simulation.now().minus(before)).isLessThan(limit);
  }

  private void start(Shape shape) {
    nodes = new Payments(shape, Map.of("wires", wires), seed);
    wires.timeArrivalsBy(nodes.simulation::now);
    nodes.runAndWait(Bank.SCHEMA.getFirst());
    nodes.runAndWait(
        "CREATE MATERIALIZED VIEW sent AS SELECT payer, count(*) FROM wires GROUP BY payer");
    nodes.simulation.runFor(ofSeconds(20));
    trade();
    nodes.simulation.runFor(ofSeconds(1));
    leader = nodes.nodesWhere("is_leader")[0];
    ages(ofSeconds(1), 0);
  }

  private void trade() {
    RandomGenerator random = nodes.simulation.random();
    for (int partition = 0; partition < served.length; partition++) {
      wires.append(partition, random.nextInt(1000), 0, 1);
    }
    nodes.simulation.schedule(ofMillis(20), this::trade);
  }

  private void strike(GrayFault fault, int... machine) {
    struckMillis = nodes.simulation.now().toMillis();
    List<SimulatedNode> victims = IntStream.of(machine).mapToObj(nodes::node).toList();
    fault.strike(
        nodes.simulation, victims, fault.isOfOneLink() ? nodes.node(3) : victims.getFirst(), FAULT);
  }

  /** Afterwards the machine must come back without a stall. */
  private void assertFreshThrough(GrayFault fault, int victim) {
    int gateway = (victim + 1) % 3;
    strike(fault, victim);
    assertFresh(ages(FAULT, gateway));

    assertHealedAfter(ofSeconds(20), gateway);
    assertHealedAfter(ofSeconds(10), gateway);
  }

  private void assertHealedAfter(Duration time, int gateway) {
    assertThat(ages(time, gateway)).as("once it has healed").allMatch(age -> age < 1000);
    assertThat(nodes.nodesWhere("state <> 'up' OR shards_led = 0")).isEmpty();
    assertThat(nodes.query(TWO_COPIES)).containsExactly("0");
  }

  private static void assertFresh(List<Long> ages) {
    List<Long> later = ages.subList((int) ofSeconds(4).dividedBy(SAMPLE), ages.size());
    assertThat(ages.stream().max(Long::compare).orElseThrow()).isLessThan(3000);
    assertThat(later.stream().max(Long::compare).orElseThrow()).as("later").isLessThan(2000);
  }

  private void assertNobodyIsLeftOutFor(int seconds) {
    Duration end = nodes.simulation.now().plusSeconds(seconds);
    while (nodes.simulation.now().compareTo(end) < 0) {
      // This ends between two stops.
      nodes.simulation.runFor(
          ofMillis(1080 - (nodes.simulation.now().toMillis() - struckMillis) % 100));
      assertThat(nodes.nodesWhere(LEFT_OUT)).isEmpty();
      assertThat(nodes.query(TWO_COPIES)).containsExactly("0");
    }
  }

  private void noteServed(Snapshot epoch) {
    for (int partition = 0; partition < served.length; partition++) {
      while (epoch.contains("wires", partition, served[partition])) {
        served[partition]++;
      }
    }
  }

  /** Returns, for each sample, for how many milliseconds the gateway has lacked an event. */
  private List<Long> ages(Duration length, int gateway) {
    List<Long> ages = new ArrayList<>();
    for (long sample = length.dividedBy(SAMPLE); sample > 0; sample--) {
      var _ = nodes.session(gateway).latest().thenAccept(this::noteServed);
      nodes.simulation.runFor(SAMPLE);
      ages.add(Math.max(0, nodes.simulation.now().toMillis() - wires.firstArrivalFrom(served)));
    }
    return ages;
  }
}
