package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static io.tidemark.testkit.Waiting.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster with credentials lets in only those who have them, and lets them do only their part.
 */
@Timeout(180)
class SecurityTest {
  private static final String READER_PASSWORD = "a s3cret";

  @TempDir static Path dir;
  private static SecuredCluster secured;
  private static String password;
  private static LocalCluster cluster;
  private static Connection administrator;

  @BeforeAll
  static void start() throws SQLException {
    secured = SecuredCluster.start(dir);
    cluster = secured.nodes();
    password = secured.password();
    administrator = secured.connect(0, "tidemark", password);
    run(administrator, "CREATE TABLE stock (item BIGINT PRIMARY KEY, units BIGINT)");
    run(
        administrator,
        "CREATE MATERIALIZED VIEW by_item AS SELECT item, sum(units) AS units FROM stock GROUP BY item");
    run(administrator, "INSERT INTO stock SELECT n, 2 FROM generate_series(1, 20000) AS n");
    run(administrator, "CREATE USER reader PASSWORD '" + READER_PASSWORD + "'");
    run(administrator, "GRANT pg_read_all_data TO reader");
  }

  @AfterEach
  void nothingIsHarmed() throws Exception {
    assertThat(run(administrator, "SELECT sum(units) FROM by_item")).isEqualTo("40000");
    for (LocalCluster.Member node : cluster.members()) {
      assertThat(Files.readString(node.logFile()))
          .doesNotContain(password, "s3cret", "SCRAM-SHA-256$");
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    administrator.close();
    cluster.close();
  }

  @Test
  void psqlChecksTheCertificateAndBindsItsProofToIt() {
    ProcessBuilder psql =
        new ProcessBuilder(
            PostgresServer.program("psql"),
            "-XAt",
            "-c",
            "SELECT current_user",
            "host=localhost port=%d user=reader dbname=tidemark sslmode=verify-full sslrootcert=%s channel_binding=require"
                .formatted(cluster.sqlPort(1), secured.certificate()));
    psql.environment().put("PGPASSWORD", READER_PASSWORD);

    assertThat(Commands.run(psql).checkedOutput()).isEqualTo("reader\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tidemark", "reader", "nobody"})
  void wrongPasswordAndUnknownUserLookAlike(String user) {
    assertThatThrownBy(() -> secured.connect(1, user, "guess"))
        .hasMessageContaining("password authentication failed for user \"%s\"".formatted(user));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE stock CASCADE",
        "DELETE FROM stock",
        "INSERT INTO stock VALUES (0, 1)",
        "COPY stock FROM STDIN",
        "CREATE SOURCE s (a INT) WITH (connector = 'kafka', brokers = '127.0.0.1:1', topic = 't', format = 'json')",
        "CREATE USER mine SUPERUSER PASSWORD 'x'",
        "ALTER USER reader SUPERUSER",
        "ALTER USER tidemark PASSWORD 'x'",
        "SELECT release_epoch(1)",
        "SELECT drain_nodes('node1')",
        "BEGIN READ WRITE; DROP MATERIALIZED VIEW by_item; COMMIT"
      })
  void readerChangesNothing(String sql) throws SQLException {
    try (Connection reader = secured.connect(2, "reader", READER_PASSWORD)) {
      assertThat(run(reader, "SELECT count(*) FROM by_item")).isEqualTo("20000");
      assertFails("42501", () -> run(reader, sql));
    }
  }

  @Test
  void changesOfAUserReachItsOpenSessionsEvenUnderAPin() throws SQLException {
    run(administrator, "CREATE ROLE ada WITH LOGIN SUPERUSER PASSWORD 'first s3cret'");
    assertFails("42710", () -> run(administrator, "CREATE USER ada"));
    try (Connection ada = secured.connect(1, "ada", "first s3cret")) {
      run(ada, "CREATE TABLE notes (line TEXT)");
      String pin = run(ada, "SELECT pin_epoch()");

      run(administrator, "ALTER USER ada NOSUPERUSER");
      assertFails("42501", () -> run(ada, "DROP TABLE notes"));
      run(ada, "ALTER USER ada PASSWORD 'second s3cret'");
      assertFails("28P01", () -> secured.connect(2, "ada", "first s3cret"));
      secured.connect(2, "ada", "second s3cret").close();

      run(ada, "SET read_epoch = " + pin);
      run(administrator, "DROP USER ada");
      assertFails("28000", () -> run(ada, "SELECT * FROM stock"));
    }
  }

