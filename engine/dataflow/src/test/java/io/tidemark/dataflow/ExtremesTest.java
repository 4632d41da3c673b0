package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Minima and maxima of sets that grow large and shrink again. */
class ExtremesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theyFollowQueuesAndRandomChangesAndLeaveNoState(int layoutVersion) {
    Random random = new Random(1);
    Engine engine =
        new Engine(2, 1)
            .create("CREATE TABLE t (k bigint, v bigint, note text)")
            .create(
                "CREATE MATERIALIZED VIEW v AS SELECT k, min(v), max(v), min(note) AS first FROM t GROUP BY k");
    Relation.View made = (Relation.View) engine.relation("v");
    engine.adopt(engine.catalog().updating(made.inheriting(made.plan(), layoutVersion, null)));
    Relation table = engine.relation("t");
    for (int epoch = 60; epoch >= 0; epoch--) {
      List<List<String>> rows = new ArrayList<>(engine.contents(table.id()));
      if (epoch % 3 == 0) {
        Collections.shuffle(rows, random);
      } else {
        rows.sort(Comparator.comparing(row -> Long.valueOf(row.get(1))));
      }
      int gone =
          epoch == 0 ? rows.size() : Math.min(rows.size(), random.nextInt(epoch < 20 ? 400 : 20));
      engine.change(table, rows.subList(0, gone), -1);
      List<List<String>> added =
          Stream.generate(() ->
                  List.of(
                      "" + random.nextInt(1 + random.nextInt(5)),
                      "" + random.nextInt(5000),
                      "a".repeat(random.nextInt(50) == 0 ? 400 : 9) + random.nextInt(900)))
              .limit(epoch == 0 ? 0 : epoch % 7 == 0 ? 600 : 10)
              .toList();
      engine.change(table, added, 1).commit();
      assertThat(engine.read("v")).isEqualTo(Rows.print(new NaiveRel(engine).rows(made.plan())));
    }
    assertThat(engine.storedRows()).isZero();
  }

  @Test
  void manyWideValuesOfOneGroupAreStoredAFewAtATime() {
    Engine engine =
        new Engine(1, 1)
            .create("CREATE TABLE t (note text)")
            .create("CREATE MATERIALIZED VIEW v AS SELECT max(note) FROM t")
            .commit();
    String[] notes =
        IntStream.range(100, 200).mapToObj(n -> n + "x".repeat(300_000)).toArray(String[]::new);
    engine.insert("t", notes).commit();
    assertThat(engine.read("v")).containsExactly(notes[99]);
    engine.delete("t", Arrays.copyOfRange(notes, 50, 100));
    assertThat(engine.commit().read("v")).containsExactly(notes[49]);
    assertThat(engine.shard(0).largestGetBytes()).isLessThan(9 * 300_000);
  }
}
