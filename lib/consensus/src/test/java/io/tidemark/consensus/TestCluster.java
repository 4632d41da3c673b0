package io.tidemark.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.log.Era;
import io.tidemark.consensus.restart.Loss;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.NodeId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Simulated voters whose leaders append rising numbers. It checks, at each record, that all voters
 * apply the same records in the same order, and that none claims too early to have caught up.
 */
final class TestCluster {
  final Simulation simulation;
  final List<NodeId> voters;

  /** Every record that any voter has ever applied. */
  final List<Long> committed = new ArrayList<>();

  int elections;

  /** For the voters that start from now on. */
  int entriesPerSnapshot = 16;

  /** What the options of the voters that start from now on say. */
  Loss loss = Loss.NONE;

  List<NodeId> named;

  /** The latest that any voter has entered. */
  Era era = Era.NONE;

  private final Map<NodeId, Replica> replicas = new TreeMap<>();
  private long nextRecord;

  TestCluster(long seed, int size) {
    this(seed, size, 0);
  }

  /** The spare nodes start as no voters. */
  TestCluster(long seed, int size, int spares) {
    simulation = new Simulation(seed);
    voters = IntStream.range(0, size).mapToObj(number -> new NodeId("n" + number)).toList();
    named = voters;
    for (int number = 0; number < size + spares; number++) {
      NodeId name = new NodeId("n" + number);
      SimulatedNode node =
          simulation.addNode(name, platform -> replicas.put(name, new Replica(platform)));
      if (voters.contains(name)) {
        ReplicatedLogs.create(node.disk().root(), voters);
      }
    }
    simulation.afterEveryStep(() -> replicas.values().forEach(Replica::checkCaughtUp));
  }

  /** Starts all voters, and waits until they have committed and caught up. */
  static TestCluster running(long seed, int size) {
    var cluster = new TestCluster(seed, size);
    cluster.startAll();
    cluster.awaitHealth(Duration.ofSeconds(1));
    return cluster;
  }

  void startAll() {
    nodes().stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
  }

  List<SimulatedNode> nodes() {
    return simulation.nodes();
  }

  ReplicatedLog log(SimulatedNode node) {
    return replicas.get(node.id()).log;
  }

  SimulatedNode leader() {
    return nodes().stream()
        .filter(node -> node.isRunning() && replicas.get(node.id()).leading)
        .findFirst()
        .orElseThrow();
  }

  List<SimulatedNode> followers() {
    return nodes().stream().filter(node -> !node.equals(leader())).toList();
  }

  void appendOn(SimulatedNode node) {
    replicas.get(node.id()).append();
  }

  boolean isCaughtUp(SimulatedNode node) {
    return node.isRunning() && log(node).isCaughtUp();
  }

  /** Waits until a record that is appended from now on is committed. */
  void awaitCommit(Duration limit) {
    long first = nextRecord;
    simulation.await("a commit", limit, () -> !committed.isEmpty() && committed.getLast() >= first);
  }

  /** Waits until every running voter has applied a new record. */
  void awaitHealth(Duration limit) {
    int before = committed.size();
    simulation.await(
        "all voters to apply a record",
        limit,
        () ->
            nodes().stream()
                .filter(node ->
                    node.isRunning()
                        && (era.number() < 2 ? voters : era.voters()).contains(node.id()))
                .allMatch(
                    node -> isCaughtUp(node) && replicas.get(node.id()).applied.size() > before));
  }

  /** Has whoever believes to lead pass the log on to these nodes, if they are all ready. */
  void changeVoters(List<SimulatedNode> next) {
    SortedMap<NodeId, Era.Seat> seats = new TreeMap<>();
    next.stream()
        .filter(SimulatedNode::isRunning)
        .forEach(node -> {
          if (!(era.number() < 2 ? voters : era.voters()).contains(node.id())) {
            log(node).standBy();
          }
          log(node)
              .readyRun()
              .ifPresent(run -> seats.put(node.id(), new Era.Seat(node + ":1", run)));
        });
    if (seats.size() == next.size()) {
      nodes().stream()
          .filter(SimulatedNode::isRunning)
          .forEach(node -> log(node).changeVoters(seats));
    }
  }

  boolean commitsWithin(Duration time) {
    int before = committed.size();
    return simulation.runUntil(() -> committed.size() > before, time);
  }

  /** Otherwise the voters of an era that is over could confirm an epoch that is outdated. */
  private void checkAMajorityIsSilent(Era over) {
    long vouching =
        nodes().stream()
            .filter(node -> isCaughtUp(node) && log(node).era().number() == over.number())
            .count();
    if (2 * vouching > over.voters().size()) {
      throw new AssertionError(simulation + ": a majority still vouches for era " + over.number());
    }
  }

  private final class Replica implements ReplicatedLog.StateMachine {
    private final int committedAtStart = committed.size();
    private final Queue<Long> ownUnapplied = new ArrayDeque<>();
    private final List<Long> applied = new ArrayList<>();
    private final ReplicatedLog log;
    private boolean leading;

    Replica(Platform platform) {
      Loop loop = platform.newLoop("coordinator");
      log = ReplicatedLogs.open(platform, loop, named, entriesPerSnapshot, this);
      log.proceedWithout(loss);
      loop.repeat(Duration.ofMillis(50), this::append);
    }

    @Override
    public void apply(byte[] bytes) {
      long record = ByteBuffer.wrap(bytes).getLong();
      if (applied.size() == committed.size()) {
        assertThat(committed.contains(record)).as("record %d is applied twice", record).isFalse();
        committed.add(record);
      }
      assertThat(record)
          .as("record number %d", applied.size())
          .isEqualTo(committed.get(applied.size()));
      if (leading) {
        assertThat(record).as("the leader's next record").isEqualTo(ownUnapplied.poll());
      }
      applied.add(record);
    }

    @Override
    public byte[] snapshot() {
      return Codec.encode(applied.stream().mapToLong(Long::longValue).toArray());
    }

    @Override
    public void restore(byte[] snapshot) {
      applied.clear();
      Arrays.stream(Codec.decode(snapshot, long[].class)).forEach(applied::add);
      assertThat(applied).isEqualTo(committed.subList(0, applied.size()));
    }

    @Override
    public void leadershipChanged(boolean now) {
      assertThat(now).isNotEqualTo(leading);
      leading = now;
      ownUnapplied.clear();
      elections += now ? 1 : 0;
    }

    @Override
    public void eraMayEnd() {}

    private void append() {
      if (leading) {
        ownUnapplied.add(nextRecord);
        log.append(ByteBuffer.allocate(Long.BYTES).putLong(nextRecord++).array());
      }
    }

    private void checkCaughtUp() {
      if (log.era().number() > era.number()) {
        era = log.era();
      }
      if (log.isCaughtUp() && log.era().number() < era.number()) {
        checkAMajorityIsSilent(log.era());
      }
      if (log.isCaughtUp() && applied.size() < committedAtStart) {
        throw new AssertionError(
            simulation
                + ": caught up with "
                + applied.size()
                + " of "
                + committedAtStart
                + " records");
      }
    }
  }
}
