package io.tidemark.query;

import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.TableLock;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The shard of users' tables in one epoch, and those who hear of its changes. */
public record WriteTarget(
    Catalog catalog,
    ShardWriter shard,
    long epoch,
    long previousEpoch,
    long timeMicros,
    Listener listener) {
  /** Refuses a change of a table that one of its views could not take. */
  public void requireUnblocked(RelationId table) {
    SqlException refusal = listener.whyBlocked(table);
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Hears what writes do. */
  @FunctionalInterface
  public interface Listener {
    /** Takes rows that have just been written. */
    void changed(RelationId table, Batch rows);

    /** Returns the most that it can make of one row. */
    default RowCost costOf(RelationId table) {
      return RowCost.NONE;
    }

    /** Returns the columns of a table that views other than its indexes read. */
    default BitSet columnsReadByViews(RelationId table) {
      return new BitSet();
    }

    /** Returns why it cannot take a table's changes just now, or null if it can. */
    default @Nullable SqlException whyBlocked(RelationId table) {
      return null;
    }

    /** Returns how long before this epoch the client of the running request last waited for it. */
    default long unawaitedMicros() {
      return 0;
    }

    /** Takes a change of what the epoch's queries cannot read. */
    default void note(TableLock change) {}

    /** Hears that the writes of a transaction with DDL are complete. */
    default void completed(RelationId build) {}
  }
}
