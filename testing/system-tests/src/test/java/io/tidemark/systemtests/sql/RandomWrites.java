package io.tidemark.systemtests.sql;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Changes a few small tables whose values often collide, and are often NULL. */
final class RandomWrites {
  /** The keyed table has an id as well as the columns a and b that all have. */
  private static final String KEYED = "keyed";

  private static final SortedMap<String, String> COLUMNS =
      new TreeMap<>(
          Map.of(
              "plain",
              "a integer, b integer",
              "wide",
              "a bigint, b smallint",
              "exact",
              "a integer, b numeric(6, 2)",
              KEYED,
              "a integer, b bigint, id integer primary key"));

  private final RandomGenerator random;
  private int ids;

  RandomWrites(RandomGenerator random) {
    this.random = random;
  }

  static List<String> tables() {
    return List.copyOf(COLUMNS.keySet());
  }

  static String definition(String table) {
    return "create table %s (%s)".formatted(table, COLUMNS.get(table));
  }

  String insert(String table) {
    return IntStream.range(0, random.nextInt(1, 6))
        .mapToObj(
            _ -> "(" + value() + ", " + value() + (table.equals(KEYED) ? ", " + ids++ : "") + ")")
        .collect(Collectors.joining(", ", "insert into " + table + " values ", ""));
  }

  /** Returns one statement, or several that commit in one epoch. */
  String next() {
    if (random.nextBoolean()) {
      return statement();
    }
    return Stream.generate(this::statement)
        .limit(random.nextInt(2, 6))
        .collect(Collectors.joining("; ", "begin; ", "; commit"));
  }

  private String statement() {
    String table = tables().get(random.nextInt(COLUMNS.size()));
    return switch (random.nextInt(16)) {
      case 0 -> "delete from " + table;
      case 1, 2, 3, 4 -> "delete from %s where %s".formatted(table, condition());
      case 5, 6 ->
          "update %s set %s = %s where %s".formatted(table, column(), value(), condition());
      case 7, 8 ->
          "update %1$s set %2$s = (%2$s + 1) %% 5 where %3$s"
              .formatted(table, column(), condition());
      case 9 -> "update %s set a = b, b = a where %s".formatted(table, condition());
      default -> insert(table);
    };
  }

  private String condition() {
    return column()
        + switch (random.nextInt(5)) {
          case 0 -> " is null";
          case 1 -> " < " + random.nextInt(5);
          case 2 -> " >= " + random.nextInt(5);
          default -> " = " + random.nextInt(5);
        };
  }

  private String column() {
    return random.nextBoolean() ? "a" : "b";
  }

  String value() {
    return random.nextInt(14) == 0 ? "1.5" : wholeValue();
  }

  String wholeValue() {
    return random.nextInt(7) == 0 ? "null" : Integer.toString(random.nextInt(5));
  }
}
