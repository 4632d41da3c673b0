package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.ArchiveRig.askDuckDb;
import static io.tidemark.systemtests.operations.ArchiveRig.awaitArchived;
import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.ObjectStore;
import io.tidemark.server.objects.ObjectStores;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.S3Server;
import io.tidemark.testkit.TcpProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

@Timeout(600)
class ArchiveFaultsTest {
  private static final String TOTALS = "SELECT count(*) || ' ' || sum(id) FROM orders";
  private static final String STATE = "SELECT state FROM tidemark.archives";

  @TempDir Path dir;

  @Test
  void aReplacementOverDeletedEventsIsExactThroughAnOutageOfS3AndAKilledNode() throws Exception {
    int events = 600_000;
    try (S3Server s3 = new S3Server(dir.resolve("s3"));
        TcpProxy link = new TcpProxy(s3.port());
        ArchiveRig rig = new ArchiveRig(dir.resolve("kafka"));
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
        Connection sql = cluster.connect(0);
        Connection builder = cluster.connect(0)) {
      rig.createTopic("orders", 6);
      String store = S3Server.options(link.address()).replaceAll("(\\w+ = )", "archive_$1");
      run(
          sql,
          rig.source(
              "orders", "id bigint", "format = 'json', archive = 's3://backups/orders', " + store));
      run(sql, "CREATE MATERIALIZED VIEW totals AS SELECT count(*)::text AS t FROM orders");
      rig.produce("orders", 6, 0, events / 2);
      cluster.kill(1);
      cluster.restart();

      link.cut(true);
      await(sql, STATE, "unreachable");
      rig.produce("orders", 6, events / 2, events);
      await(sql, "TABLE totals", "" + events);
      link.cut(false);
      awaitArchived(sql, "orders", events);
      rig.expire("orders", 6);

      link.limit(1_000_000);
      CompletableFuture<?> replaced =
          CompletableFuture.runAsync(
              () -> {
                try {
                  run(
                      builder,
                      "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT count(*) || ' ' || sum(id) AS t FROM orders");
                } catch (SQLException e) {
                  throw new CompletionException(e);
                }
              },
              Thread.ofPlatform()::start);
      await(sql, "SELECT max(progress) > 0 FROM tidemark.builds", "t");
      link.cut(true);
      cluster.kill(2);
      rig.produce("orders", 6, events, events + 600);
      await(sql, "TABLE totals", "" + (events + 600));
      assertThat(replaced).isNotDone();
      link.limit(Long.MAX_VALUE);
      link.cut(false);
      replaced.join();

      assertThat(run(sql, "TABLE totals")).isEqualTo(totalsOf(events + 600));
      awaitArchived(sql, "orders", events + 600);
      await(sql, STATE, "running");
      assertThat(
              askDuckDb(download(s3), "SELECT count(*) || ' ' || count(DISTINCT value) FROM FILES"))
          .isEqualTo((events + 600) + " " + (events + 600));
      for (LocalCluster.Member node : cluster.members()) {
        assertThat(node.logFile()).content().doesNotContain(S3Server.SECRET);
      }
    }
  }

  @Test
  void aRestoredCopyOnlyReadsUntilItTakesOverAndAMirrorMayGoOnDifferently() throws Exception {
    Path folder = dir.resolve("archive");
    Path backup = dir.resolve("backup");
    LocalCluster.Options one = LocalCluster.Options.SMALL.withNodes(1);
    try (ArchiveRig rig = new ArchiveRig(dir.resolve("kafka"));
        LocalCluster original = LocalCluster.start(dir.resolve("original"), one);
        Connection old = original.connect(0)) {
      rig.createTopic("orders", 1);
      run(
          old,
          rig.source("orders", "id bigint", "format = 'json', archive = 'file://" + folder + "'"));
      run(old, "CREATE MATERIALIZED VIEW totals AS " + TOTALS);
      rig.produce("orders", 1, 0, 100);
      await(old, "TABLE totals", totalsOf(100));
      Commands.run(
              original
                  .launcher()
                  .tidemark(
                      "backup", "--gateway=127.0.0.1:" + original.sqlPort(0), "--dir=" + backup))
          .checkedOutput();
      rig.produce("orders", 1, 100, 200);
      awaitArchived(old, "orders", 200);
      rig.expire("orders", 1);

      try (LocalCluster copy =
              LocalCluster.start(dir.resolve("copy"), one, Map.of(), "--restore=" + backup);
          Connection sql = copy.connect(0)) {
        // Only the archive has the events since the backup.
        await(sql, "TABLE totals", totalsOf(200));
        run(sql, "ALTER SOURCE orders SET (archive_keep = '1 day')");
        run(old, "ALTER SOURCE orders PAUSE");
        rig.produce("orders", 1, 200, 300);
        await(sql, "TABLE totals", totalsOf(300));
        run(sql, "CREATE MATERIALIZED VIEW again AS " + TOTALS);
        assertThat(run(sql, "TABLE again")).isEqualTo(totalsOf(300));
        assertThat(run(sql, STATE)).isEqualTo("paused");
        assertThat(askDuckDb(folder, "SELECT count(*) FROM FILES")).isEqualTo("200");

        run(sql, "ALTER SOURCE orders SET (archive_keep = '')");
        run(sql, "ALTER SOURCE orders RESUME ARCHIVE");
        awaitArchived(sql, "orders", 300);
        await(old, STATE, "stopped");
        assertThat(askDuckDb(folder, "SELECT count(*) FROM FILES")).isEqualTo("300");
      }
      original.down();

      try (ArchiveRig mirror = new ArchiveRig(dir.resolve("mirror"));
          LocalCluster heir =
              LocalCluster.start(
                  dir.resolve("heir"), one, Map.of(), "--restore=" + backup, "--paused");
          Connection sql = heir.connect(0)) {
        mirror.createTopic("orders", 1);
        mirror.produce("orders", 1, 0, 100);
        mirror.produce("orders", 1, 1000, 1050);
        String expected = "150 " + (100 * 99 / 2 + 50 * 1000 + 50 * 49 / 2);
        run(sql, "ALTER SOURCE orders SET (brokers = '%s')".formatted(mirror.kafka.address()));
        run(sql, "ALTER SOURCE orders RESUME WITH (mirror = 'same_offsets')");
        run(sql, "ALTER SOURCE orders RESUME ARCHIVE");
        await(sql, "TABLE totals", expected);
        awaitArchived(sql, "orders", 150);
        mirror.expire("orders", 1);

        run(sql, "CREATE MATERIALIZED VIEW again AS " + TOTALS);

        assertThat(run(sql, "TABLE again")).isEqualTo(expected);
        assertThat(run(sql, STATE)).isEqualTo("running");
      }
    }
  }

  private static String totalsOf(long events) {
    return events + " " + events * (events - 1) / 2;
  }

  /** DuckDB would have to download an extension to read S3 itself. */
  private Path download(S3Server s3) throws IOException {
    Path folder = Files.createDirectory(dir.resolve("download"));
    ObjectStore store =
        ObjectStores.of(ObjectStores.optionsFor("s3://backups/orders", s3.environment()));
    String note = new String(store.read("_owners/1.json"), UTF_8);
    String topic =
        JsonMapper.shared().readTree(note.substring(note.indexOf('{'))).get("identity").asString();
    for (int p = 0; p < 6; p++) {
      String files = "topic-" + topic + "/" + p;
      for (String name : store.list(files, "", 1000)) {
        Files.write(folder.resolve(p + "-" + name), store.read(files + "/" + name));
      }
    }
    return folder;
  }
}
