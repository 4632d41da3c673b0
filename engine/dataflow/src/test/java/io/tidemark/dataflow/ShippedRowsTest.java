package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large epochs of keys that seldom repeat travel in blocks, and small ones as combined records. */
class ShippedRowsTest {
  private static final String SCRIPT =
      Sql.source("sales", "id bigint, name text, price numeric, ratio float8, n int")
          + """
          CREATE MATERIALIZED VIEW by_id AS
          SELECT id, max(id) AS top, count(*) FILTER (WHERE n > 0) AS some, sum(price) AS total,
                 min(ratio) AS low, count(DISTINCT name) AS names, sum(100 / (n + 5000)) AS shares
          FROM sales GROUP BY id;
          CREATE MATERIALIZED VIEW by_name AS
          SELECT name, k, sum(x) FROM (
            SELECT name, id % 1000 AS k, n AS x FROM sales UNION ALL SELECT name, n, 1 FROM sales
          ) AS both_ways GROUP BY name, k;
          CREATE MATERIALIZED VIEW retracted AS
          SELECT id / 2 + names AS k, count(*), max(low), sum(shares) FROM by_id GROUP BY 1;
          CREATE MATERIALIZED VIEW sketches AS
          SELECT 4000 / (abs(n) + 1) AS k, approx_count_distinct(id) FROM sales GROUP BY 1;
          CREATE MATERIALIZED VIEW retracted_sketches AS
          SELECT k, approx_count_distinct(id) FROM (
            SELECT 4000 / (abs(n) + 1) AS k, id FROM sales GROUP BY 1, 2 HAVING count(*) > 0
          ) AS each_once GROUP BY k;
          """;

  private final Random random = new Random(1);

  /** With one shard, an epoch has too many rows for one pass. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void theyGiveTheSameViews(int shards) {
    Engine large = new Engine(shards, 1).keepScratch(1 << 30).create(SCRIPT).commit();
    Engine small = new Engine(shards, 2).keepScratch(1 << 30).create(SCRIPT).commit();
    for (int batch = 1; batch <= 36; batch++) {
      int kind = batch;
      List<String> rows = Stream.generate(() -> row(kind)).limit(2500).toList();
      large.insert("sales", rows.toArray(String[]::new));
      if (batch % 18 == 0) {
        large.commit();
      }
      for (int from = 0; from < rows.size(); from += 500) {
        small.insert("sales", rows.subList(from, from + 500).toArray(String[]::new)).commit();
      }
    }
    assertThat(large.read("by_id")).isEqualTo(small.read("by_id"));
    assertThat(large.read("by_name")).isEqualTo(small.read("by_name"));
    assertThat(large.read("retracted")).isEqualTo(small.read("retracted"));
    assertThat(large.read("sketches"))
        .isEqualTo(small.read("sketches"))
        .isEqualTo(large.read("retracted_sketches"));
  }

  /** Batches differ in their NULLs and lengths, and the last ones have what no block can hold. */
  private String row(int batch) {
    boolean nulls = batch % 3 == 0;
    int longest = batch == 35 ? 80 : 1 + batch % 4 * 9;
    return String.join(
        ",",
        orNull(nulls, () -> batch % 5 == 0 ? random.nextLong() : random.nextInt(30_000) - 100),
        orNull(nulls, () -> "x".repeat(random.nextInt(longest))),
        orNull(
            nulls, () -> batch == 34 ? "1e30" : random.nextInt(99) + (batch % 2 == 0 ? "" : ".25")),
        orNull(nulls, random::nextGaussian),
        orNull(nulls, () -> random.nextInt(9000) - 4000));
  }

  private String orNull(boolean nulls, Supplier<Object> value) {
    return nulls && random.nextInt(10) == 0 ? "NULL" : value.get().toString();
  }
}
