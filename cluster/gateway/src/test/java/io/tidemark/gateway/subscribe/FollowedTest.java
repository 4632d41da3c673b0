package io.tidemark.gateway.subscribe;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.runtime.CpuBudget;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.Zone;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FollowedTest {
  private static final String QUERY = "SELECT id FROM t WHERE n = 7";

  @Test
  void aPlanWithAnIndexDoesNotSuitAnEpochInWhichThatIsBeingBuilt() {
    Catalog table = adding(Catalog.EMPTY, "CREATE TABLE t (id int PRIMARY KEY, n int)");
    Catalog building = adding(table, "CREATE INDEX ON t (n)");
    Catalog built = building.publishing(building.builds().getFirst());

    assertThat(planned(built).suits(planned(building))).isFalse();
  }

  @Test
  void aQueryThatTakesMinutesToPlanDoesNotHoldTheFeedsThread() {
    String sql =
        IntStream.range(125_000, 130_000)
            .mapToObj("power(9::numeric, %d)"::formatted)
            .collect(joining(", ", "SELECT 1 IN (", ")"));

    CpuBudget budget = new CpuBudget(new SystemClock(), Duration.ofSeconds(30));
    assertThat(budget.isReached()).isFalse();
    SqlException refusal =
        catchThrowableOfType(
            SqlException.class,
            () -> Followed.Planned.of(sql, List.of(), Outlook.of(Zone.UTC), Catalog.EMPTY));
    assertThat(budget.isReached()).as("it has used up its CPU time").isFalse();
    assertThat(refusal.state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  private static Followed.Planned planned(Catalog catalog) {
    return Followed.Planned.of(QUERY, List.of(), Outlook.of(Zone.named("UTC")), catalog);
  }

  private static Catalog adding(Catalog catalog, String sql) {
    Statement bound = ParsedStatement.parseAll(sql).getFirst().bind(catalog, List.of()).statement();
    return catalog.adding(((Statement.Create) bound).relation());
  }
}
