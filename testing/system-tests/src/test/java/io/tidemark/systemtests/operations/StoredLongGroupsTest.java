package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.StoredArchives.resource;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Opens sums of release 0.3.0 with such long keys that it may have spoiled them. */
@Timeout(400)
class StoredLongGroupsTest {
  private static final Path ARCHIVE = StoredArchives.HOME.resolve("long-groups/0.3.0.tar.gz");

  @TempDir Path dir;

  @Test
  void aViewWithLongGroupsIsRefusedUntilItIsBuiltAgainOrAccepted() throws Exception {
    try (LocalCluster cluster = StoredArchives.start(ARCHIVE, dir)) {
      new StoredScript(cluster, null, dir).run(resource("long-groups.checks"));
    }
    try (LocalCluster restored = StoredArchives.restore(dir)) {
      new StoredScript(restored, null, dir).run(resource("long-groups.checks"));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = "0[.]3[.]0")
  void store() throws Exception {
    try (LocalCluster cluster = StoredArchives.startToStore(dir)) {
      new StoredScript(cluster, null, dir).run(resource("long-groups.history"));
      cluster.killAll();
    }
    StoredArchives.pack(dir, ARCHIVE);
  }
}
