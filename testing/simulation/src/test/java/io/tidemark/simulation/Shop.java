package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.LateEvents;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pipelines that go by event time, their events, and what they must hold. Times are in seconds. */
final class Shop {
  static final long START = Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
  private static final int DELAY = 2;
  private static final int WINDOW = 5;
  private static final String OFFSETS = "offsets";
  private static final String EPOCH = "epoch";
  private static final String LATE = "late";
  private static final String WATERMARKS = "watermarks";

  /** A view's first letter says which of these it is. A dollar stands for its version. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT payer, extract(epoch FROM ts)::bigint AS t, $ AS version FROM wires",
          "SELECT count(*), $ AS version FROM (SELECT DISTINCT payer, ts FROM wires) AS once",
          """
          SELECT count(*), $ AS version FROM wires w JOIN cheques c
          ON c.payer = w.payer AND c.ts BETWEEN w.ts AND w.ts + INTERVAL '5 seconds'
          """,
          """
          SELECT extract(epoch FROM window_end)::bigint AS t, count(*), $ AS version
          FROM TUMBLE(wires, ts, '5 seconds') GROUP BY window_end EMIT ON WINDOW CLOSE
          """,
          """
          SELECT extract(epoch FROM ts)::bigint AS t, payer, $ AS version FROM wires w WHERE NOT EXISTS (
            SELECT FROM cheques c WHERE c.payer = w.payer AND c.ts BETWEEN w.ts AND w.ts + INTERVAL '5 seconds')
          EMIT ON WINDOW CLOSE
          """,
          """
          SELECT payer, count(*) OVER (w RANGE '5 seconds' PRECEDING), sum(payer) OVER w, $ AS version
          FROM wires WINDOW w AS (PARTITION BY payer / 10 ORDER BY ts)
          """,
          """
          SELECT w.payer, c.payer AS earlier, coalesce(d.payer, -1) AS later, $ AS version FROM wires w
          ASOF JOIN cheques c ON c.payer / 10 = w.payer / 10 AND w.ts >= c.ts
          ASOF LEFT JOIN cheques d ON d.payer / 10 = w.payer / 10 AND w.ts < d.ts
          """);

  private final SortedMap<String, EventLog> logs;
  private final Map<String, Boolean> verdicts = new HashMap<>();

  private record Event(long payer, long time) {}

  Shop(SortedMap<String, EventLog> logs) {
    this.logs = logs;
  }

  static Stream<String> schema() {
    return Stream.concat(
        Stream.of("wires", "cheques")
            .map(
                """
                CREATE SOURCE %s (payer BIGINT, ts TIMESTAMPTZ, amount BIGINT, WATERMARK FOR ts AS ts - INTERVAL '2 seconds')
                WITH (connector = 'simulated', idle_after = '1 second', max_ahead = '4 seconds')
                """
                    ::formatted),
        IntStream.range(0, QUERIES.size()).mapToObj(query -> definition(query, "live", 0)));
  }

  /** Builds a second view of each query, and then replaces all of them in turn. */
  static String change(int number) {
    return definition(
        number % QUERIES.size(), number / QUERIES.size() % 2 == 0 ? "again" : "live", number);
  }

  private static String definition(int query, String name, int version) {
    return "CREATE OR REPLACE MATERIALIZED VIEW %s WITH (late_events = 'skip') AS %s"
        .formatted(
            (char) ('a' + query) + "_" + name,
            QUERIES.get(query).replace("$", Integer.toString(version)));
  }

  static Map<String, String> queries(Catalog catalog) {
    Map<String, String> queries = new TreeMap<>();
    queries.put(OFFSETS, Bank.OFFSETS);
    queries.put(EPOCH, "SELECT current_epoch()");
    queries.put(LATE, "SELECT source, partition_id, event_offset FROM tidemark.late_events");
    queries.put(
        WATERMARKS,
        "SELECT name, coalesce(extract(epoch FROM watermark)::bigint, 0) FROM tidemark.sources");
    catalog
        .views()
        .filter(view -> LateEvents.areSkippedBy(view) && !view.building())
        .forEach(view -> queries.put(view.name(), "SELECT * FROM " + view.name()));
    return queries;
  }

  /** Some events are old, some come from fast clocks, and each partition rests now and then. */
  void produce(RandomGenerator random, Duration now) {
    for (EventLog log : logs.values()) {
      int partition = random.nextInt(log.partitionCount());
      long clock = START + now.toSeconds() + (random.nextInt(30) == 0 ? 8 : 0);
      long time = random.nextInt(50) == 0 ? 2 * START : clock - random.nextInt(2 * DELAY + 1);
      if ((now.toSeconds() / 3 + partition) % 4 != 0) {
        log.append(
            partition,
            1000 * clock,
            random.nextInt(30),
            time * 1_000_000,
            random.nextInt(50) == 0 ? null : 1L);
      }
    }
  }

