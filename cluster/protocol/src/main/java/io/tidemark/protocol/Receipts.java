package io.tidemark.protocol;

import io.tidemark.runtime.codec.Stored;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The outcomes of the requests that one client may still repeat. */
@Stored("receipts")
public record Receipts(long settledBelow, SortedMap<Long, Outcome> outcomes) {
  public static final Receipts NONE = new Receipts(0, Collections.emptySortedMap());

  /** Returns whether the request has neither run nor been given up, so that it may run now. */
  public boolean isNew(RequestId id) {
    return id.sequence() >= settledBelow && !outcomes.containsKey(id.sequence());
  }

  public @Nullable Outcome outcomeOf(RequestId id) {
    return outcomes.get(id.sequence());
  }

  public Receipts with(RequestId id, Outcome outcome) {
    long floor = Math.max(settledBelow, id.settledBelow());
    TreeMap<Long, Outcome> kept = new TreeMap<>(outcomes);
    if (id.sequence() >= settledBelow || outcomes.containsKey(id.sequence())) {
      kept.put(id.sequence(), outcome);
    }
    // An older id knows nothing of the requests that have begun since.
    kept.headMap(id.settledBelow()).keySet().retainAll(id.underWay());
    return new Receipts(floor, kept);
  }
}
