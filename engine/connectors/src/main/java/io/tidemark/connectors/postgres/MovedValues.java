package io.tidemark.connectors.postgres;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.progress.SlotState.UpstreamCommit;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
  private final Map<Long, List<UpstreamCatalog.Equality>> equalities = new HashMap<>();
  private long exactFrom;
  private long flushedLsn;
  private long bytes;
  private @Nullable UpstreamCommit visible;

  MovedValues(UpstreamCatalog catalog, long exactFrom) {
    this.catalog = catalog;
    this.exactFrom = exactFrom;
    flushedLsn = exactFrom;
  }

  /** See {@link SlotState#exactFrom}. */
  long exactFrom() {
    return exactFrom;
  }

  void hideUntil(long lsn) {
    exactFrom = Math.max(exactFrom, lsn);
  }

  /**
   * Returns whether all that it had read in a state is on the server's disk. A query also sees
   * commits that are not, and after a crash the stream would never take their values back.
   */
  boolean areDurable(SlotState state) throws SQLException {
    if (state.exactFrom() > flushedLsn) {
      flushedLsn = UpstreamServer.flushedLsn(catalog.connection());
    }
    return state.exactFrom() <= flushedLsn;
  }

  /** Returns how much it has read. */
  long bytes() {
    return bytes;
  }

  @Override
  public void lend(
      FollowedTable table, Map<String, String> key, int[] columns, UpstreamCommit commit)
      throws SQLException, InterruptedException {
    while (!commit.equals(visible) && !catalog.visibleTransactions().test(commit.xid())) {
      Thread.sleep(1);
    }
    visible = commit;
    try {
      fetch(table, key, columns, commit);
    } catch (SQLException e) {
      if (Queries.passes(e)) {
        throw e;
      }
      throw Queries.refusal(
          "the large values of a row of table \"%s\" whose key has changed cannot be read: %s; give PostgreSQL's table REPLICA IDENTITY FULL"
              .formatted(table.table.name(), Queries.reasonOf(e)));
    }
  }

  private String conditionOf(long oid, Map<String, String> key) throws SQLException {
    if (!equalities.containsKey(oid)) {
      equalities.put(oid, catalog.equalitiesOf(oid));
    }
    List<UpstreamCatalog.Equality> all = requireNonNull(equalities.get(oid));
    if (!key.keySet()
        .equals(all.stream().map(UpstreamCatalog.Equality::column).collect(Collectors.toSet()))) {
      throw Queries.refusal("a primary key has changed in PostgreSQL");
    }
    return all.stream()
        .map(each -> each.with(requireNonNull(key.get(each.column()))))
        .collect(Collectors.joining(" AND "));
  }

  private void fetch(
      FollowedTable table, Map<String, String> key, int[] columns, UpstreamCommit commit)
      throws SQLException {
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
                        conditionOf(oid, key)));
    // Nothing may throw before the copy's end: the connection's next query would wait for ever.
    List<byte[]> found = new ArrayList<>();
    for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
      found.add(line);
    }
    boolean isExact = false;
    for (byte[] line : found) {
      Wire.requireWhole(line[line.length - 1] == '\n', table.table);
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
