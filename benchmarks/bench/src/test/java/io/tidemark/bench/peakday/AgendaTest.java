package io.tidemark.bench.peakday;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AgendaTest {
  @Test
  void aFailedFaultIsReportedAndStopsOnlyTheLaterFaults() {
    Agenda agenda = new Agenda(System.currentTimeMillis(), Duration.ofMillis(100));
    agenda.start(
        new SplittableRandom(1),
        phase -> {
          if (phase == Phase.PAUSE) {
            throw new SQLException("broken");
          }
        });
    agenda.finish(Duration.ofMinutes(1));

    assertThat(agenda.failures())
        .isEqualTo(
            Map.of(
                Phase.PAUSE,
                "java.sql.SQLException: broken",
                Phase.ROLLING_RESTART,
                "never began"));
  }
}
