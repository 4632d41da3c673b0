package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.StoredArchives.resource;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Deletes rows that release 0.1.0 has counted, and that now cost too much. */
@Timeout(400)
class StoredCostlyRowsTest {
  private static final Path ARCHIVE = StoredArchives.HOME.resolve("costly/0.1.0.tar.gz");

  @TempDir Path dir;

  @Test
  void aViewThatCannotTakeARowBackIsRefusedUntilItIsBuiltAgainOrAccepted() throws Exception {
    try (LocalCluster cluster = StoredArchives.start(ARCHIVE, dir)) {
      new StoredScript(cluster, null, dir).run(resource("costly.checks"));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = "0[.]1[.]0")
  void store() throws Exception {
    try (LocalCluster cluster = StoredArchives.startToStore(dir)) {
      new StoredScript(cluster, null, dir).run(resource("costly.history"));
      cluster.killAll();
    }
    StoredArchives.pack(dir, ARCHIVE);
  }
}
