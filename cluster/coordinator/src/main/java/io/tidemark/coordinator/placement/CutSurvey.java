package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds both sides of a cut, and watches it until it heals. Complaints show only the links in use,
 * and others would take their places. So the two ends of one broken link each call all workers.
 * Among many, they first call only each other: to connect to all can silence an end that is merely
 * slow, which would then pass for cut off.
 */
public final class CutSurvey {
  /** So many handshakes do not hold a worker up. */
  private static final int FEW_WORKERS = 16;

  private final Network network;
  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final Map<NodeId, List<NodeId>> unreached = new HashMap<>();
  private List<NodeId> ends = List.of();

  /** This also names the survey. */
  private long askedNanos;

  private Duration patience = Duration.ZERO;
  private boolean callsAll;
  private int surveys;
  private boolean urgent;
  private @Nullable Sides standing;

  /** Whether the last survey has yet to find the standing cut again. */
  private boolean doubtsStanding;

  /** Two sets of workers that cannot talk to each other. */
  public record Sides(List<NodeId> smaller, List<NodeId> larger) {}

  public CutSurvey(Network network, Clock clock, WorkerHeartbeats workers) {
    this.network = network;
    this.clock = clock;
    this.workers = workers;
  }

  /** Looks in turn at the standing cut and at the links that an overdue commit waits for. */
  public void consider(StallDetector.Holdup holdup, Timings timings) {
    if (!ends.isEmpty() && clock.nanos() - askedNanos < 2 * timings.silence().toNanos()) {
      return;
    }
    List<NodeId> across = standing == null || doubtsStanding ? List.of() : endsOf(standing);
    standing = across.size() == 2 ? standing : null;
    List<List<NodeId>> links = new ArrayList<>();
    urgent = holdup.overdueNanos() >= timings.longestEpoch().toNanos();
    if (urgent) {
      firstAwaited(holdup).ifPresent(links::add);
    }
    if (standing != null) {
      links.add(across);
    }
    ends = links.isEmpty() ? List.of() : links.get(surveys++ % links.size());
    doubtsStanding = standing != null && ends.equals(across);
    if (!ends.isEmpty()) {
      patience = timings.silence();
      ask(doubtsStanding || workers.up().size() <= FEW_WORKERS);
    }
  }

  private void ask(boolean all) {
    callsAll = all;
    askedNanos = clock.nanos();
    unreached.clear();
    List<NodeId> called = all ? workers.up().stream().sorted().toList() : ends;
    network.sendToAll(ends, Channel.WORKER, new ToWorker.RollCall(askedNanos, called, patience));
  }

  private List<NodeId> endsOf(Sides cut) {
    return Stream.of(cut.smaller, cut.larger)
        .flatMap(side -> side.stream().filter(workers::isUp).limit(1))
        .distinct()
        .toList();
  }

  /** Any link of the first step that waits may be the broken one, so they take turns. */
  private Optional<List<NodeId>> firstAwaited(StallDetector.Holdup holdup) {
    SortedMap<Integer, List<List<NodeId>>> byStep = new TreeMap<>();
    holdup
        .stragglers()
        .forEach((node, wait) -> {
          for (NodeId awaited : wait.nodes()) {
            byStep.computeIfAbsent(wait.step(), _ -> new ArrayList<>()).add(List.of(node, awaited));
          }
        });
    return byStep.values().stream().findFirst().map(links -> links.get(surveys / 2 % links.size()));
  }

  /** Returns whether a commit was overdue when the last survey began. */
  public boolean isUrgent() {
    return urgent;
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
    if (!callsAll) {
      ask(true);
      return Optional.empty();
    }
    List<List<NodeId>> sides =
        unreached.values().stream()
            .sorted(Comparator.<List<NodeId>>comparingInt(List::size).thenComparing(List::getFirst))
            .toList();
    if (2 * sides.getFirst().size() > workers.up().size()) {
      return Optional.empty();
    }
    standing = new Sides(sides.getFirst(), sides.getLast());
    doubtsStanding = false;
    return Optional.of(standing);
  }
}