  /** Checks the answers of one epoch and, at the end, that the run has tested something. */
  void check(Map<String, List<String>> answers, boolean isLast) {
    List<Event> wires = inTime("wires", answers);
    List<Event> cheques = inTime("cheques", answers);
    long wiresDone = watermark("wires", answers);
    long chequesDone = watermark("cheques", answers);
    answers.forEach((name, found) -> {
      if (name.charAt(1) != '_') {
        return;
      }
      List<String> rows =
          found.stream().map(row -> row.substring(0, row.lastIndexOf(' '))).sorted().toList();
      Stream<?> expected =
          switch (name.charAt(0)) {
            case 'a' -> wires.stream().map(wire -> wire.payer + " " + wire.time);
            case 'b' -> Stream.of(wires.stream().distinct().count());
            case 'c' -> Stream.of(wires.stream().mapToLong(wire -> matches(wire, cheques)).sum());
            case 'f' -> wires.stream().map(wire -> framed(wire, wires));
            case 'g' -> wires.stream().flatMap(wire -> withNearest(wire, cheques));
            case 'd' ->
                wires.stream()
                    .map(wire -> (wire.time / WINDOW + 1) * WINDOW)
                    .filter(end -> end <= wiresDone)
                    .collect(Collectors.groupingBy(end -> end, Collectors.counting()))
                    .entrySet()
                    .stream()
                    .map(window -> window.getKey() + " " + window.getValue());
            default ->
                wires.stream()
                    .filter(wire ->
                        wire.time < wiresDone
                            && wire.time + WINDOW < chequesDone
                            && matches(wire, cheques) == 0)
                    .map(wire -> wire.time + " " + wire.payer);
          };
      assertThat(rows).as(name).isEqualTo(expected.map(Object::toString).sorted().toList());
    });
    if (isLast) {
      assertThat(answers).hasSize(4 + 2 * QUERIES.size());
      assertThat(answers.get(LATE)).isNotEmpty();
      assertThat(wires.stream().filter(wire -> wire.time < watermark("wires", answers)))
          .hasSizeGreaterThan(wires.size() * 3 / 4);
    }
  }

  private static String framed(Event wire, List<Event> wires) {
    List<Event> soFar =
        wires.stream()
            .filter(other -> other.payer / 10 == wire.payer / 10 && other.time <= wire.time)
            .toList();
    return "%d %d %d"
        .formatted(
            wire.payer,
            soFar.stream().filter(other -> other.time >= wire.time - WINDOW).count(),
            soFar.stream().mapToLong(Event::payer).sum());
  }

  private static Stream<String> withNearest(Event wire, List<Event> cheques) {
    Comparator<Event> order = Comparator.comparingLong(Event::time).thenComparingLong(Event::payer);
    List<Event> own =
        cheques.stream().filter(cheque -> cheque.payer / 10 == wire.payer / 10).toList();
    long later =
        own.stream()
            .filter(cheque -> cheque.time > wire.time)
            .min(order)
            .map(Event::payer)
            .orElse(-1L);
    return own.stream().filter(cheque -> cheque.time <= wire.time).max(order).stream()
        .map(earlier -> wire.payer + " " + earlier.payer + " " + later);
  }

  private static long matches(Event wire, List<Event> cheques) {
    return cheques.stream()
        .filter(cheque ->
            cheque.payer == wire.payer
                && cheque.time >= wire.time
                && cheque.time <= wire.time + WINDOW)
        .count();
  }

  /** A restored cluster judges anew what came after its backup. */
  void forgetVerdicts() {
    verdicts.clear();
  }

  private static long watermark(String source, Map<String, List<String>> answers) {
    return answers.get(WATERMARKS).stream()
        .filter(row -> row.startsWith(source))
        .mapToLong(row -> Long.parseLong(row.substring(source.length() + 1)))
        .findAny()
        .orElseThrow();
  }

  /** Also checks that no verdict changes, and that no event gets past an earlier watermark. */
  private List<Event> inTime(String source, Map<String, List<String>> answers) {
    Set<String> late = Set.copyOf(answers.get(LATE));
    assertThat(answers.get(LATE)).hasSameSizeAs(late);
    long watermark = watermark(source, answers);
    List<Event> events = new ArrayList<>();
    for (String row :
        answers.get(OFFSETS).stream().filter(each -> each.startsWith(source)).toList()) {
      String[] fields = row.split(" ", -1);
      for (EventLog.Event logged :
          logs.get(source).before(Integer.parseInt(fields[1]), Long.MAX_VALUE)) {
        String place = source + " " + fields[1] + " " + logged.offset();
        Event event = new Event(logged.payer(), logged.payee() / 1_000_000);
        boolean isRead = logged.offset() < Long.parseLong(fields[2]);
        if (logged.amount() != null && (isRead || event.time < watermark)) {
          boolean isLate = !isRead || late.contains(place);
          assertThat(verdicts.computeIfAbsent(place, _ -> isLate)).as(place).isEqualTo(isLate);
          if (!isLate) {
            events.add(event);
          }
        }
      }
    }
    return events;
  }
}