  @Test
  void guessesAtOnceGetTheirVerdictsTenASecond() throws Exception {
    Callable<Throwable> guess = () -> catchThrowable(() -> secured.connect(2, "guessed", "guess"));
    long start = System.nanoTime();
    try (ExecutorService guessers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Throwable> refusal : guessers.invokeAll(Collections.nCopies(51, guess))) {
        assertThat(refusal.get()).hasMessageContaining("password authentication failed");
      }
    }
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(5));
  }

  @Test
  void hugeMessageBeforeThePasswordEndsTheConnection() throws IOException {
    byte[] fields = "user\0tidemark\0\0".getBytes(UTF_8);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.sqlPort(0))) {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(8 + fields.length);
      out.writeInt(3 << 16);
      out.write(fields);
      out.write(new byte[] {'p', 1, 0, 0, 0});

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("08P01");
    }
  }

  @Test
  void plainTextBehindARequestForTlsIsRefused() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.sqlPort(0))) {
      socket.getOutputStream().write(new byte[] {0, 0, 0, 8, 4, (byte) 0xd2, 0x16, 0x2f, 0, 0});

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("unencrypted data");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeWithOtherCredentialsOrNoneCannotJoin(boolean hasOthers) throws Exception {
    Path log = cluster.members().getFirst().logFile();
    int logged = Files.readString(log).length();
    String clusterId =
        JsonMapper.shared()
            .readTree(dir.resolve("cluster/cluster.json"))
            .get("clusterId")
            .asString();
    ProcessBuilder start =
        Commands.tidemark(
            "node",
            "--name=stranger",
            "--roles=worker",
            "--memory=512m",
            "--cluster-id=" + clusterId,
            "--data-dir=" + dir.resolve("stranger-" + hasOthers),
            "--listen=" + FreePorts.range(1),
            "--coordinators=node1=127.0.0.1:" + (cluster.sqlPort(0) + 1));
    if (hasOthers) {
      SecuredCluster.createCredentials(dir.resolve("other-keys"));
      start.command().add("--credentials=" + dir.resolve("other-keys"));
    }
    Process stranger =
        start
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("stranger.log").toFile())
            .start();
    try {
      eventually()
          .until(() -> {
            boolean isRefused =
                Files.readString(log)
                    .substring(logged)
                    .contains("lacks this cluster's credentials");
            assertThat(isRefused || stranger.isAlive()).isTrue();
            return isRefused;
          });
      assertThat(run(administrator, "SELECT count(*) FROM tidemark.nodes")).isEqualTo("3");
    } finally {
      stranger.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "wrong"})
  @Timeout(60)
  void restartWithoutThePasswordSaysSoAndStopsNothing(String given) {
    var before = cluster.status();
    ProcessBuilder restart =
        Commands.tidemark("cluster", "restart", "--dir=" + dir.resolve("cluster"));
    restart.environment().compute("PGPASSWORD", (_, _) -> given.isEmpty() ? null : given);

    assertThat(Commands.run(restart).errors()).contains("PGPASSWORD");
    assertThat(cluster.status()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--listen", "--sql", "--http"})
  void nodeWithoutCredentialsRefusesToListenBeyondLoopback(String option) {
    Path data = dir.resolve("exposed");
    Commands.Result result =
        Commands.run(
            Commands.tidemark(
                "node",
                "--name=a",
                "--cluster-id=c",
                "--coordinators=a=1",
                "--create-cluster",
                "--data-dir=" + data,
                option + "=0.0.0.0:" + FreePorts.range(1)));

    assertThat(result.errors()).contains("needs --credentials");
    assertThat(data).doesNotExist();
  }

  private static void assertFails(String state, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(state));
  }
}
