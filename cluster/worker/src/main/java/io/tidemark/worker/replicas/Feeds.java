package io.tidemark.worker.replicas;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Delta;
import io.tidemark.types.NodeId;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Passes a worker's deltas on to the serving nodes that ask for them. Only a window of bytes is
 * ever on its way to one, and what does not fit is dropped. So nothing waits or piles up for a node
 * that is slow or gone. It belongs to the control loop.
 */
public final class Feeds {
  private static final int WINDOWS_PER_POOL = 16;

  private final Network network;
  private final Clock clock;
  private final long windowBytes;
  private final SortedMap<NodeId, Feed> feeds = new TreeMap<>();

  private static final class Feed {
    BitSet shards = new BitSet();
    long sent;
    long received;
    long askedNanos;

    Feed(long position) {
      sent = position;
      received = position;
    }
  }

  public Feeds(Platform platform) {
    network = platform.network();
    clock = platform.clock();
    windowBytes = platform.memory().messages().limitBytes() / WINDOWS_PER_POOL;
  }

  public void receive(NodeId node, FeedMessage message) {
    if (message instanceof FeedMessage.Subscribe(BitSet shards, long position)) {
      Feed feed = feeds.computeIfAbsent(node, _ -> new Feed(position));
      feed.shards = shards;
      feed.askedNanos = clock.nanos();
      feed.received = Math.clamp(position, feed.received, feed.sent);
      // The answer also reopens a window whose last messages were lost.
      network.send(node, Channel.FEED, new FeedMessage.Forwarded(List.of(), feed.sent, false));
    }
  }

  public void forward(List<Delta> deltas) {
    feeds
        .values()
        .removeIf(feed -> clock.nanos() - feed.askedNanos > ReplicaLimits.TRANSFER_PATIENCE_NANOS);
    feeds.forEach((node, feed) -> {
      List<Delta> wanted = deltas.stream().filter(delta -> feed.shards.get(delta.shard())).toList();
      if (!wanted.isEmpty() && feed.sent - feed.received < windowBytes) {
        feed.sent += wanted.stream().mapToLong(EarlyDeltas::heapBytes).sum();
        network.send(
            node,
            Channel.FEED,
            new FeedMessage.Forwarded(
                wanted, feed.sent, feed.sent - feed.received > windowBytes / 4));
      }
    });
  }
}
