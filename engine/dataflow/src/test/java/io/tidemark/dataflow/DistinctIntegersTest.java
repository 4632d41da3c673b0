package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctIntegersTest {
  /** A list of neighbours is searched for few values, marked for many, and a bitmap from 1,024. */
  @ParameterizedTest(name = "{0} values an epoch")
  @ValueSource(ints = {8, 9, 300})
  void neighboursCountOnceWhileTheirListGrowsIntoABitmap(int perEpoch) {
    Engine engine =
        new Engine(1, 1)
            .create(
                Sql.source("visits", "id int")
                    + "CREATE MATERIALIZED VIEW visitors AS SELECT count(DISTINCT id) FROM visits;")
            .commit();
    Random random = new Random(perEpoch);
    Set<Integer> seen = new HashSet<>();
    while (seen.size() < 1300) {
      List<Integer> ids = random.ints(perEpoch, 0, 2000).mapToObj(id -> 7 * id).toList();
      seen.addAll(ids);
      engine.insert("visits", ids.stream().map(String::valueOf).toArray(String[]::new)).commit();

      assertThat(engine.read("visitors")).containsExactly(String.valueOf(seen.size()));
    }
  }
}
