package io.tidemark.checker.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The views with window functions and as-of joins. Each gives a trade four numbers, and an answer
 * folds all trades into a few groups, in which each number is weighted by its trade's serial.
 */
public enum TradeView {
  BY_TIME(
      Stored.GROUPS,
      """
      count(*) OVER w AS a, sum(price) OVER w * 100 AS b, max(price) OVER w * 100 AS c, count(price) OVER w AS d
      FROM check_trades WINDOW w AS (PARTITION BY tag ORDER BY t RANGE INTERVAL '1 minute' PRECEDING)\
      """),
  /** Sixty times the mean of up to six whole numbers is whole. */
  BY_ROWS(
      Stored.ROWS_AND_GROUPS,
      """
      round(avg(price) OVER six * 6000) AS a, min(price) OVER six * 100 AS b, count(*) OVER six AS c,
        first_value(serial) OVER six AS d
      FROM check_trades WINDOW w AS (PARTITION BY account ORDER BY t, serial), six AS (w ROWS 5 PRECEDING)\
      """),
  /** A few prices have a further digit, so that sums of one scale do not do. */
  RESCALED(
      Stored.GROUPS,
      BY_TIME.select.replace(
          "sum(price)", "sum(CASE WHEN serial % 4001 = 0 THEN price * 1.0 ELSE price END)")),
  RUNNING(
      Stored.GROUPS,
      """
      sum(price) OVER w * 100 AS a, max(price) OVER w * 100 AS b, count(price) OVER w AS c, row_number() OVER w AS d
      FROM check_trades WINDOW w AS (PARTITION BY account ORDER BY t, serial)\
      """),
  PREVIOUS(
      Stored.GROUPS,
      """
      lag(price) OVER w * 100 AS a, lag(serial, 2) OVER w AS b, length(lag(tag) OVER w) AS c,
        extract(epoch FROM t - lag(t) OVER w) AS d
      FROM check_trades WINDOW w AS (PARTITION BY account ORDER BY t, serial)\
      """),
  NEIGHBOURS(Stored.ROWS_AND_GROUPS, Selects.NEIGHBOURS),
  /** The only one that counts late events, and those without a time. */
  WITH_LATE(Stored.GROUPS, Selects.NEIGHBOURS),
  CLOSING(Stored.ROWS, BY_TIME.select + " EMIT ON WINDOW CLOSE"),
  AS_OF_TAG(
      Stored.ROWS,
      Selects.QUOTE + " ASOF LEFT JOIN check_quotes q ON e.tag = q.tag AND e.t >= q.t"),
  AS_OF_MARKET(
      Stored.GROUPS,
      Selects.QUOTE + " ASOF JOIN check_quotes q ON e.market = q.market AND e.t > q.t");

  public static final int NUMBERS = 4;

  /** What stands in an answer for NULL. No price is that low. */
  public static final long NULL = -1000;

  public static final int WEIGHTS = 1009;
  public static final int FRAME_SECONDS = 60;
  public static final int FRAME_ROWS = 6;

  /** Whether the view folds its rows, or a second view does, or the query. */
  private enum Stored {
    GROUPS,
    ROWS_AND_GROUPS,
    ROWS
  }

  private static final class Selects {
    static final String NEIGHBOURS =
        """
        lag(serial) OVER w AS a, lead(serial) OVER w AS b, lead(price, 2) OVER w * 100 AS c,
          sum(price) OVER (w ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING) * 100 AS d
        FROM check_trades WINDOW w AS (PARTITION BY tag ORDER BY t, serial)\
        """;
    static final String QUOTE =
        """
        q.serial AS a, q.price * 100 AS b, e.price * 100 AS c, extract(epoch FROM e.t - q.t) AS d
        FROM check_trades e\
        """;
  }

  private final Stored stored;
  private final String select;

  TradeView(Stored stored, String select) {
    this.stored = stored;
    this.select = select;
  }

  public static List<String> setUp(String brokers, List<String> topics) {
    List<String> statements = new ArrayList<>(Trade.sources(brokers, topics));
    for (TradeView view : values()) {
      statements.add(view.create(view.relation(), view.stored == Stored.GROUPS));
      if (view.stored == Stored.ROWS_AND_GROUPS) {
        statements.add(
            "CREATE MATERIALIZED VIEW %1$s_groups AS %2$s"
                .formatted(view.relation(), folded(view.relation())));
      }
    }
    return statements;
  }

  /** Returns which view the one with this number, that is built during the run, is a twin of. */
  public static TradeView ofTwin(int number) {
    List<TradeView> open = List.of(values()).stream().filter(view -> view != CLOSING).toList();
    return open.get(number % open.size());
  }

  public static String createTwin(int number) {
    return ofTwin(number).create("check_twin_" + number, true);
  }

  public static String dropTwin(int number) {
    return "DROP MATERIALIZED VIEW IF EXISTS check_twin_" + number;
  }

  static String twinColumns() {
    return withProgress("SELECT * FROM check_twin_#");
  }

  /** Returns the rest of a query for the view. */
  String columns() {
    return withProgress(
        switch (stored) {
          case GROUPS -> "SELECT * FROM " + relation();
          case ROWS_AND_GROUPS -> "SELECT * FROM " + relation() + "_groups";
          case ROWS -> folded(relation());
        });
  }

  private String relation() {
    return "check_" + name().toLowerCase(Locale.ROOT);
  }

  private String create(String name, boolean folds) {
    String rows = (select.contains("ASOF") ? "SELECT e.serial, " : "SELECT serial, ") + select;
    return "CREATE MATERIALIZED VIEW %s%s AS %s"
        .formatted(
            name,
            this == WITH_LATE ? "" : " WITH (late_events = 'skip')",
            folds ? folded("(" + rows + ") AS trades") : rows);
  }

  private static String folded(String rows) {
    StringBuilder sums = new StringBuilder();
    for (String column : List.of("a", "b", "c", "d")) {
      sums.append(
          ", sum(coalesce(%1$s, %2$d)::bigint * (serial %% %3$d + 1))::bigint AS %1$s"
              .formatted(column, NULL, WEIGHTS));
    }
    return "SELECT serial / %d %% %d AS g, count(*) AS n%s FROM %s GROUP BY 1"
        .formatted(Schema.LOGS, Schema.GROUPS, sums, rows);
  }

  /** Adds all that fixes the groups, in rows that are marked as those of {@link Windows} are. */
  private static String withProgress(String groups) {
    return """
    * FROM (%s
      UNION ALL SELECT %d, coalesce(extract(epoch FROM watermark)::bigint, 0), 0, 0, 0, 0
      FROM tidemark.sources WHERE name = 'check_trades'
      UNION ALL SELECT %d, CASE source WHEN 'check_trades' THEN 0 ELSE %d END + partition_id, next_offset, 0, 0, 0
      FROM tidemark.source_offsets WHERE source IN ('check_trades', 'check_quotes')) AS parts\
    """
        .formatted(groups, Windows.WATERMARK_ROW, Windows.OFFSET_ROW, Schema.PARTITIONS);
  }
}
