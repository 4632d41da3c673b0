package io.tidemark.checker.schema;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The ways to rewrite every row of a table that is too large for one epoch. Each row names its
 * version, which fixes its other columns, so no mix of two versions can pass for one.
 */
public enum Reload {
  /** TRUNCATE and COPY, in a transaction. */
  COPY,
  /** A series of INSERT … ON CONFLICT, in a transaction. */
  UPSERT,
  /** An UPDATE on its own. */
  UPDATE,
  /** As {@link #COPY}, but the last row repeats a key, so all before it must be taken back. */
  DUPLICATE;

  public static final int ROWS = 60_000;
  public static final String COPY_IN = "COPY check_bulk (id, version, amount, doc) FROM STDIN";

  /** The distance between the keys that {@link Query#BULK_BY_KEYS} looks up. */
  public static final int STRIDE = ROWS / 20;

  private static final int UPSERTS = 6;
  private static final int AMOUNTS = 1000;

  /** Returns the statements that create the table at its first version, and the views over it. */
  public static List<String> setUp() {
    return List.of(
        "DROP TABLE IF EXISTS check_bulk CASCADE",
        "CREATE TABLE check_bulk (id bigint PRIMARY KEY, version bigint, amount bigint, doc jsonb)",
        "DROP TABLE IF EXISTS check_bulk_mark",
        "CREATE TABLE check_bulk_mark (one bigint PRIMARY KEY, version bigint)",
        upsert(Schema.FIRST_VERSION, 0, ROWS),
        mark("bulk", Schema.FIRST_VERSION),
        "CREATE INDEX ON check_bulk (amount)",
        replaceView(0));
  }

  /**
   * Every definition gives the same rows. Those of odd numbers keep the state of the one before.
   */
  public static String replaceView(int number) {
    return """
    CREATE OR REPLACE MATERIALIZED VIEW check_bulk_groups AS
    SELECT (doc ->> 'version')::bigint AS version, id %% %d AS g, count(*) AS n, sum(line::bigint) AS total
    FROM check_bulk, jsonb_array_elements_text(doc -> 'lines') AS line
    WHERE id >= %d GROUP BY 1, 2 HAVING count(*) > %d\
    """
        .formatted(Schema.GROUPS, -number / 2, -number);
  }

  public static long amount(long id, long version) {
    return (id + version) % AMOUNTS;
  }

  /** Returns the write to a second table that goes with a version's transaction. */
  public static String mark(String name, int version) {
    return "INSERT INTO check_%s_mark VALUES (1, %d)".formatted(name, version)
        + " ON CONFLICT (one) DO UPDATE SET version = EXCLUDED.version";
  }

  /** Returns a version's rows as the text of a COPY. */
  public static String rows(int version, LongStream ids) {
    return ids.mapToObj(id ->
            "%1$d\t%2$d\t%3$d\t{\"version\": %2$d, \"lines\": [%3$d, %2$d]}\n"
                .formatted(id, version, amount(id, version)))
        .collect(Collectors.joining());
  }

  public static List<String> upserts(int version) {
    return LongStream.range(0, UPSERTS)
        .mapToObj(part -> upsert(version, part * ROWS / UPSERTS, (part + 1) * ROWS / UPSERTS))
        .toList();
  }

  public static String update(int version) {
    return "UPDATE check_bulk SET (version, amount, doc) = (" + columns(version) + ")";
  }

  static String lookedUpKeys() {
    return LongStream.range(0, ROWS / STRIDE)
        .mapToObj(i -> Long.toString(i * STRIDE))
        .collect(Collectors.joining(", "));
  }

  private static String upsert(int version, long from, long to) {
    return "INSERT INTO check_bulk (id, version, amount, doc) SELECT id, %s FROM generate_series(%d, %d) AS id"
            .formatted(columns(version), from, to - 1)
        + " ON CONFLICT (id) DO UPDATE"
        + " SET (version, amount, doc) = (EXCLUDED.version, EXCLUDED.amount, EXCLUDED.doc)";
  }

  private static String columns(int version) {
    return "%1$d, %2$s, jsonb_build_object('version', %1$d, 'lines', jsonb_build_array(%2$s, %1$d))"
        .formatted(version, "(id + %d) %% %d".formatted(version, AMOUNTS));
  }
}
