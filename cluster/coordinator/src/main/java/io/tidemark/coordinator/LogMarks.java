package io.tidemark.coordinator;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.runtime.codec.Codec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the random numbers in a log, which no other cluster's log has. They tell the clusters of
 * release 0.1.0 apart. A later cluster's folders name it, and cannot even connect to another's.
 */
final class LogMarks {
  private LogMarks() {}

  static Set<Long> of(Placement placement) {
    Set<Long> marks = new HashSet<>(placement.lineage().ids().values());
    placement.members().forEach(member -> marks.add(member.incarnation()));
    return marks;
  }

  /** Returns those of all of a log's placements, without replaying its other records. */
  static Set<Long> of(byte[] snapshot, List<byte[]> records) {
    Placement placement =
        snapshot.length == 0 ? Placement.NONE : ClusterState.restore(snapshot).placement();
    Set<Long> marks = of(placement);
    for (byte[] record : records) {
      if (Codec.decodeStored(record, CommitLogRecord.class, "the coordinators' log")
          instanceof CommitLogRecord.Place place) {
        placement = PlacementChange.apply(placement, List.of(place.change()));
        marks.addAll(of(placement));
      }
    }
    return marks;
  }
}
