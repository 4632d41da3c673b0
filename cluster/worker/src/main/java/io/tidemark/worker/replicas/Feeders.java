package io.tidemark.worker.replicas;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Chooses the worker that passes each shard's deltas on to a serving node, and keeps asking it to.
 * That is a follower if one answers, since the leader has more to send. It belongs to the control
 * loop.
 */
public final class Feeders {
  private static final long RENEWAL_NANOS = Timings.RESTING_HEARTBEAT.toNanos();

  /** All queries wait behind a burst of renewals, so many workers that answer take turns. */
  private static final int RENEWED_AT_ONCE = 100;

  /** Each is still asked three times before its feed would lapse. */
  private static final int MOST_TURNS = 3;

  private final Network network;
  private final Clock clock;
  private final SortedMap<NodeId, Feeder> feeders = new TreeMap<>();
  private Placement placement = Placement.NONE;
  private long renewedNanos;
  private long renewals;

  private static final class Feeder {
    final BitSet chosen = new BitSet();

    /** Its shards before the last renewal. It goes on sending those, so a change leaves no gap. */
    BitSet former = new BitSet();

    BitSet asked = new BitSet();
    long position;
    int unansweredRenewals;

    BitSet wanted() {
      BitSet shards = (BitSet) chosen.clone();
      shards.or(former);
      return shards;
    }
  }

  public Feeders(Network network, Clock clock) {
    this.network = network;
    this.clock = clock;
    renewedNanos = clock.nanos();
  }

  public void place(Placement next) {
    placement = next;
    feeders.keySet().retainAll(next.addresses().keySet());
    subscribe(_ -> false);
  }

  /** Renews the requests if that is due. Without this they lapse. */
  public void tick() {
    if (clock.nanos() - renewedNanos >= RENEWAL_NANOS) {
      renewedNanos = clock.nanos();
      int turns = Math.clamp(feeders.size() / RENEWED_AT_ONCE, 1, MOST_TURNS);
      long turn = renewals++;
      for (Feeder feeder : feeders.values()) {
        feeder.former = (BitSet) feeder.chosen.clone();
        feeder.chosen.clear();
        if (turn++ % turns == 0 || feeder.unansweredRenewals > 0) {
          feeder.unansweredRenewals++;
        }
      }
      subscribe(feeder -> feeder.unansweredRenewals > 0);
    }
  }

  public void heard(NodeId worker, FeedMessage.Forwarded message) {
    Feeder feeder = feeders.get(worker);
    if (feeder != null) {
      feeder.position = message.position();
      feeder.unansweredRenewals = 0;
      if (message.wantsReceipt()) {
        ask(worker, feeder);
      }
    }
  }

  /** Workers without shards are asked too, which shows when a silent one is back. */
  private void subscribe(Predicate<Feeder> isDue) {
    for (int shard = 0; shard < placement.shards().size(); shard++) {
      feeders.computeIfAbsent(choose(shard), _ -> new Feeder()).chosen.set(shard);
    }
    feeders.forEach((worker, feeder) -> {
      if (isDue.test(feeder) || !feeder.wanted().equals(feeder.asked)) {
        ask(worker, feeder);
      }
    });
  }

  /** A replica that is no longer assigned will stop getting deltas before this node hears of it. */
  private NodeId choose(int shard) {
    ShardPlacement replicas = placement.shards().get(shard);
    List<NodeId> followers =
        replicas.inSync().stream()
            .filter(node -> !node.equals(replicas.leader()) && !isSilent(node))
            .filter(replicas.assigned()::contains)
            .sorted()
            .toList();
    return followers.isEmpty()
        ? replicas.leader()
        : followers.get(Math.floorMod(shard + network.self().name().hashCode(), followers.size()));
  }

  private boolean isSilent(NodeId worker) {
    Feeder feeder = feeders.get(worker);
    return feeder != null && feeder.unansweredRenewals > 1;
  }

  private void ask(NodeId worker, Feeder feeder) {
    feeder.asked = feeder.wanted();
    network.send(worker, Channel.FEED, new FeedMessage.Subscribe(feeder.asked, feeder.position));
  }
}
