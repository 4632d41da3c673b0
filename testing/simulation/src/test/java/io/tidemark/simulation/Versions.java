package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces the view {@code flows} over and over. Version n multiplies balances by n, so rows of two
 * versions never pass for one.
 */
final class Versions {
  private static final String MARK = "b.balance * ";

  private final Set<Long> served = new HashSet<>();
  private final Set<Long> refused = new HashSet<>();
  private long latest = 1;

  /**
   * Every other version has its columns in another order, and one more. Every third has another
   * aggregate, and so reads its source again.
   */
  static String definition(long version) {
    return """
    CREATE OR REPLACE MATERIALIZED VIEW flows AS SELECT %s b.account, %s%d AS worth, c.sent
    FROM balances AS b JOIN (SELECT payer, count(*) AS sent FROM cheques WHERE amount > %d GROUP BY payer) AS c ON c.payer = b.account\
    """
        .formatted(version % 2 == 0 ? "'even' AS parity," : "", MARK, version, -1 - version / 3);
  }

  static long in(Catalog catalog) {
    String sql = ((Relation.View) catalog.find("flows").orElseThrow()).definition().sql();
    return Long.parseLong(
        sql.substring(sql.indexOf(MARK) + MARK.length(), sql.indexOf(" AS worth")));
  }

  /** Sends the next version, and holds what the client is told against what readers see. */
  CompletableFuture<?> replace(Session session, CompletableFuture<?> cancel) {
    long version = ++latest;
    return session
        .latest()
        .thenCompose(before ->
            session
                .define(definition(version), cancel)
                .whenComplete((_, failure) -> noteOutcome(version, failure))
                .thenCompose(_ -> session.latest())
                .thenAccept(after ->
                    assertThat(idIn(after))
                        .as("flows after version %d was confirmed", version)
                        .isGreaterThan(idIn(before))));
  }

  void served(Snapshot snapshot) {
    served.add(in(snapshot.catalog()));
    assertThat(served.stream().filter(refused::contains)).as("refused versions served").isEmpty();
  }

  int servedCount() {
    return served.size();
  }

  private void noteOutcome(long version, Throwable failure) {
    if (Referee.cause(failure) instanceof SqlException e
        && e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
      refused.add(version);
    }
  }

  private static int idIn(Snapshot snapshot) {
    return snapshot.catalog().find("flows").orElseThrow().id().value();
  }
}
