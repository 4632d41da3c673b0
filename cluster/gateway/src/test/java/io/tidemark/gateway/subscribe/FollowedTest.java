package io.tidemark.gateway.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Statement;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.text.Zone;
import java.util.List;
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

  private static Followed.Planned planned(Catalog catalog) {
    return Followed.Planned.of(QUERY, List.of(), Zone.named("UTC"), catalog);
  }

  private static Catalog adding(Catalog catalog, String sql) {
    Statement bound = ParsedStatement.parseAll(sql).getFirst().bind(catalog, List.of()).statement();
    return catalog.adding(((Statement.Create) bound).relation());
  }
}
