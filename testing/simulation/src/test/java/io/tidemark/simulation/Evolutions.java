package io.tidemark.simulation;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.types.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Adds columns, renames views and changes formulas, none of which may change what a query returns.
 */
final class Evolutions {
  private static final String PAID =
      "CREATE OR REPLACE MATERIALIZED VIEW paid AS SELECT %s FROM wires GROUP BY payer %s";
  private static final List<String> FORMULAS =
      List.of(
          PAID.formatted("payer, count(*) AS n, sum(amount) AS total", ""),
          PAID.formatted("count(*) AS n, payer", ""),
          PAID.formatted("payer, count(*) + 0 AS n", "HAVING count(*) > 0"),
          PAID.formatted("payer, count(*) AS n", "ORDER BY n DESC, payer LIMIT 900"));

  private final RandomGenerator random;
  private int columns;

  Evolutions(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the name that the plain view {@code busy} has in a catalog. */
  static String busyIn(Catalog catalog) {
    return catalog.find("busy").isPresent() ? "busy" : "busier";
  }

  /** Returns the right result of each query, given how many wires each payer has sent. */
  static Map<String, Stream<String>> expected(Catalog catalog, SortedMap<Long, Long> wiresSent) {
    Map<String, Stream<String>> rows = new HashMap<>();
    for (String view : List.of("paid", "paid_again")) {
      if (catalog.find(view).isPresent()) {
        rows.put(
            "SELECT payer, n FROM " + view,
            wiresSent.entrySet().stream().map(sent -> sent.getKey() + " " + sent.getValue()));
      }
    }
    for (String table : List.of("notes", "counter")) {
      Column last = catalog.find(table).orElseThrow().columns().getLast();
      if (last.name().startsWith("c")) {
        rows.put(
            "SELECT id FROM %s WHERE %s IS DISTINCT FROM 7".formatted(table, last.name()),
            Stream.of());
      }
    }
    return rows;
  }

  CompletableFuture<?> evolve(Session session) {
    return session.latest().thenCompose(snapshot -> session.define(next(snapshot.catalog())));
  }

  private String next(Catalog catalog) {
    return switch (random.nextInt(8)) {
      case 0 -> "ALTER SOURCE wires ADD COLUMN c%d BIGINT".formatted(++columns);
      case 1 -> "ALTER TABLE notes ADD COLUMN c%d INT NOT NULL DEFAULT 7".formatted(++columns);
      case 2 -> "ALTER TABLE counter ADD COLUMN c%d INT DEFAULT 7".formatted(++columns);
      case 3 ->
          busyIn(catalog).equals("busy")
              ? "ALTER VIEW IF EXISTS busy RENAME TO busier"
              : "ALTER VIEW IF EXISTS busier RENAME TO busy";
      default ->
          catalog.find("paid").isPresent() && catalog.find("paid_again").isEmpty()
              ? "CREATE MATERIALIZED VIEW IF NOT EXISTS paid_again AS SELECT payer, max(n) AS n FROM paid GROUP BY payer"
              : FORMULAS.get(random.nextInt(FORMULAS.size()));
    };
  }
}
