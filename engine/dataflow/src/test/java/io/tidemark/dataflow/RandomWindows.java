package io.tidemark.dataflow;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random events, and random windows and as-of joins over them that a log can keep. */
final class RandomWindows {
  static final Instant START = Instant.parse("2026-10-24T00:00:00Z");
  static final String SOURCES = source("a") + source("b");

  static final List<String> COLUMNS = List.of("id", "ts", "k", "g", "x", "m", "s", "f");

  private static final int UNBOUNDED = Integer.MIN_VALUE;

  private final Random random;
  private long lastId;

  /** How many different keys the events have, and whether they have values that no log takes. */
  int keys = 5;

  boolean hasOddValues;

  /** An event, with its columns as text. Its time is in seconds. */
  record Event(long id, long second, List<String> values) {
    String get(String column) {
      return values.get(COLUMNS.indexOf(column));
    }
  }

  /** A query, and its rows given the events of both sources, if it settles its ties by ids. */
  record Query(String sql, BiFunction<List<Event>, List<Event>, List<List<String>>> plainly) {}

  private record Call(String sql, BiFunction<List<Event>, Integer, String> plainly) {}

  RandomWindows(Random random) {
    this.random = random;
  }

  private static String source(String name) {
    return Sql.source(
        name,
        "id bigint, ts timestamptz, k int, g text, x bigint, m numeric(12, 2), s text, f float8, WATERMARK FOR ts AS ts");
  }

  Event event(long second) {
    long id = ++lastId;
    int key = (int) (keys * Math.pow(random.nextDouble(), 3));
    return new Event(
        id,
        second,
        Arrays.asList(
            Long.toString(id),
            START.plusSeconds(second).toString(),
            key == 3 ? null : Integer.toString(key * 1000),
            key == 4 ? null : "key".repeat(key % 7) + key % 11,
            orNull(Long.toString(random.nextInt(9) == 0 ? random.nextLong() : random.nextInt(7))),
            hasOddValues && random.nextInt(300) == 0
                ? "NaN"
                : orNull(BigDecimal.valueOf(random.nextInt(-500, 500), 2).toString()),
            orNull("w".repeat(random.nextInt(random.nextInt(20) == 0 ? 700 : 4)) + id % 3),
            orNull(pick("-0", "0", "1.5", "-2", "NaN", "Infinity"))));
  }

  private String orNull(String value) {
    return random.nextInt(6) == 0 ? null : value;
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Returns a query. Without ids its ties go by the other columns, and only trees can check it. */
  Query query(boolean hasIds) {
    List<String> partition =
        Stream.of(pick("k", "k", "g", "g,k", "").split(",")).filter(c -> !c.isEmpty()).toList();
    return random.nextInt(4) == 0 ? asOfJoin(partition, hasIds) : window(partition, hasIds);
  }

  private Query window(List<String> partition, boolean hasIds) {
    boolean hasRanges = random.nextBoolean();
    boolean isRunning = random.nextInt(3) == 0;
    List<Call> calls = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      calls.add(call(hasRanges, isRunning, isRunning && i == 0));
    }
    // The id is the first column, so it settles ties even where a range keeps it out of the order.
    String sql =
        "SELECT %s, %s FROM a WINDOW w AS (%s ORDER BY ts%s)"
            .formatted(
                hasIds ? "id" : pick("k", "x", "s"),
                IntStream.range(0, calls.size())
                    .mapToObj(i -> calls.get(i).sql + " AS c" + i)
                    .collect(Collectors.joining(", ")),
                partition.isEmpty() ? "" : "PARTITION BY " + String.join(", ", partition),
                hasRanges ? "" : hasIds ? ", id" : pick("", ", s DESC", ", m NULLS FIRST"));
    return new Query(
        sql,
        (events, _) -> {
          List<List<String>> rows = new ArrayList<>();
          for (List<Event> own :
              sorted(events).collect(Collectors.groupingBy(keyOf(partition))).values()) {
            for (int i = 0; i < own.size(); i++) {
              List<String> row = new ArrayList<>(List.of(own.get(i).get("id")));
              for (Call call : calls) {
                row.add(call.plainly.apply(own, i));
              }
              rows.add(row);
            }
          }
          return rows;
        });
  }

  private static Stream<Event> sorted(List<Event> events) {
    return events.stream()
        .sorted(Comparator.comparingLong(Event::second).thenComparingLong(Event::id));
  }

  private static Function<Event, List<String>> keyOf(List<String> partition) {
    return event -> partition.stream().map(event::get).toList();
  }

