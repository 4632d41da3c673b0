package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.SqlState;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Estimates keep their bounds, and depend only on the rows. */
class ApproximateAggregatesTest {
  private final Database database =
      Database.onHeap(3)
          .create("CREATE TABLE t (g int, x bigint); CREATE TABLE d (g int PRIMARY KEY, h int)");
  private final Client client = new Client(database);

  @ParameterizedTest
  @CsvSource({
    "100, 0, i",
    "256, 0, i::text",
    "300, 0.01, i",
    "5000, 0.01, i::text",
    "40000, 0.01, i * 0.5",
    "90000, 0.01, i"
  })
  void distinctCountsKeepTheirStandardError(int values, double error, String value) {
    double squares = 0;
    for (int sample = 0; sample < 60; sample++) {
      String estimate =
          client
              .query(
                  "SELECT approx_count_distinct(%s) FROM generate_series(%d, %d) i"
                      .formatted(value, sample * values + 1, (sample + 1) * values))
              .getFirst();
      squares += Math.pow(Double.parseDouble(estimate) / values - 1, 2);
    }
    assertThat(Math.sqrt(squares / 60)).isLessThanOrEqualTo(error);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x",
        "x * 0.37 DESC",
        "exp(x / 1.5::float8)",
        "x * 5e-324::float8",
        "x * 1.797e305::float8"
      })
  void percentilesAreWithinOnePercent(String order) {
    client.write(
        "INSERT INTO t SELECT i % 11, i * 7919 % 2001 - 1000 FROM generate_series(1, 30000) i");
    assertThat(
            client.query(
                """
                SELECT count(*) FROM (SELECT approx_percentile(g / 10.0) WITHIN GROUP (ORDER BY @) AS near,
                  percentile_disc(g / 10.0) WITHIN GROUP (ORDER BY @)::float8 AS exact FROM t GROUP BY g) p
                WHERE CASE WHEN exact = 0 THEN near = 0 ELSE near / exact BETWEEN 0.99 AND 1.01 END
                """
                    .replace("@", order)))
        .containsExactly("11");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          approx_count_distinct(v)                                           | 1.0, 1.00, NULL, 2          | 2
          approx_count_distinct(v) FILTER (WHERE v > 5)                      | 1, 2                        | 0
          approx_percentile(1) WITHIN GROUP (ORDER BY v)                     | 1.0, 'NaN', 'Infinity'      | NaN
          approx_percentile(0) WITHIN GROUP (ORDER BY v)                     | 1.0, NULL, '-Infinity'      | -Infinity
          approx_percentile(0.5) WITHIN GROUP (ORDER BY v)                   | -1, '-0'::float8, 1         | 0
          approx_percentile(0) WITHIN GROUP (ORDER BY v) FILTER (WHERE v > 1) | 1, 127                     | 127
          approx_percentile(0) WITHIN GROUP (ORDER BY v) IS NULL             | NULL::int                   | t
          """)
  void edgeValues(String call, String values, String expected) {
    assertThat(client.query("SELECT %s FROM unnest(ARRAY[%s]) v".formatted(call, values)))
        .containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "approx_percentile(1.5) WITHIN GROUP (ORDER BY x), NUMERIC_VALUE_OUT_OF_RANGE",
    "approx_percentile(0.5) WITHIN GROUP (ORDER BY x::text), UNDEFINED_FUNCTION",
    "approx_percentile(x), WRONG_OBJECT_TYPE",
    "approx_count_distinct(x) OVER (), FEATURE_NOT_SUPPORTED"
  })
  void badCallsAreRefused(String call, SqlState state) {
    assertThat(
            Client.failureOf(
                () -> database.create("CREATE MATERIALIZED VIEW v AS SELECT " + call + " FROM t")))
        .isEqualTo(state);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t",
        "t GROUP BY g",
        "t JOIN d USING (g) GROUP BY h",
        "t GROUP BY g ORDER BY 1 DESC, 2 LIMIT 2"
      })
  void aViewUnderRetractionsEqualsItsQuery(String from) {
    String query =
        "SELECT approx_count_distinct(x), approx_percentile(0.9) WITHIN GROUP (ORDER BY x) FROM "
            + from;
    database.create("CREATE MATERIALIZED VIEW v AS " + query);
    client.write("INSERT INTO d VALUES (0, 0), (1, 0), (2, 1)");
    Random random = new Random(1);
    for (int step = 0; step < 90; step++) {
      int size = random.nextInt(1 << random.nextInt(1, 15));
      client.write(
          step % 3 == 2
              ? "DELETE FROM t WHERE x >= " + size / 2
              : "INSERT INTO t SELECT i %% 3, i * %d / 5 FROM generate_series(0, %d) i"
                  .formatted(random.nextInt(1, 9), size));
      assertThat(client.query("TABLE v")).containsExactlyInAnyOrderElementsOf(client.query(query));
    }
  }
}
