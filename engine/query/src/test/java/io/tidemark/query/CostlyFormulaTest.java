package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CostlyFormulaTest {
  @Test
  void aViewThatTakesMinutesForOneRowFailsInTheMiddleOfIt() {
    Client client = withCostlyView();

    assertThatThrownBy(
            () -> client.write("INSERT INTO docs VALUES (1, repeat('some words ', 400000))"))
        .hasStackTraceContaining("10 s for one row");
  }

  @Test
  void aBatchOfManySmallRowsMayTakeLonger() {
    Client client = withCostlyView();
    client.write(
        "INSERT INTO docs SELECT i, repeat('some words ', 50) FROM generate_series(1, 800) i");
    assertThat(client.query("SELECT count(*) FROM scores WHERE NOT bad")).containsExactly("800");
  }

  private static Client withCostlyView() {
    String score =
        IntStream.range(0, 1000)
            .mapToObj("body ~* '(bad|worse) +word%d'"::formatted)
            .collect(Collectors.joining(" OR "));
    return new Client(
        Database.onHeap(1)
            .withFastClock()
            .create(
                """
                CREATE TABLE docs (id int PRIMARY KEY, body text);
                CREATE MATERIALIZED VIEW scores AS SELECT id, %s AS bad FROM docs;
                """
                    .formatted(score)));
  }
}
