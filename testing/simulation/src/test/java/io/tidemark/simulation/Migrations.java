package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Commits transactions with both DDL and writes. Step n swaps the table {@code stage} for a new
 * one, whose columns are named after n and the attempt, fills it, and adds n to {@code applied}.
 */
final class Migrations {
  private final Set<String> served = new HashSet<>();
  private final Set<String> refused = new HashSet<>();
  private long attempts;

  private static int stepIn(Catalog catalog) {
    return catalog
        .find("stage")
        .map(table -> Integer.parseInt(table.columns().getFirst().name().substring(1)))
        .orElse(0);
  }

  /** Returns the right result of each query, given what a catalog shows of the steps. */
  static Map<String, Stream<String>> expected(Catalog catalog) {
    int step = stepIn(catalog);
    assertThat(catalog.find("applied").isPresent()).isEqualTo(step > 0);
    assertThat(catalog.find("stage_sum").isPresent()).isEqualTo(step % 2 == 1);
    return step == 0
        ? Map.of()
        : Map.of(
            "SELECT * FROM applied",
            IntStream.rangeClosed(1, step).mapToObj(Integer::toString),
            step % 2 == 1 ? "SELECT * FROM stage_sum" : "SELECT * FROM stage",
            Stream.of(step + " 1"));
  }

  /** Sends the next step, or one whose last write fails. */
  CompletableFuture<?> migrate(Session session, boolean doomed, CompletableFuture<?> cancel) {
    long attempt = ++attempts;
    return session
        .latest()
        .thenCompose(before -> {
          int step = stepIn(before.catalog()) + 1;
          List<String> ddl = new ArrayList<>();
          ddl.add(
              step == 1 ? "CREATE TABLE applied (n INT PRIMARY KEY)" : "DROP TABLE stage CASCADE");
          ddl.add("CREATE TABLE stage (n%d INT, a%d INT)".formatted(step, attempt));
          if (step % 2 == 1) {
            ddl.add(
                "CREATE MATERIALIZED VIEW stage_sum AS SELECT sum(n%d), count(*) FROM stage"
                    .formatted(step));
          }
          List<String> inserts =
              List.of(
                  "INSERT INTO stage VALUES (%d, 1)".formatted(step),
                  "INSERT INTO applied VALUES (%d)".formatted(doomed ? 1 : step));
          return session
              .commit(before, attempt, ddl, inserts, cancel)
              .whenComplete((_, failure) -> {
                if (Referee.cause(failure) instanceof SqlException e
                    && e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                  refused.add("a" + attempt);
                }
              })
              .thenCompose(_ -> session.latest())
              .thenAccept(
                  after -> assertThat(stepIn(after.catalog())).isGreaterThanOrEqualTo(step));
        });
  }

  void served(Snapshot snapshot) {
    snapshot
        .catalog()
        .find("stage")
        .ifPresent(table -> served.add(table.columns().getLast().name()));
    assertThat(served.stream().filter(refused::contains)).as("refused steps served").isEmpty();
  }

  int servedCount() {
    return served.size();
  }
}
