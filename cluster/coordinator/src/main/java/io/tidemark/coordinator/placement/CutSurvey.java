package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds both sides of a cut in a cluster with groups. Only relays complain there, and others would
 * take their places. So the two ends of one broken link each call all workers.
 */
public final class CutSurvey {
  private final Network network;
  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final Map<NodeId, List<NodeId>> unreached = new HashMap<>();
  private List<NodeId> ends = List.of();

  /** This also names the survey. */
  private long askedNanos;

  /** Two sets of workers that cannot talk to each other. */
  public record Sides(List<NodeId> smaller, List<NodeId> larger) {}

  public CutSurvey(Network network, Clock clock, WorkerHeartbeats workers) {
    this.network = network;
    this.clock = clock;
    this.workers = workers;
  }

  /** Looks at the first link that an overdue commit waits for, unless a survey is under way. */
  public void consider(StallDetector.Holdup holdup, Timings timings) {
    long silenceNanos = timings.silence().toNanos();
    if (holdup.overdueNanos() < timings.longestEpoch().toNanos()
        || (!ends.isEmpty() && clock.nanos() - askedNanos < 2 * silenceNanos)
        || holdup.stragglers().values().stream().anyMatch(wait -> wait.nodes().isEmpty())) {
      return;
    }
    holdup.stragglers().entrySet().stream()
        .min(Comparator.comparingInt(each -> each.getValue().step()))
        .ifPresent(first -> {
          ends = List.of(first.getKey(), first.getValue().nodes().getFirst());
          askedNanos = clock.nanos();
          unreached.clear();
          List<NodeId> all = workers.up().stream().sorted().toList();
          network.sendToAll(
              ends, Channel.WORKER, new ToWorker.RollCall(askedNanos, all, timings.silence()));
        });
  }

  /** Returns the cut once both ends have confirmed it. The same cut always has the same sides. */
  public Optional<Sides> accept(NodeId end, ToCoordinator.Unreached answer) {
    if (answer.id() != askedNanos
        || !ends.contains(end)
        || ends.stream().noneMatch(answer.workers()::contains)) {
      return Optional.empty();
    }
    unreached.put(end, answer.workers());
    if (unreached.size() < 2) {
      return Optional.empty();
    }
    List<List<NodeId>> sides =
        unreached.values().stream()
            .sorted(Comparator.<List<NodeId>>comparingInt(List::size).thenComparing(List::getFirst))
            .toList();
    return Optional.of(new Sides(sides.getFirst(), sides.getLast()))
        .filter(cut -> 2 * cut.smaller.size() <= workers.up().size());
  }
}
