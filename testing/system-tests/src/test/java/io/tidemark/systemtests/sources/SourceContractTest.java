package io.tidemark.systemtests.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import io.tidemark.testkit.S3Server;
import io.tidemark.testkit.TcpProxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What every connector owes: no source counts as fresh, in step or running without proof. */
@Tag("timed")
@Timeout(300)
class SourceContractTest {
  private static final String REFUSED = "error 57P03";

  @TempDir static Path dir;
  private static KafkaCluster site;
  private static TcpProxy toKafka;

  /**
   * A source whose store lies behind a link.
   *
   * @param rows the relation with its rows, each of which has an {@code id}
   */
  private record Subject(String source, String rows, TcpProxy link, Writer writer) {
    String total() {
      return "TABLE %s_total".formatted(source);
    }
  }

  private interface Writer {
    void add(int id) throws Exception;
  }

  @BeforeAll
  static void start() throws Exception {
    int port = FreePorts.range(3);
    toKafka = new TcpProxy(port + 2);
    site =
        new KafkaCluster(
            KafkaBroker.start(
                new KafkaBroker.Options(
                    dir.resolve("kafka"),
                    port,
                    port + 1,
                    512,
                    null,
                    KafkaCluster.listeningBehind(toKafka, port))),
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1)));
    site.kafka.createTopic("healthy", 1);
    site.createSource("healthy", "id int", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW healthy_total AS SELECT count(*) FROM healthy");
  }

  @AfterAll
  static void stop() throws Exception {
    site.close();
    toKafka.close();
  }

  @Test
  void aStoreThatIsCutOffProvesNothing() throws Exception {
    try (PostgresServer postgres = PostgresServer.start(PostgresRig.SETTINGS);
        TcpProxy toPostgres = new TcpProxy(postgres.port());
        S3Server s3 = new S3Server(dir.resolve("s3"));
        TcpProxy toS3 = new TcpProxy(s3.port())) {
      List<Subject> all = List.of(topic(), slot(postgres, toPostgres), bucket(s3, toS3));
      for (Subject each : all) {
        site.run(
            "CREATE MATERIALIZED VIEW %s_total AS SELECT count(*) FROM %s"
                .formatted(each.source, each.rows));
        site.run(
            "CREATE MATERIALIZED VIEW %s_both AS SELECT count(*) FROM (SELECT id FROM %s UNION ALL SELECT id FROM healthy) AS u"
                .formatted(each.source, each.rows));
        site.await("TABLE %s_both".formatted(each.source), "1");
        each.link.cut(true);
      }
      for (Subject each : all) {
        each.writer.add(2);
      }
      // A source may take this long to find what has come, and others may then be 2 s ahead.
      Thread.sleep(SourceMonitor.FINDING.plusSeconds(3));
      site.producer.send(new ProducerRecord<>("healthy", "{\"id\":1}")).get();
      site.await("TABLE healthy_total", "1");

      Map<Subject, FutureTask<Boolean>> builds = new HashMap<>();
      for (Subject each : all) {
        assertCutOff(each);
        builds.put(each, beginBuild(each));
      }
      for (Subject each : all) {
        KafkaCluster.await(() -> builds.get(each).isDone() || namesItsWait(each), true);
        each.link.cut(false);
      }
      for (Subject each : all) {
        builds.get(each).get();
        site.await(
            "SELECT * FROM %s_both, %1$s_total, healthy_total".formatted(each.source), "3|2|1");
        site.run("DROP SOURCE %s CASCADE".formatted(each.source));
      }
    }
  }

  @Test
  void aFileThatIsRefusedMakesItsViewsStale() throws Exception {
    Path folder = folder("torn");
    Path whole = export(2);
    site.run("SET max_staleness = '2s'");
    try {
      // Files are looked for less often than this limit needs, unless somebody asks.
      KafkaCluster.await(() -> isAlways("TABLE torn_total", "1"), true);
      Files.write(folder.resolve("2.parquet"), Arrays.copyOf(Files.readAllBytes(whole), 20));
      Thread.sleep(2100);
      assertThat(site.query("TABLE torn_total")).isEqualTo(REFUSED);
    } finally {
      site.run("RESET max_staleness");
    }
    site.await("SELECT staleness > '2 s' FROM tidemark.relations WHERE name = 'torn_total'", "t");
    site.await(
        "SELECT count(*) > 0 FROM tidemark.incidents WHERE subject = 'torn' AND cause LIKE '%2.parquet%'",
        "t");

    Files.move(whole, folder.resolve("2.parquet"), StandardCopyOption.REPLACE_EXISTING);
    site.await("TABLE torn_total", "2");
    site.await("SELECT staleness < '2 s' FROM tidemark.relations WHERE name = 'torn_total'", "t");
  }

  @Test
  void aLookKeepsATransactionsEpochFreshUntilAFileComes() throws Exception {
    Path folder = folder("still");
    Path next = export(2);
    site.run("SET max_staleness = '2s'");
    site.run("BEGIN");
    try {
      site.run("SELECT count(*) FROM tidemark.sources");
      Thread.sleep(2100);
      assertThat(site.query("TABLE still_total")).isEqualTo("1");
      Files.move(next, folder.resolve("2.parquet"));
      Thread.sleep(2100);
      assertThat(site.query("TABLE still_total")).isEqualTo(REFUSED);
    } finally {
      site.run("ROLLBACK");
      site.run("RESET max_staleness");
    }
  }

  @Test
  void aViewFailsWhereItWouldWaitForAFileThatHasGone() throws Exception {
    Path folder = folder("holed");
    site.run("ALTER SOURCE holed PAUSE");
    Files.move(export(2), folder.resolve("2.parquet"));
    site.await("SELECT lag_events > 0 FROM tidemark.sources WHERE name = 'holed'", "t");
    Files.delete(folder.resolve("2.parquet"));
    site.run("ALTER SOURCE holed RESUME");

    assertThatThrownBy(
            () -> site.run("CREATE MATERIALIZED VIEW holed_sum AS SELECT sum(id) FROM holed"))
        .hasFieldOrPropertyWithValue("SQLState", "55000")
        .hasMessageContaining("2.parquet");
  }

  private static void assertCutOff(Subject each) throws Exception {
    KafkaCluster.await(() -> site.source("state", each.source), "unreachable");
    assertThat(site.query(each.total())).as(each.source).isEqualTo("1");
    assertThat(site.query("TABLE %s_both".formatted(each.source)))
        .as(each.source)
        .isEqualTo(REFUSED);
    assertThat(site.query("SELECT * FROM %s_total, healthy_total".formatted(each.source)))
        .as(each.source)
        .isEqualTo(REFUSED);
    site.run("SET max_staleness = '12s'");
    assertThat(site.query(each.total())).as(each.source).isEqualTo(REFUSED);
    site.run("RESET max_staleness");
  }

  /** Has a view of the healthy source take in the subject's rows too. */
  private static FutureTask<Boolean> beginBuild(Subject each) throws SQLException {
    site.run("CREATE MATERIALIZED VIEW %s_next AS TABLE healthy_total".formatted(each.source));
    FutureTask<Boolean> build =
        new FutureTask<>(() -> {
          try (Connection sql = site.cluster.connect(0)) {
            PostgresRig.run(
                sql,
                "CREATE OR REPLACE MATERIALIZED VIEW %s_next AS SELECT h.count FROM healthy_total h, %1$s_total"
                    .formatted(each.source));
            return true;
          }
        });
    Thread.ofPlatform().start(build);
    return build;
  }

  private static boolean namesItsWait(Subject each) {
    return site.query(
            "SELECT waits_for FROM tidemark.builds WHERE name = '%s_next'".formatted(each.source))
        .equals("source %s is unreachable".formatted(each.source));
  }

  private static boolean isAlways(String query, String answer) throws InterruptedException {
    for (int read = 0; read < 10; read++) {
      if (!site.query(query).equals(answer)) {
        return false;
      }
      Thread.sleep(500);
    }
    return true;
  }

  private static Subject topic() throws Exception {
    site.kafka.createTopic("far", 1);
    Writer writer =
        id -> site.producer.send(new ProducerRecord<>("far", "{\"id\":%d}".formatted(id))).get();
    writer.add(1);
    site.createSource("far", "id int", toKafka.address(), "");
    return new Subject("far", "far", toKafka, writer);
  }

  private static Subject slot(PostgresServer server, TcpProxy link) throws Exception {
    PostgresRig rig = new PostgresRig(server, site.cluster);
    rig.upstream("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    rig.run(
        rig.createSource("shop", "")
            .replace("'" + server.port() + "'", "'" + link.address().replaceAll(".*:", "") + "'"));
    rig.follow("t");
    return new Subject(
        "shop", "t", link, id -> rig.upstream("INSERT INTO t VALUES (%d)".formatted(id)));
  }

  private static Subject bucket(S3Server s3, TcpProxy link) throws Exception {
    Writer writer =
        id ->
            site.run(
                "COPY (SELECT %d AS id) TO 's3://backups/lake/%1$d.parquet' WITH (FORMAT parquet, %s)"
                    .formatted(id, S3Server.options("127.0.0.1:" + s3.port())));
    writer.add(1);
    site.run(
        "CREATE SOURCE lake (id int) WITH (connector = 'files', url = 's3://backups/lake/', format = 'parquet', %s)"
            .formatted(S3Server.options(link.address())));
    return new Subject("lake", "lake", link, writer);
  }

  /** Makes a source of a folder with one file, and a view of it. */
  private static Path folder(String name) throws Exception {
    Path folder = Files.createDirectory(dir.resolve(name));
    Files.move(export(1), folder.resolve("1.parquet"));
    site.run(
        "CREATE SOURCE %s (id int) WITH (connector = 'files', url = 'file://%s/', format = 'parquet')"
            .formatted(name, folder));
    site.run("CREATE MATERIALIZED VIEW %s_total AS SELECT count(*) FROM %1$s".formatted(name));
    return folder;
  }

  private static Path export(int id) throws Exception {
    Path file = Files.createTempDirectory(dir, "export").resolve("rows.parquet");
    site.run("COPY (SELECT %d AS id) TO 'file://%s' WITH (FORMAT parquet)".formatted(id, file));
    return file;
  }
}
