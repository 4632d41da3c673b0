package io.tidemark.worker.context;

import io.tidemark.plan.state.ViewWork;
import io.tidemark.protocol.ToWorker;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What each view has done on this worker since it started. It belongs to the control loop. */
public final class WorkTotals {
  private final Map<RelationId, ViewWork> totals = new HashMap<>();

  public void add(RelationId view, ViewWork work) {
    totals.merge(view, work, ViewWork::plus);
  }

  /** Returns a copy, after forgetting the views that a commit shows to be gone. */
  public SortedMap<RelationId, ViewWork> report(ToWorker.@Nullable Committed latest) {
    if (latest != null) {
      totals
          .keySet()
          .removeIf(id -> id.value() < latest.nextRelation() && !latest.relations().contains(id));
    }
    return new TreeMap<>(totals);
  }
}
