package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.StoredArchives.resource;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Opens views whose rows name zones that release 0.3.0 has read by the rules 2026a. */
@Timeout(400)
class StoredZoneNamesTest {
  private static final Path ARCHIVE = StoredArchives.HOME.resolve("zone-names/0.3.0.tar.gz");
  private static final Path INPUTS = StoredArchives.HOME.resolve("zone-inputs/0.3.0.tar.gz");

  @TempDir Path dir;

  @Test
  void aViewThatMeetsAChangedZoneIsRefusedUntilItIsBuiltAgainOrAccepted() throws Exception {
    try (LocalCluster cluster = StoredArchives.start(ARCHIVE, dir)) {
      new StoredScript(cluster, null, dir).run(resource("zone-names.checks"));
    }
    try (LocalCluster restored = StoredArchives.restore(dir)) {
      new StoredScript(restored, null, dir).run(resource("zone-names-accepted.checks"));
    }
  }

  @Test
  void theViewsWhoseInputMayNameAZoneAreMarked() throws Exception {
    try (LocalCluster cluster = StoredArchives.start(INPUTS, dir)) {
      new StoredScript(cluster, null, dir).run(resource("zone-inputs.checks"));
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

  @Test
  @EnabledIfSystemProperty(named = "store", matches = "0[.]3[.]0")
  void storeInputs() throws Exception {
    try (KafkaBroker kafka = StoredArchives.startKafka(dir);
        LocalCluster cluster = StoredArchives.startToStore(dir)) {
      new StoredScript(cluster, kafka, dir).run(resource("zone-inputs.history"));
      cluster.killAll();
    }
    StoredArchives.pack(dir, INPUTS);
  }
}
