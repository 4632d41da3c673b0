package io.tidemark.checker.schema;

import java.util.List;

/** Indexes whose rows move and go, and leaderboards whose rows fall as well as rise. */
public final class Rankings {
  public static final int PAGE = 40;
  public static final int PER_GROUP = 3;

  /** About the mean amount, so that a key's gain wanders to both sides of 0. */
  public static final int STAKE = 500;

  /** The amounts from which pages start, and between which ranges lie. */
  public static final int LOW = 300;

  public static final int HIGH = 310;

  /** An amount that this divides has no label, and a key that this divides has a long row. */
  public static final int RARE = 37;

  public static final int LONG_ROW = 3000;

  public static final String INDEX_PREFIX = "check_index_";

  /** Some keys below this have many labels, so that some epochs change many rows of each shard. */
  public static final int COPY_STEP = 100_003;

  public static final int COPIED_EVERY = 41;
  public static final int COPIES = 400;

  static final String LABEL_COLUMNS = "k, amount, length(filler) FROM check_labels";

  private Rankings() {}

  /** Labels sort as their amounts do. */
  static String label(int amount) {
    return "'amount %04d'".formatted(amount);
  }

  public static List<String> setUp() {
    return List.of(
        "CREATE INDEX check_index_amount ON check_upserts (amount, k)",
        Schema.view(
            "labels",
            """
            SELECT k, amount, k %% %1$d AS g,
              CASE WHEN amount %% %2$d <> 0 THEN 'amount ' || lpad(amount::text, 4, '0') END AS label,
              repeat('x', CASE WHEN k %% %2$d = 0 THEN %3$d ELSE 1 END) AS filler
            FROM (
              SELECT k + %4$d * copy AS k, (amount + copy) %% 1000 AS amount
              FROM check_upserts, generate_series(0, CASE WHEN k %% %5$d = 0 AND k < %4$d THEN %6$d ELSE 0 END) AS copy
            ) AS copies\
            """
                .formatted(Schema.GROUPS, RARE, LONG_ROW, COPY_STEP, COPIED_EVERY, COPIES - 1)),
        "CREATE INDEX check_index_label ON check_labels (label, k)",
        "CREATE INDEX check_index_group ON check_labels (g, amount DESC, k)",
        Schema.view(
            "leaders",
            "SELECT k, amount FROM check_upserts ORDER BY amount DESC, k LIMIT " + Schema.TOP),
        Schema.view(
            "group_leaders",
            """
            SELECT k, amount, place FROM (
              SELECT k, amount, row_number() OVER (PARTITION BY k %% %d ORDER BY amount DESC, k) AS place
              FROM check_upserts) AS ranked WHERE place <= %d\
            """
                .formatted(Schema.GROUPS, PER_GROUP)),
        Schema.view(
            "winners",
            "SELECT k, sum(amount - %d) AS gain FROM %s GROUP BY k ORDER BY gain DESC, k LIMIT %d"
                .formatted(STAKE, Schema.EVENTS, Schema.TOP)));
  }
}
