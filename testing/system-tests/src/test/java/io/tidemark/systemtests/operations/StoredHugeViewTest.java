package io.tidemark.systemtests.operations;

import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts nodes of 1 GiB that died of a view under release 0.4.0. Its one record in their log has 56
 * MB. The statements were those of {@code view-of-too-many-terms.case}, up to the first refusal.
 */
@Timeout(400)
class StoredHugeViewTest {
  @TempDir Path dir;

  @Test
  void aClusterThatHasLoggedAHugeViewStartsAndFinishesIt() throws Exception {
    try (LocalCluster cluster =
        StoredArchives.start(StoredArchives.HOME.resolve("huge-view/0.4.0.tar.gz"), dir)) {
      new StoredScript(cluster, null, dir)
          .run(
              """
              await SELECT count(*) FROM tidemark.builds
              = 0
              query SELECT sum FROM sums WHERE k = 0
              = 1993448
              sql DROP MATERIALIZED VIEW sums
              query SELECT count(*) FROM t
              = 20000
              """);
    }
  }
}
