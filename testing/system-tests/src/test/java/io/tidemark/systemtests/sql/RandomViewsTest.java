package io.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KafkaBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each seed makes 25 views. For a longer run, pass {@code -Dseeds=400} and maybe {@code
 * -DfirstSeed}.
 */
@Tag("full-compiler")
class RandomViewsTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 1);

  @Test
  void viewsEqualPostgresAfterEveryStep(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException, SQLException {
    ViewRound.Tally tally = new ViewRound.Tally();
    try (Servers servers = Servers.start(dir.resolve("cluster"));
        KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        Connection oracle = servers.postgres().connect()) {
      for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
        try (Events events = new Events(kafka, "events" + seed)) {
          new ViewRound(servers, oracle, events, seed, tally).play();
        }
        assertThat(tally.disagreements).isEmpty();
      }
    } finally {
      System.out.println(tally.counts);
    }
    assertThat(tally.counts.get("views"))
        .as("views that were not refused")
        .isGreaterThan(22 * SEEDS);
  }
}
