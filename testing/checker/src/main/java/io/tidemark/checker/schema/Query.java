package io.tidemark.checker.schema;

import java.util.Arrays;
import java.util.List;

/** What clients ask. Every column is a whole number, and the first is the epoch. */
public enum Query {
  OFFSETS(
      "CASE source WHEN 'check_plain' THEN 0 WHEN 'check_upserts' THEN "
          + Schema.FIRST_UPSERT_LOG
          + " ELSE "
          + Schema.PARTITIONS
          + " END + partition_id, next_offset FROM tidemark.source_offsets"
          + " WHERE source IN ('check_plain', 'check_transactional', 'check_upserts')"),
  /**
   * The offsets, in a statement that also reads views of all sources, so that a staleness limit
   * applies.
   */
  OFFSETS_OF_VIEW(
      OFFSETS.rest
          + " AND (SELECT count(*) FROM check_groups) >= 0"
          + " AND (SELECT count(*) FROM check_upsert_groups) >= 0"),
  KEY("k, n, total, latest FROM check_keys WHERE k = ?"),
  ALL_KEYS("k, n, total, latest FROM check_keys"),
  GROUPS("g, n, total FROM check_groups"),
  TOP("k, total FROM check_top"),
  JOINED("id, n, balance FROM check_joined"),
  ACCOUNTS("id, balance FROM check_accounts"),
  BRANCHES("g, n, total FROM check_branches"),
  WRITER("writer, seq, n, total FROM check_writers WHERE writer = ?"),
  WRITERS("writer, seq, n, total FROM check_writers"),
  ENTRIES("writer, max(seq), count(*), sum(amount) FROM check_entries GROUP BY writer"),
  ENTRIES_OF_WRITER(
      "writer, max(seq), count(*), sum(amount) FROM check_entries WHERE writer = ? GROUP BY writer"),
  COUNTER("id, n FROM check_counters WHERE id = ?"),
  COUNTERS("id, n FROM check_counters"),
  NEW_VIEW("g, n, total FROM check_new_#"),
  UPSERTS("k, serial, amount FROM check_upserts"),
  UPSERT_GROUPS("g, n, total, oldest FROM check_upsert_groups"),
  PRICED("version, k, n, total FROM check_priced WHERE k < " + Schema.ACCOUNTS),
  PRICED_BY_INDEX("version, k, n, total FROM check_priced WHERE bucket = ?"),
  PRICED_GROUPS("version, g, n, total FROM check_priced_groups"),
  BULK("version, count(*), sum(amount) FROM check_bulk GROUP BY version"),
  BULK_BY_KEYS("version, id, amount FROM check_bulk WHERE id IN (" + Reload.lookedUpKeys() + ")"),
  BULK_BY_INDEX("version, id, amount FROM check_bulk WHERE amount = 0"),
  BULK_GROUPS("version, g, n, total FROM check_bulk_groups"),
  BULK_MARK("b.version, m.version FROM check_bulk b, check_bulk_mark m WHERE id = 0"),
  CURRENT(
      "c.version, added, m.version, count(*) FROM check_current c, check_current_mark m"
          + " GROUP BY c.version, added, m.version"),
  CURRENT_GROUPS("version, g, n, total FROM check_current_groups"),
  CRITICAL(Lagging.columns("check_critical", 1)),
  LAGGING(Lagging.columns(Lagging.VIEW, Lagging.NOTCHES)),
  CLOSED(Windows.COLUMNS),
  BY_TIME(TradeView.BY_TIME.columns()),
  BY_ROWS(TradeView.BY_ROWS.columns()),
  RESCALED(TradeView.RESCALED.columns()),
  RUNNING(TradeView.RUNNING.columns()),
  PREVIOUS(TradeView.PREVIOUS.columns()),
  NEIGHBOURS(TradeView.NEIGHBOURS.columns()),
  WITH_LATE(TradeView.WITH_LATE.columns()),
  CLOSING(TradeView.CLOSING.columns()),
  AS_OF_TAG(TradeView.AS_OF_TAG.columns()),
  AS_OF_MARKET(TradeView.AS_OF_MARKET.columns()),
  TWIN(TradeView.twinColumns()),
  PAGE_FORWARD(
      "k, amount FROM check_upserts WHERE amount >= %d ORDER BY amount, k LIMIT %d"
          .formatted(Rankings.LOW, Rankings.PAGE)),
  PAGE_BACKWARD(
      "k, amount FROM check_upserts WHERE amount < %d ORDER BY amount DESC, k DESC LIMIT %d"
          .formatted(Rankings.LOW, Rankings.PAGE)),
  LABELS_BETWEEN(
      Rankings.LABEL_COLUMNS
          + " WHERE label >= %s AND label < %s"
              .formatted(Rankings.label(Rankings.LOW), Rankings.label(Rankings.HIGH))),
  LAST_LABELS(Rankings.LABEL_COLUMNS + " ORDER BY label DESC, k DESC LIMIT " + 2 * Rankings.PAGE),
  LAST_OF_GROUP(
      Rankings.LABEL_COLUMNS + " WHERE g = 1 ORDER BY amount, k DESC LIMIT " + Rankings.PAGE),
  LEADERS("k, amount FROM check_leaders"),
  GROUP_LEADERS("k, amount, place FROM check_group_leaders"),
  WINNERS("k, gain FROM check_winners"),
  PIN("");

