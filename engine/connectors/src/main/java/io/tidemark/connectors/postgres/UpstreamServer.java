package io.tidemark.connectors.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * What a source needs of its server and its publication.
 *
 * @param identity is the same for the copies of a server
 * @param publishesAll null if there is no such publication
 */
record UpstreamServer(
    String identity,
    int version,
    boolean isStandby,
    String walLevel,
    String standbys,
    String publication,
    @Nullable Boolean publishesAll) {
  private static final int OLDEST_VERSION = 150_000;

  static UpstreamServer of(Connection connection, String publication) throws SQLException {
    return Queries.all(
            connection,
            """
            SELECT system_identifier || '/' || (SELECT oid FROM pg_database WHERE datname = current_database()),
              current_setting('server_version_num')::int, pg_is_in_recovery(), current_setting('wal_level'),
              current_setting('synchronous_standby_names'),
              (SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = ?)
            FROM pg_control_system()\
            """,
            row ->
                new UpstreamServer(
                    row.getString(1),
                    row.getInt(2),
                    row.getBoolean(3),
                    row.getString(4),
                    row.getString(5),
                    publication,
                    (Boolean) row.getObject(6)),
            publication)
        .getFirst();
  }

  /** Returns how far the log is on disk, which is as far as a slot can send it. */
  static long flushedLsn(Connection connection) throws SQLException {
    return Queries.number(connection, "SELECT pg_current_wal_flush_lsn() - '0/0'");
  }

  static long startedMicros(Connection connection) throws SQLException {
    return Queries.number(
        connection, "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint");
  }

  void requireUsable() {
    if (version < OLDEST_VERSION) {
      throw Queries.refusal("a source needs PostgreSQL 15 or later");
    }
    if (isStandby) {
      throw Queries.refusal("the server is a standby; give the address of its primary");
    }
    if (!walLevel.equals("logical")) {
      throw Queries.refusal(
          "the server has wal_level = %s; set wal_level = logical and restart it"
              .formatted(walLevel));
    }
    if (standbys.contains("*")) {
      throw Queries.refusal(
          "synchronous_standby_names has *, so PostgreSQL's commits and this source would wait for each other; name the standbys there");
    }
    if (publishesAll == null) {
      throw Queries.refusal(
          "publication \"%s\" does not exist; create it with CREATE PUBLICATION"
              .formatted(publication));
    }
    if (!publishesAll) {
      throw Queries.refusal(
          "publication \"%s\" omits a kind of change; set its publish = 'insert, update, delete, truncate'"
              .formatted(publication));
    }
  }
}
