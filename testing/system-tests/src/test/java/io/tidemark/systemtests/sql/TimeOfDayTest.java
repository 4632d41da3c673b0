package io.tidemark.systemtests.sql;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.LocalTime;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** The type {@code time}, beside PostgreSQL. */
@SharedCluster
class TimeOfDayTest {
  private static final List<String> MODES =
      List.of("&preferQueryMode=simple", "&prepareThreshold=-1");

  @Test
  void statementsGivePostgresAnswers(LocalCluster shared) throws IOException, SQLException {
    SoftAssertions softly = new SoftAssertions();
    try (Servers servers = Servers.beside(shared)) {
      new PreparedAnswers(LocalTime.of(9, 30))
          .compare(servers, "time-statements.txt", MODES, softly);
    }
    softly.assertAll();
  }
}
