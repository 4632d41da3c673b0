package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.1.0 may have counted rows whose numbers later releases find too long to take back. */
class NumberLengthsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "power(i::numeric, 900) * 2 | true",
        "round(r, i) * 2 | true",
        "b * b * b * b | true",
        "power(r, 2) * i / 3 | false",
        "round(r * r - 1.5, 2) | false",
        "CASE i WHEN 1 THEN b WHEN 2 THEN b * 2 WHEN 3 THEN -b ELSE b END * 2 | false",
        "CASE i WHEN 1 THEN b ELSE 1 END * CASE i WHEN 1 THEN 1 ELSE b END * b * b | true",
        "CASE WHEN b * b * b * b > 0 THEN r END * 2 | true",
        "b + i | false"
      })
  void aViewThatSkipsIsMarkedIfItsFormulaCanMakeLongNumbers(String formula, boolean isMarked) {
    OldCluster cluster =
        new OldCluster()
            .run("CREATE TABLE t (i int, r numeric(12, 8), b numeric(900))")
            .run(
                "CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT count(*) FROM t WHERE %s > 0"
                    .formatted(formula));

    assertThat(cluster.doubted().contains("v")).isEqualTo(isMarked);
  }
}
