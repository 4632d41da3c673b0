package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key of Debezium's changes its partition within a millisecond. */
class TiedTimesTest {
  /**
   * Each letter is a record: a Whole row, a Partial update, a Delete, or a Tombstone, which has no
   * position. One in lower case comes a millisecond later. A result is the number of the record
   * that gave the row and of the one that gave its large value.
   */
  @ParameterizedTest
  @CsvSource({
    "W, T, unknown",
    "WW, T, unknown",
    "W, Tt, gone",
    "W, Tw, 3:3",
    "W, DT, gone",
    "W, WP, 3:2 unknown",
    "W, PP, 3:1",
    "D, W, 2:2",
  })
  void noOrderOfReadingGivesAWrongRow(String before, String after, String results) {
    assertThat(results(before, 0, after, 1)).containsExactly(results.split(" "));
    assertThat(results(before, 1, after, 0)).containsExactly(results.split(" "));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void aTombstoneHasThePositionOfItsDelete(int from, int to) {
    assertThat(read(from, List.of(records("DT", from, 1), records("W", to, 3)))).isEqualTo("3:3");
    assertThat(read(from, List.of(records("W", to, 3), records("DT", from, 1)))).isEqualTo("3:3");
  }

  @Test
  void aTombstoneInAnotherPartitionLacksThePositionOfAnEarlierDelete() {
    List<String> deleted = List.of(event('D', 1, 0, 1));
    List<String> inserted = List.of(event('W', 2, 0, 2));
    List<String> tombstone = List.of(event('T', 3, 1, 2));
    assertThat(read(0, List.of(deleted, tombstone, inserted))).isEqualTo("unknown");
    assertThat(read(0, List.of(deleted, inserted, tombstone))).isEqualTo("unknown");
  }

  /** Returns the results of all orders of reading, in one epoch and in one for each record. */
  private static Set<String> results(String before, int from, String after, int to) {
    Set<String> results = new TreeSet<>();
    int count = before.length() + after.length();
    for (int turns = 0; turns < (1 << count); turns++) {
      if (Integer.bitCount(turns) == before.length()) {
        List<String> earlier = records(before, from, 1);
        List<String> later = records(after, to, 1 + before.length());
        List<String> order = new ArrayList<>();
        for (int turn = 0; turn < count; turn++) {
          order.add((((turns >> turn) & 1) == 1 ? earlier : later).removeFirst());
        }
        results.add(read(from, List.of(order)));
        results.add(read(from, order.stream().map(List::of).toList()));
      }
    }
    return results;
  }

  private static List<String> records(String kinds, int partition, int first) {
    List<String> records = new ArrayList<>();
    for (int i = 0; i < kinds.length(); i++) {
      char letter = kinds.charAt(i);
      int millis = Character.isLowerCase(letter) ? 2 : 1;
      records.add(event(Character.toUpperCase(letter), first + i, partition, millis));
    }
    return records;
  }

  private static String event(char kind, int number, int partition, int millis) {
    ChangePosition position =
        kind == 'T' ? null : new ChangePosition(0, 1, 1, 1, number, 0, number + 1, false);
    return "1,%d,%s,%d,%d,%1$d,%s,%s,false,%d,0,\\x%s"
        .formatted(
            number,
            kind == 'W' ? Integer.toString(number) : "NULL",
            partition,
            millis,
            kind == 'D' || kind == 'T',
            kind == 'P' ? "\\x04" : "NULL",
            Long.MIN_VALUE,
            HexFormat.of().formatHex(new RecordNote(0, 0, OtherFields.NONE, position).toBytes()));
  }

  /** The key has an older row in its first partition. */
  private static String read(int first, List<List<String>> epochs) {
    Engine engine =
        new Engine(1, 1)
            .create(Sql.upsertSourceByTime("items", "id int PRIMARY KEY, stock int, body text"))
            .create("CREATE MATERIALIZED VIEW copy AS SELECT stock || ':' || body FROM items");
    List<List<String>> all = new ArrayList<>(epochs);
    all.addFirst(List.of(event('W', 0, first, 0)));
    for (List<String> epoch : all) {
      engine.send(engine.relation("items"), epoch.stream().map(Rows::parse).toList()).commit();
    }
    try {
      List<String> rows = engine.read("copy");
      return rows.isEmpty() ? "gone" : String.join(" ", rows);
    } catch (SqlException e) {
      assertThat(e.state()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
      return "unknown";
    }
  }
}
