package io.tidemark.coordinator.epochs;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.ViewError;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What waits for the views that have a lasting backlog, are filling a disk, or are blocked. A
 * published view holds its sources, which shows as their staleness. One that is still building
 * holds its replays, and only those sources that it has caught up with.
 */
public record Backpressure(Set<RelationId> held) {
  /** Holds the sources of some relations, unless no source would be left to gain from that. */
  public static Backpressure forDisk(Set<RelationId> hogs, Catalog catalog, CommittedEpoch latest) {
    Backpressure some = new Backpressure(new HashSet<>());
    hogs.forEach(id -> catalog.find(id).ifPresent(hog -> some.hold(hog, catalog, latest)));
    if (!hogs.isEmpty()
        && catalog.sources().stream()
            .allMatch(each -> some.holds(each.id()) || !catalog.hasPublishedReader(each.id()))) {
      some.held.clear();
    }
    return some;
  }

  static Backpressure of(Catalog catalog, CommittedEpoch latest, Set<RelationId> diskHogs) {
    Backpressure all = forDisk(diskHogs, catalog, latest);
    for (ViewError error : latest.errors()) {
      if (error.holdsSources() && !catalog.suspended().containsKey(error.view())) {
        catalog.find(error.view()).ifPresent(view -> all.hold(view, catalog, latest));
      }
    }

    return all;
  }

  /** Returns the same with some more relations held. */
  Backpressure and(List<RelationId> more) {
    Set<RelationId> all = new HashSet<>(held);
    all.addAll(more);
    return new Backpressure(all);
  }

  private void hold(Relation relation, Catalog catalog, CommittedEpoch latest) {
    if (held.add(relation.id()) && relation instanceof Relation.View view) {
      for (RelationId input : view.reads()) {
        if (!replays(view, input, latest)) {
          hold(catalog.get(input), catalog, latest);
        }
      }
    }
  }

  private static boolean replays(Relation.View view, RelationId source, CommittedEpoch latest) {
    BackfillProgress build = latest.builds().get(view.id());
    SourceProgress live = latest.sources().get(source);
    long[] offsets = build == null ? null : build.offsets().get(source);
    return offsets != null && live != null && !Arrays.equals(offsets, live.offsets());
  }

  public boolean holds(RelationId source) {
    return held.contains(source);
  }

  List<EpochPlan.Replay> slowed(List<EpochPlan.Replay> replays) {
    return replays.stream()
        .map(replay ->
            held.contains(replay.view())
                ? new EpochPlan.Replay(
                    replay.view(), replay.starts(), 0, replay.wholeBefore(), replay.judging())
                : replay)
        .toList();
  }
}
