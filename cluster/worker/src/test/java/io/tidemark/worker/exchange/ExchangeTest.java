package io.tidemark.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.schedule.StageReach;
import io.tidemark.protocol.Assignment;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Redundancy;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Grids of random sizes with empty seats, and stages of random reach, whose messages arrive in
 * random order.
 */
class ExchangeTest {
  private static final int SEEDS = 300;

  @Test
  void everyMemberEndsWithExactlyItsRows() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Members members = new Members(seed);
      members.run(-1);
      assertThat(members.complete).hasSameSizeAs(members.nodes);
    }
  }

  @Test
  void anyLostMessageStallsSomeMemberAndShortensNoInput() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Members counted = new Members(seed);
      counted.run(-1);
      Members members = new Members(seed);
      members.run(new Random(seed).nextInt(counted.messages));
      assertThat(members.complete).hasSizeLessThan(members.nodes.size());
    }
  }

  @Test
  void aStageWithGroupsTakesThreeBarriersForEachMember() {
    Members members = new Members(new Random(1), 196, 0, true, 1, 1, 0);
    members.run(-1);
    assertThat(members.barriers).isEqualTo(3 * 196);
  }

  @Test
  void aGatherOrABroadcastTakesOneBarrierForEachMember() {
    for (int senders = 0; senders <= 1; senders++) {
      Members members = new Members(new Random(1), 16, 0, false, senders, 1 - senders, 0);
      members.run(-1);
      assertThat(members.barriers).isEqualTo(16);
      assertThat(members.complete).hasSize(16);
    }
  }

  @Test
  void rowsForFewReceiversTakeTwoHopsOrFromFewSendersOne() {
    Members fromAll = new Members(new Random(1), 1000, 0, true, 1, 0.03, 0);
    fromAll.run(-1);
    assertThat(fromAll.hops).containsExactlyInAnyOrder(0, 1);
    assertThat(fromAll.peers.values()).allMatch(peers -> peers.size() <= 4 * 32);

    Members fromFew = new Members(new Random(1), 1000, 0, true, 0.03, 0, 0);
    fromFew.run(-1);
    assertThat(fromFew.hops).containsExactly(0);
  }

  @Test
  void aBacklogBringsFewPeersAndSpreadsOverSeveralRelays() {
    Members members = new Members(new Random(1), 1000, 0, true, 1, 1, 0);
    members.read(192, 1600);
    assertThat(members.peers.values()).allMatch(peers -> peers.size() <= 2 * 32);
    assertThat(members.peers.values().stream().mapToInt(Set::size).sum()).isLessThan(25 * 1000);
    assertThat(members.messages).isLessThan(17 * 1000);
    long bytesOfAGroup = 192L * 1000 * 1600 / 32;
    assertThat(members.bytesSent.values()).allMatch(bytes -> bytes < bytesOfAGroup / 2);
  }

  @Test
  void fewReadersShareTheWholeOfTheFirstRound() {
    Members members = new Members(new Random(1), 1000, 0, true, 1, 1, 0);
    members.read(192, 600);
    assertThat(members.messages).isEqualTo(192 + 32 * 32 + 1000);
  }

  @Test
  void withoutReadersTheFirstStageWaitsForNobody() {
    for (boolean grouped : List.of(false, true)) {
      Members members = new Members(new Random(1), 30, 0, grouped, 1, 1, 0);
      members.read(0, 0);
      assertThat(members.messages).isZero();
    }
  }

  @Test
  void rowsOfAMemberThatReadsNothingAreRefused() {
    Members members = new Members(new Random(1), 4, 0, false, 1, 1, 0);
    members.read(2, 1);
    Exchange idle = members.exchanges.get(members.nodes.get(1));
    List<Dataflow.Parcel> stray = List.of(new Dataflow.Parcel(1, 0, new byte[1]));
    assertThatThrownBy(() -> idle.add(0, stray)).isInstanceOf(InvariantViolation.class);
  }

  @Test
  void aRelayJoinsTheParcelsOfEachStageAndShard() {
    Parcels parcels =
        new Parcels(
            new int[] {1, 0, 2, 0, 1, 1, 1, 0, 2, 0},
            Stream.of("ab", "c", "d", "efg", "h")
                .map(text -> text.getBytes(StandardCharsets.UTF_8))
                .toList());
    List<String> joined = new ArrayList<>();

    parcels
        .joined(2)
        .forEach((stage, shard, rows) ->
            joined.add(stage + "/" + shard + new String(rows, StandardCharsets.UTF_8)));

    assertThat(joined).containsExactly("1/0abefg", "2/0ch", "1/1d");
  }

  @Test
  void rowsThatNobodyWaitsForAreRefused() {
    Members members = new Members(new Random(1), 4, 0, false, 0, 0, 0);
    for (int shard = 0; shard <= 1; shard++) {
      Exchange exchange = members.exchanges.get(members.nodes.get(1 - shard));
      List<Dataflow.Parcel> stray = List.of(new Dataflow.Parcel(1, shard, new byte[1]));
      assertThatThrownBy(() -> exchange.add(0, stray)).isInstanceOf(InvariantViolation.class);
    }
  }

  private static final class Members {
    /** Relays copy it, so the first round is made smaller wherever it occurs. */
    private static final byte[] LARGE = new byte[2048];

    final List<NodeId> nodes;
    final List<NodeId> complete = new ArrayList<>();
    int messages;
    int barriers;
    final Set<Integer> hops = new HashSet<>();
    final Map<NodeId, Set<NodeId>> peers = new HashMap<>();
    final Map<NodeId, Long> bytesSent = new HashMap<>();
    private final BitSet readers = new BitSet();
    private final Assignment assignment;
    private final StageReach reach;
    private final Random random;
    private final Map<NodeId, Exchange> exchanges = new HashMap<>();
    private final Map<Integer, Integer> bytesByShard = new HashMap<>();
    private final List<Runnable> due = new ArrayList<>();
    private final double large;
    private int lost = -1;

    Members(int seed) {
      this(new Random(seed), 2 + seed * 37 % 198);
    }

    private Members(Random random, int seats) {
      this(
          random,
          seats,
          random.nextDouble() * random.nextDouble(),
          seats >= 30 || random.nextBoolean(),
          3 * random.nextDouble() - 0.5,
          3 * random.nextDouble() - 0.5,
          Math.pow(random.nextDouble(), 4));
    }

    /**
     * Takes shares: of empty seats, of working and fed shards beside the first, and of large
     * parcels.
     */
    Members(
        Random random,
        int seats,
        double absent,
        boolean grouped,
        double working,
        double fed,
        double large) {
      this.random = random;
      this.large = large;
      List<NodeId> seated = IntStream.range(0, seats).mapToObj(i -> new NodeId("n" + i)).toList();
      nodes =
          seated.stream()
              .filter(node -> node.equals(seated.getFirst()) || random.nextDouble() > absent)
              .toList();
      Placement placement =
          new Placement(
              1,
              1,
              Stamp.ORIGIN,
              Lineage.NONE,
              nodes.stream().map(node -> new Placement.Member(node, 0, 1)).toList(),
              new TreeMap<>(),
              Redundancy.NONE,
              nodes.stream().map(node -> new ShardPlacement(node, List.of(), List.of())).toList(),
              WorkerGroups.DIRECT.next(seated, grouped ? 1 : Integer.MAX_VALUE));
      reach = new StageReach(someShards(working), someShards(fed));
      assignment = Assignment.of(placement);
      readers.or(reach.working());
      connect();
    }

    private void connect() {
      long relayedBytes = large > 0 ? LARGE.length - 1 : Routes.RELAYED_BYTES;
      for (NodeId node : nodes) {
        Routes routes = new Routes(assignment, node, List.of(reach), readers, relayedBytes);
        exchanges.put(node, new Exchange(new Wire(node), routes, new Stamp(1, 1)));
      }
    }

    private BitSet someShards(double share) {
      BitSet shards = new BitSet();
      IntStream.range(0, nodes.size())
          .filter(shard -> shard == 0 || random.nextDouble() < share)
          .forEach(shards::set);
      return shards;
    }

    void run(int lostMessage) {
      lost = lostMessage;
      for (NodeId node : nodes) {
        Exchange exchange = exchanges.get(node);
        List<Dataflow.Parcel> early = parcels(node);
        List<Dataflow.Parcel> late = parcels(node);
        due.add(() -> {
          exchange.add(0, early);
          exchange.flush(0);
          exchange.add(0, late);
          exchange.finish(0);
          check(node);
        });
      }
      deliverAll();
    }

    /** Has some members, which sit evenly apart, send as many bytes to each shard. */
    void read(int count, int bytes) {
      readers.clear();
      IntStream.range(0, count).forEach(i -> readers.set(i * nodes.size() / count));
      connect();
      byte[] rows = new byte[bytes];
      for (int i = 0; i < nodes.size(); i++) {
        Exchange exchange = exchanges.get(nodes.get(i));
        if (readers.get(i)) {
          exchange.add(0, reach.fed().stream().mapToObj(shard -> parcel(shard, rows)).toList());
        }
        exchange.finish(0);
        check(nodes.get(i));
      }
      deliverAll();
      assertThat(complete).hasSameSizeAs(nodes);
    }

    private void deliverAll() {
      while (!due.isEmpty()) {
        Collections.swap(due, random.nextInt(due.size()), due.size() - 1);
        due.removeLast().run();
      }
    }

    private List<Dataflow.Parcel> parcels(NodeId sender) {
      int[] fed = reach.fed().stream().toArray();
      return random
          .ints(reach.working().get(nodes.indexOf(sender)) ? random.nextInt(4) : 0, 0, fed.length)
          .map(i -> fed[i])
          .mapToObj(shard -> parcel(shard, random.nextDouble() < large ? LARGE : new byte[1]))
          .toList();
    }

    private Dataflow.Parcel parcel(int shard, byte[] rows) {
      bytesByShard.merge(shard, rows.length, Integer::sum);
      return new Dataflow.Parcel(1, shard, rows);
    }

    /** A member forgets an epoch once it is complete, so nothing may come after that. */
    private void deliver(NodeId from, NodeId to, DataMessage.Rows message) {
      assertThat(complete.contains(to)).isFalse();
      hops.add(message.leg().hop());
      barriers += Integer.signum(message.total());
      peers.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
      peers.computeIfAbsent(to, _ -> new HashSet<>()).add(from);
      message
          .parcels()
          .forEach((_, _, rows) -> bytesSent.merge(from, (long) rows.length, Long::sum));
      exchanges.get(to).receive(from, message);
      check(to);
    }

    private void check(NodeId to) {
      Exchange exchange = exchanges.get(to);
      if (exchange.isComplete(0) && !complete.contains(to)) {
        complete.add(to);
        int shard = nodes.indexOf(to);
        Map<Integer, List<byte[]>> input = exchange.take(1);
        assertThat(input.keySet()).isSubsetOf(shard);
        assertThat(
                input.getOrDefault(shard, List.of()).stream().mapToInt(rows -> rows.length).sum())
            .isEqualTo(bytesByShard.getOrDefault(shard, 0));
      }
    }

    private final class Wire implements Network {
      private final NodeId self;

      Wire(NodeId self) {
        this.self = self;
      }

      @Override
      public NodeId self() {
        return self;
      }

      @Override
      public void send(NodeId to, Channel channel, Object message) {
        if (messages++ != lost) {
          due.add(() -> deliver(self, to, (DataMessage.Rows) message));
        }
      }

      @Override
      public void introduce(NodeId node, String address) {}

      @Override
      public boolean isUnreachable(NodeId node, Channel channel) {
        return false;
      }

      @Override
      public <M> void listen(
          Channel channel, Class<M> type, Executor executor, BiConsumer<NodeId, M> receiver) {}
    }
  }
}
