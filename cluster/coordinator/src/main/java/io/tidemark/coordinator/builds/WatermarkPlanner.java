package io.tidemark.coordinator.builds;

import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.WatermarkPlan;
import io.tidemark.protocol.WatermarkProgress;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides which watermark each view has in the epochs of one generation. */
public final class WatermarkPlanner {
  private static final long SILENT_MILLIS = 5000;

  private final SourceWatch watch;
  private final Backfills builds;
  private SortedMap<RelationId, WatermarkPlan> last = Collections.emptySortedMap();

  public WatermarkPlanner(SourceWatch watch, Backfills builds) {
    this.watch = watch;
    this.builds = builds;
  }

  public SortedMap<RelationId, WatermarkPlan> plan(
      ClusterState state, Catalog catalog, List<EpochPlan.Feed> feeds, long timeMicros) {
    SortedMap<RelationId, WatermarkPlan> plans = new TreeMap<>();
    for (EpochPlan.Feed feed : feeds) {
      RelationId source = feed.source();
      if (Watermark.isIn(catalog.get(source))) {
        WatermarkProgress committed = state.history().latest().watermarkOf(source);
        WatermarkPlan earlier = last.get(source);
        Map<RelationId, Long> before = earlier == null ? committed.views() : earlier.views();
        SortedMap<RelationId, Long> views = new TreeMap<>();
        SortedMap<RelationId, long[]> firstOffsets = new TreeMap<>();
        Set<RelationId> replaying =
            feed.replays().stream().map(EpochPlan.Replay::view).collect(Collectors.toSet());
        for (Relation.View view : LateEvents.skippersOf(source, catalog)) {
          if (replaying.contains(view.id())) {
            firstOffsets.put(view.id(), builds.firstOffsets(view, source));
          }
          views.put(
              view.id(),
              Math.max(
                  before.getOrDefault(view.id(), Watermark.NONE),
                  proven(state, view.id(), source)));
        }
        plans.put(
            source,
            new WatermarkPlan(
                timeMicros,
                feed.replays().isEmpty() ? committed.withoutVerdicts() : committed,
                views,
                new JudgedHistory(catalog, state.history().latest())
                    .replayableFrom(source, feed.starts().length, watch.history(source)),
                firstOffsets));
      }
    }
    last = plans;
    return plans;
  }

  /**
   * Returns the time before which the latest commit shows a view to have finished with all events
   * in time. Work that waits in any shard may be of any time.
   */
  private static long proven(ClusterState state, RelationId id, RelationId source) {
    CommittedEpoch epoch = state.history().latest();
    Catalog catalog = state.history().catalogOf(epoch);
    if (!(catalog.find(id).orElse(null) instanceof Relation.View view)
        || catalog.suspended().containsKey(id)
        || !epoch.isWhole(id)) {
      return Watermark.NONE;
    }
    WatermarkProgress progress = epoch.watermarkOf(source);
    if (!view.building()) {
      return progress.floorMicros();
    }
    BackfillProgress build = epoch.builds().get(id);
    SourceProgress live = epoch.sources().get(source);
    if (build == null || live == null || build.loadedShards() < state.placement().shards().size()) {
      return Watermark.NONE;
    }
    long micros = progress.floorMicros();
    RelationId owner = ownerOfKeptState(view, progress);
    if (owner != null) {
      micros = Math.max(progress.ofView(owner), proven(state, owner, source));
    }
    if (view.backfills().contains(source)) {
      long[] own = Offsets.extend(epoch.replayOffsets(id, source), live.origins());
      for (int partition : Offsets.behind(own, live.offsets())) {
        micros = Math.min(micros, progress.at(id, partition));
      }
    }
    return micros;
  }

  /** Returns the old version whose operators may read a source for a view that is being built. */
  private static @Nullable RelationId ownerOfKeptState(
      Relation.View view, WatermarkProgress source) {
    KeptState kept = view.inheritance();
    return kept != null && source.views().containsKey(kept.predecessor())
        ? kept.predecessor()
        : null;
  }

  /**
   * Returns whether a new view has closed all that it would have if it had always been there.
   *
   * @param goals by source, the least watermark that was expected whenever this was asked
   */
  static boolean hasCaughtUp(
      Relation.View view, CommittedEpoch epoch, Map<RelationId, Long> goals) {
    view.reads()
        .forEach(
            source -> goals.merge(source, epoch.watermarkOf(source).expectedMicros(), Math::min));
    return !ViewOptions.emitOnClose(view.options())
        || goals.entrySet().stream()
            .allMatch(goal -> {
              WatermarkProgress progress = epoch.watermarkOf(goal.getKey());
              RelationId owner = ownerOfKeptState(view, progress);
              return progress.ofView(view.id())
                  >= (owner == null
                      ? Math.max(goal.getValue(), progress.micros())
                      : progress.ofView(owner));
            });
  }

  /**
   * Returns whether a watermark needs further epochs to come into force. No epoch helps a rise that
   * waits for a look at a log that is down.
   */
  public static boolean isAnyRising(CommittedEpoch epoch, long wallMillis) {
    return epoch.sources().values().stream()
        .anyMatch(source -> {
          WatermarkProgress progress = source.watermark();
          boolean answers = wallMillis - source.sightedMillis() < SILENT_MILLIS;
          return progress != null
              && progress.micros() < (answers ? progress.expectedMicros() : progress.dueMicros());
        });
  }
}