  private Call call(boolean hasRanges, boolean looksBack, boolean runs) {
    if (!runs && random.nextInt(4) == 0) {
      return looksBack && random.nextBoolean()
          ? new Call("row_number() OVER w", (_, row) -> Integer.toString(row + 1))
          : neighbour(looksBack);
    }
    if (runs && !hasRanges && random.nextBoolean()) {
      // With the id in the order, no row has peers.
      return new Call(
          "sum(m) OVER w",
          (rows, row) ->
              over("sum", rows.stream().limit(row + 1).map(e -> e.get("m")).toList(), null));
    }
    boolean isRange = hasRanges && random.nextInt(4) > 0;
    int[] limits = {-40, -7, -7, -2, -1, 0, 0, 0, 1, 5};
    int one = limits[random.nextInt(limits.length - (looksBack ? 2 : 0))];
    int other = limits[random.nextInt(limits.length - (looksBack ? 2 : 0))];
    int first = runs ? UNBOUNDED : Math.min(one, other);
    int last = Math.max(one, other);
    String function =
        runs
            ? pick("count", "sum")
            : pick(
                "count",
                "count",
                "sum",
                "sum",
                "min",
                "max",
                "first_value",
                "last_value",
                "nth_value");
    String column =
        switch (function) {
          case "count" -> pick("*", "*", "s");
          case "sum" -> pick("x", "m", "k");
          case "min", "max" -> pick("x", "m", "f", "id");
          default -> pick("x", "s", "g");
        };
    return new Call(
        "%s(%s) OVER (w %s BETWEEN %s AND %s)"
            .formatted(
                function,
                function.equals("nth_value") ? column + ", 3" : column,
                isRange ? "RANGE" : "ROWS",
                bound(first, isRange),
                bound(last, isRange)),
        (rows, row) ->
            over(
                function,
                IntStream.range(0, rows.size())
                    .filter(i -> {
                      long distance =
                          isRange ? rows.get(i).second - rows.get(row).second : (long) i - row;
                      return distance >= first && distance <= last;
                    })
                    .mapToObj(i -> column.equals("*") ? "" : rows.get(i).get(column))
                    .toList(),
                column.equals("f")
                    ? Comparator.comparingDouble(value -> Double.parseDouble(value) + 0.0)
                    : Comparator.comparing(BigDecimal::new)));
  }

  private static String bound(int offset, boolean isRange) {
    if (offset == UNBOUNDED) {
      return "UNBOUNDED PRECEDING";
    }
    return offset == 0
        ? "CURRENT ROW"
        : (isRange ? "INTERVAL '%d seconds'" : "%d").formatted(Math.abs(offset))
            + (offset < 0 ? " PRECEDING" : " FOLLOWING");
  }

  private static String over(String function, List<String> frame, Comparator<String> order) {
    Stream<String> values = frame.stream().filter(Objects::nonNull);
    return switch (function) {
      case "count" -> Long.toString(values.count());
      case "sum" ->
          values.map(BigDecimal::new).reduce(BigDecimal::add).map(String::valueOf).orElse(null);
      case "min" -> values.reduce((a, b) -> order.compare(a, b) < 0 ? a : b).orElse(null);
      case "max" -> values.reduce((a, b) -> order.compare(a, b) > 0 ? a : b).orElse(null);
      case "first_value" -> frame.isEmpty() ? null : frame.getFirst();
      case "last_value" -> frame.isEmpty() ? null : frame.getLast();
      default -> frame.size() < 3 ? null : frame.get(2);
    };
  }

  private Call neighbour(boolean looksBack) {
    boolean isLag = looksBack || random.nextInt(3) > 0;
    int distance = Integer.parseInt(pick("1", "1", "1", "2", "9", "0", looksBack ? "3" : "-1"));
    String column = pick("x", "s", "m");
    String otherwise = pick("NULL", "NULL", "'1.25'", column);
    String constant = column.equals("x") ? "7" : "1.25";
    return new Call(
        "%s(%s, %d, %s) OVER w"
            .formatted(
                isLag ? "lag" : "lead", column, distance, otherwise.replace("1.25", constant)),
        (rows, row) -> {
          int other = isLag ? row - distance : row + distance;
          if (other >= 0 && other < rows.size()) {
            return rows.get(other).get(column);
          }
          if (otherwise.equals(column)) {
            return rows.get(row).get(column);
          }
          return otherwise.equals("NULL") ? null : constant;
        });
  }

  private Query asOfJoin(List<String> partition, boolean hasIds) {
    String comparison = pick(">=", ">=", ">", "<=", "<");
    boolean isOuter = random.nextBoolean();
    String sql =
        "SELECT %s, b.s AS bs, b.m AS bm FROM a ASOF %s JOIN b ON %s a.ts %s b.ts"
            .formatted(
                hasIds ? "a.id, b.id AS other" : "a.x",
                isOuter ? "LEFT" : "",
                partition.stream()
                    .map(key -> "a.%s = b.%s AND ".formatted(key, key))
                    .collect(Collectors.joining()),
                comparison);
    int sign = comparison.startsWith(">") ? 1 : -1;
    return new Query(
        sql,
        (left, right) -> {
          List<List<String>> rows = new ArrayList<>();
          List<Event> candidates = sorted(right).toList();
          for (Event event : left) {
            List<String> key = keyOf(partition).apply(event);
            Event match =
                (sign > 0 ? candidates.reversed() : candidates)
                    .stream()
                        .filter(each ->
                            sign * (event.second - each.second)
                                >= (comparison.length() == 2 ? 0 : 1))
                        .filter(
                            each -> !key.contains(null) && key.equals(keyOf(partition).apply(each)))
                        .findFirst()
                        .orElse(null);
            if (match != null) {
              rows.add(
                  Arrays.asList(event.get("id"), match.get("id"), match.get("s"), match.get("m")));
            } else if (isOuter) {
              rows.add(Arrays.asList(event.get("id"), null, null, null));
            }
          }
          return rows;
        });
  }
}
