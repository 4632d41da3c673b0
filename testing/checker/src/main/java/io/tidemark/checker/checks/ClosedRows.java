package io.tidemark.checker.checks;

import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.model.KafkaLog;
import io.tidemark.checker.model.TimedTotals;
import io.tidemark.checker.model.WindowTotals;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.schema.Windows;
import java.util.Arrays;
import java.util.List;

/** Checks the view with {@code EMIT ON WINDOW CLOSE}. */
final class ClosedRows {
  private ClosedRows() {}

  /**
   * It has just the windows that the watermark has closed, with all their events that were not
   * late. The watermark neither falls nor passes the events, so no row changes or goes.
   */
  static void exact(History history, Finding finding) {
    compareToEnd(
        history.answersByEpoch(Query.CLOSED), new WindowTotals(new KafkaLog(history)), finding);
  }

  /** Compares answers that name their own offsets and watermark, and returns the last of those. */
  static long compare(List<Read> reads, TimedTotals totals, Finding finding) {
    long watermark = 0;
    for (Read read : reads) {
      // The rows are sorted, so the offsets come before the watermark.
      for (long[] row : read.rows()) {
        if (row[0] == Windows.OFFSET_ROW) {
          finding.expect(totals.advanceTo((int) row[1], row[2]), "an offset fell", read);
        } else if (row[0] == Windows.WATERMARK_ROW) {
          finding.expect(row[1] >= watermark, "the watermark fell", read);
          finding.expect(row[1] <= totals.watermark(), "the watermark has passed the events", read);
          watermark = row[1];
        }
      }
      long[][] right = totals.groups(watermark);
      long[][] shown = Arrays.stream(read.rows()).filter(row -> row[0] >= 0).toArray(long[][]::new);
      finding.expect(
          Arrays.deepEquals(right, shown), () -> Contents.difference(right, shown), read);
    }
    return watermark;
  }

  /** Does the same, and expects the last answer to have the watermark of all events. */
  static void compareToEnd(List<Read> reads, TimedTotals totals, Finding finding) {
    long watermark = compare(reads, totals, finding);
    for (int partition = 0; partition < Schema.PARTITIONS; partition++) {
      var _ = totals.advanceTo(partition, Long.MAX_VALUE);
    }
    finding.expect(
        watermark >= totals.watermark(),
        "the watermark stayed at " + watermark + " and did not reach " + totals.watermark());
  }
}
