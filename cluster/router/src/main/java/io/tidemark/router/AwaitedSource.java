package io.tidemark.router;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The source that had a name when a wait began, and that moment. A position that has been read may
 * otherwise be a namesake's, or that of a log which has been replaced since.
 */
final class AwaitedSource {
  private final String name;
  private final long startedNanos;
  private @Nullable RelationId id;

  /** When the call was made by the leader's clock, since this node's may be wrong. */
  private long calledMillis = Long.MIN_VALUE;

  private long lastCommitMillis = Long.MIN_VALUE;

  AwaitedSource(String name, long startedNanos) {
    this.name = name;
    this.startedNanos = startedNanos;
  }

  /** Returns whether a time of the leader's lies after the call. */
  boolean wasCalledBefore(long millis) {
    return millis > calledMillis;
  }

  /**
   * An epoch's way here makes the call seem earlier, so the quickest counts until a clock falls.
   */
  private void placeCall(EpochSnapshot epoch) {
    long commitMillis = epoch.committed().wallMillis();
    long millis = commitMillis + Math.ceilDiv(startedNanos - epoch.heardNanos(), 1_000_000);
    calledMillis = commitMillis < lastCommitMillis ? millis : Math.max(calledMillis, millis);
    lastCommitMillis = commitMillis;
  }

  /** Takes each epoch that the wait hears of. */
  Relation.Source in(EpochSnapshot epoch) {
    placeCall(epoch);
    if (id == null) {
      id = epoch.source(name).id();
    }
    if (epoch.catalog().find(id).orElse(null) instanceof Relation.Source source) {
      return source;
    }
    throw new SqlException(
        SqlState.UNDEFINED_TABLE, "source \"%s\" was dropped during the wait".formatted(name));
  }
}
