package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.StoredArchives.resource;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Changes rows whose texts name a zone that release 0.3.0 has read by the rules 2026a. */
@Timeout(400)
class StoredZoneNamesTest {
  private static final Path ARCHIVE = StoredArchives.HOME.resolve("zone-names/0.3.0.tar.gz");

  @TempDir Path dir;

  @Test
  void aViewThatMeetsAChangedZoneIsRefusedUntilItIsBuiltAgainOrAccepted() throws Exception {
    try (LocalCluster cluster = StoredArchives.start(ARCHIVE, dir)) {
      new StoredScript(cluster, null, dir).run(resource("zone-names.checks"));
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = "0[.]3[.]0")
  void store() throws Exception {
    try (LocalCluster cluster = StoredArchives.startToStore(dir)) {
      new StoredScript(cluster, null, dir).run(resource("zone-names.history"));
      cluster.killAll();
    }
    StoredArchives.pack(dir, ARCHIVE);
  }
}
