package io.tidemark.checker.schema;

import java.util.List;

/** The transaction that swaps a table and its view for new ones, and the columns that are added. */
public final class Migration {
  /** These gain columns while they are written and read. None of their views may notice. */
  private static final List<String> WIDENED =
      List.of(
          "TABLE check_accounts",
          "SOURCE check_plain",
          "TABLE check_counters",
          "SOURCE check_upserts",
          "TABLE check_bulk");

  private Migration() {}

  public static List<String> setUp() {
    return List.of(
        "DROP TABLE IF EXISTS check_current CASCADE",
        "DROP TABLE IF EXISTS check_current_mark",
        "CREATE TABLE check_current_mark (one bigint PRIMARY KEY, version bigint)",
        String.join("; ", swap(Schema.FIRST_VERSION)));
  }

  /** The version shows in the new rows, the view's text, an added column and another table. */
  public static List<String> swap(int version) {
    return List.of(
        "CREATE TABLE check_next (g bigint PRIMARY KEY, version bigint)",
        "INSERT INTO check_next SELECT g, %d FROM generate_series(0, %d) AS g"
            .formatted(version, rowsOf(version) - 1),
        Reload.mark("current", version),
        "CREATE MATERIALIZED VIEW check_next_groups AS SELECT version, g, n, total * %d AS total"
                .formatted(version)
            + " FROM check_next JOIN check_groups USING (g)",
        "ALTER TABLE check_next ADD COLUMN added bigint DEFAULT " + version,
        "DROP TABLE IF EXISTS check_current CASCADE",
        "ALTER TABLE check_next RENAME TO check_current",
        "ALTER MATERIALIZED VIEW check_next_groups RENAME TO check_current_groups");
  }

  /** Now and then the new table takes more than one epoch to fill. */
  public static long rowsOf(long version) {
    return version % 8 == 0 ? 2 * Reload.ROWS : Schema.GROUPS;
  }

  public static String addColumn(int number) {
    return "ALTER %s ADD COLUMN added_%d bigint DEFAULT %d"
        .formatted(WIDENED.get(number % WIDENED.size()), number, number);
  }
}
