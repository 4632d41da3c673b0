package io.tidemark.coordinator.sinks;

import io.tidemark.coordinator.placement.SinkBacklog;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.protocol.ToCoordinator.SliceStatus;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds what sinks store. A keyed sink <i>folds</i>: its further epochs join one span, whose size
 * that of its relation bounds, until all before has been sent. Only the backlog of a sink that
 * cannot send is ever deleted: an appending one's past its limit, and any that fills a disk.
 */
final class BacklogLimits {
  private static final Logger LOG = LoggerFactory.getLogger(BacklogLimits.class);

  /**
   * Backlogs that cannot be sent fold at one part in so many of the free space. A stored byte takes
   * several until logs and files are compacted, and adding up needs room too.
   */
  private static final int FREE_PARTS = 16;

  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final SliceReports reports;
  private final BacklogRoom room;

  // These go by the id of a sink's first version.
  private final Map<RelationId, Long> stuckSinceNanos = new HashMap<>();
  private final Map<RelationId, Long> foldsUnderLimit = new HashMap<>();

  BacklogLimits(Clock clock, WorkerHeartbeats workers, SliceReports reports) {
    this.clock = clock;
    this.workers = workers;
    this.reports = reports;
    room = new BacklogRoom(clock, workers);
  }

  /** Takes two reports of a slice that follow each other. */
  void note(SliceStatus before, SliceStatus now) {
    room.note(before, now);
  }

  /** Decides for the epoch after one, given that one's sinks and catalog. */
  void review(List<SinkProgress> sinks, Catalog catalog) {
    Map<RelationId, Long> stuckBytes = new HashMap<>();
    for (SinkProgress progress : sinks) {
      long bytes = reports.backlogBytes(progress);
      if (!progress.hasLostChanges() && bytes > 0 && isStuck(progress, catalog)) {
        stuckBytes.put(progress.origin(), bytes);
        stuckSinceNanos.putIfAbsent(progress.origin(), clock.nanos());
      }
    }
    stuckSinceNanos.keySet().retainAll(stuckBytes.keySet());
    room.review(stuckBytes);
    foldsUnderLimit.keySet().retainAll(sinks.stream().map(SinkProgress::origin).toList());
    for (SinkProgress progress : sinks) {
      Sink sink = Sink.of(catalog.get(progress.version()));
      Long limit = foldsUnderLimit.get(progress.origin());
      if (limit == null && mustFold(sink, progress)) {
        LOG.warn("Sink {} has too large a backlog, and adds up its further changes", sink.name());
        foldsUnderLimit.put(progress.origin(), sink.maxBacklogBytes());
      } else if (limit != null
          && (limit < sink.maxBacklogBytes()
              || progress.hasLostChanges()
              || (!isStuck(progress, catalog) && hasOnlyItsSpanLeft(progress)))) {
        foldsUnderLimit.remove(progress.origin());
      }
    }
  }

  private boolean isStuck(SinkProgress progress, Catalog catalog) {
    return reports.whyStuck(Sink.of(catalog.get(progress.version())), progress).isPresent();
  }

  private boolean hasOnlyItsSpanLeft(SinkProgress progress) {
    return reports.sentEpoch(progress) >= progress.lastEpochBeforeOpenSpan();
  }

  private boolean mustFold(Sink sink, SinkProgress progress) {
    if (sink.envelope() == Sink.Envelope.APPEND
        || progress.hasLostChanges()
        || reports.backlogBytes(progress) == 0) {
      return false;
    }
    if (!stuckSinceNanos.containsKey(progress.origin())) {
      // Sources would wait for a hog.
      return singleBytes(progress) > sink.maxBacklogBytes()
          || workers.diskHogs().contains(progress.origin());
    }
    long roomBytes = workers.worstStrain().freeDiskBytes() / FREE_PARTS / stuckSinceNanos.size();
    return reports.of(progress).mapToLong(SliceStatus::owedBytes).sum() > sink.maxBacklogBytes()
        || reports.backlogBytes(progress) > roomBytes;
  }

  private long singleBytes(SinkProgress progress) {
    return reports.of(progress).mapToLong(SliceStatus::singleBytes).sum();
  }

  boolean folds(SinkProgress progress) {
    return foldsUnderLimit.containsKey(progress.origin());
  }

  /** Returns why a sink's backlog must be deleted, if it must. */
  Optional<String> whyDelete(Sink sink, SinkProgress progress) {
    Long since = stuckSinceNanos.get(progress.origin());
    // One that works a backlog off must outlast a broker's restart.
    if (sink.envelope() == Sink.Envelope.APPEND
        && since != null
        && clock.nanos() - since > SinkBacklog.GRACE.toNanos()
        && singleBytes(progress) > sink.maxBacklogBytes()) {
      return Optional.of(
          "its backlog has passed max_backlog, which is %d bytes"
              .formatted(sink.maxBacklogBytes()));
    }
    return Optional.of("its backlog was about to fill a disk")
        .filter(_ -> room.mustGiveWay(progress.origin()));
  }
}
