package io.tidemark.plan.progress;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a PostgreSQL source has come. It is all that a reader needs in order to go on.
 *
 * @param snapshot the {@link io.tidemark.plan.upstream.SlotOptions#snapshot} that its slot was made
 *     for, or 0 before the first
 * @param server tells the database from those of other servers
 * @param lsn the tables have all transactions whose commits begin before this
 * @param shift is added to that to give the offset, which must not fall for another server
 * @param events the {@link io.tidemark.plan.upstream.TableChanges#ORDER} of the next event
 * @param last the last transaction that was read whole
 * @param open the transaction of which the tables have a part
 * @param applied how many of its messages that is
 * @param exactFrom some rows have values that are only sure to be right from this position on
 * @param isTorn whether a new snapshot has replaced only some of the rows
 * @param tables those that have been copied
 * @param refused why others cannot be
 */
@RecordBuilder
public record SlotState(
    int snapshot,
    String server,
    long lsn,
    long shift,
    long events,
    @Nullable UpstreamCommit last,
    @Nullable UpstreamCommit open,
    long applied,
    long exactFrom,
    boolean isTorn,
    SortedMap<RelationId, CopiedTable> tables,
    SortedMap<RelationId, String> refused)
    implements ConnectorState, SlotStateBuilder.With {
  public static final SlotState FIRST =
      new SlotState(
          0,
          "",
          0,
          0,
          0,
          null,
          null,
          0,
          0,
          false,
          Collections.emptySortedMap(),
          Collections.emptySortedMap());

  /** Tells a transaction from those that a copy of the server has at the same position. */
  public record UpstreamCommit(long lsn, long micros, int xid) {
    /** No transaction is like this, so an older copy's slot that begins earlier is refused. */
    public static UpstreamCommit ofSnapshot(long lsn) {
      return new UpstreamCommit(lsn - 1, 0, 0);
    }
  }

  /** A table whose copy has the transactions before a position. */
  public record CopiedTable(long since, TableMarks marks) {
    /** The stream may have hidden some of its changes, so only its next copy counts. */
    public static CopiedTable inDoubt(TableMarks marks) {
      return new CopiedTable(Long.MAX_VALUE, marks);
    }

    public boolean isInDoubt() {
      return since == Long.MAX_VALUE;
    }
  }

  public static SlotState of(@Nullable StreamProgress progress) {
    return progress != null && progress.connector() instanceof SlotState own ? own : FIRST;
  }

  /** Release 0.6.0 has left a new snapshot without a last transaction. Its tables date it. */
  public @Nullable UpstreamCommit lastOrSnapshot() {
    if (last != null || snapshot <= 1) {
      return last;
    }
    return tables.values().stream()
        .filter(table -> table.since <= lsn)
        .map(CopiedTable::since)
        .min(Long::compare)
        .map(UpstreamCommit::ofSnapshot)
        .orElse(null);
  }

  public long offset() {
    return lsn + shift;
  }

  @Override
  public ReaderOrders ordersToGoOn() {
    return new SlotOrders(this, 0);
  }

  @Override
  public boolean isHalfApplied() {
    return isTorn || open != null || lsn < exactFrom || !tablesInDoubt().isEmpty();
  }

  @Override
  public List<RelationId> tablesInDoubt() {
    return tables.entrySet().stream()
        .filter(table -> table.getValue().isInDoubt())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public boolean hasRowsOf(RelationId table) {
    CopiedTable copied = tables.get(table);
    return copied != null && copied.since <= lsn;
  }

  @Override
  public @Nullable String whyRefused(RelationId table) {
    return refused.get(table);
  }
}
