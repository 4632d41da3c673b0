package io.tidemark.bench.peakday;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.check.Verdict;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HopAlertsTest {
  private static final String KEY = "{\"buyer_id\":7}";

  private final Verdict verdict = new Verdict();
  private final HopAlerts alerts = new HopAlerts(verdict);

  @Test
  void theLastRecordsMustBeExactlyTheExpectedRows() {
    send(1, 1);
    send(2, 3);
    alerts.compare(Map.of(7, new long[] {7, 3, 1500}));
    assertThat(verdict.examples()).isEmpty();

    alerts.compare(Map.of(7, new long[] {7, 4, 1500}));
    alerts.compare(Map.of(8, new long[] {8, 3, 1500}));
    assertThat(verdict.wrong()).isEqualTo(3);
  }

  @Test
  void repeatsStepsBackAndDeletesAreWrong() {
    send(2, 2);
    send(3, 2);
    send(3, 4);
    send(4, 3);
    alerts.take(5, KEY, null);
    assertThat(verdict.wrong()).isEqualTo(4);
  }

  private void send(long epoch, int hops) {
    alerts.take(
        epoch,
        KEY,
        "{\"buyer_id\":7,\"hops\":%d,\"last_seen\":\"1970-01-01T00:00:01.5Z\"}".formatted(hops));
  }
}
