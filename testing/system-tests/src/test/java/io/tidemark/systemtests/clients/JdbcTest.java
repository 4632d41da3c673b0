package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** pgjdbc against a real cluster. */
@SharedCluster
class JdbcTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void start(LocalCluster shared) {
    cluster = shared;
  }

  @Test
  void everyTypeComesBackAsFromPostgresInTextAndInBinary() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      for (String mode : List.of("&binaryTransfer=false", "&prepareThreshold=-1")) {
        assertThat(roundTrip(cluster.jdbcUrl(0) + mode))
            .isEqualTo(roundTrip(postgres.jdbcUrl() + mode));
      }
    }
  }

  @Test
  void concurrentBatchesOfUpsertsNeitherConflictNorLoseAnUpdate() throws Exception {
    try (Connection connection = cluster.connect(0);
        var statement = connection.createStatement();
        var sessions = Executors.newVirtualThreadPerTaskExecutor()) {
      statement.execute("CREATE TABLE tallies (id INT PRIMARY KEY, n BIGINT)");
      statement.execute("CREATE MATERIALIZED VIEW tallied AS SELECT count(*), sum(n) FROM tallies");
      for (Future<Boolean> done :
          sessions.invokeAll(
              IntStream.range(0, 4)
                  .<Callable<Boolean>>mapToObj(session -> () -> upsertInBatches(session))
                  .toList())) {
        assertThat(done.get()).isTrue();
      }
      assertThat(Rows.of(connection, "TABLE tallied"))
          .isEqualTo(Rows.of(connection, "SELECT 70::int8, 4800::numeric"));

      connection.setAutoCommit(false);
      statement.execute("TRUNCATE tallies");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY tallies FROM STDIN", new StringReader("1\t5\n"));
      connection.commit();
      assertThat(Rows.of(connection, "TABLE tallied"))
          .isEqualTo(Rows.of(connection, "SELECT 1::int8, 5::numeric"));
    }
  }

  private static boolean upsertInBatches(int session) throws SQLException {
    try (Connection connection = cluster.connect(session % 3);
        PreparedStatement upsert =
            connection.prepareStatement(
                "INSERT INTO tallies VALUES (?, 2) ON CONFLICT (id) DO UPDATE SET n = tallies.n + ?")) {
      for (int batch = 0; batch < 3; batch++) {
        for (int row = 0; row < 200; row++) {
          upsert.setInt(1, row % 70);
          upsert.setInt(2, 2);
          upsert.addBatch();
        }
        assertThat(upsert.executeBatch()).containsOnly(1);
      }
      return true;
    }
  }

  @Test
  void aBatchIsAllOrNothing() throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      execute(connection, "CREATE TABLE batched (n int PRIMARY KEY)");
      assertThat(insertBatch(connection, IntStream.range(0, 100))).hasSize(100).containsOnly(1);
      assertFails("23505", () -> insertBatch(connection, IntStream.of(100, 101, 5)));
      assertThat(number(connection, "SELECT count(*) FROM batched")).isEqualTo(100);
    }
  }

  @Test
  void aWriteIsSeenAtOnceOnEveryGateway() throws SQLException {
    try (Connection a = cluster.connect(0);
        Connection b = cluster.connect(1);
        Connection c = cluster.connect(2)) {
      execute(a, "CREATE TABLE counter (id int PRIMARY KEY, n bigint)");
      execute(b, "INSERT INTO counter VALUES (1, 0)");
      execute(c, "CREATE MATERIALIZED VIEW doubled AS SELECT sum(2 * n) AS n FROM counter");
      List<Connection> all = List.of(a, b, c);
      for (int i = 1; i <= 12; i++) {
        execute(all.get(i % 3), "UPDATE counter SET n = n + 1 WHERE id = 1");
        assertThat(number(all.get((i + 1) % 3), "SELECT n FROM doubled")).isEqualTo(2L * i);
      }
    }
  }

  @Test
  void aTransactionKeepsItsEpochAndLosesAConflict() throws SQLException {
    try (Connection slow = cluster.connect(0);
        Connection fast = cluster.connect(1)) {
      execute(
          fast, "CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 10)");
      slow.setAutoCommit(false);
      assertThat(number(slow, "SELECT n FROM stock")).isEqualTo(10);
      execute(fast, "UPDATE stock SET n = 7");
      assertThat(number(slow, "SELECT n FROM stock")).isEqualTo(10);
      execute(slow, "UPDATE stock SET n = n - 1");
      assertFails("40001", slow::commit);
      assertThat(number(slow, "SELECT n FROM stock")).isEqualTo(7);
    }
  }

  @Test
  void aPinIsReadOnAnotherGatewayEvenAfterADrop() throws SQLException {
    try (Connection owner = cluster.connect(0);
        Connection reader = cluster.connect(2)) {
      execute(owner, "CREATE TABLE doomed (n int); INSERT INTO doomed VALUES (4)");
      long pin = number(owner, "SELECT pin_epoch()");
      execute(owner, "DROP TABLE doomed");
      execute(reader, "SET read_epoch = " + pin);
      assertThat(number(reader, "SELECT n FROM doomed")).isEqualTo(4);
      execute(owner, "SELECT release_epoch(" + pin + ")");
      assertFails("72000", () -> number(reader, "SELECT n FROM doomed"));
    }
  }

  @Test
  void copiesInAndOutAndFetchesInPages() throws Exception {
    String lines =
        IntStream.range(0, 20_000).mapToObj(n -> n + ",\"a,b\"\n").collect(Collectors.joining());
    try (Connection connection = cluster.connect(1)) {
      execute(connection, "CREATE TABLE copied (n int PRIMARY KEY, label text)");
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThat(copy.copyIn("COPY copied FROM STDIN CSV", new StringReader(lines)))
          .isEqualTo(20_000);
      StringWriter out = new StringWriter();
      copy.copyOut("COPY (SELECT * FROM copied ORDER BY n) TO STDOUT CSV", out);
      assertThat(out).hasToString(lines);

      connection.setAutoCommit(false);
      try (PreparedStatement query =
          connection.prepareStatement("SELECT n FROM copied WHERE n <> ALL (?)")) {
        query.setArray(1, connection.createArrayOf("int4", new Integer[] {1, 2}));
        query.setFetchSize(777);
        assertThat(rows(query)).hasSize(19_998).doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void aPreparedStatementOutlivesItsTablesDefinition() throws SQLException {
    try (Connection connection =
            DriverManager.getConnection(cluster.jdbcUrl(0) + "&prepareThreshold=1");
        Connection other = cluster.connect(1);
        PreparedStatement query = connection.prepareStatement("SELECT * FROM shifting")) {
      execute(other, "CREATE TABLE shifting (a int); INSERT INTO shifting VALUES (1)");
      assertThat(rows(query)).containsExactly(List.of("1"));
      execute(other, "DROP TABLE shifting; CREATE TABLE shifting (a text, b int)");
      execute(other, "INSERT INTO shifting VALUES ('x', 2)");
      assertThat(rows(query)).containsExactly(List.of("x", "2"));
    }
  }

  @Test
  void aQueryTimeoutCancelsAWait() throws SQLException {
    try (Connection connection = cluster.connect(0);
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE SOURCE unread (item_id bigint)
          WITH (connector = 'marketplace', stream = 'orders', start = '2020-01-01T00:00:00Z')
          """);
      statement.setQueryTimeout(1);
      assertFails("57014", () -> statement.execute("SELECT wait_for_offset('unread', 0, 5)"));
      assertThat(connection.isValid(30)).isTrue();
    }
  }

  /** Stores one value of each type and a row of NULLs, and returns them with the columns' types. */
  private static List<List<String>> roundTrip(String url) throws SQLException {
    List<Object> values =
        List.of(
            true,
            (short) -3,
            70_000,
            Long.MIN_VALUE,
            1.5f,
            0.1,
            new BigDecimal("-12345.60"),
            new BigDecimal("123456789012345678901234567890.000001"),
            "naïve 'text'",
            "short",
            new byte[] {0, -1},
            new UUID(1, 2),
            LocalDate.of(1999, 12, 31),
            LocalDateTime.parse("2027-01-04T22:00:00.123456"),
            OffsetDateTime.parse("1969-07-20T22:17:40+02:00"));
    try (Connection connection = DriverManager.getConnection(url)) {
      execute(connection, "SET TIME ZONE 'UTC'");
      execute(connection, "DROP TABLE IF EXISTS typed");
      execute(
          connection,
          """
          CREATE TABLE typed (a boolean, b smallint, c integer, d bigint, e real, f double precision,
            g numeric(12, 2), h numeric, i text, j varchar(9), k bytea, l uuid, m date, n timestamp,
            o timestamptz)
          """);
      String marks = String.join(", ", Collections.nCopies(values.size(), "?"));
      try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO typed VALUES (" + marks + ")");
          PreparedStatement query = connection.prepareStatement("SELECT * FROM typed ORDER BY a")) {
        for (boolean nulls : List.of(false, true)) {
          for (int i = 0; i < values.size(); i++) {
            insert.setObject(i + 1, nulls ? null : values.get(i));
          }
          insert.executeUpdate();
        }
        List<List<String>> found = rows(query);
        var columns = query.getMetaData();
        for (int i = 1; i <= values.size(); i++) {
          found.add(
              List.of(
                  columns.getColumnType(i)
                      + "/"
                      + columns.getPrecision(i)
                      + "/"
                      + columns.getScale(i)));
        }
        return found;
      }
    }
  }

  private static int[] insertBatch(Connection connection, IntStream keys) throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO batched VALUES (?)")) {
      for (int key : keys.toArray()) {
        insert.setInt(1, key);
        insert.addBatch();
      }
      return insert.executeBatch();
    }
  }

  private static List<List<String>> rows(PreparedStatement query) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (ResultSet result = query.executeQuery()) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          Object value = result.getObject(i);
          row.add(value instanceof byte[] bytes ? Arrays.toString(bytes) : String.valueOf(value));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static long number(Connection connection, String sql) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      return Long.parseLong(rows(query).getFirst().getFirst());
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static void assertFails(String state, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
  }
}
