package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static io.tidemark.systemtests.operations.StoredArchives.resource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import io.tidemark.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens what releases from 0.6.0 on have stored of schemas, roles, an archive, and sources of files
 * and of PostgreSQL: as a folder, and as both kinds of backup. The servers' own data lies beside
 * it.
 */
@Timeout(600)
class StoredConnectorsTest {
  private static final Path STORED = StoredArchives.HOME.resolve("connectors");
  private static final String LOGICAL = "-c wal_level=logical";

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(STORED);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void clusterAndBackupsOpenWholeAndGoOn(Path archive) throws Exception {
    try (LocalCluster cluster = StoredArchives.start(archive, dir);
        KafkaBroker kafka = StoredArchives.startKafka(dir);
        S3Server s3 = new S3Server(dir.resolve("s3"));
        PostgresServer postgres = PostgresServer.startFrom(dir.resolve("postgres"), LOGICAL);
        Connection upstream = postgres.connect()) {
      String stored = script("connectors.checks", s3, postgres);
      new StoredScript(cluster, kafka, dir).run(stored);
      checkRights(cluster);
      run(
          upstream,
          "UPDATE stock SET units = units - 1 WHERE id <= 10; DELETE FROM stock WHERE id = 100");
      new StoredScript(cluster, kafka, dir).run(script("connectors-going-on.checks", s3, postgres));
      cluster.down();
      try (LocalCluster restored = StoredArchives.restore(dir)) {
        new StoredScript(restored, kafka, dir).run(stored);
        checkRights(restored);
      }
      try (LocalCluster restored = StoredArchives.restorePoint(dir)) {
        new StoredScript(restored, kafka, dir).run(stored);
        checkRights(restored);
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = ".+")
  void store() throws Exception {
    try (KafkaBroker kafka = StoredArchives.startKafka(dir);
        S3Server s3 = new S3Server(dir.resolve("s3"));
        PostgresServer postgres = PostgresServer.start(LOGICAL);
        LocalCluster cluster = StoredArchives.startToStore(dir)) {
      try (Connection upstream = postgres.connect()) {
        run(upstream, "CREATE TABLE stock (id int PRIMARY KEY, shop int, units int, note text)");
        run(
            upstream,
            "INSERT INTO stock SELECT n, n % 2, n, 'item ' || n FROM generate_series(1, 100) AS n");
        run(upstream, "CREATE PUBLICATION everything FOR TABLE stock");
      }
      new StoredScript(cluster, kafka, dir).run(script("connectors.history", s3, postgres));
      cluster.killAll();
      postgres.shutDown("fast");
      Commands.run("cp", "-R", postgres.folder().toString(), dir.resolve("postgres").toString())
          .checkedOutput();
      postgres.startAgain();
    }
    StoredArchives.pack(
        dir,
        STORED.resolve(System.getProperty("store") + ".tar.gz"),
        "kafka/logs",
        "continuous",
        "s3/data/" + S3Server.BUCKET,
        "postgres");
  }

  private String script(String name, S3Server s3, PostgresServer postgres) throws IOException {
    String store = S3Server.options("127.0.0.1:" + s3.port());
    return resource(name)
        .replace("$STORE", store)
        .replace("$ARCHIVE_STORE", store.replaceAll("(\\w+) =", "archive_$1 ="))
        .replace("$COPY_STORE", store.replace(" = ", " "))
        .replace("$POSTGRES_PORT", "" + postgres.port())
        .replace("$DIR", dir.toString());
  }

  private static void checkRights(LocalCluster cluster) throws Exception {
    try (Connection ann =
        DriverManager.getConnection(cluster.jdbcUrl(1).replace("user=tidemark", "user=ann"))) {
      assertThat(run(ann, "SELECT count(*) FROM pricing.prices")).isEqualTo("3000");
      assertThat(run(ann, "SELECT sum(units) FROM shop_stock")).isEqualTo("5050");
      run(ann, "CREATE TABLE pricing.own (n int)");
      assertThatThrownBy(() -> run(ann, "TABLE stock")).hasMessageContaining("permission denied");
    }
  }
}
