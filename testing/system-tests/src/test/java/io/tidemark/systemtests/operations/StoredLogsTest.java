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
import org.junit.jupiter.api.Timeout;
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
  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(StoredArchives.HOME.resolve("log-tail"));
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
      for (String check :
          Files.readString(dir.resolve("checks.txt")).strip().split("\n(?!= )", -1)) {
        String statement = check.lines().findFirst().orElseThrow().split(" ", 2)[1];
        if (check.startsWith("sql ")) {
          run(sql, statement);
        } else {
          assertThat(Rows.of(sql, statement))
              .as(statement)
              .containsExactlyInAnyOrderElementsOf(
                  check.lines().skip(1).map(row -> row.substring(2).replace(" | ", "|")).toList());
        }
      }
    }
  }
}
