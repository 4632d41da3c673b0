package io.tidemark.checker.schema;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The further fields of an event that window functions and as-of joins read. The plain topic's
 * events are trades, and the transactional one's are quotes.
 *
 * @param second {@link #NO_TIME} for NULL
 */
public record Trade(
    long serial, long second, @Nullable String tag, int account, int market, @Nullable Long cents) {
  /** It sorts last, as NULL does. */
  public static final long NO_TIME = Long.MAX_VALUE;

  public static final int DELAY_SECONDS = 60;
  public static final Comparator<Trade> ORDER =
      Comparator.comparingLong(Trade::second).thenComparingLong(Trade::serial);

  private static final long FIRST_SECOND = 1_600_000_000;
  private static final int EVENTS_A_SECOND = 10;
  private static final int TRADES_PER_QUOTE = 3;
  private static final int TAGS = 500;
  private static final int ACCOUNTS = 300;
  private static final int MARKETS = 4;

  /**
   * Many events share a second. A tenth are set back, and half of those so far that they are late.
   * A few keys are hot, and every field but the numbers of account and market may be NULL.
   */
  public static Trade of(long serial) {
    long pace = serial % Schema.LOGS < Schema.PARTITIONS ? 1 : TRADES_PER_QUOTE;
    long onTime = FIRST_SECOND + serial / Schema.LOGS * pace / EVENTS_A_SECOND;
    long setBack = draw(serial, 1, 10) == 0 ? draw(serial, 2, 2 * DELAY_SECONDS) : 0;
    return new Trade(
        serial,
        draw(serial, 3, 200) == 0 ? NO_TIME : onTime - setBack,
        draw(serial, 4, 50) == 0 ? null : tag(Events.key(-serial - 1, TAGS)),
        Events.key(serial, ACCOUNTS),
        draw(serial, 5, MARKETS),
        draw(serial, 6, 5) == 0 ? null : Long.valueOf(Events.amount(serial) - 200));
  }

  /** Returns a bound that sorts before all events of a second, and after all earlier ones. */
  public static Trade before(long second) {
    return new Trade(Long.MIN_VALUE, second, null, 0, 0, null);
  }

  /** Returns the statements that create the two sources. */
  static List<String> sources(String brokers, List<String> topics) {
    return List.of(
        "DROP SOURCE IF EXISTS check_trades CASCADE",
        "DROP SOURCE IF EXISTS check_quotes CASCADE",
        source("check_trades", brokers, topics.get(0)),
        source("check_quotes", brokers, topics.get(1)));
  }

  /** Adds the fields to an event's JSON. */
  public String addTo(String json) {
    return "{\"t\":%s,\"tag\":%s,\"account\":%d,\"market\":%d,\"price\":%s,%s"
        .formatted(
            quoted(second == NO_TIME ? null : Instant.ofEpochSecond(second)),
            quoted(tag),
            account,
            market,
            cents == null ? null : BigDecimal.valueOf(cents, 2),
            json.substring(1));
  }

  /** No partition becomes quiet, so the log alone decides which events are late. */
  private static String source(String name, String brokers, String topic) {
    return """
    CREATE SOURCE %s (serial bigint, t timestamptz, tag text, account integer, market integer,
      price numeric(12, 2), WATERMARK FOR t AS t - INTERVAL '%d seconds')
    WITH (connector = 'kafka', brokers = '%s', topic = '%s', format = 'json', idle_after = '24 hours')\
    """
        .formatted(name, DELAY_SECONDS, brokers, topic);
  }

  /** The long ones differ only at their ends. */
  private static String tag(int number) {
    return switch (number % 7) {
      case 0 -> number == 0 ? "" : "long ".repeat(60) + number;
      case 1 -> "größe " + number;
      default -> "t" + number;
    };
  }

  private static String quoted(@Nullable Object value) {
    return value == null ? "null" : "\"" + value + "\"";
  }

  private static int draw(long serial, int field, int bound) {
    return (int) ((Events.mix(Events.mix(serial + 1) + field) >>> 1) % bound);
  }
}
