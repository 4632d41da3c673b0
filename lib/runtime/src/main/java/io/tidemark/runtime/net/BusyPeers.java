package io.tidemark.runtime.net;

import io.netty.channel.EventLoop;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Tells a peer that is busy from one that has failed. The question goes to a thread that does no
 * role's work, which answers only while the reader in question is {@linkplain ReaderWatch busy}.
 * Nothing is sent while nobody is in doubt.
 */
final class BusyPeers {
  private static final long ASK_EVERY_NANOS = Duration.ofMillis(200).toNanos();

  /** It also covers the time that the peer needs to send what it owes. */
  private static final long ANSWER_HOLDS_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long WATCH_MILLIS = 50;

  private final Network network;
  private final Sockets sockets;
  private final Map<Reader, Long> askedNanos = new ConcurrentHashMap<>();
  private final Map<Reader, Long> answeredNanos = new ConcurrentHashMap<>();
  private final Map<EventLoop, Executor> queues = new ConcurrentHashMap<>();

  /** It belongs to the thread that answers. */
  private final Map<EventLoop, ReaderWatch> watches = new HashMap<>();

  private record Reader(NodeId node, Channel channel) {}

  /** Asks whether a channel's reader is busy, or answers that it is. */
  private record Ping(Channel channel, boolean isAnswer) {}

  BusyPeers(Network network, Sockets sockets) {
    this.network = network;
    this.sockets = sockets;
    network.listen(Channel.PING, Ping.class, Runnable::run, this::receive);
  }

  /** Notes that a reader's messages and timers wait in a queue of their own. */
  void watchQueue(EventLoop reader, Executor queue) {
    queues.put(reader, queue);
  }

  /** See {@link Network#isBusy}. Safe from any thread. */
  boolean isBusy(NodeId node, Channel channel) {
    Reader reader = new Reader(node, channel);
    long now = System.nanoTime();
    Long asked = askedNanos.get(reader);
    if (channel != Channel.PING && (asked == null || now - asked >= ASK_EVERY_NANOS)) {
      askedNanos.put(reader, now);
      ask(node, channel);
    }
    Long answered = answeredNanos.get(reader);
    return answered != null && now - answered < ANSWER_HOLDS_NANOS;
  }

  void ask(NodeId node, Channel channel) {
    network.send(node, Channel.PING, new Ping(channel, false));
  }

  private void receive(NodeId from, Ping ping) {
    if (ping.isAnswer) {
      answeredNanos.put(new Reader(from, ping.channel), System.nanoTime());
      return;
    }
    EventLoop loop = sockets.readerOf(Channel.PING);
    if (!loop.isShuttingDown()) {
      loop.execute(() -> answer(from, ping.channel, loop));
    }
  }

  private ReaderWatch newWatch(EventLoop reader) {
    return new ReaderWatch(reader, task -> queues.getOrDefault(reader, reader).execute(task));
  }

  private void answer(NodeId asker, Channel channel, EventLoop loop) {
    ReaderWatch watch = watches.computeIfAbsent(sockets.readerOf(channel), this::newWatch);
    watch.begin();
    Runnable check =
        () -> {
          if (watch.isBusy()) {
            network.send(asker, Channel.PING, new Ping(channel, true));
          }
        };
    var _ = loop.schedule(check, WATCH_MILLIS, TimeUnit.MILLISECONDS);
  }
}
