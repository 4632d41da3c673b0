package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.StoredArchives.resource;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens clusters that were killed with every kind of view and source in trouble, and repairs them
 * all. The script {@code trouble.history} says how they got there.
 */
@Timeout(400)
class StoredTroubleTest {
  private static final Path STORED = StoredArchives.HOME.resolve("trouble");

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(STORED);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void everyTroubleIsKeptAndCanBeRepaired(Path archive) throws Exception {
    String checks = script("trouble.checks", archive.getFileName().toString());
    try (LocalCluster cluster = StoredArchives.start(archive, dir);
        KafkaBroker kafka = StoredArchives.startKafka(dir)) {
      new StoredScript(cluster, kafka, dir).run(resource("trouble-unfinished.checks") + checks);
      cluster.down();
      try (LocalCluster restored = StoredArchives.restore(dir)) {
        new StoredScript(restored, kafka, dir).run(checks);
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = ".+")
  void store() throws Exception {
    StoredArchives.fill(dir, "0.1.0", script("trouble.history", System.getProperty("store")));
    StoredArchives.pack(dir, STORED.resolve(System.getProperty("store") + ".tar.gz"), "kafka/logs");
  }

  /** A line that begins with a release and a colon is about a trouble that only that one had. */
  private static String script(String name, String release) throws IOException {
    return Pattern.compile("(?m)^([\\d.]+): (.*\n)")
        .matcher(resource(name))
        .replaceAll(line -> release.startsWith(line.group(1)) ? "$2" : "");
  }
}
