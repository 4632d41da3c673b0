package io.tidemark.query;

import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.ViewError;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;

/** The shard of users' tables in one epoch, and those who hear of its changes. */
public record WriteTarget(
    Catalog catalog, ShardWriter shard, long epoch, long timeMicros, Listener listener) {
  /** Hears what writes do. */
  @FunctionalInterface
  public interface Listener {
    /** Takes rows that have just been written. */
    void changed(RelationId table, Batch rows);

    /** Returns the most that it can make of one row. */
    default RowCost costOf(RelationId table) {
      return RowCost.NONE;
    }

    /** Takes a change of what the epoch's queries cannot read. */
    default void note(ViewError change) {}

    /** Hears that the writes of a transaction with DDL are complete. */
    default void completed(RelationId build) {}
  }
}
