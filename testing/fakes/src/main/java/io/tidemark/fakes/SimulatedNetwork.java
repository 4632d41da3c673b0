package io.tidemark.fakes;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.message.MessageCodec;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Carries messages between simulated nodes, through {@link MessageCodec}. At first it loses
 * nothing, takes up to a millisecond, and keeps the order of each channel between two nodes.
 */
public final class SimulatedNetwork {
  /** A message on its way. */
  public record Envelope(NodeId from, NodeId to, Channel channel, Object message) {}

  /**
   * What is wrong with a link. As with TCP, what is lost comes again after 0.2 s or more, and holds
   * up what follows it.
   *
   * @param bytesPerSecond for each direction
   */
  public record Impairment(Duration delay, double loss, ToLongFunction<Channel> bytesPerSecond) {}

  private record Link(NodeId from, NodeId to) {}

  private record Sent(byte[] bytes, Duration delay) {}

  private record Connection(Link link, Channel channel) {}

  private static final Impairment SOUND = new Impairment(Duration.ZERO, 0, _ -> Long.MAX_VALUE);

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<NodeId, SimulatedNode> nodes;
  private final Set<Link> cuts = new HashSet<>();
  private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
  private final Map<Link, Impairment> impairments = new HashMap<>();
  private final Map<Connection, Queue<Sent>> narrowed = new HashMap<>();
  private final Set<NodeId> busy = new HashSet<>();
  private Predicate<Envelope> dropped = envelope -> false;
  private Function<Envelope, Duration> extraDelay = envelope -> Duration.ZERO;
  private long minDelayNanos = 50_000;
  private long maxDelayNanos = 1_000_000;
  private boolean isShortOfCpu;
  private double lossRate;
  private double lateRate;
  private long maxLateNanos;
  private boolean requiresIntroductions;

  SimulatedNetwork(Scheduler scheduler, RandomGenerator random, Map<NodeId, SimulatedNode> nodes) {
    this.scheduler = scheduler;
    this.random = random;
    this.nodes = nodes;
  }

  public void setDelay(Duration min, Duration max) {
    minDelayNanos = min.toNanos();
    maxDelayNanos = max.toNanos();
  }

  /** Adds to each message's delay, as a far or slow link does. Replaces the last call. */
  public void delay(Function<Envelope, Duration> extra) {
    extraDelay = extra;
  }

  /** Impairs the link between two nodes, both ways. */
  public void impair(NodeId one, NodeId other, Impairment impairment) {
    impairments.put(new Link(one, other), impairment);
    impairments.put(new Link(other, one), impairment);
  }

  public void repair(NodeId one, NodeId other) {
    impairments.remove(new Link(one, other));
    impairments.remove(new Link(other, one));
  }

  /** Loses this fraction of the messages. */
  public void setLoss(double rate) {
    lossRate = rate;
  }

  /** Holds this fraction of the messages back for up to {@code maxLate}, while others pass them. */
  public void setReordering(double rate, Duration maxLate) {
    lateRate = rate;
    maxLateNanos = maxLate.toNanos();
  }

  /** Shows the filter each message as it is sent, and loses those it accepts. Replaces the last. */
  public void dropIf(Predicate<Envelope> filter) {
    dropped = filter;
  }

  /** Loses what one node sends to another, messages under way included, but not the reverse. */
  public void cut(NodeId from, NodeId to) {
    cuts.add(new Link(from, to));
  }

  /** Cuts these nodes off from all others, both ways. */
  public void isolate(Collection<NodeId> side) {
    for (NodeId inside : side) {
      for (NodeId outside : nodes.keySet()) {
        if (!side.contains(outside)) {
          cut(inside, outside);
          cut(outside, inside);
        }
      }
    }
  }

  /** Has a node tell all who ask that it is only busy, even while it is paused. */
  public void showAsBusy(NodeId node) {
    busy.add(node);
  }

  /** Has all nodes find that they wait long for a CPU. */
  public void showShortageOfCpu() {
    isShortOfCpu = true;
  }

  boolean isShortOfCpu() {
    return isShortOfCpu;
  }

  boolean isBusy(NodeId node) {
    return busy.contains(node);
  }

  boolean refusesConnections(NodeId node) {
    return nodes.containsKey(node) && !requireNonNull(nodes.get(node)).isRunning();
  }

  /** Ends all cuts, loss, reordering and filtering. */
  public void heal() {
    cuts.clear();
    dropped = envelope -> false;
    lossRate = 0;
    lateRate = 0;
  }

  /**
   * Lets a process reach only nodes that it was introduced to or heard from, as a real one does.
   */
  public void requireIntroductions() {
    requiresIntroductions = true;
  }

  boolean requiresIntroductions() {
    return requiresIntroductions;
  }

  void carry(Envelope envelope) {
    var link = new Link(envelope.from, envelope.to);
    Channel channel = envelope.channel;
    byte[] bytes = MessageCodec.encode(envelope.message);
    if (dropped.test(envelope) || cuts.contains(link) || random.nextDouble() < lossRate) {
      return;
    }
    var connection = new Connection(link, channel);
    var sent = new Sent(bytes, extraDelay.apply(envelope));
    if (!impairments.containsKey(link) && !narrowed.containsKey(connection)) {
      send(connection, sent);
      return;
    }
    Queue<Sent> queue = narrowed.computeIfAbsent(connection, _ -> new ArrayDeque<>());
    queue.add(sent);
    if (queue.size() == 1) {
      sendInTurn(connection, queue);
    }
  }

  /** Takes one message at a time, so that a repair also speeds up those that wait. */
  private void sendInTurn(Connection connection, Queue<Sent> queue) {
    Impairment impairment = impairments.getOrDefault(connection.link, SOUND);
    Sent next = queue.element();
    long heldMillis = 0;
    while (heldMillis < 3000 && random.nextDouble() < impairment.loss) {
      heldMillis = 2 * heldMillis + 200;
    }
    Duration delay = next.delay.plus(impairment.delay).plusMillis(heldMillis);
    scheduler.after(
        next.bytes.length
            * 1_000_000_000L
            / impairment.bytesPerSecond.applyAsLong(connection.channel),
        () -> {
          send(connection, new Sent(queue.remove().bytes, delay));
          if (queue.isEmpty()) {
            narrowed.remove(connection);
          } else {
            sendInTurn(connection, queue);
          }
        });
  }

  private void send(Connection connection, Sent sent) {
    scheduler.after(
        nextDelayNanos(connection, sent.delay),
        () -> arrive(connection.link, connection.channel, sent.bytes));
  }

  private long nextDelayNanos(Connection connection, Duration extra) {
    long delay = extra.toNanos() + random.nextLong(minDelayNanos, maxDelayNanos + 1);
    if (random.nextDouble() < lateRate) {
      return delay + random.nextLong(maxLateNanos + 1);
    }
    long now = scheduler.nowNanos();
    return lastArrivalNanos.merge(connection, now + delay, Math::max) - now;
  }

  private void arrive(Link link, Channel channel, byte[] bytes) {
    SimulatedNode node = nodes.get(link.to);
    SimulatedProcess process = node == null ? null : node.process();
    if (process != null && !cuts.contains(link)) {
      process.network().receive(link.from, channel, bytes);
    }
  }
}
