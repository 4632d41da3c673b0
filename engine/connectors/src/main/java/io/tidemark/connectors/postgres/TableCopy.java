package io.tidemark.connectors.postgres;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.SlotState.CopiedTable;
import io.tidemark.plan.progress.TableMarks;
import io.tidemark.types.Vector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Copies tables as one snapshot has them, each large one through several connections. */
final class TableCopy {
  private static final int MOST_CONNECTIONS = 4;
  private static final int LEAST_PAGES = 1024;

  private final PostgresSource source;
  private final Crew crew;
  private final Handoff handoff;
  private final Slot.Exported snapshot;
  private final Connection lead;

  /** The snapshot's own connection must stay idle for as long as this copies. */
  TableCopy(
      PostgresSource source, Crew crew, Handoff handoff, Slot.Exported snapshot, Connection lead)
      throws SQLException {
    this.source = source;
    this.crew = crew;
    this.handoff = handoff;
    this.snapshot = snapshot;
    this.lead = lead;
    enterSnapshot(lead);
  }

  private void enterSnapshot(Connection connection) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, 0);
    Queries.run(
        connection,
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "
            + Queries.literal(snapshot.snapshot()));
  }

  /** A table that is locked against DDL, and that has been found fit to copy. */
  record Prepared(Relation.SourceTable table, String name, long pages, TableMarks marks) {}

  /** Returns the catalog as the snapshot has it. */
  UpstreamCatalog catalog() {
    return new UpstreamCatalog(lead, source.publication);
  }

  /** Takes the columns that may become NULL, besides those that the table's last copy lacked. */
  Prepared prepare(
      Relation.SourceTable table, long oid, @Nullable CopiedTable last, IntPredicate isSpare)
      throws SQLException {
    UpstreamCatalog catalog = catalog();
    UpstreamTable upstream = catalog.table(oid, table);
    TableMarks marks =
        upstream.marksFor(
            table,
            isSpare.or(column -> last != null && last.marks().numbers().get(column) == 0),
            catalog);
    Queries.run(lead, "LOCK TABLE ONLY " + upstream.name() + " IN ACCESS SHARE MODE");
    // To an older snapshot, a table that has since been rewritten looks empty.
    if (Queries.number(lead, "SELECT pg_relation_filenode(?::regclass)", upstream.name())
        != marks.file()) {
      throw new SQLException(upstream.name() + " was rewritten just after its snapshot", "40001");
    }
    long pages =
        Queries.number(
            lead, "SELECT pg_relation_size(?::oid) / current_setting('block_size')::int", oid);
    return new Prepared(table, upstream.name(), pages, marks);
  }

  /**
   * Returns once all rows have been taken.
   *
   * @param firstOrder lies after the rows that the table has had, which go unless they are copied
   * @param isNew whether those are at most an earlier attempt's. They then go first, which spares a
   *     scan of the whole copy.
   */
  CopiedTable copy(Prepared table, long firstOrder, boolean isNew)
      throws SQLException, InterruptedException {
    ChangeRows sweep = new ChangeRows(table.table);
    sweep.addSweep(firstOrder);
    if (isNew) {
      handoff.addCopied(new Handoff.Chunk(List.of(sweep), 0, null));
    }
    int parts = Math.clamp(table.pages / LEAST_PAGES, 1, MOST_CONNECTIONS);
    List<Future<?>> others = new ArrayList<>();
    for (int part = 1; part < parts; part++) {
      int own = part;
      others.add(
          crew.start(() -> {
            try (Connection connection = crew.keep(source.connect())) {
              enterSnapshot(connection);
              // To queue behind DDL that waits for the lead's lock would block the table for ever.
              Queries.run(
                  connection, "LOCK TABLE ONLY " + table.name + " IN ACCESS SHARE MODE NOWAIT");
              copyPart(connection, table, own, parts);
            }
            return own;
          }));
    }
    copyPart(lead, table, 0, parts);
    for (Future<?> other : others) {
      var _ = Crew.resultOf(other);
    }
    if (!isNew) {
      handoff.addCopied(new Handoff.Chunk(List.of(sweep), 0, null));
    }
    handoff.awaitCopiedTaken();
    return new CopiedTable(snapshot.lsn(), table.marks);
  }

  private void copyPart(Connection connection, Prepared table, int part, int parts)
      throws SQLException, InterruptedException {
    List<Integer> numbers = table.marks.numbers();
    int[] columns = IntStream.range(0, numbers.size()).filter(i -> numbers.get(i) != 0).toArray();
    CopyOut lines =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)') TO STDOUT"
                    .formatted(
                        CopyLines.namesOf(table.table, columns),
                        table.name,
                        table.pages * part / parts,
                        table.pages * (part + 1) / parts));
    ChangeRows rows = new ChangeRows(table.table);
    long bytes = 0;
    for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
      Wire.requireWhole(line[line.length - 1] == '\n', table.table);
      CopyLines.addValues(line, 0, columns, rows);
      rows.endRow(null);
      bytes += line.length + Vector.ROW_BYTES * (columns.length + 4);
      if (rows.size() >= Handoff.CHUNK_ROWS || bytes >= Handoff.CHUNK_BYTES) {
        handoff.addCopied(new Handoff.Chunk(List.of(rows), bytes, null));
        rows = new ChangeRows(table.table);
        bytes = 0;
      }
    }
    if (rows.size() > 0) {
      handoff.addCopied(new Handoff.Chunk(List.of(rows), bytes, null));
    }
  }
}
