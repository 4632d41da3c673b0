package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.StoredArchives.resource;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens views whose texts earlier releases bound wrongly, beside some that they bound well. */
@Timeout(400)
class StoredMeaningsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0"})
  void aViewThatDiffersFromItsTextIsRefusedUntilItIsReplaced(String release) throws Exception {
    try (LocalCluster cluster = StoredArchives.start(archiveOf(release), dir)) {
      new StoredScript(cluster, null, dir).run(resource("meanings-" + release + ".checks"));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = "0[.][34][.]0")
  void store() throws Exception {
    String release = System.getProperty("store");
    try (LocalCluster cluster = StoredArchives.startToStore(dir)) {
      new StoredScript(cluster, null, dir).run(resource("meanings-" + release + ".history"));
      cluster.killAll();
    }
    StoredArchives.pack(dir, archiveOf(release));
  }

  private static Path archiveOf(String release) {
    return StoredArchives.HOME.resolve("meanings/" + release + ".tar.gz");
  }
}
