package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.StoredArchives.resource;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens a cluster and a backup with state that release 0.1.0 got wrong, and repairs it. */
@Timeout(400)
class StoredDefectsTest {
  private static final Path STORED = StoredArchives.HOME.resolve("spoiled");

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(STORED);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void wrongStateIsRefusedUntilItIsBuiltAgainOrAccepted(Path archive) throws Exception {
    try (LocalCluster cluster = StoredArchives.start(archive, dir);
        KafkaBroker kafka = StoredArchives.startKafka(dir)) {
      new StoredScript(cluster, kafka, dir).run(resource("spoiled.checks"));
      cluster.down();
      try (LocalCluster restored = StoredArchives.restore(dir)) {
        // That release's backups do not say whether a source had stopped.
        new StoredScript(restored, kafka, dir)
            .run(
                "fails 55000 TABLE amounts\nsql ALTER MATERIALIZED VIEW amounts ACCEPT STATE\n"
                    + resource("spoiled.checks"));
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = "0[.]1[.]0")
  void store() throws Exception {
    try (KafkaBroker kafka = StoredArchives.startKafka(dir);
        LocalCluster cluster = StoredArchives.startToStore(dir)) {
      new StoredScript(cluster, kafka, dir).run(resource("spoiled.history"));
      cluster.killAll();
    }
    StoredArchives.pack(dir, STORED.resolve(System.getProperty("store") + ".tar.gz"), "kafka/logs");
  }
}
