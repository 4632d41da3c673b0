package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What pgjdbc is told of a transaction with DDL agrees with what that did, and repeats no secret.
 */
@SharedCluster
class AllOrNothingTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void start(LocalCluster shared) {
    cluster = shared;
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void aFailureAnywhereInAnImplicitTransactionLeavesNothing(String mode) throws SQLException {
    try (Connection client =
        DriverManager.getConnection(cluster.jdbcUrl(0) + "&preferQueryMode=" + mode)) {
      run(client, "DROP TABLE IF EXISTS kept; CREATE TABLE kept (n int PRIMARY KEY)");
      run(client, "INSERT INTO kept VALUES (0)");
      String insert = "INSERT INTO kept VALUES (1); ";
      String create = "CREATE TABLE fresh (n int); ";
      Map.of(
              insert + "CREATE TABLE kept (n int)", "42P07",
              insert + "DROP TABLE missing", "42P01",
              insert + create + "CREATE SOURCE s (n int) WITH (connector = 'pigeon')", "22023",
              create + insert + "SELECT 1 / 0", "22012",
              create + "INSERT INTO kept VALUES (0)", "23505",
              "DROP TABLE kept; " + create + create, "42P07")
          .forEach((sql, state) -> assertThat(failure(client, sql).getSQLState()).isEqualTo(state));
      assertThat(column(client, "SELECT n FROM kept")).containsExactly("0");
      assertThat(failure(client, "SELECT * FROM fresh").getSQLState()).isEqualTo("42P01");
    }
  }

  @Test
  void aTableIsMadeAndFilledInOneTransactionThatNobodySeesUntilItCommits() throws SQLException {
    try (Connection client = cluster.connect(0);
        Connection other = cluster.connect(1)) {
      run(client, "CREATE TABLE targets (old int)");
      client.setAutoCommit(false);
      run(client, "DROP TABLE targets");
      run(client, "CREATE TABLE targets (region text, amount bigint)");
      run(client, "CREATE INDEX by_region ON targets (region)");
      run(client, "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS amount FROM targets");
      run(client, "INSERT INTO targets VALUES ('north', 100), ('south', 1)");
      run(client, "UPDATE targets SET amount = 5 WHERE region = 'south'");
      // This takes the id that the transaction expected for its table.
      run(other, "CREATE TABLE bystander (region text, amount bigint)");
      assertThat(column(other, "SELECT old FROM targets")).isEmpty();
      client.commit();
      assertThat(column(other, "SELECT amount FROM total")).containsExactly("105");
      assertThat(column(other, "SELECT amount FROM targets WHERE region = 'north'"))
          .containsExactly("100");
      assertThat(column(other, "SELECT region FROM bystander")).isEmpty();
    }
  }

  @Test
  void aCommitThatLosesAConflictTakesBackWhatItCreated() throws SQLException {
    try (Connection client = cluster.connect(0);
        Connection other = cluster.connect(1)) {
      run(client, "CREATE TABLE contested (n int); INSERT INTO contested VALUES (1)");
      run(client, "BEGIN; CREATE TABLE undone (n int); UPDATE contested SET n = 2");
      run(other, "UPDATE contested SET n = 3");
      assertThat(failure(client, "COMMIT").getSQLState()).isEqualTo("40001");
      assertThat(failure(other, "SELECT * FROM undone").getSQLState()).isEqualTo("42P01");
    }
  }

