package io.tidemark.protocol;

import io.tidemark.protocol.ToCoordinator.LinkDelay;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.HeldTime;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Pings the peers that a late epoch waits for. A ping queues behind the epoch's messages, and is
 * answered at once however much the peer's lanes have to do. So, once the time of those messages is
 * allowed for, it tells a slow link or a stopped machine from a hot key. A peer that was slow is
 * pinged until it no longer is. It belongs to its owner's loop.
 */
public final class LinkProbes {
  private static final int MOST_AWAITED = 2;

  private static final int SAMPLES = 4;

  /** Beyond so many, one sample from each tells what is usual, and more would add to the delay. */
  private static final int MANY_MEMBERS = 32;

  private static final int MOST_PEERS = 10;

  /** A peer that has not answered for so long is down or cut off, which others deal with. */
  private static final long GIVE_UP_NANOS = Duration.ofSeconds(10).toNanos();

  /** A longer round trip is not due to distance. */
  private static final long FARTHEST_NANOS = Duration.ofMillis(800).toNanos();

  private static final long DISTANCE_KEPT_NANOS = Duration.ofSeconds(10).toNanos();

  private final Network network;
  private final Clock clock;
  private final Channel channel;
  private final LongFunction<Object> ping;
  private final SortedMap<NodeId, Peer> peers = new TreeMap<>();

  private Duration allowance = Timings.DIRECT.roundTrip();

  private final class Peer {
    final HeldTime held = new HeldTime(clock);
    final HeldTime queued = new HeldTime(clock);
    long answeredNanos = clock.nanos();
    long awaitedNanos = answeredNanos;
    boolean isSample;

    /** The shortest round trip of late, and when it was measured. */
    long distanceNanos;

    long measuredNanos = answeredNanos - DISTANCE_KEPT_NANOS;

    long ask() {
      var _ = queued.begin(allowance.plusNanos(distanceNanos));
      return held.begin(allowance);
    }

    void answered(long dueNanos) {
      answeredNanos = clock.nanos();
      held.end(dueNanos);
      queued.end(dueNanos + distanceNanos);
      long tripNanos = answeredNanos - dueNanos + allowance.toNanos();
      if (tripNanos <= distanceNanos || answeredNanos - measuredNanos >= DISTANCE_KEPT_NANOS) {
        distanceNanos = tripNanos < FARTHEST_NANOS ? tripNanos : 0;
        measuredNanos = answeredNanos;
      }
    }
  }

  /** Takes the channel to measure, and what makes a ping of the number that its answer repeats. */
  public LinkProbes(Platform platform, Channel channel, LongFunction<Object> ping) {
    network = platform.network();
    clock = platform.clock();
    this.channel = channel;
    this.ping = ping;
  }

  /** Sends the next pings, given whom a late epoch waits for. */
  public void tick(List<NodeId> awaited, Placement placement) {
    long now = clock.nanos();
    peers
        .entrySet()
        .removeIf(entry -> {
          Peer peer = entry.getValue();
          return network.isUnreachable(entry.getKey(), channel)
              || now - peer.answeredNanos > GIVE_UP_NANOS
              || (now - peer.awaitedNanos > HeldTime.WINDOW_NANOS && peer.held.nanos() == 0);
        });
    if (!awaited.isEmpty()) {
      List<NodeId> members = placement.memberNodes();
      int own = members.indexOf(network.self());
      peers.values().forEach(peer -> peer.isSample = false);
      int samples = members.size() > MANY_MEMBERS ? 1 : Math.min(members.size(), SAMPLES);
      for (int i = 1; i <= samples; i++) {
        watch(members.get((own + i) % members.size()), true);
      }
    }
    awaited.stream().limit(MOST_AWAITED).forEach(node -> watch(node, false));
    allowance = placement.grid().timings().roundTrip();
    peers.forEach((node, peer) -> network.send(node, channel, ping.apply(peer.ask())));
  }

  public void answered(NodeId from, long dueNanos) {
    Peer peer = peers.get(from);
    if (peer != null) {
      peer.answered(dueNanos);
    }
  }

  /** Returns for how long each watched peer's answers have lately been overdue. */
  public SortedMap<NodeId, LinkDelay> delays() {
    SortedMap<NodeId, LinkDelay> held = new TreeMap<>();
    peers.forEach((node, peer) ->
        held.put(node, new LinkDelay(peer.held.nanos(), peer.queued.nanos(), peer.isSample)));
    return held;
  }

  private void watch(NodeId node, boolean isSample) {
    if (!node.equals(network.self())
        && (isSample || peers.size() < MOST_PEERS || peers.containsKey(node))) {
      Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
      peer.awaitedNanos = clock.nanos();
      peer.isSample |= isSample;
    }
  }
}
