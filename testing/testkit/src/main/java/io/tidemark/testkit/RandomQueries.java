package io.tidemark.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Makes nested, correlated queries with one right answer. Every table has the numeric columns a and
 * b, and so has every query.
 */
public final class RandomQueries {
  private final Random random;
  private final List<String> relations;
  private int aliases;

  /** Draws from these relations. One that is listed twice is drawn twice as often. */
  public RandomQueries(long seed, List<String> relations) {
    this.relations = relations;
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  public String query() {
    return query(List.of(), 2);
  }

  private String query(List<String> outer, int depth) {
    if (depth > 0 && random.nextInt(6) == 0) {
      String operator =
          pick("union", "union all", "intersect", "except", "intersect all", "except all");
      return "(%s) %s (%s)".formatted(query(outer, depth - 1), operator, query(outer, depth - 1));
    }
    List<String> own = new ArrayList<>();
    String from = from(own, outer, depth);
    List<String> visible = Stream.of(own, own, outer).flatMap(List::stream).toList();
    String rest =
        " from " + from + (random.nextInt(4) > 0 ? " where " + condition(visible, depth) : "");
    String first = value(visible, depth);
    String key = column(own);
    String total = total(own);
    return switch (random.nextInt(11)) {
      case 0 -> "select %s as a, %s as b%s".formatted(pick("count(*)", total(own)), total, rest);
      case 1 ->
          "select %s as a, %s as b%s group by 1 having %s"
              .formatted(key, total, rest, pick("true", "count(*) > 1", key + " < 3"));
      case 2 -> "select distinct %s as a, %s as b%s".formatted(first, key, rest);
      case 3 ->
          "select %s as a, %s as b%s order by 1%s, 2%s limit %s"
              .formatted(first, key, rest, direction(), direction(), pick("1", "2", "3 offset 1"));
      case 4 ->
          "select * from (select %s as a, %s() over (partition by %s order by %s%s) as b%s) r where b <= 2"
              .formatted(first, pick("rank", "dense_rank"), key, column(own), direction(), rest);
      case 5 ->
          // Rows that tie show the same values, so it does not matter which of them are kept.
          "select * from (select %1$s as a, row_number() over (partition by %2$s order by %1$s%3$s) as b%4$s) r where b %5$s"
              .formatted(column(own), key, direction(), rest, pick("= 1", "< 3"));
      case 6 ->
          "select distinct on (1) %s as a, %s as b%s order by 1, 2%s"
              .formatted(key, first, rest, direction());
      case 7 ->
          "select %s as a, %s as b%s group by %s"
              .formatted(total, total(own), rest, pick(key, key + ", " + column(own), text(key)));
      default -> "select %s as a, %s as b%s".formatted(first, value(visible, 0), rest);
    };
  }

  private String total(List<String> own) {
    String column = column(own);
    String filter = random.nextInt(4) == 0 ? " filter (where " + condition(own, 0) + ")" : "";
    return switch (random.nextInt(9)) {
      case 0 -> "round(avg(%s)%s, 2)".formatted(column, filter);
      case 1 -> "length(%s(%s)%s)".formatted(pick("min", "max"), text(column), filter);
      case 2 -> "(%s(%s > 1)%s)::int".formatted(pick("bool_and", "bool_or"), column, filter);
      case 3, 4 -> "%s(distinct %s)%s".formatted(pick("count", "sum"), column, filter);
      default -> "%s(%s)%s".formatted(pick("count", "sum", "min", "max"), column, filter);
    };
  }

  private String direction() {
    return pick("", "", " desc", " nulls first", " desc nulls last");
  }

  /** Returns a text that is the same for equal numbers, whatever their scale. */
  private static String text(String column) {
    return "repeat('word', least(%s, 9)::int)".formatted(column);
  }

  private String from(List<String> own, List<String> outer, int depth) {
    StringBuilder from = new StringBuilder(table(own, outer, depth));
    while (own.size() < 3 && random.nextInt(3) == 0) {
      String earlier = column(own);
      String kind =
          outer.isEmpty() ? pick("inner", "left", "right", "full") : pick("inner", "left", "right");
      from.append(" %s join %s on ".formatted(kind, table(own, outer, depth)));
      String later = column(List.of(own.getLast()));
      from.append(
          switch (random.nextInt(8)) {
            case 0 -> text(earlier) + " = " + text(later);
            case 1 -> earlier + (kind.equals("full") ? " + 1 = " : " < ") + later;
            default -> earlier + " = " + later;
          });
      if (random.nextBoolean()) {
        from.append(" and ")
            .append(condition(Stream.concat(own.stream(), outer.stream()).toList(), 0));
      }
    }
    return from.toString();
  }

  private String table(List<String> own, List<String> outer, int depth) {
    String alias = "x" + aliases++;
    own.add(alias);
    return depth > 0 && random.nextInt(4) == 0
        ? "(" + query(outer, depth - 1) + ") " + alias
        : relations.get(random.nextInt(relations.size())) + " " + alias;
  }

  private String condition(List<String> tables, int depth) {
    String column = column(tables);
    String comparator = pick("=", "=", "<", ">=", "<>");
    return switch (random.nextInt(depth > 0 ? 13 : 9)) {
      case 0, 1, 2 -> column + " " + comparator + " " + value(tables, depth);
      case 3 -> column + " " + comparator + " " + random.nextInt(4);
      case 4 -> column + pick(" is null", " is not null", " in (1, 3)");
      case 5 -> column + " is not distinct from " + column(tables);
      case 6, 7 -> condition(tables, depth) + " and " + condition(tables, 0);
      case 8 ->
          pick("", "not ") + "(" + condition(tables, depth) + " or " + condition(tables, 0) + ")";
      case 9, 10 -> pick("", "not ") + "exists (" + query(tables, depth - 1) + ")";
      default ->
          "%s %s (select a from (%s) s)"
              .formatted(
                  value(tables, 0),
                  pick("in", "not in", comparator + " any", comparator + " all"),
                  query(tables, depth - 1));
    };
  }

  private String value(List<String> tables, int depth) {
    return switch (random.nextInt(depth > 0 ? 9 : 7)) {
      case 0 -> column(tables) + " + 1";
      case 1 -> "coalesce(" + column(tables) + ", 2)";
      case 2 -> "(" + condition(tables, depth) + ")::int";
      case 7 ->
          "(select %s(b) from (%s) s)".formatted(pick("count", "max"), query(tables, depth - 1));
      case 8 -> "(select a from (%s) s order by a limit 1)".formatted(query(tables, depth - 1));
      default -> column(tables);
    };
  }

  private String column(List<String> tables) {
    return tables.get(random.nextInt(tables.size())) + pick(".a", ".b");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
