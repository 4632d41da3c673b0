package io.tidemark.systemtests.sql;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalTime;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The type {@code time}, beside PostgreSQL. */
class TimeOfDayTest {
  private static final List<String> MODES =
      List.of("&preferQueryMode=simple", "&prepareThreshold=-1");

  @Test
  void statementsGivePostgresAnswers(@TempDir Path dir) throws IOException, SQLException {
    SoftAssertions softly = new SoftAssertions();
    try (Servers servers = Servers.start(dir)) {
      new PreparedAnswers(LocalTime.of(9, 30))
          .compare(servers, "time-statements.txt", MODES, softly);
    }
    softly.assertAll();
  }
}
