package io.tidemark.dataflow;

import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Makes up queries. All have the same columns, so that any can be the input of any other. */
final class RandomQueries {
  static final String COLUMNS = "k bigint, v bigint, n numeric, t text";

  private final Random random;
  private final List<String> relations;

  RandomQueries(Random random, List<String> relations) {
    this.random = random;
    this.relations = relations;
  }

  String query(int depth) {
    int below = depth - 1;
    return switch (random.nextInt(15)) {
      case 0 -> "SELECT * FROM %s x WHERE %s".formatted(input(below), condition());
      case 1 ->
          "SELECT %s AS k, %s AS v, %s AS n, t FROM %s x"
              .formatted(integer(), integer(), decimal(), input(below));
      case 2 ->
          "SELECT * FROM %s x UNION ALL SELECT * FROM %s y".formatted(input(below), input(below));
      case 3, 4 -> grouped(below, pick("k", "k", "k, t", "t, k", "n", "t", "v, k", "()"));
      case 5 -> join("(" + grouped(below, "k") + ")", "(" + grouped(below, "k") + ")", "a.k = b.k");
      case 6 ->
          join(
              input(below),
              input(0),
              pick("a.k = b.k", "a.k = b.v AND a.t = b.t", "a.n = b.n", "a.k = b.k AND a.v < b.v"));
      case 7 ->
          "SELECT * FROM %s a WHERE %s (SELECT 1 FROM %s b WHERE a.k = b.k)"
              .formatted(
                  perhapsGrouped(below), pick("EXISTS", "NOT EXISTS"), perhapsGrouped(below));
      case 8 ->
          "SELECT * FROM %s x ORDER BY %s, k, v, n, t LIMIT %d OFFSET %d"
              .formatted(
                  perhapsGrouped(below),
                  pick("v DESC", "n", "t DESC"),
                  1 + random.nextInt(4),
                  random.nextInt(2));
      case 9 ->
          ("SELECT k, place AS v, n, t FROM (SELECT *, %s() OVER (PARTITION BY %s ORDER BY n DESC, k, t) AS place"
                  + " FROM %s x) ranked WHERE place <= 2")
              .formatted(pick("row_number", "rank"), pick("k", "t"), input(below));
      case 10, 11 -> "SELECT * FROM %s x WHERE %s".formatted(perhapsGrouped(below), timed("v"));
      case 12 ->
          "SELECT a.k, b.v, a.n, b.t FROM %s a JOIN %s b ON a.k = b.k AND %s"
              .formatted(input(below), input(0), timed(pick("a.v", "a.v + b.v")));
      case 13 ->
          "SELECT %s AS k, v - h AS v, n, t FROM %s"
              .formatted(
                  pick("k", "k + h"),
                  pick(
                          "%s x CROSS JOIN generate_series(0, 2) h",
                          "(VALUES (1), (1), (NULL)) c (h) JOIN %s x ON k = h",
                          "%s x JOIN (VALUES (3)) c (h) ON v > h")
                      .formatted(input(below)));
      default ->
          "SELECT * FROM %s x %s SELECT * FROM %s y"
              .formatted(input(below), pick("UNION", "EXCEPT", "INTERSECT"), input(below));
    };
  }

  private String input(int depth) {
    if (depth > 0 && random.nextInt(3) > 0) {
      return "(" + query(depth) + ")";
    }
    return random.nextInt(20) == 0
        ? "(SELECT 1::bigint AS k, 2::bigint AS v, 2.50 AS n, 'a'::text AS t)"
        : relations.get(random.nextInt(relations.size()));
  }

  private String perhapsGrouped(int depth) {
    return random.nextBoolean() ? input(depth) : "(" + grouped(depth, "k") + ")";
  }

  private String grouped(int depth, String keys) {
    String filter = random.nextInt(3) == 0 ? " FILTER (WHERE " + condition() + ")" : "";
    return "SELECT %s AS k, %s AS v, %s AS n, %s AS t FROM %s x %s %s"
        .formatted(
            keys.contains("k") ? "k" : pick("count(*)", "max(k)"),
            keys.contains("v")
                ? "v"
                : "("
                    + pick(
                        "count(*)",
                        "count(t)",
                        "count(DISTINCT n)",
                        "count(DISTINCT v)",
                        "min(v)",
                        "max(" + integer() + ")",
                        "sum(v)",
                        "sum(DISTINCT v)")
                    + filter
                    + ")::bigint",
            keys.contains("n")
                ? "n"
                : pick("sum(" + decimal() + ")", "sum(DISTINCT n)", "min(n)", "max(n)", "sum(v)"),
            keys.contains("t") ? "t" : pick("min(t)", "max(t)"),
            input(depth),
            keys.equals("()") ? "" : "GROUP BY " + keys,
            random.nextInt(5) == 0 ? "HAVING count(*) > 1" : "");
  }

  private String join(String left, String right, String on) {
    return "SELECT %s AS k, %s AS v, %s AS n, %s AS t FROM %s a %s JOIN %s b ON %s"
        .formatted(
            pick("a.k", "a.k", "b.k"),
            pick("a.v", "b.v", "coalesce(b.v, 0) + a.v"),
            pick("a.n", "b.n"),
            pick("a.t", "b.t"),
            left,
            pick("", "LEFT", "RIGHT", "FULL"),
            right,
            on);
  }

  private String timed(String seconds) {
    return "to_timestamp((%s) %% 16) %s"
        .formatted(
            seconds,
            pick(
                "> now() - INTERVAL '4 s'",
                "<= now()",
                "NOT BETWEEN now() - INTERVAL '3 s' AND now()",
                "BETWEEN now() - INTERVAL '3 s' AND now() + INTERVAL '2 s'"));
  }

  private String integer() {
    return pick(
        "k", "k", "v", "v % 5", "k + v", "CASE WHEN t = 'a' THEN v ELSE 0 END", "100 / (v - 7)");
  }

  private String decimal() {
    return pick("n", "n", "n * k", "CASE WHEN k > 1 THEN n ELSE 0 END");
  }

  private String condition() {
    return pick("v > 3", "t <> 'a'", "k IS NOT NULL", "n < 2.5", "v % 2 = 0");
  }

  List<String> row(String key) {
    return Arrays.asList(
        key,
        orNull(Integer.toString(random.nextInt(random.nextBoolean() ? 12 : 1000))),
        orNull(
            pick(
                "1.0",
                "2.50",
                "-3",
                "0.125",
                "123456789012345678901234.5",
                "922337203685477580",
                random.nextInt(1000) + ".01")),
        orNull(
            pick("a", "b", "", "a long text that soon fills a group's row " + random.nextInt(9))));
  }

  String orNull(String value) {
    return random.nextInt(10) == 0 ? null : value;
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
