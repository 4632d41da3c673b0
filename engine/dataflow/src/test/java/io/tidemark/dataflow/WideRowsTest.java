package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator does between two chances to pause is bounded in bytes, not only in rows. */
class WideRowsTest {
  private static final String COLUMNS = "id int, k int, note text";

  private final Engine engine =
      new Engine(2, 1)
          .limitFanOut(40_000)
          .create(Sql.source("e", COLUMNS))
          .create("CREATE TABLE t (%s, PRIMARY KEY (id))".formatted(COLUMNS))
          .create("CREATE TABLE u (%s, PRIMARY KEY (id))".formatted(COLUMNS));

  private static String[] rows(int from, int to, IntFunction<String> rest) {
    return IntStream.range(from, to)
        .mapToObj(id -> id + "," + rest.apply(id))
        .toArray(String[]::new);
  }

  /** Has the rows of a query cross to another shard, where they can be weighed. */
  private void view(String query) {
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM (SELECT DISTINCT * FROM (%s) x) y"
            .formatted(query));
    engine.commit();
  }

  /** Works a burst off, and returns the most bytes that one epoch has sent. */
  private long largestEpochBytes() {
    long largest = 0;
    do {
      long before = engine.parcelBytes();
      engine.step();
      largest = Math.max(largest, engine.parcelBytes() - before);
    } while (!engine.isBuilt(engine.relation("v").id()));
    return largest;
  }

  @ParameterizedTest
  @CsvSource({"t,300,2000,64,1", "t,1,200000,64,1", "e,2,100000,64,1", "t,300,1,1,100000"})
  void aJoinPausesAfterFewWidePairs(
      String input, int stored, int storedWidth, int changes, int changeWidth) {
    view("SELECT u.id a, s.id b, u.note || s.note n FROM u JOIN %s s USING (k)".formatted(input));
    engine.insert(input, rows(0, stored, _ -> "1," + "x".repeat(storedWidth))).commit();
    engine.insert("u", rows(0, changes, _ -> "1," + "y".repeat(changeWidth)));
    assertThat(largestEpochBytes()).isLessThan(3 << 20);
    assertThat(engine.read("v")).containsExactly(Integer.toString(stored * changes));
  }

  @ParameterizedTest
  @ValueSource(strings = {"row_number", "rank"})
  void aRankingGetsTheWideChangesOfOnePartitionBitByBit(String ranking) {
    engine.create(
        "CREATE MATERIALIZED VIEW v AS SELECT id, note FROM (SELECT *, %s() OVER (PARTITION BY k ORDER BY id) r FROM t) x WHERE r <= 2"
            .formatted(ranking));
    String[] before = rows(0, 100, _ -> "1," + "x".repeat(100_000));
    String[] after = rows(50, 150, _ -> "1," + "y".repeat(100_000));
    engine.commit().insert("t", before).commit().delete("t", before).insert("t", after).commit();
    assertThat(engine.read("v"))
        .containsExactly("50," + "y".repeat(100_000), "51," + "y".repeat(100_000));
    assertThat(engine.delete("t", after).commit().storedRows()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"e", "t"})
  void theCopiesOfOneWideRowAreNumberedInSteps(String input) {
    view(
        "SELECT s.note, row_number() OVER (ORDER BY s.note) r FROM %s s JOIN e USING (k) WHERE e.id > 0 AND s.id = 0 ORDER BY s.note LIMIT 2000"
            .formatted(input));
    engine.insert("e", rows(1, 501, _ -> "1,a")).commit();
    engine.insert(input, "0,1," + "x".repeat(30_000));
    assertThat(largestEpochBytes()).isLessThan(3 << 20);
    assertThat(engine.read("v")).containsExactly("500");
    engine.insert("e", "501,1,a").step();
    assertThat(engine.read("v")).containsExactly("501");
  }

  @Test
  void aWideHopPausesAfterFewWideRows() {
    view("SELECT id, hop, note FROM t CROSS JOIN generate_series(1, 2000) hop");
    engine.insert("t", rows(0, 16, _ -> "1," + "x".repeat(400)));
    assertThat(largestEpochBytes()).isLessThan(4 << 20);
    assertThat(engine.read("v")).containsExactly("32000");
  }

  @Test
  void aWideHopPausesWithinOneWideRow() {
    view("SELECT id, hop, note FROM t CROSS JOIN generate_series(1, 1000) hop");
    engine.insert("t", "1,1," + "x".repeat(20_000));
    assertThat(largestEpochBytes()).isLessThan(5 << 20);
    assertThat(engine.read("v")).containsExactly("1000");
  }

  @Test
  void aJoinPausesAfterOneWideRowAmongShortOnes() {
    view("SELECT u.id a, t.id b, t.note FROM u JOIN t USING (k)");
    engine.insert("t", rows(0, 300, id -> "1," + "x".repeat(id == 7 ? 200_000 : 1))).commit();
    engine.insert("u", rows(0, 64, _ -> "1,y"));
    assertThat(largestEpochBytes()).isLessThan(3 << 20);
    assertThat(engine.read("v")).containsExactly("19200");
  }

  @Test
  void wideRowsExpireInSteps() {
    view("SELECT id, note FROM t WHERE to_timestamp(k) > now()");
    engine.insert("t", rows(0, 600, _ -> "5," + "x".repeat(30_000))).commit();
    engine.at(Instant.ofEpochSecond(10));
    assertThat(largestEpochBytes()).isLessThan(5 << 20);
    assertThat(engine.read("v")).containsExactly("0");
  }

  @Test
  void aBoundPassesWideRowsInSteps() {
    view("SELECT id, note FROM t WHERE k > (SELECT max(k) FROM u)");
    engine.insert("t", rows(0, 600, _ -> "5," + "x".repeat(30_000))).commit();
    engine.insert("u", "1,1,a");
    assertThat(largestEpochBytes()).isLessThan(5 << 20);
    assertThat(engine.read("v")).containsExactly("600");
  }

  @ParameterizedTest
  @CsvSource({"e", "t"})
  void aRankingOfFewButWideRowsIsEvictedInSteps(String input) {
    view(
        "SELECT id, note FROM (SELECT *, rank() OVER (ORDER BY k) r FROM %s) x WHERE r = 1"
            .formatted(input));
    for (int from = 0; from < 600; from += 100) {
      engine.insert(input, rows(from, from + 100, _ -> "5," + "x".repeat(30_000))).commit();
    }
    engine.insert(input, "1000,1,a");
    assertThat(largestEpochBytes()).isLessThan(6 << 20);
    assertThat(engine.read("v")).containsExactly("1");
  }
}
