package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.SqlState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins multiply the copies of equal rows, and no total of those may wrap around. */
class ManyCopiesTest {
  /** Has one row 2⁶² times. */
  private static final String JOIN =
      """
      WITH j AS (
        SELECT a.* FROM many a JOIN many b USING (id) JOIN many c USING (id) JOIN many d USING (id)
        JOIN many e USING (id) JOIN many f USING (id) JOIN few USING (id))
      """;

  private static final String FOUR = "(TABLE j" + " UNION ALL TABLE j".repeat(3) + ") u";

  private final Client client =
      new Client(
          Database.onHeap(2)
              .create(
                  """
                  CREATE TABLE items (id int PRIMARY KEY, ratio float8, price numeric, span interval);
                  CREATE TABLE copies (n int PRIMARY KEY);
                  CREATE MATERIALIZED VIEW many AS SELECT items.* FROM items, copies;
                  CREATE MATERIALIZED VIEW few AS SELECT id FROM items, copies WHERE n <= 4
                  """));

  @BeforeEach
  void fill() {
    client.write("INSERT INTO items VALUES (1, 0.5, 0.5, '4 days')");
    client.write("INSERT INTO copies SELECT generate_series(1, 1024)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"count(*)", "sum(ratio)", "sum(price)", "sum(price - 0.5)", "sum(span)"})
  void anAggregateOfTooManyRowsIsOutOfRange(String call) {
    assertThat(Client.failureOf(() -> client.query(JOIN + "SELECT " + call + " FROM " + FOUR)))
        .isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
  }

  @Test
  void aSumOfIntervalsIsOutOfRangeAlthoughItsRowsAreNot() {
    assertThat(client.query(JOIN + "SELECT count(*) FROM j")).containsExactly("" + (1L << 62));
    assertThat(Client.failureOf(() -> client.query(JOIN + "SELECT sum(span) FROM j")))
        .isEqualTo(SqlState.DATETIME_FIELD_OVERFLOW);
  }

  @Test
  void aRankingNeverStartsAgain() {
    String ranked =
        "SELECT id FROM (SELECT id, rank() OVER (ORDER BY id) r FROM (SELECT id FROM %s UNION ALL SELECT 2) w) x WHERE r = 1 AND id = 2"
            .formatted(FOUR);
    assertThat(client.query(JOIN + ranked)).isEmpty();
  }
}
