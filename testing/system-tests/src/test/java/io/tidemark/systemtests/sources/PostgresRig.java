package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * A cluster with the source {@code shop}, which reads a database of its own with a login that has
 * only the rights that it needs. PostgreSQL is the judge of its tables.
 */
final class PostgresRig implements AutoCloseable {
  static final String SETTINGS = "-c wal_level=logical -c autovacuum=off";

  /** Makes a value that PostgreSQL stores apart from its row, and cannot compress. */
  static final String LARGE =
      "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 300))";

  final PostgresServer server;
  final LocalCluster cluster;

  PostgresRig(PostgresServer server, LocalCluster cluster) throws SQLException {
    this.server = server;
    this.cluster = cluster;
    try (Connection admin = server.connect()) {
      run(admin, "DROP DATABASE IF EXISTS shop WITH (FORCE)", "DROP ROLE IF EXISTS reader");
      run(admin, "CREATE DATABASE shop", "CREATE ROLE reader LOGIN REPLICATION");
      run(admin, "ALTER ROLE reader SET IntervalStyle = 'sql_standard'");
      run(admin, "ALTER ROLE reader SET extra_float_digits = -3");
    }
    upstream(
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader",
        "CREATE PUBLICATION \"For us\"");
  }

  String createSource(String name, String moreOptions) {
    return """
    CREATE SOURCE %s WITH (connector = 'postgres', host = '127.0.0.1', port = '%d', database = 'shop',
      user = 'reader', password = 'hush', publication = 'For us'%s)\
    """
        .formatted(name, server.port(), moreOptions);
  }

  /** Publishes tables, and creates the source and its tables of the same names. */
  void follow(String... tables) throws SQLException {
    run(createSource("IF NOT EXISTS shop", ""));
    for (String table : tables) {
      upstream("ALTER PUBLICATION \"For us\" ADD TABLE " + table);
      run("CREATE TABLE %s FROM SOURCE shop (REFERENCE public.%<s)".formatted(table));
    }
  }

  Connection connectUpstream() throws SQLException {
    Connection connection =
        DriverManager.getConnection(server.jdbcUrl().replace("/postgres?", "/shop?"));
    run(connection, "SET TIME ZONE 'UTC'");
    return connection;
  }

  void upstream(String... statements) throws SQLException {
    try (Connection connection = connectUpstream()) {
      run(connection, statements);
    }
  }

  List<String> upstreamRows(String query) throws SQLException {
    try (Connection connection = connectUpstream()) {
      return Rows.of(connection, query);
    }
  }

  void run(String... statements) throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      run(connection, statements);
    }
  }

  interface Work {
    void run() throws SQLException;
  }

  static Future<?> start(Work work) {
    FutureTask<?> task =
        new FutureTask<>(() -> {
          work.run();
          return work;
        });
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  Future<?> start(String statement) {
    return start(() -> run(statement));
  }

  List<String> rows(String query) throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      run(connection, "SET TIME ZONE 'UTC'");
      return Rows.of(connection, query);
    }
  }

  static void run(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  void catchUp() throws SQLException {
    run(
        "SELECT wait_for_lsn('shop', '%s')"
            .formatted(upstreamRows("SELECT pg_current_wal_lsn()").getFirst()));
  }

  /** Asserts that both give the same answers, once the source has all that is committed now. */
  void assertSame(String... queries) throws SQLException {
    catchUp();
    for (String query : queries) {
      assertThat(rows(query)).as(query).isEqualTo(upstreamRows(query));
    }
  }

  /**
   * Returns why the source has stopped, once it has. It is then paused, so that its last rows are
   * served.
   */
  String awaitStop() throws SQLException {
    String cause =
        eventually()
            .until(
                () ->
                    rows(
                        "SELECT error FROM tidemark.sources WHERE name = 'shop' AND state = 'stopped'"),
                found -> !found.isEmpty())
            .getFirst();
    run("ALTER SOURCE shop PAUSE");
    return cause;
  }

  List<String> slots() throws SQLException {
    return upstreamRows("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary");
  }

  @Override
  public void close() throws SQLException {
    run("DROP SOURCE IF EXISTS shop CASCADE");
    assertThat(slots()).as("the slots that are left").isEmpty();
    eventually().until(() -> upstreamRows("TABLE pg_replication_slots").isEmpty());
  }
}
