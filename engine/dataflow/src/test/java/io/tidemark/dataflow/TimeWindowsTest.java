package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlException;
import io.tidemark.types.text.Zone;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeWindowsTest {
  private final Engine engine =
      new Engine(3, 1).create(Sql.source("events", "ts timestamptz, n bigint"));

  /** The zone's clocks change within the events' times. */
  @ParameterizedTest
  @CsvSource({"60, 60", "60, 360", "60, 150", "90, 30", "5, 200", "5, 203", "1440, 2880"})
  void aRowIsInEachWindowThatHasItsTime(int slideMinutes, int sizeMinutes) {
    engine.create(
        """
        CREATE MATERIALIZED VIEW v AS
        SELECT extract(epoch FROM e.window_start)::bigint / 60 AS a, extract(epoch FROM window_end)::bigint / 60 AS b, count(*)
        FROM HOP(events, ts, '%d minutes', '%d minutes') AS e GROUP BY window_start, window_end
        """
            .formatted(slideMinutes, sizeMinutes),
        Zone.named("Europe/Berlin"));
    Map<Long, Integer> counts = new HashMap<>();
    long first = Instant.parse("2026-03-28T00:00:00Z").getEpochSecond() / 60;
    for (long minute : new Random(1).longs(60, first, first + 3000).toArray()) {
      engine.insert("events", Instant.ofEpochSecond(60 * minute) + ",1", "NULL,1");
      LongStream.rangeClosed(minute - sizeMinutes + 1, minute)
          .filter(start -> start % slideMinutes == 0)
          .forEach(start -> counts.merge(start, 1, Integer::sum));
    }
    assertThat(engine.catchUp().read("v"))
        .isEqualTo(
            counts.keySet().stream()
                .map(start -> start + "," + (start + sizeMinutes) + "," + counts.get(start))
                .sorted()
                .toList());
  }

  @Test
  void hoppingWindowsAreAddedUpByPanes() {
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT window_start, window_end, sum(n)"
            + " FROM HOP(events, ts, '1 minute', '5 minutes') GROUP BY 1, 2");
    ViewGraph graph = new ViewGraphs(engine.catalog()).of((Relation.View) engine.relation("v"));
    assertThat(((OperatorNode.Grouping) graph.nodes().getLast()).panes()).isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          TUMBLE(events, ts, '1 month')             | 0A000
          TUMBLE(events, ts, NULL)                  | 0A000
          TUMBLE(events, ts, n * INTERVAL '1 hour') | 0A000
          TUMBLE(events, now(), '1 hour')           | 0A000
          TUMBLE((SELECT 1), ts, '1 hour')          | 0A000
          TUMBLE(1, ts, '1 hour')                   | 0A000
          HOP(events, ts, '1 hour')                 | 0A000
          TUMBLE(events, ts, '0')                   | 22023
          HOP(events, ts, '-1 hour', '1 hour')      | 22023
          HOP(events, ts, '1 second', '1 day')      | 54000
          TUMBLE(events, n, '1 hour')               | 42804
          TUMBLE(events, nothing, '1 hour')         | 42703
          """)
  void otherFormsAreRefused(String from, String state) {
    assertThatThrownBy(() -> engine.create("CREATE MATERIALIZED VIEW v AS SELECT * FROM " + from))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state().code()).isEqualTo(state));
  }
}
