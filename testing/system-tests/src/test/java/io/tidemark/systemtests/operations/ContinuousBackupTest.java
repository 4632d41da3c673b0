package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.server.objects.ObjectStores;
import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.S3Server;
import io.tidemark.testkit.TcpProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ContinuousBackupTest {
  private static final String PASSWORD = "password-of-the-brokers";
  private static final int EVENTS = 20_000;

  @TempDir Path dir;

  @Test
  void theManualsDrillWorksOnS3() throws Exception {
    int port = FreePorts.range(3);
    try (S3Server s3 = new S3Server(dir.resolve("s3"));
        TcpProxy link = new TcpProxy(s3.port());
        KafkaBroker kafka = brokerWithLogins(port)) {
      String login =
          ("connector = 'kafka', brokers = '127.0.0.1:%d', format = 'json', security_protocol = 'sasl_plaintext',"
                  + " sasl_username = 'ann', sasl_password = '%s'")
              .formatted(port + 2, PASSWORD);
      String beforeTheMistake;
      try (LocalCluster original =
              LocalCluster.start(dir.resolve("original"), LocalCluster.Options.SMALL);
          Connection sql = original.connect(0)) {
        define(sql, login);
        String create =
            drill(0).replaceFirst("endpoint.*'SECRET'", S3Server.options(link.address()));
        assertFails(sql, create.replace(S3Server.SECRET, "wrong").split(";", 2)[0], "55000");
        runEach(sql, create);
        produce(kafka, 0);
        await(sql, "SELECT sum(orders) FROM by_item", "" + EVENTS);
        beforeTheMistake = awaitBackup(sql);

        link.cut(true);
        run(sql, "DROP TABLE prices");
        await(sql, "SELECT state FROM tidemark.backups", "unreachable");
        link.cut(false);
        var _ = awaitBackup(sql);
        original.killAll();
      }
      produce(kafka, EVENTS);
      assertHoldsNoSecret(s3);

      String arguments =
          drill(1)
              .strip()
              .replaceFirst(".*--restore", "--restore")
              .replaceFirst("\\S+$", beforeTheMistake.replace(' ', 'T'));
      try (LocalCluster copy = restore("copy", 1, s3.environment(), arguments.split(" ", -1));
          Connection sql = copy.connect(0)) {
        assertThat(run(sql, "SELECT count(*) FROM prices")).isEqualTo("100");
        assertFails(sql, "ALTER BACKUP offsite RESUME", "55000");
      }

      try (LocalCluster successor =
              restore("successor", 2, s3.environment(), "--restore=s3://backups/shop");
          Connection sql = successor.connect(1)) {
        assertFails(sql, "TABLE prices", "42P01");
        assertThat(run(sql, "SELECT sum(orders) FROM by_item")).isEqualTo("" + EVENTS);
        assertThat(Rows.of(sql, "SELECT name FROM tidemark.users")).contains("reader");
        assertThat(run(sql, "SELECT error FROM tidemark.sources")).contains("sasl_password");
        assertFails(sql, "ALTER SINK alerts_out RESUME", "55000");

        runEach(sql, drill(2).replace("PASSWORD", PASSWORD));

        await(sql, "SELECT sum(orders) FROM by_item", "" + 2 * EVENTS);
        assertThat(Rows.of(sql, "SELECT DISTINCT buyers FROM by_item")).containsExactly("7");
        run(sql, "CREATE SOURCE echo (id bigint) WITH (%s, topic = 'alerts')".formatted(login));
        run(
            sql,
            "CREATE MATERIALIZED VIEW sent AS SELECT count(*) AS n, count(DISTINCT id) AS ids FROM echo");
        await(sql, "SELECT ids FROM sent", "" + 2 * EVENTS);
        assertThat(run(sql, "SELECT n FROM sent")).isEqualTo("" + 2 * EVENTS);
        var _ = awaitBackup(sql);
      }
    }
  }

  @Test
  void aRestoreFromAFolderNamesDamageCanBeGivenAgainAndFencesTheOriginal() throws Exception {
    Path folder = dir.resolve("shared folder");
    String url = "file://" + folder;
    try (LocalCluster original =
            LocalCluster.start(dir.resolve("original"), LocalCluster.Options.SMALL.withNodes(1));
        Connection old = original.connect(0)) {
      for (String wrong :
          List.of(
              "keep = '1 day'",
              "url = 'backups'",
              "url = 's3://b/p'",
              "url = '" + url + "', keep = '0'",
              "url = '" + url + "', region = 'x'")) {
        assertFails(old, "CREATE BACKUP b WITH (" + wrong + ")", "22023");
      }
      String create = "CREATE BACKUP b WITH (url = '" + url + "')";
      run(old, "CREATE USER reader; CREATE TABLE t (n int); INSERT INTO t VALUES (1)");
      try (Connection reader =
          DriverManager.getConnection(
              original.jdbcUrl(0).replace("user=tidemark", "user=reader"))) {
        assertFails(reader, create, "42501");
      }
      run(old, create);
      assertFails(old, create, "42710");
      var _ = awaitBackup(old);
      original.down();

      Path aside = Files.move(folder.resolve("data"), dir.resolve("aside"));
      assertThatThrownBy(() -> restore("copy", 1, Map.of(), "--restore=" + url))
          .hasMessageContaining("data/0000");
      Files.move(aside, folder.resolve("data"));
      Path base =
          folder.resolve(
              new BackupPrefix(ObjectStores.of(Map.of("url", url)))
                  .manifest(2)
                  .pieces()
                  .getFirst()
                  .extents()
                  .getFirst()
                  .object());
      byte[] intact = Files.readAllBytes(base);
      Files.write(base, new byte[intact.length]);
      assertThatThrownBy(() -> restore("copy", 1, Map.of(), "--restore=" + url))
          .hasMessageContaining(base.getFileName() + " is damaged");
      Files.write(base, intact);

      try (LocalCluster copy = restore("copy", 1, Map.of(), "--restore=" + url);
          Connection sql = copy.connect(0)) {
        assertThat(run(sql, "TABLE t")).isEqualTo("1");
        run(sql, "ALTER BACKUP b RESUME");
        var _ = awaitBackup(sql);
        original.restart();
        try (Connection again = original.connect(0)) {
          await(again, "SELECT state FROM tidemark.backups", "stopped");
          assertFails(again, "ALTER BACKUP b RESUME", "55000");
        }
      }
    }
  }

  private static void define(Connection sql, String login) throws SQLException {
    runEach(
        sql,
        """
        CREATE SOURCE orders (id bigint) WITH (%1$s, topic = 'orders');
        CREATE MATERIALIZED VIEW by_item AS
          SELECT id %% 100 AS item, count(*) AS orders, count(DISTINCT id %% 7) AS buyers FROM orders GROUP BY 1;
        CREATE SINK alerts_out FROM orders WITH (%1$s, topic = 'alerts', envelope = 'append', parallelism = 2);
        ALTER SINK alerts_out PAUSE;
        CREATE TABLE prices (item bigint PRIMARY KEY);
        INSERT INTO prices SELECT * FROM generate_series(1, 100);
        CREATE USER reader;
        """
            .formatted(login));
  }

  /** Compression could hide a secret, so this looks at the catalog as a restore reads it. */
  private static void assertHoldsNoSecret(S3Server s3) {
    BackupPrefix prefix =
        new BackupPrefix(
            ObjectStores.of(ObjectStores.optionsFor("s3://backups/shop", s3.environment())));
    BackupManifest last = prefix.tip().orElseThrow().manifest();
    assertThat(
            LongStream.rangeClosed(last.oldest().number(), last.number())
                .mapToObj(prefix::manifest)
                .flatMap(manifest -> Stream.ofNullable(manifest.contents()))
                .map(contents ->
                    new String(Codec.encode(prefix.catalog(contents.catalog())), ISO_8859_1)))
        .isNotEmpty()
        .allSatisfy(text ->
            assertThat(text).contains("sasl_plaintext").doesNotContain(PASSWORD, S3Server.SECRET));
  }

  /** Waits until all that has committed can be restored, and returns that point's time. */
  private static String awaitBackup(Connection sql) throws Exception {
    await(
        sql,
        "SELECT newest_epoch >= %s FROM tidemark.backups"
            .formatted(run(sql, "SELECT current_epoch()")),
        "t");
    return run(sql, "SELECT newest_time FROM tidemark.backups");
  }

  private LocalCluster restore(
      String name, int nodes, Map<String, String> environment, String... arguments) {
    return LocalCluster.start(
        dir.resolve(name), LocalCluster.Options.SMALL.withNodes(nodes), environment, arguments);
  }

  private static String drill(int block) throws IOException {
    return Pattern.compile("(?s)```\\w+\n(.*?)```")
        .matcher(Files.readString(Commands.home().resolve("docs/backup.md")))
        .results()
        .toList()
        .get(block)
        .group(1);
  }

  private static void runEach(Connection sql, String script) throws SQLException {
    for (String statement : script.split(";", -1)) {
      run(sql, statement);
    }
  }

  private static void assertFails(Connection sql, String statement, String code) {
    assertThatThrownBy(() -> run(sql, statement)).hasFieldOrPropertyWithValue("SQLState", code);
  }

  private KafkaBroker brokerWithLogins(int port) {
    Map<String, String> settings =
        Map.of(
            "listeners",
            "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,SASL_PLAINTEXT://127.0.0.1:%d"
                .formatted(port, port + 1, port + 2),
            "listener.security.protocol.map",
            "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT",
            "sasl.enabled.mechanisms",
            "PLAIN",
            "listener.name.sasl_plaintext.plain.sasl.jaas.config",
            "org.apache.kafka.common.security.plain.PlainLoginModule required user_ann=\"%s\";"
                .formatted(PASSWORD));
    KafkaBroker kafka =
        KafkaBroker.start(
            new KafkaBroker.Options(dir.resolve("kafka"), port, port + 1, 512, null, settings));
    kafka.createTopic("orders", 2);
    kafka.createTopic("alerts", 1);
    return kafka;
  }

  private static void produce(KafkaBroker kafka, int first) {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int id = first; id < first + EVENTS; id++) {
        var _ = producer.send(new ProducerRecord<>("orders", "{\"id\": %d}".formatted(id)));
      }
    }
  }
}
