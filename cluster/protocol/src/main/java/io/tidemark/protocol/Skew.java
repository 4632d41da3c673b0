package io.tidemark.protocol;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Ties;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Says that other sources have been read further than one, by the arrival of their events, than
 * they would be in a healthy cluster. The views in which they meet cannot be read.
 *
 * @param ahead each of those, with the epoch time since which it has been ahead without a break
 */
public record Skew(RelationId source, Cause cause, SortedMap<RelationId, Long> ahead) {
  /** For how long a skew is expected to end, so that reads wait for that. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** It covers an election among the brokers. */
  private static final Duration PATIENCE_IF_UNREACHABLE = Duration.ofSeconds(3);

  /** Why the source is behind. */
  public enum Cause {
    BACKLOG,
    UNREACHABLE,
    STOPPED
  }

  /**
   * How fresh each source was is all that releases up to 0.5.0 have stored about their skews. One
   * that did not keep up may trail any other, since those releases read backlogs by record time.
   */
  static List<Skew> byFreshnessIn(CommittedEpoch epoch) {
    List<Skew> skews = new ArrayList<>();
    epoch
        .sources()
        .forEach((source, own) -> {
          SortedMap<RelationId, Long> ahead = new TreeMap<>();
          epoch
              .sources()
              .forEach((other, theirs) -> {
                long newestMillis = Math.max(theirs.completeMillis(), epoch.wallMillis());
                if (!other.equals(source)
                    && newestMillis > own.completeMillis() + Timings.DIRECT.alignedMillis()
                    && !Arrays.equals(theirs.offsets(), theirs.origins())) {
                  ahead.put(other, epoch.timeMicros());
                }
              });
          if (!ahead.isEmpty()) {
            boolean isStopped = epoch.stoppedSources().containsKey(source);
            skews.add(new Skew(source, isStopped ? Cause.STOPPED : Cause.BACKLOG, ahead));
          }
        });
    return skews;
  }

  /** Returns the gravest error for each view that some skews keep from being read. */
  static Stream<RelationStatus> errorsOf(List<Skew> skews, Catalog catalog, long timeMicros) {
    return skews.isEmpty()
        ? Stream.empty()
        : catalog
            .views()
            .flatMap(view ->
                skews.stream()
                    .flatMap(skew ->
                        skew.aheadIn(view, catalog)
                            .map(other -> skew.errorIn(view, other, catalog, timeMicros)))
                    .max(Comparator.comparingInt(RelationStatus::severity))
                    .stream());
  }

  /**
   * Returns those ahead that a view ties this source to. A pause is exempt, as it was asked for.
   */
  public Stream<RelationId> aheadIn(Relation.View view, Catalog catalog) {
    return Ties.in(view.id(), source, catalog).stream()
        .filter(ahead::containsKey)
        .filter(_ -> !(catalog.get(source) instanceof Relation.Source own && own.paused()));
  }

  /** Returns whether reads wait for the end of any part of it. */
  public boolean isAwaitedAt(long timeMicros) {
    return ahead.keySet().stream().anyMatch(other -> isAwaitedAt(timeMicros, other));
  }

  private boolean isAwaitedAt(long timeMicros, RelationId other) {
    Duration patience = cause == Cause.BACKLOG ? PATIENCE : PATIENCE_IF_UNREACHABLE;
    return cause != Cause.STOPPED
        && (timeMicros - ahead.getOrDefault(other, timeMicros)) / 1000 < patience.toMillis();
  }

  private RelationStatus errorIn(
      Relation.View view, RelationId other, Catalog catalog, long timeMicros) {
    String trouble =
        switch (cause) {
          case BACKLOG -> "has a backlog";
          case UNREACHABLE -> "is unreachable";
          case STOPPED -> "has stopped";
        };
    String message =
        "source \"%s\" %s, and is behind source \"%s\""
            .formatted(catalog.get(source).name(), trouble, catalog.get(other).name());
    if (cause == Cause.STOPPED) {
      return new Skewed.SourceStopped(view.id(), message);
    }
    return isAwaitedAt(timeMicros, other)
        ? new Skewed.Aligning(view.id(), message)
        : new Skewed.Unaligned(view.id(), message);
  }
}
