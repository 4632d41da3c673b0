package io.tidemark.coordinator.sources;

import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.EpochResult.Reading;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The members that could not reach a source's log in an epoch although others may. If nobody can,
 * the log itself is down, and moving its partitions would only leave them unevenly dealt.
 *
 * @param members by source
 * @param advancing by source, the members that have read new events
 */
public record CutOffWorkers(
    SortedMap<RelationId, List<NodeId>> members, SortedMap<RelationId, List<NodeId>> advancing) {
  /** The results are in the order of the members. */
  public static CutOffWorkers in(
      List<Member> members, List<EpochResult> results, CommittedEpoch before, SourceWatch watch) {
    SortedMap<RelationId, List<NodeId>> cutOff = new TreeMap<>();
    SortedMap<RelationId, List<NodeId>> advancing = new TreeMap<>();
    SortedMap<RelationId, Integer> trying = new TreeMap<>();
    for (int i = 0; i < members.size(); i++) {
      for (Reading reading : results.get(i).readings()) {
        trying.merge(reading.source(), reading.view() == null ? 1 : 0, Integer::sum);
        if (reading.cutOff() || advances(reading, before)) {
          (reading.cutOff() ? cutOff : advancing)
              .computeIfAbsent(reading.source(), _ -> new ArrayList<>())
              .add(members.get(i).node());
        }
      }
    }
    cutOff
        .keySet()
        .removeIf(source ->
            !advancing.containsKey(source)
                && trying.getOrDefault(source, 0) == members.size()
                && watch.isSilent(source));
    return new CutOffWorkers(cutOff, advancing);
  }

  public boolean include(NodeId node) {
    return members.values().stream().anyMatch(nodes -> nodes.contains(node));
  }

  private static boolean advances(Reading reading, CommittedEpoch before) {
    SourceProgress progress = before.sources().get(reading.source());
    return progress != null
        && reading.view() == null
        && reading.offsets().entrySet().stream()
            .anyMatch(at ->
                at.getKey() < progress.offsets().length
                    && at.getValue() > progress.offsets()[at.getKey()]);
  }
}
