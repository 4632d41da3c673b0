package io.tidemark.simulation;

import io.tidemark.plan.catalog.Catalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The simulation's pipelines, and what each must hold given the offsets that an epoch records. */
final class Bank {
  static final String OFFSETS =
      "SELECT source, partition_id, next_offset FROM tidemark.source_offsets";
  static final String NOTES = "SELECT id FROM notes";
  static final String COUNTER = "SELECT n FROM counter";

  static final List<String> SCHEMA =
      List.of(
          "CREATE SOURCE wires (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')",
          "CREATE SOURCE cheques (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')",
          """
          CREATE MATERIALIZED VIEW balances AS SELECT account, sum(change) AS balance FROM (
            SELECT payer AS account, -amount AS change FROM wires UNION ALL SELECT payee, amount FROM wires
            UNION ALL SELECT payer, -amount FROM cheques UNION ALL SELECT payee, amount FROM cheques) AS moves
          GROUP BY account\
          """,
          "CREATE MATERIALIZED VIEW richest AS SELECT account, balance FROM balances ORDER BY balance DESC, account LIMIT 3",
          "CREATE TABLE notes (id BIGINT)",
          "CREATE TABLE counter (id BIGINT PRIMARY KEY, n BIGINT)",
          "CREATE MATERIALIZED VIEW note_count AS SELECT count(*) AS notes FROM notes",
          Versions.definition(1),
          "CREATE VIEW busy AS SELECT * FROM flows WHERE sent > 1",
          "CREATE MATERIALIZED VIEW top_flows AS SELECT account, worth FROM busy ORDER BY worth DESC, account LIMIT 3",
          "CREATE INDEX ON flows (sent, worth DESC)");

  /** Built and dropped over and over while faults go on. It replays a source and loads a view. */
  static final String LATE_VIEW =
      """
      CREATE MATERIALIZED VIEW payers AS SELECT b.account, b.balance, w.sent
      FROM balances AS b JOIN (SELECT payer, count(*) AS sent FROM wires GROUP BY payer) AS w ON w.payer = b.account\
      """;

  final SortedMap<String, EventLog> logs =
      new TreeMap<>(Map.of("wires", new EventLog(5), "cheques", new EventLog(2)));

  /** Returns the queries that read everything at an epoch with this catalog. */
  List<String> queries(Catalog catalog) {
    return Stream.concat(
            Stream.of(OFFSETS, NOTES, COUNTER),
            expected(catalog, List.of(), List.of()).keySet().stream())
        .toList();
  }

  /** Returns the right result of each query on a view. */
  SortedMap<String, List<String>> expected(
      Catalog catalog, List<String> offsets, List<String> notes) {
    SortedMap<Long, Long> balances = new TreeMap<>();
    SortedMap<Long, Long> wiresSent = new TreeMap<>();
    SortedMap<Long, Long> chequesSent = new TreeMap<>();
    List<String> rejected = new ArrayList<>();
    for (String row : offsets) {
      String[] fields = row.split(" ", -1);
      for (EventLog.Event event :
          logs.get(fields[0]).before(Integer.parseInt(fields[1]), Long.parseLong(fields[2]))) {
        if (event.amount() == null) {
          rejected.add(fields[0] + " " + fields[1] + " " + event.offset());
          continue;
        }
        balances.merge(event.payer(), -event.amount(), Long::sum);
        balances.merge(event.payee(), event.amount(), Long::sum);
        (fields[0].equals("wires") ? wiresSent : chequesSent).merge(event.payer(), 1L, Long::sum);
      }
    }
    Function<Long, String> balanceRow = account -> account + " " + balances.get(account);
    SortedMap<String, Stream<String>> rows = new TreeMap<>();
    rows.put("SELECT * FROM balances", balances.keySet().stream().map(balanceRow));
    rows.put(
        "SELECT * FROM balances WHERE account IN (1, 2, 3)",
        balances.subMap(1L, 4L).keySet().stream().map(balanceRow));
    rows.put(
        "SELECT * FROM richest",
        balances.keySet().stream()
            .sorted(Comparator.comparingLong(account -> -balances.get(account)))
            .limit(3)
            .map(balanceRow));
    rows.put("SELECT * FROM note_count", Stream.of(Integer.toString(notes.size())));
    rows.put(
        "SELECT source, partition_id, event_offset FROM tidemark.rejected_events",
        rejected.stream());
    if (catalog.find("payers").isPresent()) {
      rows.put(
          "SELECT * FROM payers",
          wiresSent.keySet().stream()
              .map(account -> balanceRow.apply(account) + " " + wiresSent.get(account)));
    }
    rows.putAll(Migrations.expected(catalog));
    rows.putAll(Evolutions.expected(catalog, wiresSent));
    long version = Versions.in(catalog);
    Function<Long, String> worthRow = account -> account + " " + balances.get(account) * version;
    Function<Long, String> flowRow =
        account -> worthRow.apply(account) + " " + chequesSent.get(account);
    List<Long> busy =
        chequesSent.keySet().stream().filter(account -> chequesSent.get(account) > 1).toList();
    rows.put("SELECT account, worth, sent FROM flows", chequesSent.keySet().stream().map(flowRow));
    rows.put("SELECT * FROM " + Evolutions.busyIn(catalog), busy.stream().map(flowRow));
    rows.put(
        "SELECT * FROM top_flows",
        busy.stream()
            .sorted(Comparator.comparingLong(account -> -balances.get(account)))
            .limit(3)
            .map(worthRow));
    SortedMap<String, List<String>> expected = new TreeMap<>();
    rows.forEach((query, result) -> expected.put(query, result.sorted().toList()));
    return expected;
  }

  /** Returns by how much the newest event read of a source came after one unread of the other. */
  long skewMillis(List<String> offsets) {
    Map<String, long[]> read = new TreeMap<>();
    logs.forEach((source, log) -> read.put(source, new long[log.partitionCount()]));
    for (String row : offsets) {
      String[] fields = row.split(" ", -1);
      read.get(fields[0])[Integer.parseInt(fields[1])] = Long.parseLong(fields[2]);
    }
    return Math.max(leadMillis("wires", "cheques", read), leadMillis("cheques", "wires", read));
  }

  private long leadMillis(String source, String other, Map<String, long[]> read) {
    return logs.get(source).lastArrivalBefore(read.get(source))
        - logs.get(other).firstArrivalFrom(read.get(other));
  }

  /** Returns the time of the oldest event past some rows of {@link #OFFSETS}. */
  long oldestUnread(List<String> offsets, String source) {
    return offsets.stream()
        .map(row -> row.split(" ", -1))
        .filter(fields -> fields[0].equals(source))
        .map(
            fields -> logs.get(source).next(Integer.parseInt(fields[1]), Long.parseLong(fields[2])))
        .filter(Objects::nonNull)
        .mapToLong(EventLog.Event::timeMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
