package io.tidemark.connectors.postgres;

import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.progress.SlotState.UpstreamCommit;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Reads from PostgreSQL's table the large values that a change of key has left out. If the row has
 * changed again since, they may be too new. But whatever has made them so is in the stream, so the
 * tables are exact again once that has reached the moment of the reading.
 */
final class MovedValues implements FollowedTable.Lender {
  private final UpstreamCatalog catalog;
  private long exactFrom;
  private long bytes;
  private @Nullable UpstreamCommit visible;

  MovedValues(UpstreamCatalog catalog, long exactFrom) {
    this.catalog = catalog;
    this.exactFrom = exactFrom;
  }

  /** See {@link SlotState#exactFrom}. */
  long exactFrom() {
    return exactFrom;
  }

  void hideUntil(long lsn) {
    exactFrom = Math.max(exactFrom, lsn);
  }

  /** Returns how much it has read. */
  long bytes() {
    return bytes;
  }

  @Override
  public void lend(FollowedTable table, String condition, int[] columns, UpstreamCommit commit)
      throws SQLException, InterruptedException {
    while (!commit.equals(visible) && !catalog.visibleTransactions().test(commit.xid())) {
      Thread.sleep(1);
    }
    visible = commit;
    Connection connection = catalog.connection();
    long oid = table.copied.marks().oid();
    CopyOut lines =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY (SELECT xmin = '%s', %s FROM ONLY %s WHERE %s) TO STDOUT"
                    .formatted(
                        Integer.toUnsignedString(commit.xid()),
                        CopyLines.namesOf(table.table, columns),
                        Queries.all(
                                connection,
                                "SELECT ?::oid::regclass::text",
                                row -> row.getString(1),
                                oid)
                            .getFirst(),
                        condition));
    boolean isExact = false;
    for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
      bytes += line.length;
      isExact = line[0] == 't';
      CopyLines.addValues(line, 2, columns, table.rows());
    }
    if (!isExact) {
      // With an id, this commits a record, so that an idle server's log soon passes the position.
      hideUntil(
          Queries.number(
              connection, "SELECT pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id()"));
    }
  }
}
