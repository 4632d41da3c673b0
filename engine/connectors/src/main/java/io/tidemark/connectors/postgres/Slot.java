package io.tidemark.connectors.postgres;

import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.replication.LogSequenceNumber;

/** A source's replication slot, as an ordinary connection sees it. */
record Slot(Connection connection, SlotOptions options) {
  /** A snapshot that has the transactions before a position, while its connection stays idle. */
  record Exported(long lsn, String snapshot) {}

  /** Returns what a reader calls itself, given the time of its orders. */
  static String holderName(SlotOptions options, long millis) {
    return "tidemark " + options.owner() + " " + millis;
  }

  /** Waits until the transactions that are open have ended. */
  static Exported create(Connection replication, String name, boolean isTemporary)
      throws SQLException {
    replication.setNetworkTimeout(Runnable::run, 0);
    return Queries.all(
            replication,
            "CREATE_REPLICATION_SLOT \"%s\" %s LOGICAL pgoutput EXPORT_SNAPSHOT"
                .formatted(name, isTemporary ? "TEMPORARY" : ""),
            row ->
                new Exported(
                    LogSequenceNumber.valueOf(row.getString("consistent_point")).asLong(),
                    row.getString("snapshot_name")))
        .getFirst();
  }

  /**
   * Returns the temporary slot of the source's copies. While its making waits for a transaction,
   * the server does not notice that its client has gone.
   */
  Slot ofCopies() {
    return new Slot(
        connection, new SlotOptions(options.owner(), "tidemark_copy_" + options.owner(), 0));
  }

  void requireFree() throws SQLException {
    if (!find("1").isEmpty()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "replication slot \"%s\" already exists; a source makes its own, so drop that or name another"
              .formatted(options.slot()));
    }
    if (Queries.number(
            connection,
            "SELECT current_setting('max_replication_slots')::int - count(*) FROM pg_replication_slots")
        <= 0) {
      throw Queries.refusal("all replication slots are in use; raise max_replication_slots");
    }
  }

  /**
   * Ends the connection of an earlier reader, such as one on a paused node, and returns whether the
   * slot is free then.
   */
  boolean take(long millis) throws SQLException {
    Pattern own = Pattern.compile("tidemark " + options.owner() + " (\\d{1,18})");
    for (long pid : find("coalesce(active_pid, 0)")) {
      for (String holder :
          Queries.all(
              connection,
              "SELECT coalesce(application_name, '') FROM pg_stat_activity WHERE pid = ?",
              row -> row.getString(1),
              pid)) {
        Matcher name = own.matcher(holder);
        if (!name.matches() || Long.parseLong(name.group(1)) > millis) {
          return false;
        }
        var _ = Queries.number(connection, "SELECT pg_terminate_backend(?::int, 5000)::int", pid);
      }
    }
    return true;
  }

  boolean isPast(long lsn) throws SQLException {
    return find("confirmed_flush_lsn - '0/0'").stream().anyMatch(confirmed -> confirmed > lsn);
  }

  void drop() throws SQLException {
    var _ = find("(pg_drop_replication_slot(slot_name) IS NULL)::int");
  }

  /** Returns from where it sends, or throws if it cannot send all that follows a position. */
  long confirmedUpTo(long lsn) throws SQLException {
    List<Long> found =
        find(
            """
            CASE WHEN wal_status = 'lost' OR restart_lsn IS NULL THEN -1
              ELSE coalesce(confirmed_flush_lsn - '0/0', -1) END\
            """);
    String problem;
    if (found.isEmpty()) {
      problem = "does not exist any more";
    } else if (found.getFirst() < 0) {
      problem = "has lost WAL that was not read; raise max_slot_wal_keep_size";
    } else if (found.getFirst() > lsn) {
      problem = "was recreated, or another client has read from it";
    } else {
      return found.getFirst();
    }
    throw Queries.refusal("replication slot \"%s\" %s".formatted(options.slot(), problem));
  }

  private List<Long> find(String number) throws SQLException {
    return Queries.all(
        connection,
        "SELECT " + number + " FROM pg_replication_slots WHERE slot_name = ?",
        row -> row.getLong(1),
        options.slot());
  }
}
