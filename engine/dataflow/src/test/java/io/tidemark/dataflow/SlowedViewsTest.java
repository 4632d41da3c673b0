package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A slowed view gets its rows in small steps, however much a short change sets off. */
class SlowedViewsTest {
  private static final String NOTE = "x".repeat(20_000);

  private final Engine engine =
      new Engine(2, 1).create(Sql.upsertSource("u", "id int, note text, PRIMARY KEY (id)"));

  private static String[] rows(String note) {
    return IntStream.range(0, 100).mapToObj(id -> id + "," + note).toArray(String[]::new);
  }

  private long largestEpochBytes() {
    long largest = 0;
    do {
      long before = engine.parcelBytes();
      engine.step();
      largest = Math.max(largest, engine.parcelBytes() - before);
    } while (engine.isBehind());
    return largest;
  }

  @Test
  void wideUpsertsAreDeletedInSteps() {
    engine.create("CREATE MATERIALIZED VIEW v AS SELECT * FROM u ORDER BY id DESC LIMIT 2000");
    engine.commit().insert("u", rows(NOTE)).catchUp().slow("v").delete("u", rows("a"));
    assertThat(largestEpochBytes()).isLessThan(200_000);
    assertThat(engine.read("v")).isEmpty();
  }

  @Test
  void laterEpochsMakeUpForARowThatIsWiderThanTheShare() {
    engine.create("CREATE MATERIALIZED VIEW v AS SELECT * FROM u ORDER BY id DESC LIMIT 2000");
    engine.commit().insert("u", rows("x".repeat(100_000))).catchUp();
    engine.slow("v").delete("u", rows("a")).step();
    long before = engine.parcelBytes();
    IntStream.range(0, 20).forEach(_ -> engine.step());
    assertThat(engine.parcelBytes() - before).isLessThan(15 * 100_000);
    assertThat(engine.catchUp().read("v")).isEmpty();
  }

  @Test
  void aBurstKeepsToThePaceOfItsWorker() {
    engine
        .create("CREATE TABLE t (k int, n int)")
        .create("CREATE MATERIALIZED VIEW v AS SELECT n, note FROM u JOIN t ON k = id")
        .insert("t", IntStream.range(0, 200).mapToObj(n -> "1," + n).toArray(String[]::new))
        .commit();
    engine.pace(1.0 / 16).insert("u", "1," + NOTE);
    assertThat(largestEpochBytes()).isLessThan(2 << 20);
    assertThat(engine.read("v")).hasSize(200);
  }

  @Test
  void theBurstOfOneKeyGetsTheShareOfIdleShards() {
    int shards = 256;
    long evenShare = Runtime.getRuntime().maxMemory() / 32 / shards;
    int partners = (int) (40 * evenShare / 1000);
    Engine wide =
        new Engine(shards, 1)
            .withRealLoads()
            .create("CREATE TABLE notes (id int, note text)")
            .create("CREATE TABLE t (k int, n int)")
            .create("CREATE MATERIALIZED VIEW v AS SELECT n, note FROM notes JOIN t ON k = id")
            .insert(
                "t", IntStream.range(0, partners).mapToObj(n -> "1," + n).toArray(String[]::new))
            .catchUp();
    wide.slow("v").insert("notes", "1," + "x".repeat(1000)).step();
    assertThat(wide.isBehind()).isTrue();

    IntStream.range(0, 20).forEach(_ -> wide.step());
    assertThat(wide.isBehind()).isFalse();
    assertThat(wide.read("v")).hasSize(partners);
  }

  @Test
  void aLongListOfWideRowsHasShortSummaries() {
    engine.create("CREATE MATERIALIZED VIEW v AS SELECT * FROM u ORDER BY id DESC LIMIT 2000");
    engine.commit().insert("u", rows("x".repeat(200_000))).catchUp();
    BytesVector summaries = new BytesVector();
    TableId ranking = new TableId(engine.relation("v").id(), 3, true);
    engine
        .shard(0)
        .scan(
            ViewGraph.segmentTable(ranking),
            KeyRange.ALL,
            null,
            1000,
            summaries,
            new BytesVector());
    assertThat(summaries.size).isGreaterThan(6);
    assertThat(summaries.used).isLessThan(210_000);
  }

  @Test
  void wideGroupsChangeInSteps() {
    engine
        .create(Sql.source("e", "id int, note text"))
        .create(
            "CREATE MATERIALIZED VIEW g AS SELECT id, max(note) m, count(*) c FROM e GROUP BY id")
        .create(
            "CREATE MATERIALIZED VIEW v AS SELECT c, count(*) FROM (SELECT DISTINCT m || id, c FROM g) d GROUP BY c");
    engine.commit().insert("e", rows(NOTE)).catchUp().slow("v").insert("e", rows("a"));
    assertThat(largestEpochBytes()).isLessThan(400_000);
    assertThat(engine.read("v")).containsExactly("2,100");
  }

  @Test
  void aSourceThatIsBehindRefusesReadsAndThenWaits() {
    engine.insert("u", rows(NOTE)).commit().slow("u").insert("u", rows("a")).step();
    assertThatThrownBy(() -> engine.read("u")).hasMessageContaining("burst");
    engine.at(Instant.ofEpochSecond(2)).step();
    assertThat(engine.holdsSources()).isTrue();
    engine.insert("u", rows("b")).restart().slow().catchUp();
    assertThat(engine.read("u")).containsExactlyInAnyOrder(rows("b"));
  }

  @Test
  void upsertsThatWaitGainTheColumnsThatAreAdded() {
    engine.insert("u", rows(NOTE)).commit().slow("u").insert("u", rows("a")).step();
    var add = ParsedStatement.parseAll("ALTER SOURCE u ADD COLUMN n int").getFirst();
    Statement.Ddl ddl = (Statement.Ddl) add.bind(engine.catalog(), List.of()).statement();
    engine.adopt(CatalogChanges.apply(engine.catalog(), ddl, List.of()));
    engine.insert("u", "100,b,7").catchUp();
    assertThat(engine.read("u")).hasSize(101).contains(rows("a,NULL")).contains("100,b,7");
  }
}
