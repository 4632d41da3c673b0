package io.tidemark.coordinator;

import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a view has failed too often. Each failure rolls all views back, so the second within
 * a minute suspends it. An upsert source is stopped instead.
 */
final class ViewFailures {
  private static final Logger LOG = LoggerFactory.getLogger(ViewFailures.class);
  private static final long REMEMBERED_NANOS = Duration.ofMinutes(1).toNanos();

  private final Clock clock;
  private final Map<RelationId, Failure> latest = new HashMap<>();

  private record Failure(long generation, long nanos) {}

  ViewFailures(Clock clock) {
    this.clock = clock;
  }

  /** Notes a failure, and returns the record that sets its view aside if that is due. */
  Optional<CommitLogRecord> judge(ToCoordinator.ViewFailed report, Catalog catalog) {
    long now = clock.nanos();
    latest.values().removeIf(failure -> now - failure.nanos > REMEMBERED_NANOS);
    Failure before = latest.put(report.view(), new Failure(report.generation(), now));
    Relation relation = catalog.find(report.view()).orElse(null);
    if (before == null
        || before.generation == report.generation()
        || relation == null
        || relation.id().value() < Catalog.FIRST_USER_ID) {
      return Optional.empty();
    }
    LOG.error("Setting {} aside, because it keeps failing: {}", relation.name(), report.reason());
    return Optional.of(
        relation instanceof Relation.Source
            ? new CommitLogRecord.StopSource(relation.id(), report.reason())
            : new CommitLogRecord.SuspendView(relation.id(), report.reason(), report.operator()));
  }
}
