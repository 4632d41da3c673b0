package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.plan.catalog.Relation;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PanesTest {
  private static final String START =
      "date_bin('10 seconds', ts, '2000-01-01') - hop * INTERVAL '10 seconds'";

  private final Engine engine =
      new Engine(3, 1).create(Sql.source("events", "ts timestamptz, shop text, n bigint"));

  private Relation.View view(String calls, String condition) {
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT shop, %s AS start, %s FROM events CROSS JOIN generate_series(0, 5) hop WHERE %s GROUP BY 1, 2"
            .formatted(START, calls, condition));
    return (Relation.View) engine.relation("v");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count(*), sum(n), min(n), max(shop), count(DISTINCT n) AS kinds | true | true
          count(*) FILTER (WHERE n > 3) | n <> 2 | true
          sum(n * hop) | true | false
          count(*) | n > hop | false
          """)
  void windowsEqualTheirQuery(String calls, String condition, boolean hasPanes) {
    Relation.View view = view(calls, condition);
    OperatorNode.Grouping node =
        (OperatorNode.Grouping) new ViewGraphs(engine.catalog()).of(view).nodes().getLast();
    assertThat(node.panes() != null).isEqualTo(hasPanes);
    Random random = new Random(1);
    for (int epoch = 0; epoch < 5; epoch++) {
      for (int row = 0; row < 200; row++) {
        Instant ts = Instant.ofEpochSecond(1_800_000_000L + random.nextInt(100));
        engine.insert(
            "events", (row % 50 == 0 ? "NULL" : ts) + ",s" + row % 3 + "," + random.nextInt(200));
      }
      assertThat(Rows.print(engine.commit().rows(view)))
          .isEqualTo(Rows.print(new NaiveRel(engine).rows(view.plan())));
    }
  }

  @Test
  void aRowThatFailsDoesSoInEachOfItsWindowsAndInNoOther() {
    view("sum(6 / n)", "true");
    engine.insert("events", "2027-01-01 00:00:00,a,0", "2027-01-01 00:00:10,a,2").commit();
    assertThatThrownBy(() -> engine.lookUp("v", "a", "2026-12-31 23:59:10"))
        .hasMessageContaining("division by zero");
    assertThat(engine.lookUp("v", "a", "2027-01-01 00:00:10"))
        .singleElement()
        .asString()
        .endsWith(",3");
  }
}
