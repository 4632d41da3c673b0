package io.tidemark.coordinator.pacing;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SharedInputs;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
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
 * What waits for the views that are filling a disk, are blocked, or have a backlog with which they
 * cannot be left behind. A published view holds its sources, which shows as their staleness. One
 * that is still building holds its replays, and only those sources that it has caught up with.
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

  public static Backpressure of(
      Catalog catalog, CommittedEpoch latest, Set<RelationId> diskHogs, InputQuota quota) {
    Backpressure all = forDisk(diskHogs, catalog, latest);
    for (RelationStatus error : latest.errors()) {
      Relation view = catalog.find(error.view()).orElse(null);
      if (view == null || catalog.suspended().containsKey(view.id())) {
        continue;
      }
      if (error.holdsSources(catalog::mayLeaveBehind)) {
        all.hold(view, catalog, latest);
      } else if (view.building() && error instanceof WorkLeft.Behind) {
        // Its history can wait where it is.
        all.held.add(view.id());
      }
    }
    return all.and(List.copyOf(forQuota(quota, catalog, latest).held));
  }

  /** A source that only views with much stored input read waits first, which delays no other. */
  public static Backpressure forQuota(InputQuota quota, Catalog catalog, CommittedEpoch latest) {
    Backpressure some = new Backpressure(new HashSet<>());
    quota
        .exceeded()
        .forEach(id -> catalog.find(id).ifPresent(view -> some.hold(view, catalog, latest)));
    SharedInputs inputs = catalog.inputs();
    List<RelationId> halfFull = quota.beyond(0.5);
    halfFull.stream()
        .flatMap(view -> inputs.rootsOf(view).stream())
        .filter(source ->
            inputs.readersOf(source).stream()
                .allMatch(reader -> halfFull.stream().anyMatch(view -> inputs.needs(reader, view))))
        .forEach(some.held::add);
    return some;
  }

  /** Returns the same with some more relations held. */
  public Backpressure and(List<RelationId> more) {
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
    } else if (relation.stream() != null) {
      held.add(relation.stream());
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

  public List<EpochPlan.Replay> slowed(List<EpochPlan.Replay> replays) {
    return replays.stream()
        .map(replay ->
            held.contains(replay.view())
                ? new EpochPlan.Replay(
                    replay.view(), replay.starts(), 0, replay.wholeBefore(), replay.judging())
                : replay)
        .toList();
  }
}
