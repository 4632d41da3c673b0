package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.plan.catalog.Relation;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Among many views of a source, those that take one slice of it lie in one band each. */
class SlicesTest {
  private static final int SHARDS = 32;
  private static final int BAND = 16;
  private static final String SLICE = "SELECT k, count(*) AS n FROM e WHERE s = 'x' GROUP BY k";

  /** It counts as another slice, but has the same rows. */
  private static final String OTHER = SLICE.replace("s =", "lower(s) =");

  private final Engine engine =
      new Engine(SHARDS, 1).create(Sql.source("e", "k int, j int, s text"));

  @Test
  void onlyASliceBesideEnoughOtherViewsIsNarrow() {
    view("first", OTHER);
    view("second", OTHER);
    view("third", SLICE);
    view("whole", "SELECT k, count(*) FROM e WHERE s <> 'x' AND k = j GROUP BY k");
    view("chosen WITH (shard_by = 'all_columns')", SLICE);

    assertThat(Stream.of("first", "second", "third", "whole", "chosen").map(this::spreadOf))
        .containsExactly(SHARDS, SHARDS, BAND, SHARDS, SHARDS);
  }

  @Test
  void aNarrowViewIsReadAndJoinedLikeAnyOther() {
    view("first", OTHER);
    view("second", OTHER);
    view("v", SLICE);
    view("pairs", "SELECT k, j, count(*) FROM e WHERE s = 'x' GROUP BY k, j");
    insert();
    view("joined", "SELECT k, v.n FROM v JOIN first USING (k, n)");
    insert();

    assertThat(engine.read("v")).hasSize(50).isEqualTo(engine.read("first"));
    assertThat(engine.read("joined")).isEqualTo(engine.read("first"));
    assertThat(engine.lookUp("v", "7")).isNotEmpty().isEqualTo(engine.lookUp("first", "7"));
    assertThat(engine.lookUp("pairs", "7", "57")).hasSize(1);
  }

  @Test
  void aReplacementKeepsTheLayoutAndTheState() {
    List<String> names = List.of("first", "second", "third");
    names.forEach(name -> view(name, queryOf(name)));
    assertThat(spreadOf("third")).isEqualTo(BAND);
    insert();

    for (String name : names) {
      int spread = spreadOf(name);
      engine
          .replace(
              "CREATE OR REPLACE MATERIALIZED VIEW %s AS %s"
                  .formatted(name, queryOf(name).replace("count(*)", "10 * count(*)")))
          .publish();
      assertThat(((Relation.View) engine.relation(name)).backfills()).isEmpty();
      assertThat(spreadOf(name)).isEqualTo(spread);
      assertThat(engine.readColumn(name, 1)).hasSize(50).containsOnly("20");

      engine
          .replace(
              "CREATE OR REPLACE MATERIALIZED VIEW %s AS %s"
                  .formatted(name, queryOf(name).replace("'x'", "'y'")))
          .publish();
      assertThat(spreadOf(name)).isEqualTo(spread);
    }
  }

  @Test
  void aReplacementWithShardBySpreadsANarrowView() {
    Stream.of("first", "second", "v").forEach(name -> view(name, queryOf(name)));
    assertThat(spreadOf("v")).isEqualTo(BAND);

    engine
        .replace(
            "CREATE OR REPLACE MATERIALIZED VIEW v WITH (shard_by = 'all_columns') AS " + SLICE)
        .publish();
    insert();

    assertThat(spreadOf("v")).isEqualTo(SHARDS);
    assertThat(engine.read("v")).hasSize(50).isEqualTo(engine.read("first"));
  }

  @Test
  void aValueThatNoOtherViewDiffersInMakesNoSlice() {
    Stream.of("a", "b").forEach(name -> view(name, "SELECT k, count(*) FROM e GROUP BY k"));
    Stream.of("c", "d", "v").forEach(name -> view(name, SLICE));
    assertThat(spreadOf("v")).isEqualTo(SHARDS);
  }

  @Test
  void aReplacementFindsTheGroupsOfASliceThatItsTransactionCreates() {
    view("counts", "SELECT k, count(*) AS n FROM e GROUP BY k");
    view("joined", "SELECT k, n FROM counts");
    engine
        .transaction(
            """
            CREATE MATERIALIZED VIEW first AS %s;
            CREATE MATERIALIZED VIEW second AS %s;
            CREATE MATERIALIZED VIEW v AS %s;
            CREATE OR REPLACE MATERIALIZED VIEW joined AS SELECT k, v.n FROM v JOIN counts USING (k);
            """
                .formatted(OTHER, OTHER, SLICE))
        .publish();
    insert();

    assertThat(engine.read("joined")).hasSize(50).isEqualTo(engine.read("counts"));
  }

  private static String queryOf(String name) {
    return List.of("first", "second").contains(name) ? OTHER : SLICE;
  }

  private void view(String name, String query) {
    engine.create("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query)).publish();
  }

  private void insert() {
    engine
        .insert(
            "e",
            IntStream.range(0, 100).mapToObj(i -> i % 50 + "," + i + ",x").toArray(String[]::new))
        .commit();
  }

  private int spreadOf(String view) {
    return StoredLayouts.of(engine.catalog(), engine.relation(view).id()).spreadOf(0, SHARDS);
  }
}