  @Test
  void othersSeeAllOfACommitOrNothing() throws Exception {
    try (Connection client = cluster.connect(0);
        Connection other = cluster.connect(1);
        ExecutorService threads = Executors.newSingleThreadExecutor()) {
      run(client, "CREATE TABLE applied (n int PRIMARY KEY); CREATE TABLE step_0 (n int)");
      run(client, "INSERT INTO applied VALUES (0)");
      Future<?> migrations =
          threads.submit(() -> {
            for (int n = 1; n <= 8; n++) {
              String migration =
                  """
                  DROP TABLE step_%d CASCADE; CREATE TABLE step_%d (n int);
                  CREATE MATERIALIZED VIEW step_count AS SELECT count(*) FROM step_%2$d;
                  INSERT INTO step_%2$d VALUES (1); INSERT INTO applied VALUES\
                  """
                      .formatted(n - 1, n);
              assertThat(failure(client, migration + "(0)").getSQLState()).isEqualTo("23505");
              run(client, migration + "(" + n + ")");
            }
            return true;
          });
      do {
        List<String> seen =
            column(
                other,
                """
                SELECT relname::text FROM pg_class WHERE relname LIKE 'step%'
                UNION ALL SELECT max(n)::text FROM applied ORDER BY 1\
                """);
        String n = seen.getFirst();
        assertThat(seen)
            .isEqualTo(
                n.equals("0") ? List.of(n, "step_0") : List.of(n, "step_" + n, "step_count"));
      } while (!migrations.isDone());
      migrations.get();
      assertThat(column(other, "SELECT * FROM step_count")).containsExactly("1");
    }
  }

  @Test
  void aCommitThatFailsTakesBackItsDropsToo() throws SQLException {
    try (Connection client = cluster.connect(0);
        Connection other = cluster.connect(1)) {
      run(client, "CREATE TABLE spared (n int); INSERT INTO spared VALUES (1)");
      run(client, "BEGIN; DROP TABLE spared; CREATE TABLE taken (n int)");
      run(other, "CREATE TABLE taken (n int); INSERT INTO taken VALUES (2)");
      assertThat(failure(client, "COMMIT").getSQLState()).isEqualTo("42P07");
      assertThat(column(other, "SELECT n FROM spared UNION ALL SELECT n FROM taken"))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void aMalformedCloseBeforeSyncUndoesTheWrite() throws IOException, SQLException {
    try (Connection client = cluster.connect(0);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.sqlPort(0))) {
      run(client, "CREATE TABLE untouched (n int)");
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      send(out, "", "\0\3\0\0user\0tidemark\0\0");
      send(out, "P", "\0INSERT INTO untouched VALUES (1)\0\0\0");
      send(out, "B", "\0".repeat(8));
      send(out, "E", "\0".repeat(5));
      send(out, "C", "neither a portal nor a statement\0");
      send(out, "S", "");
      send(out, "X", "");
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
          .contains("08P01");
      assertThat(column(client, "SELECT n FROM untouched")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE USER ada PASSWORD = 'x' 'hunter2'",
        "CREATE USER ada PASSWORD 'x' 'hunter2'",
        "CREATE USER ada PASSWORD \"hunter2\"",
        "CREATE USER ada PASSWORD 2hunter2",
        "CREATE USER ada PASSWORD $hunter2",
        "CREATE USER ada hunter2",
        "ALTER SOURCE s SET (sasl_password 'hunter2')",
        "CREATE SOURCE s (n int) WITH (connector = 'kafka', ssl_key 'hunter2')",
        "CREATE SOURCE s (n int) WITH (connector = 'kafka', topic = 't', brokers = 'a:hunter2@b')"
      })
  void noErrorRepeatsASecret(String sql) throws SQLException {
    try (Connection client = cluster.connect(0)) {
      assertThat(failure(client, sql).getMessage()).doesNotContainIgnoringCase("hunter2");
    }
  }

  private static void send(DataOutputStream out, String type, String body) throws IOException {
    out.writeBytes(type);
    out.writeInt(Integer.BYTES + body.length());
    out.writeBytes(body);
  }

  private static void run(Connection client, String sql) throws SQLException {
    try (Statement statement = client.createStatement()) {
      statement.execute(sql);
    }
  }

  private static SQLException failure(Connection client, String sql) {
    SQLException failure = catchThrowableOfType(SQLException.class, () -> run(client, sql));
    assertThat((Throwable) failure).as(sql).isNotNull();
    return failure;
  }

  private static List<String> column(Connection client, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = client.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
