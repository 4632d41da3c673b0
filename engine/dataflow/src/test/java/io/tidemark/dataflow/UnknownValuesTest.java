package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.source.LogHoles;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What an upsert source does not know of a row fails the reads that need it, and no others. */
class UnknownValuesTest {
  private static final List<String> VIEWS =
      List.of("items", "copy", "total", "total_of_copy", "best", "worded", "paired");

  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.upsertSourceByTime("items", "id int PRIMARY KEY, stock int, body text"))
          .create(
              """
              CREATE INDEX by_stock ON items (stock);
              CREATE MATERIALIZED VIEW copy AS SELECT * FROM items;
              CREATE MATERIALIZED VIEW total AS SELECT sum(stock) FROM items;
              CREATE MATERIALIZED VIEW total_of_copy AS SELECT sum(stock) FROM copy;
              CREATE MATERIALIZED VIEW best AS SELECT id, stock FROM items ORDER BY stock DESC LIMIT 1;
              CREATE MATERIALIZED VIEW worded AS SELECT id, stock FROM items WHERE body <> '';
              CREATE MATERIALIZED VIEW paired AS
                SELECT a.id, b.stock FROM items a JOIN copy b ON a.id = b.id;
              CREATE MATERIALIZED VIEW sound WITH (on_error = 'skip') AS SELECT * FROM items
              """);

  /** An event is its row, and then the columns that {@code Upserts} names. */
  private Engine send(String... events) {
    return engine
        .send(engine.relation("items"), Arrays.stream(events).map(Rows::parse).toList())
        .commit();
  }

  @Test
  void anUpdateGivesItsColumnsAlthoughAValueThatItLeavesOutIsNotKnown() {
    send("1,5,old,0,10,0,f", "2,3,other,0,10,1,f");
    send("1,4,NULL,0,30,7,f,\\x04,f,20");
    assertThat(engine.read("total")).containsExactly("7");
    send("1,0,NULL,0,40,8,f,\\x04,f,0");
    for (String name : List.of("items", "copy", "by_stock")) {
      assertThat(engine.readColumn(name, 1)).containsExactly("0", "3");
      assertThatThrownBy(() -> engine.readColumn(name, 2))
          .hasMessageContainingAll("\"body\"", "row (1)", "offset 8");
    }
    assertThat(engine.read("total_of_copy")).containsExactly("3");
    assertThat(engine.read("best")).containsExactly("2,3");
    assertThat(engine.read("paired")).containsExactly("1,0", "2,3");
    assertThat(engine.read("sound")).containsExactly("2,3,other");
    assertThatThrownBy(() -> engine.readColumn("worded", 1)).hasMessageContaining("\"body\"");

    send("2,NULL,NULL,0,50,9,t");
    assertThat(engine.read("best")).containsExactly("1,0");
    send("1,2,new,0,50,10,f");
    assertThat(engine.read("copy")).containsExactly("1,2,new");
    assertThat(engine.read("worded")).containsExactly("1,2");
    assertThat(engine.failedRows()).as("the two rejections").isEqualTo(2);
  }

  @Test
  void aRejectedRecordFailsItsKeysRowUntilTheNextRecord() {
    send("1,5,old,0,10,0,f", "2,3,other,0,10,1,f");
    send("1,NULL,NULL,0,20,2,f,\\x04,t,0", "3,NULL,NULL,0,20,3,f,NULL,t,0");
    for (String name : VIEWS) {
      assertThatThrownBy(() -> engine.read(name)).as(name).hasMessageContaining("was rejected");
    }
    assertThat(engine.lookUp("items", "2")).containsExactly("2,3,other");
    assertThat(engine.lookUp("copy", "2")).containsExactly("2,3,other");
    assertThat(engine.lookUp("items", "3")).isEmpty();

    send("1,4,NULL,0,30,4,f,\\x04,f,0");
    VIEWS.forEach(name -> assertThat(engine.read(name)).isNotEmpty());
    assertThat(engine.read("copy")).containsExactly("1,4,old", "2,3,other");
    assertThat(engine.failedRows()).isZero();
  }

  @Test
  void neitherARejectedRecordNorAFastClockCarriesAValueOverAHole() {
    send("1,5,old,0,10,0,f", "2,3,old,0,9000,1,f");
    send("1,NULL,NULL,0,30,7,f,\\x04,t,20", "2,2,NULL,0,30,8,f,\\x04,f,20");
    send("1,4,NULL,0,40,9,f,\\x04,f,0");
    for (String key : List.of("1", "2")) {
      assertThatThrownBy(() -> engine.lookUp("items", key)).hasMessageContaining("\"body\"");
    }
  }

  @Test
  void anOlderRecordOfAnotherPartitionDoesNotMendARejectedOne() {
    send("1,5,old,0,10,0,f");
    send("1,NULL,NULL,1,30,0,f,NULL,t,0");
    send("1,6,older,0,20,1,f");
    assertThatThrownBy(() -> engine.lookUp("items", "1")).hasMessageContaining("was rejected");
  }

  @Test
  void aRejectedRecordThatIsReadBeforeItsKeysRowDoesNotHideIt() {
    send("1,NULL,NULL,1,30,0,f,NULL,t,0", "2,NULL,NULL,1,30,1,f,NULL,t,0");
    engine.replace("ALTER SOURCE items ADD COLUMN aisle int");
    send("1,5,old,7,0,10,0,f", "2,NULL,NULL,NULL,0,10,1,t");
    assertThatThrownBy(() -> engine.read("total")).hasMessageContaining("was rejected");
    assertThat(engine.lookUp("items", "2")).isEmpty();
    assertThat(send("1,6,new,8,1,40,2,f").read("copy")).containsExactly("1,6,new");
    assertThat(engine.failedRows()).isZero();
  }

  @Test
  void aDeletedKeyMayComeBackBesideAnUpdateThatLeavesAValueOut() {
    IntFunction<String> inserted = key -> "%d,1,%s,0,10,%1$d,f".formatted(key, "x".repeat(key + 1));
    send(IntStream.range(0, 40).mapToObj(inserted).toArray(String[]::new));
    send(
        IntStream.range(0, 20)
            .mapToObj(i -> 2 * i + ",NULL,NULL,0,20,50,t")
            .toArray(String[]::new));
    send(
        IntStream.range(0, 40)
            .mapToObj(
                key -> key + (key % 2 == 0 ? ",2,back,0,30,60,f" : ",2,NULL,0,30,60,f,\\x04,f,0"))
            .toArray(String[]::new));
    assertThat(engine.read("total")).containsExactly("80");
    assertThat(engine.failedRows()).isZero();
  }

  @Test
  void aValueThatComesLateFromAnotherPartitionCompletesTheRow() {
    send("1,4,NULL,1,30,0,f,\\x04,f," + Long.MIN_VALUE);
    assertThat(engine.read("total")).containsExactly("4");
    assertThat(send("1,5,old,0,10,0,f").read("copy")).containsExactly("1,4,old");
  }

  @Test
  void eachValueComesFromTheLastRecordThatHasItHoweverThePartitionsInterleave() {
    Random random = new Random(1);
    for (int key = 0; key < 80; key++) {
      List<Deque<String>> partitions =
          Stream.<Deque<String>>generate(ArrayDeque::new).limit(3).toList();
      int[] values = new int[2];
      for (int time = 0; time < 6; time++) {
        int leftOut = time == 0 ? 0 : 2 * random.nextInt(1, 4);
        values[0] = (leftOut & 2) == 0 ? time : values[0];
        values[1] = (leftOut & 4) == 0 ? time : values[1];
        // The later keys also come back to partitions.
        int partition = key < 40 ? time / 2 : random.nextInt(3);
        partitions
            .get(partition)
            .add(
                "%d,%d,%d,%d,%d,%d,f,\\x0%d,f,-9223372036854775808"
                    .formatted(key, time, time, partition, time, time, leftOut));
      }
      while (!partitions.stream().allMatch(Deque::isEmpty)) {
        Optional.ofNullable(partitions.get(random.nextInt(3)).poll()).ifPresent(this::send);
      }
      assertThat(engine.lookUp("copy", "" + key))
          .containsExactly(key + "," + values[0] + "," + values[1]);
    }
  }

  @Test
  void aHoleFromBeforeTheFirstReadHidesOnlyTheValuesOfOtherPartitions() {
    String update = ",f,\\x04,f," + LogHoles.Hole.BEFORE_READING;
    send("1,5,old,0,10,0,f", "2,5,old,0,10,1,f");
    send("1,4,NULL,0,30,5" + update, "2,4,NULL,1,30,5" + update, "3,4,NULL,1,30,6" + update);
    send("3,5,old,0,20,6,f");
    assertThat(engine.lookUp("items", "1")).containsExactly("1,4,old");
    for (String key : List.of("2", "3")) {
      assertThatThrownBy(() -> engine.lookUp("items", key)).hasMessageContaining("\"body\"");
    }
  }

  @Test
  void itAlsoHidesThemIfItsRecordIsReadAfterTheKeysLast() {
    send("1,5,old,0,10,0,f");
    send("1,3,NULL,2,30,0,f,\\x04,f," + Long.MIN_VALUE);
    send("1,4,NULL,1,20,5,f,\\x04,f," + LogHoles.Hole.BEFORE_READING);
    assertThatThrownBy(() -> engine.lookUp("items", "1")).hasMessageContaining("\"body\"");
  }

  @Test
  void aFailedRowIsTakenBackAfterAColumnWasAddedAndLoadedByALaterView() {
    send("1,5,old,0,10,0,f", "2,3,other,0,10,1,f");
    send("1,4,NULL,0,30,7,f,\\x04,f,20");
    engine.replace("ALTER SOURCE items ADD COLUMN aisle int DEFAULT 7");
    engine.create("CREATE MATERIALIZED VIEW late AS SELECT id, stock, aisle FROM items");
    assertThat(engine.commit().read("late")).containsExactly("1,4,7", "2,3,7");
    assertThat(engine.readColumn("by_stock", 3)).containsExactly("7", "7");

    send("1,2,NULL,9,0,40,8,f,\\x04,f,0");
    assertThat(engine.readColumn("by_stock", 3)).containsExactly("7", "9");
    send("1,1,new,8,0,50,9,f");
    assertThat(engine.read("by_stock")).containsExactly("1,1,new,8", "2,3,other,7");
  }
}
