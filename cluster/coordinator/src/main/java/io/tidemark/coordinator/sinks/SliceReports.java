package io.tidemark.coordinator.sinks;

import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.protocol.ToCoordinator.SliceStatus;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the slices of each sink have last said. A sink goes by the id of its first version. */
final class SliceReports {
  private final Map<RelationId, SortedMap<Integer, SliceStatus>> statuses = new HashMap<>();
  private final Set<RelationId> claimed = new HashSet<>();
  private Map<RelationId, List<NodeId>> senders = Map.of();

  /** Returns the worker of each slice. */
  Map<RelationId, List<NodeId>> senders() {
    return senders;
  }

  void sendBy(Map<RelationId, List<NodeId>> next) {
    senders = next;
    statuses.keySet().retainAll(next.keySet());
    claimed.retainAll(next.keySet());
  }

  /** Returns the report that it replaces. One from a worker that has been deposed is ignored. */
  Optional<SliceStatus> accept(NodeId worker, SliceStatus status) {
    List<NodeId> nodes = senders.get(status.sink());
    if (nodes == null || !nodes.get(status.slice()).equals(worker)) {
      return Optional.empty();
    }
    var slices = statuses.computeIfAbsent(status.sink(), _ -> new TreeMap<>());
    SliceStatus before = slices.put(status.slice(), status);
    if (slices.size() == nodes.size()
        && slices.values().stream().allMatch(SliceStatus::hasClaimed)) {
      claimed.add(status.sink());
    }
    return Optional.ofNullable(before);
  }

  /** Returns whether no cluster that this one was copied from can write any slice. */
  boolean isClaimed(SinkProgress progress) {
    return progress.identity().earlierHistories().isEmpty() || claimed.contains(progress.origin());
  }

  long sentEpoch(SinkProgress progress) {
    return hasAll(progress)
        ? Math.max(
            progress.sentEpoch(),
            of(progress).mapToLong(SliceStatus::sentEpoch).min().orElseThrow())
        : progress.sentEpoch();
  }

  /** Returns whether each slice has reported to this leader. */
  boolean hasAll(SinkProgress progress) {
    List<NodeId> slices = senders.get(progress.origin());
    return slices != null && of(progress).count() >= slices.size();
  }

  long backlogBytes(SinkProgress progress) {
    return of(progress).mapToLong(SliceStatus::backlogBytes).sum();
  }

  /** Returns an error that may pass. */
  Optional<String> errorOf(SinkProgress progress) {
    return of(progress)
        .filter(status -> !status.stops())
        .flatMap(status -> Stream.ofNullable(status.error()))
        .findFirst();
  }

  /** Returns why a sink does not send what it has, if it does not. */
  Optional<String> whyStuck(Sink sink, SinkProgress progress) {
    if (progress.stop() != null) {
      return Optional.of("it has stopped");
    }
    return sink.isPaused() ? Optional.of("it is paused") : errorOf(progress);
  }

  Stream<SliceStatus> of(SinkProgress progress) {
    return statuses.getOrDefault(progress.origin(), Collections.emptySortedMap()).values().stream();
  }
}
