package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.ArchiveRig.askDuckDb;
import static io.tidemark.systemtests.operations.ArchiveRig.assertFails;
import static io.tidemark.systemtests.operations.ArchiveRig.awaitArchived;
import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Archives that others have written, and whose records the source may never have counted. */
@Timeout(600)
class ArchiveHistoriesTest {
  private static final LocalCluster.Options ONE = LocalCluster.Options.SMALL.withNodes(1);
  private static final String SUM = "CREATE MATERIALIZED VIEW %s AS SELECT sum(id) FROM %s";
  private static final String DIFFERS = "other records";

  /** Each has the ids 0 to 9 in the backup, and the archive goes on with 10 to 19. */
  private static final List<String> TOPICS =
      List.of("shorter", "longer", "expired", "unread", "anew", "whole");

  @TempDir Path dir;

  @Test
  void whatKafkaHasLostAndReplacedIsNeverCountedFromTheArchive() throws Exception {
    Path backup = dir.resolve("backup");
    try (ArchiveRig rig = new ArchiveRig(dir.resolve("kafka"))) {
      archiveBeyondABackup(rig, backup);
      try (LocalCluster copy =
              LocalCluster.start(
                  dir.resolve("copy"), ONE, Map.of(), "--restore=" + backup, "--paused");
          Connection sql = copy.connect(0)) {

        readOn(rig, sql, "longer", 115, 45 + 1605);
        rig.kafka.expire("longer", 12);
        assertFails(sql, SUM.formatted("again", "longer"), "55000", DIFFERS);
        run(sql, "ALTER SOURCE longer RESUME ARCHIVE");
        await(sql, "SELECT state FROM tidemark.archives WHERE source = 'longer'", "stopped");
        assertFails(sql, SUM.formatted("again", "longer"), "55000", DIFFERS);

        readOn(rig, sql, "shorter", 105, 45 + 510);
        rig.kafka.expire("shorter", 12);
        assertFails(sql, SUM.formatted("again", "shorter"), "55000", DIFFERS);

        // Nor may a new source take the files for its own.
        String options = "format = 'json', archive = 'file://%s'".formatted(dir.resolve("anew"));
        rig.produce("anew", 1, 100, 115);
        run(sql, rig.source("anew", "id bigint", options).replaceFirst("anew", "successor"));
        run(sql, SUM.formatted("successor_sum", "successor"));
        await(sql, "TABLE successor_sum", "" + (45 + 1605));
        rig.kafka.expire("anew", 12);
        assertFails(sql, SUM.formatted("again", "successor"), "55000", DIFFERS);

        // The log begins just where the archive ends, so they have no record in common.
        readOn(rig, sql, "expired", 115, 45 + 1605);
        rig.kafka.expire("expired", 20);
        assertFails(sql, SUM.formatted("again", "expired"), "55000", DIFFERS);

        // Here the source itself needs the archive, to catch up.
        rig.produce("unread", 1, 100, 115);
        rig.kafka.expire("unread", 12);
        await(
            sql,
            "SELECT error LIKE '%" + DIFFERS + "%' FROM tidemark.archives WHERE source = 'unread'",
            "t");
        run(sql, "ALTER SOURCE unread RESUME");
        await(sql, "SELECT state FROM tidemark.sources WHERE name = 'unread'", "stopped");
        run(sql, "ALTER SOURCE unread PAUSE");
        assertThat(run(sql, "TABLE unread_sum")).isEqualTo("45");

        // A new leader alone is no other history.
        readOn(rig, sql, "whole", 105, 190 + 510);
        rig.kafka.expire("whole", 12);
        run(sql, SUM.formatted("again", "whole"));
        assertThat(run(sql, "TABLE again")).isEqualTo("700");
        run(sql, "ALTER SOURCE whole RESUME ARCHIVE");
        awaitArchived(sql, "whole", 25);
      }
    }
  }

