package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Defect;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The durations that release 0.1.0 has misread fail only the reads that depend on them. */
class WrongDurationsTest {
  private static final String KAFKA =
      "connector = 'kafka', brokers = 'localhost:9092', topic = 't', format = 'json'";

  private final Database database =
      Database.onHeap(2)
          .create(
              """
              CREATE SOURCE calls (n int, took interval) WITH (%1$s);
              CREATE SOURCE latest (n int PRIMARY KEY, took interval) WITH (%1$s, envelope = 'upsert');
              CREATE MATERIALIZED VIEW old AS SELECT sum(n) AS total, sum(took) AS took,
                count(took) AS timed, count(*) FILTER (WHERE took IS NULL) AS open FROM calls;
              CREATE MATERIALIZED VIEW above AS SELECT total, took FROM old;
              CREATE MATERIALIZED VIEW fresh AS SELECT sum(took) FROM calls;
              CREATE MATERIALIZED VIEW slow AS SELECT n FROM latest WHERE took > '1 s';
              CREATE MATERIALIZED VIEW copy AS SELECT * FROM latest;
              """
                  .formatted(KAFKA));
  private final Client client = new Client(database);

  WrongDurationsTest() {
    for (String name : List.of("old", "latest")) {
      Defect defect = new Defect("of the durations in column took", 0, "took");
      database.define(database.catalog().updating(database.relation(name).marked(List.of(defect))));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE old",
        "SELECT took FROM above",
        "SELECT total FROM old ORDER BY took LIMIT 1",
        "SELECT nullif(took, '5 s') IS NULL FROM latest",
        "SELECT count(DISTINCT took) FROM copy",
        "SELECT count(*) FROM slow",
        "SELECT count(*) FROM copy JOIN fresh ON took = sum",
        "SELECT took FROM latest WHERE n = 1"
      })
  void aReadThatDependsOnThemFails(String query) {
    assertThatThrownBy(() -> client.query(query)).hasMessageContaining("durations in column");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT total, timed, open FROM old",
        "SELECT total FROM above",
        "TABLE fresh",
        "SELECT max(n) FROM latest WHERE took IS NOT NULL",
        "SELECT count(*) FROM copy JOIN old ON n = total"
      })
  void anyOtherIsAnswered(String query) {
    assertThat(client.query(query)).hasSize(1);
  }
}
