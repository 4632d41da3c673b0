package io.tidemark.router;

import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Since when a gateway has seen each view in a burst, as of one epoch. Most bursts end within an
 * epoch or two, so reads wait for them. One that lasts must not make every transaction wait.
 */
record BurstAges(Map<RelationId, Long> sinceNanos, long nowNanos) {
  static final BurstAges NONE = new BurstAges(Map.of(), 0);

  /** As long as results may trail. */
  private static final long SHORT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Returns them for a later epoch. */
  BurstAges then(List<RelationStatus> statuses, long heardNanos) {
    if (statuses.isEmpty()) {
      return NONE;
    }
    Map<RelationId, Long> since = new HashMap<>();
    RelationStatus.all(WorkLeft.Bursting.class, statuses)
        .forEach(each -> since.put(each.view(), sinceNanos.getOrDefault(each.view(), heardNanos)));
    return new BurstAges(since, heardNanos);
  }

  boolean isLong(RelationId view) {
    return nowNanos - sinceNanos.getOrDefault(view, nowNanos) >= SHORT_NANOS;
  }
}
