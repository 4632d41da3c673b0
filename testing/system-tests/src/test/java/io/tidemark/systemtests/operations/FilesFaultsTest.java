package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.ArchiveRig.assertFails;
import static io.tidemark.systemtests.operations.ParquetRig.totals;
import static io.tidemark.systemtests.operations.ParquetRig.totalsOf;
import static io.tidemark.systemtests.operations.ParquetRig.writeIds;
import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.ObjectStore;
import io.tidemark.server.objects.ObjectStores;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.S3Server;
import io.tidemark.testkit.TcpProxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class FilesFaultsTest {
  private static final int ROWS = 600_000;

  @TempDir Path dir;

  @Test
  void filesInS3CountOnceThroughAnOutageAKilledNodeAndARestore() throws Exception {
    Path backup = dir.resolve("backup");
    try (S3Server s3 = new S3Server(dir.resolve("s3"));
        TcpProxy link = new TcpProxy(s3.port())) {
      ObjectStore lake =
          ObjectStores.of(ObjectStores.optionsFor("s3://backups/lake", s3.environment()));
      String store = S3Server.options(link.address());
      upload(lake, "a/0.parquet", 0, ROWS / 2);
      upload(lake, "b/0.parquet", ROWS / 2, ROWS);
      try (LocalCluster cluster =
              LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
          Connection sql = cluster.connect(0);
          Connection builder = cluster.connect(0)) {
        run(
            sql,
            "CREATE SOURCE old (id bigint) WITH (connector = 'files', url = 's3://backups/lake/', format = 'parquet', %s)"
                .formatted(store));
        run(sql, "CREATE TABLE recent (id bigint)");
        link.limit(2_000_000);
        FutureTask<String> built =
            new FutureTask<>(() ->
                run(
                    builder,
                    totals("totals", "(SELECT id FROM old UNION ALL TABLE recent) AS orders")));
        Thread.ofPlatform().start(built);
        await(sql, "SELECT sum(next_offset) > 0 FROM tidemark.source_offsets", "t");
        link.cut(true);
        cluster.kill(2);
        await(sql, "SELECT state FROM tidemark.sources", "unreachable");
        assertThat(built).isNotDone();
        link.limit(Long.MAX_VALUE);
        link.cut(false);
        built.get();
        assertThat(run(sql, "TABLE totals")).isEqualTo(totalsOf(ROWS));

        link.cut(true);
        await(
            sql,
            "SELECT state || (error LIKE 'cannot list%') FROM tidemark.sources",
            "unreachabletrue");
        run(sql, "INSERT INTO recent VALUES (%d)".formatted(ROWS));
        assertThat(run(sql, "TABLE totals")).isEqualTo(totalsOf(ROWS + 1));
        run(sql, "SET max_staleness = '2s'");
        assertFails(sql, "TABLE totals", "57P03", "max_staleness");
        run(sql, "RESET max_staleness");
        link.cut(false);
        await(sql, "SELECT state FROM tidemark.sources", "running");

        String export =
            "COPY recent TO 's3://backups/out' WITH (FORMAT parquet, %s)".formatted(store);
        run(sql, export);
        assertFails(sql, export, "55000", "is not empty");
        run(sql, "CREATE TABLE back (id bigint)");
        run(
            sql,
            "COPY back FROM 's3://backups/out/part-00000.tidemark.parquet' (FORMAT parquet, %s)"
                .formatted(store.replace(" = ", " ")));
        assertThat(run(sql, "TABLE back")).isEqualTo("" + ROWS);

        Commands.run(
                cluster
                    .launcher()
                    .tidemark(
                        "backup", "--gateway=127.0.0.1:" + cluster.sqlPort(0), "--dir=" + backup))
            .checkedOutput();
        for (LocalCluster.Member node : cluster.members()) {
          assertThat(node.logFile()).content().doesNotContain(S3Server.SECRET);
        }
      }

      upload(lake, "0.parquet", ROWS + 1, ROWS + 10);
      try (LocalCluster copy =
              LocalCluster.start(
                  dir.resolve("copy"),
                  LocalCluster.Options.SMALL.withNodes(1),
                  Map.of(),
                  "--restore=" + backup);
          Connection sql = copy.connect(0)) {
        await(sql, "TABLE totals", totalsOf(ROWS + 10));
        lake.delete("b/0.parquet");
        upload(lake, "b/0.parquet", ROWS / 2 + 1, ROWS + 1);
        assertFails(
            sql, totals("again", "old"), "55000", "s3://backups/lake/b/0.parquet has changed");
      }
    }
  }

  @Test
  void aRestoreGivesItsKeyToASourceOfFilesWhoseListingHasAnyName() throws Exception {
    LocalCluster.Options one = LocalCluster.Options.SMALL.withNodes(1);
    try (S3Server s3 = new S3Server(dir.resolve("s3"))) {
      ObjectStore lake =
          ObjectStores.of(ObjectStores.optionsFor("s3://backups/lake", s3.environment()));
      String store = S3Server.options("127.0.0.1:" + s3.port());
      upload(lake, "a b+c%41/0.parquet", 0, 10);
      assertThat(lake.create("notes\1.txt", new byte[1])).isTrue();
      try (LocalCluster original = LocalCluster.start(dir.resolve("original"), one);
          Connection sql = original.connect(0)) {
        run(
            sql,
            "CREATE SOURCE old (id bigint) WITH (connector = 'files', url = 's3://backups/lake/', format = 'parquet', %s)"
                .formatted(store));
        run(sql, totals("totals", "old"));
        run(sql, "CREATE BACKUP b WITH (url = 's3://backups/shop', %s)".formatted(store));
        await(sql, "SELECT newest_epoch > 0 FROM tidemark.backups", "t");
      }
      try (LocalCluster copy =
              LocalCluster.start(
                  dir.resolve("copy"), one, s3.environment(), "--restore=s3://backups/shop");
          Connection sql = copy.connect(0)) {
        run(sql, totals("again", "old"));
        assertThat(run(sql, "TABLE again")).isEqualTo(totalsOf(10));
      }
    }
  }

  private void upload(ObjectStore lake, String name, long from, long to) throws Exception {
    assertThat(lake.create(name, Files.readAllBytes(writeIds(dir.resolve("upload"), from, to))))
        .isTrue();
  }
}
