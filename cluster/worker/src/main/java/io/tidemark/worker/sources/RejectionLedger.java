package io.tidemark.worker.sources;

import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.ReplayAudit;
import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one worker's readers of a source reject in an epoch. Safe from any thread. */
final class RejectionLedger {
  private final RejectedOffsets.Collector live = new RejectedOffsets.Collector();
  private final Map<RelationId, EpochPlan.Judging> replays = new HashMap<>();
  private final Map<RelationId, RejectedOffsets.Tally> owed = new HashMap<>();
  private final Map<RelationId, RejectedOffsets.Tally> unmet = new HashMap<>();

  RejectionLedger(List<EpochPlan.Replay> planned) {
    planned.forEach(replay -> replays.put(replay.view(), replay.judging()));
  }

  /** Notes what the live reader has rejected, and these views have yet to read for themselves. */
  synchronized void addLive(int partition, long offset, List<Replays.Group> replaying) {
    live.add(partition, offset);
    replaying.forEach(group -> group.views.forEach(view -> book(view, partition, offset, true)));
  }

  synchronized void addReplayed(Collection<RelationId> views, int partition, long offset) {
    views.forEach(view -> book(view, partition, offset, false));
  }

  private void book(RelationId view, int partition, long offset, boolean isLive) {
    EpochPlan.Judging judging = judging(view);
    RejectedOffsets.Tally one = judging.rejected().tallyOf(partition, offset);
    RejectedOffsets.Tally change = isLive ? one : one.negated();
    unmet.merge(view, change, RejectedOffsets.Tally::plus);
    long[] from = judging.auditedFrom();
    if (from != null && ReplayAudit.covers(from, partition, offset)) {
      owed.merge(view, change, RejectedOffsets.Tally::plus);
    }
  }

  EpochPlan.Judging judging(RelationId view) {
    return replays.getOrDefault(view, EpochPlan.Judging.NONE);
  }

  synchronized RejectedOffsets rejectedLive() {
    return live.result();
  }

  /** Returns how the epoch has changed {@link RejectedOffsets.Cut#unmet}. */
  synchronized RejectedOffsets.Tally unmetBy(RelationId view) {
    return unmet.getOrDefault(view, RejectedOffsets.Tally.ZERO);
  }

  /** Returns how the epoch has changed {@link ReplayAudit#owed}. */
  synchronized RejectedOffsets.Tally owedBy(RelationId view) {
    return owed.getOrDefault(view, RejectedOffsets.Tally.ZERO);
  }
}
