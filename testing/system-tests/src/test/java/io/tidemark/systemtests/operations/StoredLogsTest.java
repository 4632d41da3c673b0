package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens clusters whose coordinators have no snapshot, so that this build applies each command that
 * a release has logged. In an archive, {@code history.sql} says what the release was sent, and
 * {@code checks.txt} has statements and the rows that they must give.
 */
@Timeout(180)
class StoredLogsTest {
  private static final Path STORED = StoredArchives.HOME.resolve("log-tail");

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(STORED);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void theLogReplaysAndTheClusterGoesOn(Path archive) throws Exception {
    try (LocalCluster cluster = StoredArchives.start(archive, dir);
        Connection sql = cluster.connect(0)) {
      // This waits for an epoch of this build's.
      run(sql, "CREATE TABLE upgraded (n INT); INSERT INTO upgraded VALUES (1)");
      assertThat(Rows.of(sql, "TABLE upgraded")).containsExactly("1");
      run(sql, "DROP TABLE upgraded");
      new StoredScript(cluster, null, dir).run(Files.readString(dir.resolve("checks.txt")));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = ".+")
  void store() throws Exception {
    String history = StoredArchives.resource("log-tail.history");
    StoredArchives.fill(dir, "0.2.0", history);
    Files.writeString(dir.resolve("history.sql"), history);
    Files.writeString(dir.resolve("checks.txt"), StoredArchives.resource("log-tail.checks"));
    StoredArchives.pack(
        dir, STORED.resolve(System.getProperty("store") + ".tar.gz"), "history.sql", "checks.txt");
  }
}
