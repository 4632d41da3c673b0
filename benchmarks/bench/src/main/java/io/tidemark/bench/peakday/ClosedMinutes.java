package io.tidemark.bench.peakday;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import io.tidemark.bench.check.Verdict;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What {@code closed_minutes} and its ledger must hold. */
final class ClosedMinutes {
  static final String TOPIC = "ledger";
  private static final long MINUTE_MILLIS = 60_000;

  /** Four times the standard error that is promised at most. */
  private static final double BUYERS_ERROR = 0.04;

  private static final int EXACT_BUYERS = 100;
  private static final double PRICE_ERROR = 0.01;

  /** One country's minute, by its start. */
  record Minute(long millis, String country) {}

  /** What a minute's row says. */
  record Totals(long orders, long buyers, double dear) {
    private boolean areEstimatedBy(Totals found) {
      return orders == found.orders
          && Math.abs(found.buyers - buyers)
              <= (buyers <= EXACT_BUYERS ? 0 : Math.ceil(BUYERS_ERROR * (double) buyers))
          && Math.abs(found.dear - dear) <= PRICE_ERROR * dear;
    }
  }

  private record Open(IntStream.Builder buyers, IntStream.Builder cents) {}

  private final Map<Minute, Totals> exact = new ConcurrentHashMap<>();
  private final Map<String, Open> open = new HashMap<>();
  private long openMillis;

  /** Takes the orders in order of time. */
  void add(long millis, int country, int buyer, int cents) {
    if (millis >= openMillis + MINUTE_MILLIS) {
      close();
      openMillis = millis - millis % MINUTE_MILLIS;
    }
    Open minute =
        open.computeIfAbsent(
            Rates.COUNTRIES.get(country), _ -> new Open(IntStream.builder(), IntStream.builder()));
    minute.buyers.accept(buyer);
    minute.cents.accept(cents);
  }

  private void close() {
    open.keySet().parallelStream()
        .forEach(country -> {
          Open minute = requireNonNull(open.get(country));
          int[] cents = minute.cents.build().sorted().toArray();
          BitSet buyers = new BitSet();
          minute.buyers.build().forEach(buyers::set);
          exact.put(
              new Minute(openMillis, country),
              new Totals(
                  cents.length,
                  buyers.cardinality(),
                  cents[(int) Math.ceil(0.99 * cents.length) - 1] / 100.0));
        });
    open.clear();
  }

  /** Returns all minutes, closed or not. No order may follow. */
  Map<Minute, Totals> exact() {
    close();
    return exact;
  }

  /** Checks rows that were read while the watermark lay between two times. */
  void check(
      String where, Map<Minute, Totals> found, long leastMillis, long mostMillis, Verdict verdict) {
    for (Minute minute : Sets.union(exact().keySet(), found.keySet())) {
      Totals wanted = exact.get(minute);
      Totals shown = found.get(minute);
      long endMillis = minute.millis + MINUTE_MILLIS;
      boolean isRight =
          shown == null
              ? endMillis > leastMillis
              : endMillis <= mostMillis && wanted != null && wanted.areEstimatedBy(shown);
      if (!isRight) {
        verdict.addWrong(
            "%s: %s has %s, where the orders give %s".formatted(where, minute, shown, wanted));
      }
    }
  }

  static Map<Minute, Totals> readView(Connection sql) throws SQLException {
    ImmutableMap.Builder<Minute, Totals> all = ImmutableMap.builder();
    try (var statement = sql.createStatement();
        ResultSet rows = statement.executeQuery("TABLE closed_minutes")) {
      while (rows.next()) {
        all.put(
            new Minute(
                rows.getTimestamp("window_start").toInstant().toEpochMilli(),
                rows.getString("country")),
            new Totals(rows.getLong("orders"), rows.getLong("buyers"), rows.getDouble("dear")));
      }
    }
    return all.buildOrThrow();
  }

  static Map<Minute, Totals> readLedger(String brokers, Verdict verdict) {
    Map<Minute, Totals> all = new HashMap<>();
    SinkTopics.readAll(
        brokers,
        TOPIC,
        verdict,
        (_, _, value) -> {
          JsonNode row = JsonMapper.shared().readTree(requireNonNull(value));
          Minute minute =
              new Minute(
                  Instant.parse(row.required("window_start").asString()).toEpochMilli(),
                  row.required("country").asString());
          Totals totals =
              new Totals(
                  row.required("orders").asLong(),
                  row.required("buyers").asLong(),
                  row.required("dear").asDouble());
          if (all.put(minute, totals) != null) {
            verdict.addWrong(TOPIC + ": " + minute + " is there twice");
          }
        });
    return all;
  }
}
