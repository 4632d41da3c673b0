package io.tidemark.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator.Holding;
import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.protocol.ToCoordinator.Work;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a coordinator last heard from each worker. None of it is durable. */
public final class Workers {
  /** A node that has been silent for this long is treated as failed. */
  public static final Duration SILENCE = Duration.ofSeconds(1);

  /**
   * One that has missed a few heartbeats and takes no connections has died, and is not waited for.
   */
  private static final long QUIET_NANOS = Duration.ofMillis(150).toNanos();

  /** The limit for a node that was given up on lately, and turned out to be only late. */
  private static final long LENIENT_SILENCE_NANOS = Duration.ofMillis(2500).toNanos();

  private static final long LENIENT_FOR_NANOS = Duration.ofSeconds(20).toNanos();

  /** After a longer silence than this, giving up on the node was right. */
  private static final long FALSE_ALARM_NANOS = Duration.ofSeconds(4).toNanos();

  private final Clock clock;
  private final Network network;
  private final SortedMap<NodeId, Heard> heard = new TreeMap<>();

  private record Heard(WorkerStatus status, long atNanos, long lenientUntilNanos) {
    long silenceLimitNanos() {
      return atNanos - lenientUntilNanos < 0 ? LENIENT_SILENCE_NANOS : SILENCE.toNanos();
    }
  }

  public Workers(Clock clock, Network network) {
    this.clock = clock;
    this.network = network;
  }

  /** Takes a status unless a later one overtook it. */
  public void accept(NodeId node, WorkerStatus status) {
    Heard last = heard.get(node);
    long now = clock.nanos();
    if (last == null || last.status.incarnation() != status.incarnation()) {
      heard.put(node, new Heard(status, now, now));
    } else if (last.status.sequence() < status.sequence()) {
      long silentNanos = now - last.atNanos;
      boolean wasOnlyLate = silentNanos >= SILENCE.toNanos() && silentNanos < FALSE_ALARM_NANOS;
      heard.put(
          node,
          new Heard(status, now, wasOnlyLate ? now + LENIENT_FOR_NANOS : last.lenientUntilNanos));
    }
  }

  /** Does not count a stretch in which this coordinator stood still against anyone. */
  public void excuse(long nanos) {
    heard.replaceAll((_, last) ->
        new Heard(
            last.status, Math.min(clock.nanos(), last.atNanos + nanos), last.lenientUntilNanos));
  }

  public Set<NodeId> known() {
    return heard.keySet();
  }

  public WorkerStatus status(NodeId node) {
    return requireNonNull(heard.get(node)).status;
  }

  public boolean isHeard(NodeId node) {
    Heard last = heard.get(node);
    if (last == null) {
      return false;
    }
    long silentNanos = clock.nanos() - last.atNanos;
    return silentNanos < QUIET_NANOS
        || (silentNanos < last.silenceLimitNanos() && !network.isUnreachable(node, Channel.WORKER));
  }

  /** Returns the nodes whose heartbeat is late. A message to one shows whether it still listens. */
  public List<NodeId> late() {
    return up().stream()
        .filter(node -> clock.nanos() - requireNonNull(heard.get(node)).atNanos > QUIET_NANOS / 2)
        .toList();
  }

  public boolean isUp(NodeId node) {
    return isHeard(node) && status(node).fault() == null;
  }

  /** Returns the worst of each figure over the workers that are up. */
  public Strain worstStrain() {
    return up().stream()
        .map(node -> status(node).strain())
        .reduce(
            new Strain(0, 0, 1),
            (a, b) ->
                new Strain(
                    Math.max(a.busy(), b.busy()),
                    Math.max(a.memoryPressure(), b.memoryPressure()),
                    Math.min(a.freeDiskShare(), b.freeDiskShare())));
  }

  public List<NodeId> up() {
    return heard.keySet().stream().filter(this::isUp).toList();
  }

  /** Returns the node's progress in a generation, or null if it has not entered that generation. */
  public @Nullable Work work(NodeId node, long generation) {
    Heard last = heard.get(node);
    return last == null || last.status.work().generation() != generation
        ? null
        : last.status.work();
  }

  /** Returns the shards that the node has shown to hold on disk through an epoch. */
  public BitSet holding(NodeId node, Placement placement, long epoch) {
    BitSet shards = new BitSet();
    if (heard.containsKey(node)) {
      for (Holding holding : status(node).durable()) {
        if (placement.survivingEpoch(holding.head()) >= epoch) {
          shards.or(holding.shards());
        }
      }
    }
    return shards;
  }

  /** Returns {@link #holding} as a function that looks each node up once. */
  public Function<NodeId, BitSet> holdings(Placement placement, long epoch) {
    Map<NodeId, BitSet> found = new HashMap<>();
    return node -> found.computeIfAbsent(node, _ -> holding(node, placement, epoch));
  }
}
