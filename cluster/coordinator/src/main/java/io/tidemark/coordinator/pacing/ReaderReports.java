package io.tidemark.coordinator.pacing;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader.Backlog;
import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.Unread;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Judges what the readers say that they have left, for one generation. "Nothing" is also what a
 * report from before a pause says, or a reader that has not heard from its broker. So it counts
 * only where the log's ends bear it out.
 */
public final class ReaderReports {
  /** How long a source whose backlog is not known holds back those that it meets in a view. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** The most of that which passes between two plans, since a pause is no time to answer in. */
  private static final long LONGEST_STEP_NANOS = PATIENCE_NANOS / 3;

  private final Clock clock;
  private final SourceWatch watch;
  private final Map<RelationId, Source> sources = new HashMap<>();
  private long judgedNanos;

  /**
   * Where a source stands.
   *
   * @param isInDoubt whether it may have a backlog of any age besides
   * @param isHeld whether it waits for a view, so that its backlog does not shrink
   */
  public record Standing(Unread unread, boolean isInDoubt, boolean isHeld) {}

  public ReaderReports(Clock clock, SourceWatch watch) {
    this.clock = clock;
    this.watch = watch;
    judgedNanos = clock.nanos();
  }

  /**
   * Returns the standing of each source that may hold back others.
   *
   * @param groups the sets of sources that meet in views
   * @param running those that are neither paused nor stopped
   * @param backpressure tells which of them wait for a view, and so have no readers
   * @param reports one from each worker that reads
   */
  public SortedMap<RelationId, Standing> judge(
      Collection<? extends Set<RelationId>> groups,
      Map<RelationId, SourceProgress> running,
      Backpressure backpressure,
      List<Map<RelationId, Unread>> reports,
      Timings timings) {
    long stepNanos = Math.min(LONGEST_STEP_NANOS, clock.nanos() - judgedNanos);
    judgedNanos = clock.nanos();
    long recentMillis = clock.wallMillis() - timings.trustedMillis();
    Map<RelationId, SourceProgress> readable = new TreeMap<>(running);
    readable.keySet().removeIf(backpressure::holds);
    sources.keySet().retainAll(readable.keySet());
    readable.forEach((id, progress) -> {
      Source source = sources.computeIfAbsent(id, Source::new);
      source.sum(reports, stepNanos);
      source.compareWithLog(progress, recentMillis);
    });
    SortedMap<RelationId, Standing> standings = new TreeMap<>();
    for (Set<RelationId> ids : groups) {
      List<Source> group =
          ids.stream()
              .filter(sources::containsKey)
              .map(id -> requireNonNull(sources.get(id)))
              .toList();
      boolean isOutage = group.size() > 1 && group.stream().noneMatch(source -> source.answers);
      long waiting = group.stream().filter(source -> !source.unread.isNothing()).count();
      for (Source source : group) {
        source.isAwaited |= isOutage;
        source.waitedNanos += waiting > (source.unread.isNothing() ? 0 : 1) ? stepNanos : 0;
        if (!watch.isUnreachable(source.id) || (source.isAwaited && source.mayHoldBack())) {
          standings.put(source.id, source.standing(requireNonNull(readable.get(source.id))));
        }
      }
    }
    running.forEach((id, progress) -> {
      if (backpressure.holds(id) && !watch.isUnreachable(id)) {
        standings.put(id, whileHeld(id, progress));
      }
    });
    return standings;
  }

  /**
   * Whatever waits in its log came after the moment up to which it is complete. A new leader has
   * yet to see the log.
   */
  private Standing whileHeld(RelationId source, SourceProgress progress) {
    SourceMonitor.Found found = watch.found(source);
    long millis = progress.completeMillis();
    return new Standing(
        found != null && found.eventsAfter(progress.offsets()) == 0
            ? Unread.NOTHING
            : new Unread(millis, millis, Unread.NOTHING.fullMillis()),
        false,
        true);
  }

  /** One source, since it was last paused or stopped. */
  private final class Source {
    final RelationId id;

    /** By the readers that know. */
    Unread unread = Unread.NOTHING;

    boolean isKnown;
    boolean wasKnown;
    long unknownNanos;

    /** Whether its brokers have lately told the log's ends. */
    boolean answers;

    /** Whether those prove that it has no backlog to speak of. */
    boolean keepsUp;

    /** Whether it fell silent with its whole group. They will not all be back at one instant. */
    boolean isAwaited;

    /** For how long others have had events while nothing certain was known of it. */
    long waitedNanos;

    Source(RelationId id) {
      this.id = id;
    }

    void sum(List<Map<RelationId, Unread>> reports, long stepNanos) {
      unread = Unread.NOTHING;
      isKnown = true;
      for (Map<RelationId, Unread> report : reports) {
        Unread part = report.get(id);
        if (part == null || part.oldestMillis() == Backlog.UNKNOWN) {
          isKnown = false;
        } else {
          unread = unread.plus(part);
        }
      }
      wasKnown |= isKnown;
      unknownNanos = isKnown ? 0 : unknownNanos + stepNanos;
    }

    void compareWithLog(SourceProgress progress, long recentMillis) {
      SourceMonitor.Found found = watch.found(id);
      answers = false;
      keepsUp = progress.completeMillis() >= recentMillis;
      if (found != null && found.askedMillis() >= recentMillis && !watch.isUnreachable(id)) {
        answers = true;
        keepsUp |= found.eventsAfter(progress.offsets()) <= PlacementLimits.LEAST_LANE_EVENTS;
        waitedNanos = isAwaited || keepsUp || !unread.isNothing() ? 0 : waitedNanos;
        isAwaited = false;
      }
    }

    boolean mayHoldBack() {
      return waitedNanos < PATIENCE_NANOS;
    }

    Standing standing(SourceProgress progress) {
      if (!isKnown && unknownNanos < PATIENCE_NANOS) {
        return new Standing(
            unread.plus(
                new Unread(progress.completeMillis(), unread.nearMillis(), unread.fullMillis())),
            !wasKnown || !keepsUp,
            false);
      }
      return new Standing(
          unread, unread.isNothing() && !keepsUp && (answers || isAwaited) && mayHoldBack(), false);
    }
  }
}
