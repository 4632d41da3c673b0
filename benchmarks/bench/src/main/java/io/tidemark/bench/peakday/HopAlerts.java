package io.tidemark.bench.peakday;

import com.google.common.collect.Sets;
import io.tidemark.bench.check.Verdict;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a consumer makes of the topic to which {@code country_hops} is sent. */
final class HopAlerts {
  static final String TOPIC = "hop_alerts";

  private record Alert(long epoch, long[] row) {}

  private final Map<Integer, Alert> latest = new HashMap<>();
  private final Verdict verdict;

  HopAlerts(Verdict verdict) {
    this.verdict = verdict;
  }

  /** No order takes a buyer's last hop away, so no record may be a delete. */
  void take(long epoch, String key, @Nullable String value) {
    int buyer = JsonMapper.shared().readTree(key).required("buyer_id").asInt();
    if (value == null) {
      wrong(buyer, "is deleted at epoch " + epoch);
      return;
    }
    JsonNode fields = JsonMapper.shared().readTree(value);
    long[] row = {
      fields.required("buyer_id").asLong(),
      fields.required("hops").asLong(),
      Instant.parse(fields.required("last_seen").asString()).toEpochMilli()
    };
    Alert before = latest.put(buyer, new Alert(epoch, row));
    if (before != null
        && (before.epoch >= epoch || before.row[1] > row[1] || Arrays.equals(before.row, row))) {
      wrong(
          buyer,
          "has %s at epoch %d, after %s at epoch %d"
              .formatted(value, epoch, Arrays.toString(before.row), before.epoch));
    }
  }

  /** Compares each buyer's last record with the row that the view must have. */
  void compare(Map<Integer, long[]> expected) {
    for (int buyer : Sets.union(expected.keySet(), latest.keySet())) {
      Alert alert = latest.get(buyer);
      long[] row = alert == null ? null : alert.row;
      if (!Arrays.equals(row, expected.get(buyer))) {
        wrong(
            buyer,
            "ends with "
                + Arrays.toString(row)
                + " instead of "
                + Arrays.toString(expected.get(buyer)));
      }
    }
  }

  private void wrong(int buyer, String what) {
    verdict.addWrong("topic " + TOPIC + ": buyer " + buyer + " " + what);
  }
}
