package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins multiply the copies of equal rows, and no total of those may wrap around. */
class ManyCopiesTest {
  /** Has each item 2⁶⁰ times. */
  private static final String JOIN =
      """
      CREATE MATERIALIZED VIEW v AS WITH j AS (
        SELECT items.* FROM copies a JOIN copies b USING (k) JOIN copies c USING (k)
        JOIN copies d USING (k) JOIN copies e USING (k) JOIN copies f USING (k) JOIN items USING (k))
      """;

  private static final String SIXTEEN = "(TABLE j" + " UNION ALL TABLE j".repeat(15) + ") u";

  private final Engine engine =
      new Engine(1, 1)
          .create(Sql.source("copies", "k int"))
          .create("CREATE TABLE items (k int, span interval)");

  private void view(String query) {
    engine.create(JOIN + query).commit();
    engine.insert("copies", IntStream.range(0, 1024).mapToObj(_ -> "1").toArray(String[]::new));
    engine.commit();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM %s",
        "SELECT k FROM %s ORDER BY k LIMIT 1",
        "SELECT k FROM (SELECT k, row_number() OVER (PARTITION BY k ORDER BY -k) r FROM %s) x WHERE r = 1",
        "SELECT k FROM (SELECT k, rank() OVER (ORDER BY k) r FROM %s) x WHERE r = 1",
        "SELECT k FROM items WHERE k IN (SELECT k FROM %s)"
      })
  void aViewFailsBeforeARowsCopiesAddUpToNone(String query) {
    view(query.formatted(SIXTEEN));
    assertThatThrownBy(() -> engine.insert("items", "1,1 day").commit())
        .hasStackTraceContaining("a count of its rows is out of range");
  }

  @Test
  void aDistinctValueCountsHoweverManyCopiesItHas() {
    view(
        """
        , events AS (
          SELECT k FROM copies a JOIN copies b USING (k) JOIN copies c USING (k)
          JOIN copies d USING (k) JOIN copies e USING (k) JOIN copies f USING (k))
        SELECT count(DISTINCT k::text) FROM
        """
            + SIXTEEN.replace("j", "events"));
    assertThat(engine.read("v")).containsExactly("1");
  }

  @Test
  void aSumOfIntervalsFailsWhileItIsOutOfRange() {
    view("SELECT sum(span) FROM j");
    engine.insert("items", "1,16 days").commit();
    assertThatThrownBy(() -> engine.read("v")).hasMessageContaining("interval out of range");
    engine.insert("items", "1,-16 days").commit();
    assertThat(engine.read("v")).containsExactly("00:00:00");
  }
}
