package io.tidemark.dataflow.aggregate;

import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;

/**
 * GROUP BY for one run of a query, in memory. Each shard adds its rows and hands over a partial
 * result, and the gateway merges these and finishes. It belongs to one thread.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Aggregation {
  public Aggregation(Rel.Aggregate aggregate) {}

  /** Adds rows of the aggregate's input, whose weights must be positive. */
  public void add(Batch rows) {}

  public int groupCount() {
    return 0;
  }

  /** Returns all groups so far in a form for {@link #merge}, and forgets them. */
  public byte[] takePartial() {
    throw SqlException.unsupported("aggregation");
  }

  public void merge(byte[] partial) {}

  /** Returns the result, valid until the next call, and starts afresh. */
  public Batch finish() {
    throw SqlException.unsupported("aggregation");
  }
}
