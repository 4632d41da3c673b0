package io.tidemark.query;

import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random statements over a few small tables and views, valid in PostgreSQL too. */
final class RandomSql {
  static final String SCHEMA =
      """
      CREATE TABLE keyed (a int, b bigint, c numeric(6, 1), t text, PRIMARY KEY (a, b));
      CREATE TABLE bag (a int, b bigint, c numeric(6, 1), t text);
      CREATE MATERIALIZED VIEW by_a AS SELECT a, count(*) AS b, max(c) AS c, min(t) AS t FROM bag GROUP BY a;
      CREATE MATERIALIZED VIEW by_ab AS SELECT a, b, sum(c) AS c, max(t) AS t FROM bag GROUP BY a, b;
      CREATE MATERIALIZED VIEW by_tc AS SELECT min(a) AS a, count(b) AS b, c, t FROM bag GROUP BY t, c;
      CREATE MATERIALIZED VIEW repeats AS SELECT a % 2 AS a, b % 2 AS b, 1.0 AS c, t FROM bag;
      """;

  private final Random random;

  RandomSql(long seed) {
    random = new Random(seed);
  }

  String write() {
    String table = pick("keyed", "bag");
    return switch (random.nextInt(6)) {
      case 0 -> "DELETE FROM %s x WHERE %s AND %s".formatted(table, condition("x"), condition("x"));
      case 1 ->
          "UPDATE %s x SET c = %s, t = %s WHERE %s"
              .formatted(table, pick("c + 1", "a", "c"), text(), condition("x"));
      case 2 ->
          "UPDATE %s x SET b = %d WHERE %s".formatted(table, random.nextInt(6), condition("x"));
      default ->
          "INSERT INTO %s VALUES %s"
              .formatted(
                  table,
                  list(() -> "(%s, %s, %s, %s)".formatted(whole(), whole(), number(), text())));
    };
  }

  /** Returns a write that is often an INSERT with ON CONFLICT, and now and then a TRUNCATE. */
  String upsertOrWrite() {
    if (random.nextInt(3) == 0) {
      return random.nextInt(8) == 0 ? "TRUNCATE " + pick("keyed", "bag", "keyed, bag") : write();
    }
    Supplier<String> row =
        () -> "(%d, %d, %s, %s)".formatted(random.nextInt(4), random.nextInt(4), number(), text());
    String update =
        "(b, a) DO UPDATE SET "
            + pick(
                "c = x.c + excluded.c",
                "(a, c, t) = (excluded.a, excluded.c, excluded.t)",
                "t = left(x.t || excluded.t, 3), c = DEFAULT");
    return "INSERT INTO keyed AS x VALUES %s ON CONFLICT %s"
        .formatted(
            list(row),
            pick(
                "DO NOTHING",
                update,
                update,
                update
                    + " WHERE "
                    + pick(
                        "excluded.c > x.c",
                        "x.* IS DISTINCT FROM excluded.*",
                        "(x.c, x.t) < (excluded.c, excluded.t)",
                        condition("x"))));
  }

  /** Returns a query with a total order. */
  String query() {
    return rows(3) + " ORDER BY 1, 2 DESC, 3 NULLS FIRST, 4";
  }

  private String rows(int depth) {
    if (depth == 0) {
      return "SELECT a, b, c, t FROM " + input(0) + " x";
    }
    String from = " FROM " + input(depth - 1) + " x";
    String other = input(depth - 1) + " y";
    return switch (random.nextInt(9)) {
      case 0, 1 ->
          "SELECT a, b, c, t%s WHERE %s AND %s"
              .formatted(from, condition("x"), pick("true", condition("x")));
      case 2, 3 ->
          "SELECT x.a, y.b, y.c, x.t%s %s JOIN %s ON %s%s"
              .formatted(
                  from,
                  pick("", "", "LEFT", "RIGHT", "FULL"),
                  other,
                  joinKeys(),
                  pick("", " AND x.c <= y.b", " AND " + condition("y")));
      case 4 ->
          "SELECT a, b, c, t%s WHERE %s EXISTS (SELECT FROM %s WHERE %s%s)"
              .formatted(
                  from,
                  pick("", "NOT"),
                  other,
                  joinKeys(),
                  pick("", " AND x.c < y.c", " AND " + condition("y")));
      case 5 ->
          "SELECT %s, count(DISTINCT b) FILTER (WHERE %s) AS b, sum(c) AS c, max(t) AS t%s %s"
              .formatted(
                  "min(a) AS a", condition("x"), from, pick("", "GROUP BY a", "GROUP BY t, b"));
      case 6 ->
          "SELECT a, b, c, t%s %s SELECT a, b, c, t FROM %s"
              .formatted(from, pick("UNION ALL", "UNION", "EXCEPT", "INTERSECT"), other);
      case 7 ->
          "(SELECT a, b, c, t%s ORDER BY c DESC, t, a, b LIMIT %d OFFSET %d)"
              .formatted(from, random.nextInt(9), random.nextInt(3))
              .transform("SELECT * FROM %s z"::formatted);
      default ->
          "SELECT a, %s AS b, c, t FROM (SELECT *, %s AS place%s) r WHERE place <= %d"
              .formatted(pick("b", "place"), ranking(), from, 1 + random.nextInt(4));
    };
  }

  private String ranking() {
    String partition = pick("", "PARTITION BY t", "PARTITION BY a, b");
    return random.nextBoolean()
        ? "row_number() OVER (%s ORDER BY c DESC, a, b, t)".formatted(partition)
        : "%s() OVER (%s ORDER BY c)".formatted(pick("rank", "dense_rank"), partition);
  }

  private String input(int depth) {
    return depth == 0 || random.nextInt(3) == 0
        ? pick("keyed", "bag", "by_a", "by_ab", "by_tc", "repeats")
        : "(" + rows(depth) + ")";
  }

  private String joinKeys() {
    return pick(
        "x.a = y.a",
        "x.b = y.a",
        "x.a = y.c",
        "x.a = y.a AND x.b = y.b",
        "x.t = y.t AND x.c = y.c",
        "x.b = y.b");
  }

  private String condition(String alias) {
    String column = alias + "." + pick("a", "a", "b", "c");
    return switch (random.nextInt(8)) {
      case 0, 1 -> column + " = " + number();
      case 2 -> "%s IN (%s)".formatted(column, list(this::number));
      case 3 -> "%s = ANY (ARRAY[1, %s])".formatted(column, list(this::number));
      case 4 -> "(%s = %s OR %s.a = %s)".formatted(column, number(), alias, number());
      case 5 -> "%s.t IN (%s)".formatted(alias, list(this::text));
      case 6 -> "%s = %s::float8".formatted(column, number());
      default -> column + " < " + number();
    };
  }

  private String whole() {
    return random.nextInt(12) == 0 ? "NULL" : Integer.toString(random.nextInt(6));
  }

  private String number() {
    return pick(whole(), whole(), random.nextInt(6) + ".0", random.nextInt(3) + ".5");
  }

  private String text() {
    return pick("NULL", "''", "'x'", "'xy'");
  }

  private String list(Supplier<String> item) {
    return Stream.generate(item).limit(1 + random.nextInt(3)).collect(Collectors.joining(", "));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
