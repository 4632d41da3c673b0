package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.lane.DataflowPlan;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewsTest {
  private final Engine engine =
      new Engine(8, 1)
          .create(Sql.source("sales", "shop bigint, day bigint, amount numeric, note text"))
          .create("CREATE TABLE t (k bigint, n numeric, f double precision)");

  private void view(String name, String query) {
    engine.create("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query));
  }

  @Test
  void anAggregateWithoutKeysHasOneRowEvenForNoInput() {
    view("v", "SELECT count(*), sum(n) FROM t");
    assertThat(engine.commit().read("v")).containsExactly("0,NULL");
    assertThat(engine.insert("t", "1,2,3").commit().read("v")).containsExactly("1,2");
    assertThat(engine.delete("t", "1,2,3").commit().read("v")).containsExactly("0,NULL");
  }

  @Test
  void equalKeysMeetAndShowAsOneOfTheirRows() {
    view("v", "SELECT n, f, count(*) FROM t GROUP BY n, f");
    engine.insert("t", "1,1.0,0", "2,1.00,-0").commit();
    assertThat(engine.read("v")).singleElement().asString().matches("1\\.00?,-?0,2");
    assertThat(engine.delete("t", "1,1.0,0").commit().read("v")).containsExactly("1.00,-0,1");
    assertThat(engine.lookUp("v", "1", "0")).containsExactly("1.00,-0,1");
  }

  @Test
  void aRetractedTermLeavesNoTraceInASum() {
    view("v", "SELECT sum(n) AS n, sum(f) AS f FROM t");
    engine.insert("t", "1,1.5,0.1", "2,0.001,1e100", "3,1e30,NaN").commit();
    assertThat(engine.read("v")).containsExactly("1000000000000000000000000000001.501,NaN");
    engine.delete("t", "2,0.001,1e100", "3,1e30,NaN").commit();
    assertThat(engine.read("v")).containsExactly("1.5,0.1");
  }

  @Test
  void extremesAndSumsHoldAtTheEndsOfBigint() {
    view("v", "SELECT shop, min(day), max(day), sum(day) FROM sales GROUP BY shop");
    String least = "1," + Long.MIN_VALUE + ",0,";
    String most = "2," + Long.MAX_VALUE + ",0,";
    engine.insert("sales", least, least, most).commit().insert("sales", most).commit();
    assertThat(engine.read("v"))
        .containsExactly(
            "1,%1$d,%1$d,-18446744073709551616".formatted(Long.MIN_VALUE),
            "2,%1$d,%1$d,18446744073709551614".formatted(Long.MAX_VALUE));
  }

  @Test
  void retractingEverythingFreesAllState() {
    view("v", "SELECT n, min(k), count(DISTINCT f), sum(1 / (k % 50)) FROM t GROUP BY n");
    String[] rows =
        IntStream.range(0, 500)
            .mapToObj(i -> "%d,%d,%d".formatted(i, i % 2, i))
            .toArray(String[]::new);
    // The table, two groups, the distinct values but for the ten that fail, and two tries of nine
    // nodes.
    assertThat(engine.insert("t", rows).commit().storedRows()).isEqualTo(500 + 2 + 490 + 2 * 9);
    assertThat(engine.delete("t", rows).commit().storedRows()).isZero();
  }

  @Test
  void anErrorFailsOnlyItsOwnKeyAndOnlyWhileItsRowExists() {
    view("v", "SELECT k, sum(10 / n) FROM t GROUP BY k");
    view("downstream", "SELECT count(*) FROM v WHERE sum > 0");
    view("halves", "SELECT k % 2 AS half, count(sum) FROM v GROUP BY 1");
    engine.insert("t", "1,5,0", "2,0,0", "2,5,0").commit();
    assertThat(engine.lookUp("v", "1")).containsExactly("1,2.0000000000000000");
    assertThatThrownBy(() -> engine.lookUp("v", "2"))
        .hasMessage("division by zero in materialized view \"v\", row (2)");
    assertThatThrownBy(() -> engine.read("downstream")).hasMessage("division by zero");
    assertThat(engine.lookUp("halves", "1")).containsExactly("1,1");
    assertThatThrownBy(() -> engine.lookUp("halves", "0")).hasMessageContaining("division by zero");

    assertThat(engine.delete("t", "2,0,0").commit().read("downstream")).containsExactly("2");
    assertThat(engine.read("halves")).containsExactly("0,1", "1,1");
  }

  @Test
  void aFailingJoinConditionFailsTheViewWhileThePairExists() {
    view("v", "SELECT k FROM t JOIN sales ON k = shop AND amount / n > 1");
    engine.insert("sales", "1,1,5,").insert("t", "1,0,0", "1,2,0").commit();
    assertThatThrownBy(() -> engine.read("v")).hasMessage("division by zero");
    assertThat(engine.delete("t", "1,0,0").commit().read("v")).containsExactly("1");
  }

  @Test
  void groupsWithTheSameFirstKeyAreFoundByPrefix() {
    view("v", "SELECT sum(amount), day, shop FROM sales GROUP BY shop, day HAVING count(*) < 3");
    engine.insert("sales", "7,1,5,", "7,2,6,", "7,2,1,", "8,1,9,", "7,3,1,", "7,3,1,", "7,3,1,");
    assertThat(engine.commit().lookUp("v", "7")).containsExactly("5,1,7", "7,2,7");
    assertThat(engine.lookUp("v", "7", "3")).isEmpty();
  }

  @Test
  void aViewThatKeepsItsInputsKeyNeedsNoFurtherStage() {
    view(
        "daily",
        "SELECT shop, date '2027-01-01' + day::int AS day, sum(amount) AS amount FROM sales GROUP BY 1, 2");
    view("best", "SELECT shop, max(amount) AS amount FROM daily GROUP BY shop");
    view("good", "SELECT amount, shop FROM best WHERE amount > 5");
    engine.insert("sales", "7,1,5,", "7,2,6,", "8,1,2,").commit();
    assertThat(engine.lastStage()).isEqualTo(1);
    assertThat(engine.lookUp("good", "7")).containsExactly("6,7");
  }

  @Test
  void aJoinOfAggregatesStoresOneRowForEachKeyAndMatchesNoNulls() {
    view(
        "v",
        """
        SELECT a.shop, a.rows, b.total
        FROM (SELECT shop, count(*) AS rows FROM sales GROUP BY shop) a
        LEFT JOIN (SELECT day, sum(amount) AS total FROM sales GROUP BY day) b ON a.shop = b.day\
        """);
    engine.insert("sales", "1,1,5,", "2,1,6,", "NULL,NULL,7,").commit();
    assertThat(engine.read("v")).containsExactly("1,1,11", "2,1,NULL", "NULL,1,NULL");
    assertThat(engine.storedRows()).isEqualTo(3);
  }

  @Test
  void aHotKeyIsCombinedBeforeTheExchange() {
    view("v", "SELECT shop, count(*) FROM sales GROUP BY shop");
    engine.insert("sales", Collections.nCopies(10_000, "1,1,1,").toArray(String[]::new)).commit();
    assertThat(engine.read("v")).containsExactly("1,10000");
    assertThat(engine.parcelBytes()).isLessThan(20);
  }

  @Test
  void keysThatNeverRepeatAreStillRightOnceCombiningIsBypassed() {
    view("v", "SELECT shop, count(DISTINCT day) AS days FROM sales GROUP BY shop");
    view("total", "SELECT count(*), sum(days) FROM v");
    for (int batch = 0; batch < 12; batch++) {
      int day = batch % 2;
      engine.insert(
          "sales",
          IntStream.range(0, 5000).mapToObj(i -> i + "," + day + ",1,").toArray(String[]::new));
    }
    engine.insert("sales", "1,2,1,", "1,2,1,");
    assertThat(engine.commit().read("total")).containsExactly("5000,10001");
  }

  @Test
  void aBurstIntoOneShardIsTakenInPassesThatKeepEachKeyTogether() {
    Engine one =
        new Engine(1, 1)
            .create(Sql.source("e", "k bigint, v bigint"))
            .create(
                "CREATE MATERIALIZED VIEW pairs AS SELECT a.k, b.v FROM e a JOIN e b ON a.k = b.k")
            .create(
                "CREATE MATERIALIZED VIEW least AS SELECT DISTINCT ON (k) k, v FROM pairs ORDER BY k, v")
            .create("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(v) FROM least")
            .commit();
    one.insert(
        "e",
        IntStream.range(0, 80_000).mapToObj(i -> i / 2 + "," + (1 + i % 2)).toArray(String[]::new));
    assertThat(one.commit().read("total")).containsExactly("40000,40000");
  }

  @Test
  void hoppingWindowsStoreOnlyTheirGroupsAndALateEventCorrectsThem() {
    engine.create(Sql.source("clicks", "ts timestamptz"));
    view(
        "v",
        """
        SELECT date_bin('1 minute', ts, '2000-01-01') - hop * INTERVAL '1 minute' AS start, count(*)
        FROM clicks CROSS JOIN generate_series(0, 1) AS hop GROUP BY 1\
        """);
    engine.insert("clicks", "2027-01-01 10:05:30").commit().insert("clicks", "2027-01-01 10:04:00");
    assertThat(engine.commit().read("v"))
        .containsExactly(
            "2027-01-01 10:03:00+00,1", "2027-01-01 10:04:00+00,2", "2027-01-01 10:05:00+00,1");
    assertThat(engine.storedRows()).isEqualTo(3);
  }

  @Test
  void groupsThatShareTheirFirstColumnLieInABandUnlessTheyDifferOnlyInTime() {
    assertThat(spreadOfFirstColumn("", "shop, note")).isEqualTo(8);
    assertThat(spreadOfFirstColumn("", "note, shop, day")).isEqualTo(8);
    assertThat(spreadOfFirstColumn("", "shop % 3, note")).isEqualTo(8);
    assertThat(
            spreadOfFirstColumn(
                "", "note, date_trunc('hour', timestamp '2027-01-01' + shop * interval '1 s')"))
        .isEqualTo(1);
    assertThat(spreadOfFirstColumn("WITH (shard_by = 'all_columns')", "shop, day")).isEqualTo(256);
    assertThat(spreadOfFirstColumn("WITH (shard_by = 'first_column')", "note, shop")).isEqualTo(1);
  }

  @Test
  void groupsOfTheFirstLayoutShareAShardOnlyByAColumnThatShouldHaveManyValues() {
    assertThat(shardKeyLength("", "shop, note")).isEqualTo(1);
    assertThat(shardKeyLength("", "note, shop, day")).isEqualTo(2);
    assertThat(shardKeyLength("", "shop % 3, note")).isEqualTo(2);
    assertThat(shardKeyLength("WITH (shard_by = 'all_columns')", "shop, day")).isEqualTo(2);
    assertThat(shardKeyLength("WITH (shard_by = 'first_column')", "note, day")).isEqualTo(1);
  }

  private int spreadOfFirstColumn(String options, String keys) {
    return layoutOf(options, keys, Relation.View.LAYOUT_VERSION).spreadOf(1, 256);
  }

  private int shardKeyLength(String options, String keys) {
    return layoutOf(options, keys, 0).shardKeyLength();
  }

  private StoredLayout layoutOf(String options, String keys, int version) {
    engine.create(
        "CREATE MATERIALIZED VIEW v %s AS SELECT %s, count(*) FROM sales GROUP BY %2$s"
            .formatted(options, keys));
    Relation.View view = (Relation.View) engine.relation("v");
    engine.adopt(engine.catalog().updating(view.inheriting(view.plan(), version, null)));
    StoredLayout layout = StoredLayouts.of(engine.catalog(), view.id());
    engine.drop("v");
    return layout;
  }

  @Test
  void notExistsForgetsTheRowsThatAnAppendedMatchHasSettled() {
    view(
        "w",
        "SELECT sum(amount) FROM sales a WHERE NOT EXISTS (SELECT 1 FROM sales b WHERE b.day = a.shop)");
    int before = engine.commit().storedRows();
    engine.insert(
        "sales",
        IntStream.range(0, 300).mapToObj(i -> i % 2 + ",NULL," + i + ",").toArray(String[]::new));
    assertThat(engine.commit().read("w")).containsExactly("44850");
    engine.insert("sales", "NULL,1,1,").commit().insert("sales", "NULL,0,1,", "1,NULL,5,");
    assertThat(engine.commit().read("w")).containsExactly("2");
    assertThat(engine.storedRows()).isEqualTo(before + 2);
  }

  @Test
  void aPartitionThatLosesItsLeadersFindsTheNextOnes() {
    engine.create("CREATE TABLE queue (id bigint PRIMARY KEY, lane bigint)");
    view("v", "SELECT DISTINCT ON (lane) lane, id FROM queue ORDER BY lane, id");
    IntFunction<String[]> hundred =
        from -> IntStream.range(from, from + 100).mapToObj(i -> i + ",1").toArray(String[]::new);
    IntStream.range(0, 30).forEach(i -> engine.insert("queue", hundred.apply(100 * i)));
    for (int head = 0; head < 3000; head += 100) {
      assertThat(engine.commit().read("v")).containsExactly("1," + head);
      engine.delete("queue", hundred.apply(head));
    }
    assertThat(engine.commit().storedRows()).isZero();
  }

  @Test
  void rejectedEventsAreKeptFromTheStart() {
    engine.insert("tidemark.rejections", "sales,0,12,not JSON,oops").commit();
    assertThat(engine.read("tidemark.rejected_events")).containsExactly("sales,0,12,not JSON,oops");
  }

  @Test
  void theOldestRejectedEventsGoOnceAShardHasItsShare() {
    // Each of so many shards keeps 64 batches, and equal rows all go to one.
    Engine wide =
        new Engine(1024, 1)
            .create("CREATE SOURCE noisy (n int) WITH (connector = 'test')")
            .create(
                "CREATE MATERIALIZED VIEW trouble AS SELECT count(*) FROM tidemark.rejected_events")
            .commit();
    for (int epoch = 0; epoch < 70; epoch++) {
      wide.insert("tidemark.rejections", "noisy,0,1,bad,again").step();
    }
    assertThat(wide.read("tidemark.rejected_events")).hasSize(64);
    assertThat(wide.read("trouble")).containsExactly("64");
  }

  @Test
  void manyRejectedEventsOfADroppedSourceGoOverSeveralEpochsAndSpareItsSuccessors() {
    String create = "CREATE SOURCE noisy (n int) WITH (connector = 'test')";
    Engine wide = new Engine(1, 1).create(create).create(create.replace("noisy", "quiet"));
    wide.insert("tidemark.rejections", "quiet,0,1,bad,kept").commit();
    String[] events =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "noisy,0," + i + ",bad,old")
            .toArray(String[]::new);
    for (int epoch = 0; epoch < 6; epoch++) {
      wide.insert("tidemark.rejections", events).commit();
    }
    wide.drop("noisy").step();
    assertThatThrownBy(() -> wide.read("tidemark.rejected_events"))
        .hasMessageContaining("worked off");

    wide.create(create).insert("tidemark.rejections", "noisy,0,1,bad,new").step();
    wide.step();
    assertThat(wide.read("tidemark.rejected_events"))
        .containsExactlyInAnyOrder("quiet,0,1,bad,kept", "noisy,0,1,bad,new");
  }

  @Test
  void viewsOverRejectedEventsLoseThoseOfADroppedSource() {
    String create = "CREATE SOURCE noisy (n int) WITH (connector = 'test')";
    Map<String, String> queries =
        Map.of(
            "copied", "SELECT source, payload FROM tidemark.rejected_events",
            "worst", "SELECT min(source), max(payload) FROM tidemark.rejected_events",
            "latest",
                "SELECT source, payload FROM tidemark.rejected_events"
                    + " ORDER BY event_offset DESC LIMIT 1");
    for (int seed = 0; seed < 20; seed++) {
      Engine own = new Engine(4, seed).create(create).create(create.replace("noisy", "quiet"));
      own.insert("tidemark.rejections", "quiet,0,1,bad,kept", "noisy,0,2,bad,secret");
      for (int offset = 3; offset < 50; offset++) {
        own.insert("tidemark.rejections", "noisy,0," + offset + ",bad,secret").step();
      }
      queries.forEach((name, sql) -> own.create("CREATE MATERIALIZED VIEW " + name + " AS " + sql));
      own.create("CREATE MATERIALIZED VIEW second AS SELECT DISTINCT source, payload FROM copied");
      // The drop finds the views at all points of their builds.
      IntStream.range(0, seed).forEach(_ -> own.step());
      own.drop("noisy").commit();
      for (String name : List.of("copied", "worst", "latest", "second")) {
        assertThat(own.read(name)).as(name).containsExactly("quiet,kept");
      }
    }
  }

  @Test
  void aViewOfTheFirstReleaseAsksToBeReplacedOnceItsRejectedEventsAreDeleted() {
    engine.create("CREATE SOURCE noisy (n int) WITH (connector = 'test')");
    Catalog catalog =
        Sql.create(
            engine.catalog(),
            "CREATE MATERIALIZED VIEW old AS SELECT payload FROM tidemark.rejected_events");
    Relation.View view = (Relation.View) catalog.find("old").orElseThrow();
    engine.adopt(catalog.updating(view.inheriting(view.plan(), 0, null)));
    engine.insert("tidemark.rejections", "noisy,0,1,bad,secret").commit();
    assertThat(engine.read("old")).containsExactly("secret");
    engine.drop("noisy").commit();
    assertThatThrownBy(() -> engine.read("old")).hasMessageContaining("CREATE OR REPLACE");
  }

  @Test
  void onlyTheColumnsThatViewsUseAreRead() {
    view("v", "SELECT shop, count(*) FROM sales WHERE note <> '' GROUP BY shop");
    BitSet read =
        DataflowPlan.of(engine.catalog(), 8).wanted(engine.relation("sales").id()).columns();
    assertThat(read.stream()).containsExactly(0, 3);
  }

  @Test
  void aTableWithAPrimaryKeyKeepsTheExactFormOfItsKey() {
    engine.create("CREATE TABLE prices (name text, price numeric PRIMARY KEY)");
    engine.insert("prices", "lamp,1.50").commit();
    engine.delete("prices", "lamp,1.50").insert("prices", "desk,1.500").commit();
    assertThat(engine.lookUp("prices", "1.5")).containsExactly("desk,1.500");
  }

  @Test
  void aReadOfSomeColumnsPassesOverTheSetsOfTheOthers() {
    view(
        "v",
        "SELECT n, count(DISTINCT k) AS a, sum(DISTINCT k) AS b, min(k), sum(f) AS c FROM t GROUP BY n");
    engine.insert("t", IntStream.range(0, 300).mapToObj(i -> i + ",1,1").toArray(String[]::new));
    engine.insert("t", "1,2,0.5", "2,2,2").commit();
    assertThat(engine.readColumn("v", 4)).containsExactly("2.5", "300");
  }

  @Test
  void longRowsSurviveTheExchange() {
    view("v", "SELECT note, count(*), max(note || '!') FROM sales GROUP BY note");
    String note = "x".repeat(100_000);
    engine.insert("sales", "1,1,1," + note, "2,1,1," + note).commit();
    assertThat(engine.read("v")).containsExactly(note + ",2," + note + "!");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN", "FULL JOIN"})
  void aBurstOfPairsIsSpreadOverEpochsInWhichOnlyItsViewRefusesReads(String kind) {
    engine.limitFanOut(20_000);
    view("pairs", "SELECT day, n FROM sales %s t ON shop = k".formatted(kind));
    view("total", "SELECT count(*), sum(day * n) FROM pairs");
    view("other", "SELECT count(*) FROM t");
    engine
        .insert(
            "sales",
            IntStream.range(0, 2000).mapToObj(i -> "1," + i + ",0,").toArray(String[]::new))
        .commit();
    engine.insert("t", "1,1,0", "1,2,0", "1,3,0").step();
    assertThatThrownBy(() -> engine.read("total")).hasMessageContaining("a burst of");
    assertThat(engine.read("other")).containsExactly("3");
    engine.delete("t", "1,2,0").insert("sales", "1,1000,0,");
    assertThat(engine.commit().read("total")).containsExactly("4002,8000000");
  }

  @Test
  void aJoinThatWouldNeverCatchUpStops() {
    view("v", "SELECT count(*) FROM sales a, sales b WHERE a.day <> b.day");
    engine
        .commit()
        .insert(
            "sales",
            IntStream.range(0, 17_000).mapToObj(i -> "1," + i + ",0,").toArray(String[]::new));
    assertThatThrownBy(() -> engine.commit().read("v")).hasMessageContaining("250 million pairs");
  }

  @Test
  void distinctIntegersAreCountedInSparseAndInFullBlocks() {
    view("v", "SELECT count(DISTINCT day) FROM sales");
    Random random = new Random(1);
    Set<Long> seen = new HashSet<>();
    for (int epoch = 0; epoch < 12; epoch++) {
      long[] days = LongStream.concat(random.longs(400, -5000, 3000), random.longs(20)).toArray();
      Arrays.stream(days).forEach(seen::add);
      engine.insert(
          "sales", Arrays.stream(days).mapToObj(day -> "1," + day + ",0,").toArray(String[]::new));
      assertThat(engine.commit().read("v")).containsExactly(Integer.toString(seen.size()));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, 1 << 30})
  void eventsAreLoggedInChunksAndAllMeetALatePartner(long fanOutBytes) {
    engine
        .limitFanOut(fanOutBytes)
        .create(Sql.source("clicks", "k bigint, ts timestamp, v bigint"));
    view("v", "SELECT count(ts), sum(v * n) FROM clicks JOIN t USING (k)");
    int rows = 0;
    for (int size : new int[] {1, 10, 100, 1, 3000, 1, 888}) {
      engine
          .insert(
              "clicks",
              IntStream.range(rows, rows + size)
                  .mapToObj(i -> i % 2 + ",2027-01-01," + i)
                  .toArray(String[]::new))
          .commit();
      rows += size;
    }
    assertThat(engine.storedRows()).isLessThan(40);
    assertThat(engine.insert("t", "0,1,0", "1,1,0").commit().read("v"))
        .containsExactly("4001,8002000");
    assertThat(engine.delete("t", "0,1,0").commit().read("v")).containsExactly("2000,4000000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(n) AS n, sum(day) FROM sales LEFT JOIN t ON shop = k AND day % 3 < n",
        "SELECT count(*), sum(n) AS n, sum(day) FROM t FULL JOIN sales ON shop = k",
        "SELECT count(*), sum(day) FROM sales WHERE EXISTS (SELECT FROM t WHERE shop = k)",
        "SELECT count(*), sum(day) FROM sales WHERE shop IN (SELECT amount FROM sales WHERE shop = 2)"
      })
  void aLogOfFewDistinctRowsStaysShortAndKeepsItsMatches(String query) {
    engine.limitFanOut(20_000);
    view("v", query);
    for (int epoch = 0; epoch < 12; epoch++) {
      engine.insert(
          "sales", IntStream.range(0, 900).mapToObj(i -> "1," + i + ",0,").toArray(String[]::new));
      switch (epoch) {
        case 3, 8 -> engine.insert("t", "1," + epoch / 3 + ",0");
        case 6 -> engine.delete("t", "1,1,0");
        case 10 -> engine.insert("sales", "2,0,1,");
        default -> {}
      }
      if (epoch % 3 == 2) {
        assertThat(engine.commit().read("v"))
            .isEqualTo(
                Rows.print(
                    new NaiveRel(engine).rows(((Relation.View) engine.relation("v")).plan())));
      }
      engine.commit();
    }
    assertThat(engine.storedRows()).isLessThan(12);
  }

  @Test
  void aJoinOfStreamsIsStoredInChunksThatItsKeyFinds() {
    view("v", "SELECT a.shop, b.note FROM sales a JOIN sales b ON a.shop = b.day");
    engine.insert("sales", "7,0,0,", "8,0,0,", "0,8,0,other").commit();
    engine.insert(
        "sales", IntStream.range(0, 500).mapToObj(i -> "1,7,0,note" + i).toArray(String[]::new));
    assertThat(engine.commit().lookUp("v", "7")).hasSize(500).contains("7,note499");
    assertThat(engine.lookUp("v", "8")).containsExactly("8,other");
    assertThat(engine.storedRows()).isLessThan(40);
  }
}
