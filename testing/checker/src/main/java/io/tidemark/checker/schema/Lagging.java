package io.tidemark.checker.schema;

import java.util.List;

/**
 * Two views over the same sources and table. A change of that table costs the critical view little,
 * and the other so much that it falls behind. Both have the events' groups, and a row for the
 * table.
 */
public final class Lagging {
  public static final String VIEW = "check_lagging";

  /** The key of the row for the table. */
  public static final int DIALS_GROUP = -1;

  public static final int DIALS = 6400;

  /** With how many rows the view that lags pairs each dial that has been turned. */
  static final int NOTCHES = 4000;

  private static final String TURNED = "(SELECT * FROM check_dials WHERE turns > 0) AS d";

  private Lagging() {}

  public static List<String> setUp() {
    return List.of(
        "DROP TABLE IF EXISTS check_dials CASCADE",
        "DROP TABLE IF EXISTS check_notches CASCADE",
        "CREATE TABLE check_dials (id bigint PRIMARY KEY, kind bigint, turns bigint)",
        "CREATE TABLE check_notches (id bigint PRIMARY KEY, kind bigint)",
        "INSERT INTO check_dials SELECT id, 0, 0 FROM generate_series(1, " + DIALS + ") AS id",
        "INSERT INTO check_notches SELECT id, 0 FROM generate_series(1, " + NOTCHES + ") AS id",
        turn(1),
        view("check_critical", "critical", TURNED),
        // The condition always holds, but makes the join emit each pair.
        view(
            VIEW,
            "normal",
            TURNED + " JOIN check_notches n ON d.kind = n.kind AND d.id + n.id > 0"));
  }

  public static String turn(int dials) {
    return "UPDATE check_dials SET turns = turns + 1 WHERE id <= " + dials;
  }

  /** Returns the rest of a query whose row for the table has zeros if the view agrees with that. */
  static String columns(String view, int rowsPerDial) {
    return """
    g, n - CASE g WHEN %1$d THEN %2$d * (SELECT count(*) FROM %3$s) ELSE 0 END,
    total - CASE g WHEN %1$d THEN %2$d * (SELECT sum(turns) FROM %3$s) ELSE 0 END FROM %4$s\
    """
        .formatted(DIALS_GROUP, rowsPerDial, TURNED, view);
  }

  private static String view(String name, String priority, String dials) {
    return """
    CREATE MATERIALIZED VIEW %s WITH (priority = '%s') AS
    SELECT g, count(*) AS n, sum(amount) AS total
    FROM (SELECT k %% %d AS g, amount FROM %s UNION ALL SELECT %d, turns FROM %s) AS parts GROUP BY g\
    """
        .formatted(name, priority, Schema.GROUPS, Schema.EVENTS, DIALS_GROUP, dials);
  }
}
