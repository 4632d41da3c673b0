package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarrowgateTest {
  private final FakeDatabase database = new FakeDatabase(example("sources") + example("views"));
  private final List<String> queries =
      ParsedStatement.parseAll(example("queries")).stream().map(ParsedStatement::text).toList();

  @Test
  void viewsHavePostgresTypes() {
    assertThat(database.relation("seller_hourly").columns())
        .containsExactly(
            new Column("seller_id", SqlType.BIGINT),
            new Column("hour_start", SqlType.TIMESTAMPTZ),
            new Column("orders", SqlType.BIGINT),
            new Column("revenue", SqlType.NUMERIC));
  }

  @Test
  void theLeaderboardIsATopN() {
    assertThat(database.viewPlan("top_sellers"))
        .isEqualTo(
            """
            top 100 after 0 per [] by [2 desc, 0]
              project #0, #1, #3
                scan seller_revenue
            """);
  }

  @Test
  void queriesInferTheirParameters() {
    assertThat(queries.stream().map(query -> database.bind(query).parameterTypes()))
        .containsExactly(
            List.of(SqlType.BIGINT),
            List.of(SqlType.arrayOf(SqlType.BIGINT)),
            List.of(SqlType.BIGINT),
            List.of(SqlType.BIGINT),
            List.of(),
            List.of());
  }

  @Test
  void theDashboardLooksUpBothTables() {
    assertThat(database.plan(queries.get(3)))
        .isEqualTo(
            """
            sort [0 desc] limit 24
              project #1, #2, #3, #5
                INNER join [0] = [0]
                  filter =(#0, $1)
                    scan seller_hourly
                  project #0, #3
                    filter =(#0, $1)
                      scan seller_revenue
            """);
  }

  @Test
  void theAuditJoinsThreeTotals() {
    assertThat(database.plan(queries.get(5)))
        .startsWith("project current_epoch(), #0, #1, #2\n  INNER join [] = []")
        .contains("scan item_stock", "scan seller_revenue", "scan fraud_score")
        .doesNotContain("at most one row");
  }

  @Test
  void theBackOfficeGetsARankingAndAnAntiJoin() {
    ParsedStatement.parseAll(example("backoffice")).stream()
        .map(ParsedStatement::text)
        .filter(sql -> !sql.contains("now()"))
        .forEach(sql -> database.apply(database.statement(sql)));

    assertThat(database.viewPlan("best_sellers"))
        .contains("top 10 after 0 per")
        .doesNotContain("filter");
    assertThat(database.viewPlan("unpaid_by_seller"))
        .containsOnlyOnce("ANTI join [0] = [0]\n")
        .containsOnlyOnce("scan orders");
  }

  private static String example(String name) {
    try {
      return Files.readString(Path.of("../../examples/marrowgate", name + ".sql"))
          .replace(":'brokers'", "'localhost:9092'");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
