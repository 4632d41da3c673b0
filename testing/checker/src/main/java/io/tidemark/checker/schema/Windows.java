package io.tidemark.checker.schema;

import java.time.Instant;
import java.util.List;

/** A second source on the plain topic, with a watermark, and a view whose rows close. */
public final class Windows {
  public static final int WINDOW_SECONDS = 120;
  public static final int DELAY_SECONDS = 60;

  /** In an answer, the first column of the row that has the watermark. */
  public static final int WATERMARK_ROW = -1;

  /** The same for the rows that have a partition and its next offset. */
  public static final int OFFSET_ROW = -2;

  /**
   * The rest of a query for the view, with all that fixes its rows. The windows are folded into a
   * few groups, in which each total is weighted by its window's number.
   */
  static final String COLUMNS =
      """
      * FROM (
        SELECT w %% %d AS g, sum(n) AS n, sum(total * w) AS total
        FROM (SELECT extract(epoch FROM window_start)::bigint / %d AS w, n, total FROM check_closed) AS numbered
        GROUP BY 1
        UNION ALL SELECT %d, coalesce(extract(epoch FROM watermark)::bigint, 0), 0
        FROM tidemark.sources WHERE name = 'check_timed'
        UNION ALL SELECT %d, partition_id, next_offset
        FROM tidemark.source_offsets WHERE source = 'check_timed') AS parts\
      """
          .formatted(Schema.GROUPS, WINDOW_SECONDS, WATERMARK_ROW, OFFSET_ROW);

  private static final long FIRST_SECOND = 86_400;

  private Windows() {}

  public static List<String> setUp(String brokers, String topic) {
    return List.of(
        "DROP SOURCE IF EXISTS check_timed CASCADE",
        // No partition becomes quiet, so the log alone decides which events are late.
        """
        CREATE SOURCE check_timed (amount bigint, ts timestamptz, WATERMARK FOR ts AS ts - INTERVAL '%d seconds')
        WITH (connector = 'kafka', brokers = '%s', topic = '%s', format = 'json', idle_after = '24 hours')\
        """
            .formatted(DELAY_SECONDS, brokers, topic),
        """
        CREATE MATERIALIZED VIEW check_closed AS SELECT window_start, count(*) AS n, sum(amount) AS total
        FROM TUMBLE(check_timed, ts, INTERVAL '%d seconds') GROUP BY window_start EMIT ON WINDOW CLOSE\
        """
            .formatted(WINDOW_SECONDS));
  }

  /**
   * Returns an event's time. A partition's events are a second apart, but a tenth are set back, and
   * half of those so far that they are late.
   */
  public static long second(long serial) {
    long bits = Events.mix(serial + 1) >>> 1;
    return FIRST_SECOND
        + serial / Schema.LOGS
        - (bits % 10 == 0 ? bits / 10 % (2 * DELAY_SECONDS) : 0);
  }

  /** Adds its time to an event's JSON. */
  public static String withTime(String json, long serial) {
    return "{\"ts\":\"" + Instant.ofEpochSecond(second(serial)) + "\"," + json.substring(1);
  }
}
