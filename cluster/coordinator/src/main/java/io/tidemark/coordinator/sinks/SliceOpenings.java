package io.tidemark.coordinator.sinks;

import io.tidemark.protocol.ToCoordinator.SliceStatus;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Lets a slice's writer send once an epoch has committed that was proposed after it had opened. Its
 * sink then still existed, so any sink that takes its place will find the writer and fence it. An
 * order alone proves nothing, since the worker, or the leader too, may have been frozen since.
 */
final class SliceOpenings {
  private final Map<RelationId, Map<Integer, Seen>> seen = new HashMap<>();

  private record Seen(long number, long epoch) {}

  /** Takes the latest report of a slice, as an epoch that has its sink is proposed. */
  void proposing(long epoch, SliceStatus status) {
    if (status.opening() != null) {
      seen.computeIfAbsent(status.sink(), _ -> new HashMap<>())
          .merge(
              status.slice(),
              new Seen(status.opening().number(), epoch),
              (earlier, later) -> earlier.number == later.number ? earlier : later);
    }
  }

  /** Returns the numbers of a sink's openings that may send, by slice. */
  SortedMap<Integer, Long> confirmed(RelationId sink, long servedEpoch) {
    SortedMap<Integer, Long> numbers = new TreeMap<>();
    seen.getOrDefault(sink, Map.of())
        .forEach((slice, opening) -> {
          if (opening.epoch <= servedEpoch) {
            numbers.put(slice, opening.number);
          }
        });
    return numbers;
  }

  void retain(Set<RelationId> sinks) {
    seen.keySet().retainAll(sinks);
  }
}