  private final String rest;

  Query(String rest) {
    this.rest = rest;
  }

  /** The argument becomes part of a view's name, or else is left to be bound. */
  public String sql(int argument) {
    return this == PIN
        ? "SELECT pin_epoch()"
        : "SELECT current_epoch(), " + rest.replace("#", Integer.toString(argument));
  }

  /** Returns the same rows without their epoch, and leaves the argument to be bound. */
  public String sqlWithoutEpoch() {
    return "SELECT " + rest;
  }

  public String subscription(int argument) {
    return "SUBSCRIBE (SELECT " + rest.replace("?", Integer.toString(argument)) + ")";
  }

  /** Returns the queries on the view that is replaced, its index and its dependent. */
  public static Query[] versioned() {
    return new Query[] {PRICED, PRICED_BY_INDEX, PRICED_GROUPS};
  }

  /** Returns the queries on the table that is reloaded, its index and its view. */
  public static Query[] reloaded() {
    return new Query[] {BULK_MARK, BULK_BY_KEYS, BULK_BY_INDEX, BULK_GROUPS, BULK};
  }

  /** Returns the queries on the table and the view that are swapped. */
  public static Query[] swapped() {
    return new Query[] {CURRENT, CURRENT_GROUPS};
  }

  public static Query of(TradeView view) {
    return valueOf(view.name());
  }

  /** Returns the queries that {@link Rankings}' indexes answer. */
  public static Query[] indexed() {
    return new Query[] {PAGE_FORWARD, PAGE_BACKWARD, LABELS_BETWEEN, LAST_LABELS, LAST_OF_GROUP};
  }

  public static Query[] leaderboards() {
    return new Query[] {LEADERS, GROUP_LEADERS, WINNERS};
  }

  /** Returns the queries that read all of a relation which has a sink. */
  public static Query[] sent() {
    return new Query[] {GROUPS, PRICED_GROUPS, UPSERT_GROUPS, ACCOUNTS};
  }

  /** Returns the columns of a query that reads all of a relation. */
  public List<String> columns() {
    return List.of(rest.substring(0, rest.indexOf(" FROM ")).split(", ", -1));
  }

  /** Returns the relation of a query that reads all of one. */
  String relation() {
    return rest.substring(rest.lastIndexOf(' ') + 1);
  }

  public boolean hasParameter() {
    return rest.contains("?");
  }

  /**
   * Returns rows as a history holds them: sorted, and for a large result a single row of its count,
   * its columns' sums and a hash.
   */
  public long[][] recorded(List<long[]> rows) {
    if ((this != ALL_KEYS && this != UPSERTS) || rows.isEmpty()) {
      return rows.stream().sorted(Arrays::compare).toArray(long[][]::new);
    }
    long[] summary = new long[rows.getFirst().length + 2];
    summary[0] = rows.size();
    for (long[] row : rows) {
      long hash = 0;
      for (int column = 0; column < row.length; column++) {
        summary[1 + column] += row[column];
        hash = Events.mix(hash + row[column] + 1);
      }
      summary[summary.length - 1] += hash;
    }
    return new long[][] {summary};
  }
}
