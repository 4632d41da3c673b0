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

/**
 * Opens what releases from 0.4.0 on have stored of functions, window functions, closed rows, a sink
 * and a view that is behind: as a folder, and as both kinds of backup.
 */
@Timeout(600)
class StoredFeaturesTest {
  private static final Path STORED = StoredArchives.HOME.resolve("features");

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(STORED);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void clusterAndBackupsOpenWholeAndGoOn(Path archive) throws Exception {
    // The sums are from 0.3.0.
    String accept =
        StoredArchives.releaseOf(archive).equals("0.4.0")
            ? "accept sums stock_out\n"
            : "accept sums\n";
    try (LocalCluster cluster = StoredArchives.start(archive, dir);
        KafkaBroker kafka = StoredArchives.startKafka(dir)) {
      if (accept.contains("stock_out")) {
        new StoredScript(cluster, kafka, dir)
            .run(
                """
                sql ALTER SINK stock_out SET (brokers = '$BROKERS')
                sql ALTER SINK stock_out RESUME
                await SELECT state, error LIKE '%run ALTER SINK public.stock_out ACCEPT STATE%' FROM tidemark.sinks
                = waiting | t
                sql ALTER SINK stock_out PAUSE
                """);
      }
      new StoredScript(cluster, kafka, dir)
          .run(accept + resource("features-sink.checks") + resource("features.checks"));
      cluster.down();
      try (LocalCluster restored = StoredArchives.restore(dir)) {
        new StoredScript(restored, kafka, dir).run(accept + resource("features.checks"));
      }
      try (LocalCluster restored = StoredArchives.restorePoint(dir)) {
        new StoredScript(restored, kafka, dir).run(accept + resource("features.checks"));
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = ".+")
  void store() throws Exception {
    StoredArchives.fill(dir, "0.3.0", resource("features.history").replace("$DIR", dir.toString()));
    StoredArchives.pack(
        dir, STORED.resolve(System.getProperty("store") + ".tar.gz"), "kafka/logs", "continuous");
  }
}
