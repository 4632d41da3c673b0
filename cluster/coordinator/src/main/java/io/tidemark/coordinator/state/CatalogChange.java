package io.tidemark.coordinator.state;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.SortedMap;

/**
 * What a leader has made of DDL, or of an event in a build's life. Applying it decides nothing, so
 * coordinators of different releases arrive at the same state.
 *
 * @param fromVersion the catalog that it was worked out on. It is ignored on any other.
 * @param catalogs the new catalogs, each as its difference from the one before
 * @param withheldUntil if not 0, no further epoch is served until one has this catalog or a later
 *     one
 * @param begunBuilds the request that has asked for each
 * @param restartedSources those that are no longer stopped, or no longer exist
 * @param owedSlots those of the sources that it drops or moves
 */
public record CatalogChange(
    long fromVersion,
    List<CatalogDelta> catalogs,
    long withheldUntil,
    SortedMap<RelationId, CommitLogRecord.Submitted> begunBuilds,
    List<RelationId> endedBuilds,
    List<RelationId> restartedSources,
    List<Answer> answers,
    List<AuditEvent> audited,
    List<OwedSlot> owedSlots) {
  /** The outcome of a gateway's request. */
  public record Answer(NodeId gateway, RequestId id, Outcome outcome) {}

  boolean isEmpty() {
    return catalogs.isEmpty()
        && begunBuilds.isEmpty()
        && endedBuilds.isEmpty()
        && restartedSources.isEmpty()
        && answers.isEmpty()
        && audited.isEmpty();
  }
}