  @Test
  void afterAMirrorEachRecordStandsOnce() throws Exception {
    Path backup = dir.resolve("backup");
    try (ArchiveRig rig = new ArchiveRig(dir.resolve("kafka"))) {
      archiveBeyondABackup(rig, backup);
    }
    try (ArchiveRig mirror = new ArchiveRig(dir.resolve("mirror"));
        LocalCluster heir =
            LocalCluster.start(
                dir.resolve("heir"), ONE, Map.of(), "--restore=" + backup, "--paused");
        Connection sql = heir.connect(0)) {
      // How many of the archive's 20 records have reached the mirror before its producers did.
      for (var each : Map.of("whole", 20, "shorter", 15, "unread", 10).entrySet()) {
        String topic = each.getKey();
        int mirrored = each.getValue();
        mirror.createTopic(topic, 1);
        mirror.produce(topic, 1, 0, mirrored);
        mirror.produce(topic, 1, 100, 110);
        String sum = "" + (mirrored * (mirrored - 1) / 2 + 1045);
        run(sql, "ALTER SOURCE %s SET (brokers = '%s')".formatted(topic, mirror.kafka.address()));
        run(sql, "ALTER SOURCE %s RESUME WITH (mirror = 'same_offsets')".formatted(topic));
        await(sql, "TABLE " + topic + "_sum", sum);
        run(sql, "ALTER SOURCE %s RESUME ARCHIVE".formatted(topic));
        awaitArchived(sql, topic, mirrored + 10);
        assertThat(
                askDuckDb(
                    dir.resolve(topic),
                    "SELECT count(*) || ' ' || count(DISTINCT value) FROM FILES"))
            .isEqualTo("30 30");
        mirror.expire(topic, 1);
        run(sql, SUM.formatted(topic + "_again", topic));
        assertThat(run(sql, "TABLE " + topic + "_again")).isEqualTo(sum);
      }
    }
  }

  /** Leaves a broker that has lost all records since the backup, except in one topic. */
  private void archiveBeyondABackup(ArchiveRig rig, Path backup) throws Exception {
    Map<Path, Long> sizes = new HashMap<>();
    try (LocalCluster original = LocalCluster.start(dir.resolve("original"), ONE);
        Connection sql = original.connect(0)) {
      for (String topic : TOPICS) {
        rig.createTopic(topic, 1);
        String options = "format = 'json', archive = 'file://%s'".formatted(dir.resolve(topic));
        run(sql, rig.source(topic, "id bigint", options));
        rig.produce(topic, 1, 0, 10);
        run(sql, SUM.formatted(topic + "_sum", topic));
        await(sql, "TABLE " + topic + "_sum", "45");
        Path segment = rig.kafka.logDir().resolve(topic + "-0/00000000000000000000.log");
        sizes.put(segment, topic.equals("whole") ? Long.MAX_VALUE : Files.size(segment));
      }
      Commands.run(
              original
                  .launcher()
                  .tidemark(
                      "backup", "--gateway=127.0.0.1:" + original.sqlPort(0), "--dir=" + backup))
          .checkedOutput();
      TOPICS.forEach(topic -> rig.produce(topic, 1, 10, 20));
      TOPICS.forEach(topic -> awaitArchived(sql, topic, 20));
    }
    rig.kafka.kill();
    for (Map.Entry<Path, Long> each : sizes.entrySet()) {
      try (FileChannel segment = FileChannel.open(each.getKey(), StandardOpenOption.WRITE)) {
        segment.truncate(each.getValue());
      }
    }
    rig.kafka.restart();
  }

  private static void readOn(ArchiveRig rig, Connection sql, String topic, int endId, int sum)
      throws SQLException {
    rig.produce(topic, 1, 100, endId);
    run(sql, "ALTER SOURCE " + topic + " RESUME");
    await(sql, "TABLE " + topic + "_sum", "" + sum);
  }
}
