package io.tidemark.protocol;

import static java.util.Objects.requireNonNull;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.standing.RelationStates;
import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.plan.state.TableLock;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the commit record of an epoch says about it.
 *
 * @param timeMicros falls only by a reset, so it stays ahead after a clock that jumped has come
 *     back
 * @param wallMillis the leader's time of day at the commit, to compare the sources' progress with
 * @param lagMillis how far the published views trail the sources that this epoch read from, by the
 *     leader's clock alone. Only the sources of the highest priority count. {@link
 *     Timings#isBehind} judges it.
 * @param precedesRest whether the next epoch may take seconds to come, unless a query asks for it
 * @param stoppedSources those that had stopped when the epoch was planned, and why
 * @param isTimeAhead whether its time is so far ahead of the clocks, or they have leapt so far
 *     ahead of it, that nothing may go by it
 * @param skews null if they were not looked for, as by releases up to 0.5.0
 */
@RecordBuilder
public record CommittedEpoch(
    Stamp stamp,
    long timeMicros,
    long wallMillis,
    long lagMillis,
    long catalogVersion,
    SortedMap<RelationId, SourceProgress> sources,
    SortedMap<RelationId, BackfillProgress> builds,
    List<RelationStatus> errors,
    boolean precedesRest,
    SortedMap<RelationId, String> stoppedSources,
    List<SinkProgress> sinks,
    boolean isTimeAhead,
    @Nullable List<Skew> skews)
    implements CommittedEpochBuilder.With {
  /** After a smaller correction of the clocks, the time only stands still for a moment. */
  private static final long TOLERATED_LEAD_MILLIS = 10_000;

  public CommittedEpoch(
      Stamp stamp,
      long timeMicros,
      long wallMillis,
      long lagMillis,
      long catalogVersion,
      SortedMap<RelationId, SourceProgress> sources,
      SortedMap<RelationId, BackfillProgress> builds,
      List<RelationStatus> errors) {
    this(
        stamp,
        timeMicros,
        wallMillis,
        lagMillis,
        catalogVersion,
        sources,
        builds,
        errors,
        false,
        Collections.emptySortedMap(),
        List.of(),
        false,
        null);
  }

  public static final CommittedEpoch ORIGIN =
      new CommittedEpoch(
          Stamp.ORIGIN,
          0,
          0,
          0,
          Catalog.EMPTY.version(),
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          List.of());

  /** Returns a source's watermark, which stays {@link WatermarkProgress#NONE} if it has none. */
  public WatermarkProgress watermarkOf(RelationId source) {
    SourceProgress progress = sources.get(source);
    return progress == null || progress.watermark() == null
        ? WatermarkProgress.NONE
        : progress.watermark();
  }

  /** Returns all that fails reads at this epoch. Whatever asks what can be read goes by this. */
  public List<RelationStatus> readErrors(Catalog catalog) {
    return RelationStatus.withSuspensions(
        Stream.of(
                ownErrors(),
                unclosedRows(catalog),
                viewsAheadOfTime(catalog),
                uncomparedSources(catalog),
                Skew.errorsOf(knownSkews(), catalog, timeMicros))
            .flatMap(some -> some)
            .toList(),
        catalog.suspended());
  }

  /**
   * Returns the earlier epochs whose rows it shows for the relations that have half an upstream
   * transaction. Their source may never send the rest, so a backup keeps those rows too.
   */
  public Map<RelationId, Long> wholeEpochs() {
    return TableLock.priorEpochsIn(errors.stream().filter(HalfApplied.class::isInstance).toList());
  }

  /** Returns how a stream stood in the rows that this shows, if those are not its newest. */
  public Optional<HalfApplied> halfOf(RelationId stream) {
    return RelationStatus.all(HalfApplied.class, errors)
        .filter(each -> each.stream().equals(stream))
        .findFirst();
  }

  /** Returns a source's offsets in the rows that this shows. */
  public long[] shownOffsets(RelationId source) {
    return halfOf(source)
        .map(half -> new long[] {half.wholeOffset()})
        .orElse(requireNonNull(sources.get(source)).offsets());
  }

  /** What half a transaction has done to a relation is nothing to those who read it earlier. */
  private Stream<RelationStatus> ownErrors() {
    Map<RelationId, Long> readEarlier = wholeEpochs();
    return errors.stream()
        .filter(each -> each instanceof HalfApplied || !readEarlier.containsKey(each.view()));
  }

  private Stream<RelationStatus> uncomparedSources(Catalog catalog) {
    return sources.entrySet().stream()
        .filter(source -> source.getValue().connector().withholdsRows())
        .flatMap(source -> catalog.find(source.getKey()).stream())
        .map(source -> new RelationStatus.Uncompared(source.id(), source.name()));
  }

  /** Returns its skews, or those that its sources' freshness shows if they were not looked for. */
  public List<Skew> knownSkews() {
    return skews == null ? Skew.byFreshnessIn(this) : skews;
  }

  private Stream<RelationStatus> viewsAheadOfTime(Catalog catalog) {
    return isTimeAhead
        ? catalog
            .views()
            .filter(view -> Rels.usesNow(view.plan()))
            .map(view -> new RelationStatus.AheadOfTime(view.id(), describeLead()))
        : Stream.empty();
  }

  /**
   * Returns the states of the rows that are stored for this very epoch, which sinks go by. A locked
   * table whose prior version they are has no part of its large write yet, and so is live.
   */
  public RelationStates storedStates(Catalog catalog) {
    return new RelationStates(
        catalog,
        readErrors(catalog).stream()
            .filter(error -> {
              PriorVersion prior = TableLock.priorOf(error);
              return prior == null || prior.epoch() != epoch();
            })
            .toList());
  }

  /**
   * Returns an error for each view that may lack rows which its source's watermark has closed. Its
   * own stands still during a burst, and takes a few epochs to follow.
   */
  private Stream<RelationStatus> unclosedRows(Catalog catalog) {
    return sources.keySet().stream()
        .map(this::watermarkOf)
        .flatMap(source ->
            source.views().keySet().stream().filter(view -> source.ofView(view) < source.micros()))
        .distinct()
        .filter(this::isWhole)
        .filter(id ->
            catalog.find(id).orElse(null) instanceof Relation.View view
                && !view.building()
                && ViewOptions.emitOnClose(view.options()))
        .map(view -> new WorkLeft.Bursting(view, 0, 1));
  }

  /** Returns the epochs at which its locked tables are read. */
  public Stream<Long> priorEpochs() {
    return errors.stream()
        .flatMap(error -> Stream.ofNullable(TableLock.priorOf(error)))
        .map(PriorVersion::epoch);
  }

  /** Returns whether a view has yet to finish with some of the input that it has got. */
  public boolean hasWorkLeft(RelationId view) {
    return errors.stream()
        .filter(error -> error.view().equals(view) && !(error instanceof Skewed.Unaligned))
        .anyMatch(error -> error.passes() || error.blocks());
  }

  /** Returns whether it has neither that, nor half a transaction of a source that stands still. */
  public boolean isWhole(RelationId view) {
    return !hasWorkLeft(view)
        && RelationStatus.all(HalfApplied.class, errors)
            .noneMatch(half -> half.view().equals(view));
  }

  /** Returns how far a new view has read each partition of a source, if it has begun to. */
  public long[] replayOffsets(RelationId view, RelationId source) {
    BackfillProgress progress = builds.get(view);
    return progress == null ? new long[0] : progress.offsets().getOrDefault(source, new long[0]);
  }

  public @Nullable ReplayAudit replayAudit(RelationId view, RelationId source) {
    BackfillProgress progress = builds.get(view);
    return progress == null ? null : progress.audits().get(source);
  }

  public CommittedEpoch beforeRest() {
    return withPrecedesRest(true);
  }

  public CommittedEpoch withStopped(SortedMap<RelationId, String> stopped) {
    return withStoppedSources(stopped);
  }

  /** Compares its time with the one that the cluster's clocks agree on. */
  public CommittedEpoch comparedWith(long agreedMillis) {
    return withIsTimeAhead(isTimeAhead || isAheadOf(agreedMillis));
  }

  public boolean isAheadOf(long agreedMillis) {
    return timeMicros / 1000 - agreedMillis > TOLERATED_LEAD_MILLIS;
  }

  /** Returns why what depends on {@code now()} is refused, if it is. */
  public String describeLead() {
    return "the clocks have jumped: if forward, now() follows once that has lasted, for 5 minutes at most; if back, now() is ahead of the clock until %s or ALTER CLUSTER RESET TIME"
        .formatted(Instant.ofEpochSecond(timeMicros / 1_000_000));
  }

  public long epoch() {
    return stamp.epoch();
  }
}
