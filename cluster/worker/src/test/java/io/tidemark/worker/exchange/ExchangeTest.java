package io.tidemark.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.Assignment;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Redundancy;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Grids of random sizes with empty seats, whose messages arrive in random order. */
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

  private static final class Members {
    final List<NodeId> nodes;
    final List<NodeId> complete = new ArrayList<>();
    int messages;
    private final Random random;
    private final Map<NodeId, Exchange> exchanges = new HashMap<>();
    private final Map<Integer, Integer> parcelsByShard = new HashMap<>();
    private final List<Runnable> due = new ArrayList<>();
    private int lost;

    Members(int seed) {
      random = new Random(seed);
      List<NodeId> seated =
          IntStream.range(0, random.nextInt(2, 200)).mapToObj(i -> new NodeId("n" + i)).toList();
      double absent = random.nextDouble() * random.nextDouble();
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
              WorkerGroups.DIRECT.next(
                  seated, seated.size() < 30 && random.nextBoolean() ? 30 : 1));
      for (NodeId node : nodes) {
        exchanges.put(
            node,
            new Exchange(
                new Wire(node), Routes.of(Assignment.of(placement), node), new Stamp(1, 1)));
      }
    }

    void run(int lostMessage) {
      lost = lostMessage;
      for (NodeId node : nodes) {
        Exchange exchange = exchanges.get(node);
        List<Dataflow.Parcel> early = parcels();
        List<Dataflow.Parcel> late = parcels();
        due.add(() -> {
          exchange.add(0, early);
          exchange.flush(0);
          exchange.add(0, late);
          exchange.finish(0);
        });
      }
      while (!due.isEmpty()) {
        Collections.swap(due, random.nextInt(due.size()), due.size() - 1);
        due.removeLast().run();
      }
    }

    private List<Dataflow.Parcel> parcels() {
      return random
          .ints(random.nextInt(4), 0, nodes.size())
          .peek(shard -> parcelsByShard.merge(shard, 1, Integer::sum))
          .mapToObj(shard -> new Dataflow.Parcel(1, shard, new byte[1]))
          .toList();
    }

    /** A member forgets an epoch once it is complete, so nothing may come after that. */
    private void deliver(NodeId from, NodeId to, DataMessage.Exchanged message) {
      assertThat(complete).doesNotContain(to);
      Exchange exchange = exchanges.get(to);
      exchange.receive(from, message);
      if (exchange.isComplete(0)) {
        complete.add(to);
        int shard = nodes.indexOf(to);
        Map<Integer, List<byte[]>> input = exchange.take(1);
        assertThat(input.keySet()).isSubsetOf(shard);
        assertThat(input.getOrDefault(shard, List.of()))
            .hasSize(parcelsByShard.getOrDefault(shard, 0));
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
          due.add(() -> deliver(self, to, (DataMessage.Exchanged) message));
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
