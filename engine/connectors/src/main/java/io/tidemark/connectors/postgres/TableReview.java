package io.tidemark.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.progress.SlotState.CopiedTable;
import io.tidemark.plan.progress.TableMarks;
import io.tidemark.types.RelationId;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Decides from PostgreSQL's catalog whether a table can go on, is in doubt, or stops its source.
 *
 * <p>An enum's new label may have had another name before it was first seen. So it enters the marks
 * only once the stream has passed that moment, and an earlier use of it puts the table in doubt.
 */
final class TableReview {
  private static final int MOST_VALUES = 1000;

  private final Relation.SourceTable table;

  /** The values of users' types since the last review, as the catalog gives labels. */
  private final Set<String> values = new HashSet<>();

  private long seenLabels;
  private long seenLsn;

  TableReview(Relation.SourceTable table) {
    this.table = table;
  }

  /** Returns the state for a stream to start from, given the tables that have been copied in it. */
  static SlotState atStart(
      SlotState state,
      List<Relation.SourceTable> copied,
      Set<RelationId> doubts,
      UpstreamCatalog catalog)
      throws SQLException {
    SortedMap<RelationId, CopiedTable> tables = new TreeMap<>(state.tables());
    UpstreamCatalog.Survey found =
        catalog.survey(tables.values().stream().map(CopiedTable::marks).toList());
    for (Relation.SourceTable table : copied) {
      CopiedTable before = requireNonNull(tables.get(table.id()));
      if (doubts.contains(table.id())) {
        before = CopiedTable.inDoubt(before.marks());
      }
      tables.put(table.id(), new TableReview(table).review(before, state.lsn(), found, catalog));
    }
    return state.withTables(tables);
  }

  /** Hears of a value in the stream whose type a user has made. */
  void note(long typeOid, byte[] text, int start, int length) {
    if (values.size() <= MOST_VALUES) {
      int kept = Math.min(length, UpstreamTypes.LABEL_BYTES + 1);
      values.add(typeOid + " " + new String(text, start, kept, UTF_8));
    }
  }

  /** Returns how a copy stands once the stream has reached a position, or throws why it stops. */
  CopiedTable review(
      CopiedTable copied, long lsn, UpstreamCatalog.Survey found, UpstreamCatalog catalog)
      throws SQLException {
    TableMarks before = copied.marks();
    UpstreamTable upstream = found.tables().get(before.oid());
    if (upstream == null) {
      throw Queries.refusal(
          "PostgreSQL's table %s.%s was dropped"
              .formatted(table.upstreamSchema(), table.upstreamName()));
    }
    upstream.requireNoNamesake(table, catalog);
    UpstreamCatalog.TypeParts parts = requireNonNull(found.parts().get(before.types()));
    TableMarks now = upstream.marksAfter(before, table, parts);
    boolean hasNewLabels = now.labelCount() > before.labelCount();
    boolean usesNewLabel =
        hasNewLabels
            && (values.size() > MOST_VALUES
                || !Set.copyOf(parts.labels().subList(0, before.labelCount())).containsAll(values));
    values.clear();
    if (usesNewLabel
        || upstream.mayHaveHidden(before, now)
        || upstream.hasRegainedColumn(before, table)) {
      return CopiedTable.inDoubt(now);
    }
    if (hasNewLabels && now.labels() != seenLabels) {
      seenLabels = now.labels();
      seenLsn = Queries.number(catalog.connection(), "SELECT pg_current_wal_insert_lsn() - '0/0'");
    }
    return new CopiedTable(
        copied.since(),
        hasNewLabels && lsn < seenLsn
            ? now.withLabelCount(before.labelCount()).withLabels(before.labels())
            : now);
  }
}
