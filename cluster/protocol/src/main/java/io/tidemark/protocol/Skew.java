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
    STOPPED,
    PAUSED;

    /** Returns whether the source stays behind until somebody acts. */
    public boolean needsStatement() {
      return this == STOPPED || this == PAUSED;
    }

    private boolean isAwaitedAfter(long micros) {
      Duration patience = this == BACKLOG ? PATIENCE : PATIENCE_IF_UNREACHABLE;
      return !needsStatement() && micros / 1000 < patience.toMillis();
    }

    /** Returns the status of a relation whose source has been behind another for some time. */
    public Skewed statusOf(
        RelationId relation, RelationId source, RelationId other, Catalog catalog, long micros) {
      String trouble =
          switch (this) {
            case BACKLOG -> "has a backlog";
            case UNREACHABLE -> "is unreachable";
            case STOPPED -> "has stopped";
            case PAUSED -> "is paused";
          };
      String message =
          "source \"%s\" %s, and is behind source \"%s\""
              .formatted(catalog.get(source).name(), trouble, catalog.get(other).name());
      if (needsStatement()) {
        return new Skewed.SourceStopped(relation, message);
      }
      return isAwaitedAfter(micros)
          ? new Skewed.Aligning(relation, message)
          : new Skewed.Unaligned(relation, message);
    }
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
   * Returns an epoch as builds see it. They do not wait for a paused source, although their views
   * may then be refused.
   */
  public static CommittedEpoch excusingPauses(CommittedEpoch epoch, Catalog catalog) {
    return epoch.withSkews(
        epoch.knownSkews().stream()
            .filter(
                skew -> !(catalog.get(skew.source) instanceof Relation.Source own && own.paused()))
            .toList());
  }

  /** Returns those ahead that a view ties this source to. */
  public Stream<RelationId> aheadIn(Relation.View view, Catalog catalog) {
    return Ties.in(view.id(), source, catalog).stream().filter(ahead::containsKey);
  }

  /** Returns whether reads wait for the end of any part of it. */
  public boolean isAwaitedAt(long timeMicros) {
    return ahead.values().stream().anyMatch(since -> cause.isAwaitedAfter(timeMicros - since));
  }

  private RelationStatus errorIn(
      Relation.View view, RelationId other, Catalog catalog, long timeMicros) {
    long micros = timeMicros - ahead.getOrDefault(other, timeMicros);
    return cause.statusOf(view.id(), source, other, catalog, micros);
  }
}
