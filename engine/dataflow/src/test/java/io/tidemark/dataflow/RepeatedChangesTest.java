package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither Debezium's repeats nor its placeholders turn a row back. */
class RepeatedChangesTest {
  private static final long NO_HOLE = Long.MIN_VALUE;

  enum Kind {
    WHOLE,
    WITHOUT_BODY,
    REJECTED,
    DELETE
  }

  private record Change(Kind kind, String row, ChangePosition position) {}

  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.upsertSourceByTime("items", "id int PRIMARY KEY, stock int, body text"))
          .create("CREATE MATERIALIZED VIEW copy AS SELECT * FROM items");
  private int offset;

  private static ChangePosition at(int number) {
    return new ChangePosition(0, number / 3, number / 3, number / 3, number, 0, number, false);
  }

  private String event(Change change, int keyHash, long wholeSince) {
    RecordNote note = new RecordNote(keyHash, 0, OtherFields.NONE, change.position);
    return "%s,0,0,%d,%s,%s,%s,%d,0,\\x%s"
        .formatted(
            change.row,
            offset++,
            change.kind == Kind.DELETE,
            change.kind == Kind.WITHOUT_BODY ? "\\x04" : "NULL",
            change.kind == Kind.REJECTED,
            wholeSince,
            HexFormat.of().formatHex(note.toBytes()));
  }

  private String event(Kind kind, String row, ChangePosition position) {
    return event(new Change(kind, row, position), 0, NO_HOLE);
  }

  private Engine send(String... events) {
    return engine
        .send(engine.relation("items"), Arrays.stream(events).map(Rows::parse).toList())
        .commit();
  }

  @Test
  void everyEpochHasTheFurthestStateHoweverOftenDebeziumStartsAgain() {
    Random random = new Random(1);
    List<Change> history = new ArrayList<>();
    Map<Integer, String> table = new TreeMap<>();
    List<String> epoch = new ArrayList<>();
    for (int next = 0; history.size() < 500; next++) {
      next = random.nextInt(40) == 0 ? Math.max(0, next - random.nextInt(40)) : next;
      if (next == history.size()) {
        int key = random.nextInt(4);
        String old = table.remove(key);
        Kind kind =
            old == null
                ? Kind.WHOLE
                : List.of(Kind.WHOLE, Kind.WITHOUT_BODY, Kind.DELETE).get(random.nextInt(3));
        history.add(new Change(kind, key + "," + next + "," + next, at(next)));
        if (kind != Kind.DELETE) {
          table.put(
              key, key + "," + next + "," + (kind == Kind.WHOLE ? next : old.split(",", -1)[2]));
        }
      }
      Change change = history.get(next);
      Change tombstone = new Change(Kind.DELETE, change.row, null);
      for (Change each :
          change.kind == Kind.DELETE ? List.of(change, tombstone) : List.of(change)) {
        epoch.add(event(each, 0, NO_HOLE));
        if (random.nextInt(3) == 0) {
          Collections.shuffle(epoch, random);
          assertThat(send(epoch.toArray(String[]::new)).read("copy"))
              .containsExactlyElementsOf(table.values());
          epoch.clear();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void positionsOrderTwoPartitionsRecordsOfOneMillisecond(int later) {
    String[][] pairs = new String[4][];
    Arrays.setAll(
        pairs,
        key ->
            new String[] {
              inPartition(1 - later, event(Kind.WHOLE, key + ",1,large", at(3))),
              inPartition(later, event(Kind.WITHOUT_BODY, key + ",2,NULL", at(4)))
            });
    send(pairs[0][0], pairs[1][1], pairs[2][0], pairs[2][1], pairs[3][1], pairs[3][0]);
    assertThat(send(pairs[0][1], pairs[1][0]).read("copy"))
        .containsExactly("0,2,large", "1,2,large", "2,2,large", "3,2,large");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theyAlsoOrderAWholeRowAfterAStoredOne(int later) {
    send(inPartition(1 - later, event(Kind.WHOLE, "1,1,old", at(3))));

    assertThat(send(inPartition(later, event(Kind.WHOLE, "1,2,new", at(4)))).read("copy"))
        .containsExactly("1,2,new");
  }

  private static String inPartition(int partition, String event) {
    String[] fields = event.split(",", -1);
    fields[3 + Upserts.PARTITION] = Integer.toString(partition);
    return String.join(",", fields);
  }

  /** Gives key 1 more changes than it remembers, at the even positions up to 1000. */
  private void changeOften() {
    send(event(Kind.WHOLE, "1,0,large", at(0)));
    sendUpdates(2, 1000);
  }

  private Engine sendUpdates(int first, int last) {
    return send(
        IntStream.iterate(first, n -> n <= last, n -> n + 2)
            .mapToObj(n -> event(Kind.WITHOUT_BODY, "1," + n + ",NULL", at(n)))
            .toArray(String[]::new));
  }

  private void assertInDoubt() {
    assertThatThrownBy(() -> engine.read("copy")).hasMessageContaining("restored database");
  }

  @Test
  void anOlderChangeThatTheKeyNeverHadIsNew() {
    changeOften();
    assertThat(sendUpdates(600, 700).read("copy")).containsExactly("1,1000,large");
    sendUpdates(1010, 1020);
    assertThat(send(event(Kind.WHOLE, "1,7,x", at(1005))).read("copy")).containsExactly("1,7,x");
    // Had it been a repeat in another spelling, the rest of the replay would be needed.
    assertThat(sendUpdates(1010, 1012).read("copy")).containsExactly("1,1012,x");
  }

  @Test
  void anOlderChangeAtTheTimeOfAKnownOneIsWithheld() {
    changeOften();
    send(event(Kind.WHOLE, "1,7,x", at(901)));
    assertInDoubt();
  }

  @Test
  void aRepeatInAnotherSpellingIsWithheld() {
    send(event(Kind.WHOLE, "1,5,a", at(10)), event(Kind.WHOLE, "1,4,b", at(20)));
    send(event(Kind.WHOLE, "1,5,A", new ChangePosition(0, 3, 3, 3, 10, 0, -10, false)));
    assertInDoubt();
    send(event(Kind.WHOLE, "1,4,B", new ChangePosition(0, 6, 6, 6, 20, 0, -20, false)));
    assertThat(engine.read("copy")).containsExactly("1,4,B");
  }

  /** Returns a record without a note, as the releases before 0.4.0 stored them. */
  private String ofEarlierRelease(String row) {
    return "%s,0,0,%d,false,NULL,false,%d,0,NULL".formatted(row, offset++, NO_HOLE);
  }

  @Test
  void anEarlierReleaseMayHaveReadAnOlderChange() {
    send(ofEarlierRelease("1,5,a"));
    send(event(Kind.WHOLE, "1,4,b", at(20)));
    send(event(Kind.WHOLE, "1,5,a", at(10)));
    assertInDoubt();
    assertThat(send(event(Kind.WHOLE, "1,4,b", at(20))).read("copy")).containsExactly("1,4,b");
  }

  @Test
  void itsRowsLendNoValueAfterAGap() {
    send(ofEarlierRelease("1,5,old"), ofEarlierRelease("2,5,old"));
    send(
        event(Kind.WITHOUT_BODY, "1,4,NULL", null),
        event(new Change(Kind.WITHOUT_BODY, "2,4,NULL", null), 1, LogHoles.Hole.BEFORE_READING));
    assertThat(engine.lookUp("copy", "1")).containsExactly("1,4,old");
    assertThatThrownBy(() -> engine.lookUp("copy", "2")).hasMessageContaining("\"body\"");
  }

  @Test
  void aReplayEndsRightAlsoIfDeletesHaveNoPosition() {
    Random random = new Random(1);
    for (int key = 0; key < 200; key++) {
      List<Change> changes = new ArrayList<>();
      for (int n = 0, count = random.nextInt(2, 8); n < count; n++) {
        changes.add(
            n > 0 && changes.getLast().kind == Kind.WHOLE && random.nextBoolean()
                ? new Change(Kind.DELETE, key + ",NULL,NULL", null)
                : new Change(Kind.WHOLE, key + "," + n + ",x", at(10 + n)));
        int from = random.nextBoolean() ? n : random.nextInt(n + 1);
        send(
            changes.stream()
                .skip(from)
                .map(each -> event(each, 0, NO_HOLE))
                .toArray(String[]::new));
        assertThat(engine.lookUp("copy", "" + key))
            .isEqualTo(
                changes.getLast().kind == Kind.DELETE ? List.of() : List.of(changes.getLast().row));
      }
    }
  }

  @Test
  void aReplayOfForgottenChangesIsWithheldAndLosesNoValue() {
    changeOften();
    sendUpdates(2, 10);
    assertInDoubt();
    sendUpdates(12, 998);
    assertInDoubt();
    assertThat(sendUpdates(1000, 1000).read("copy")).containsExactly("1,1000,large");
  }

  @Test
  void aSnapshotEndsADoubtForGood() {
    changeOften();
    send(event(Kind.DELETE, "1,NULL,NULL", at(1002)));
    send(event(Kind.WHOLE, "1,7,x", at(11)));
    assertInDoubt();
    send(event(Kind.WHOLE, "1,7,x", ChangePosition.ofSnapshot(0, 5000)));
    assertThat(send(event(Kind.WHOLE, "1,8,x", at(15))).read("copy")).containsExactly("1,8,x");
  }

  @Test
  void noValueIsLentAcrossAChangeInDoubt() {
    changeOften();
    send(event(Kind.WHOLE, "1,7,x", at(11)));
    sendUpdates(2000, 2000);
    assertThatThrownBy(() -> engine.read("copy")).hasMessageContaining("\"body\"");
  }

  @Test
  void anOlderChangeMayHaveBeenInAGap() {
    send(event(Kind.WHOLE, "1,4,b", at(20)));
    send(event(new Change(Kind.WHOLE, "1,5,a", at(10)), 0, LogHoles.Hole.BEFORE_READING));
    assertInDoubt();
  }

  @Test
  void aRejectedChangeIsARepeatLikeAnyOther() {
    send(event(Kind.WHOLE, "1,5,a", at(10)), event(Kind.REJECTED, "1,NULL,NULL", at(20)));
    send(event(Kind.WHOLE, "1,5,a", at(10)));
    assertThatThrownBy(() -> engine.read("copy")).hasMessageContaining("was rejected");
    send(event(Kind.WHOLE, "1,3,c", at(30)));
    assertThat(send(event(Kind.REJECTED, "1,NULL,NULL", at(20))).read("copy"))
        .containsExactly("1,3,c");
  }

  @Test
  void aSnapshotAlwaysAppliesAndHidesNoRepeat() {
    send(event(Kind.WHOLE, "1,5,a", at(10)));
    send(event(Kind.WHOLE, "1,4,b", at(20)));
    send(event(Kind.WHOLE, "1,3,c", ChangePosition.ofSnapshot(0, 100)));
    assertThat(send(event(Kind.WHOLE, "1,5,a", at(10))).read("copy")).containsExactly("1,3,c");
    // If an old snapshot is copied to the topic again, the changes after it are needed again.
    send(event(Kind.WHOLE, "1,9,z", ChangePosition.ofSnapshot(0, 1)));
    assertThat(send(event(Kind.WHOLE, "1,5,a", at(10))).read("copy")).containsExactly("1,5,a");
  }

  @Test
  void aTombstoneAfterAHoleMayBeOfALaterDelete() {
    send(event(Kind.DELETE, "1,NULL,NULL", at(10)));
    send(event(Kind.WHOLE, "1,4,b", at(20)), event(Kind.DELETE, "1,NULL,NULL", at(10)));
    assertThat(send(event(new Change(Kind.DELETE, "1,NULL,NULL", null), 0, 5)).read("copy"))
        .isEmpty();
  }

  @Test
  void aHoleBeforeTheRowHidesNoDelete() {
    send(event(Kind.DELETE, "1,NULL,NULL", at(10)));
    send(event(Kind.WHOLE, "1,4,b", at(20)), event(Kind.DELETE, "1,NULL,NULL", at(10)));
    assertThat(send(event(new Change(Kind.DELETE, "1,NULL,NULL", null), 0, -5)).read("copy"))
        .containsExactly("1,4,b");
  }

  @ParameterizedTest
  @EnumSource(names = {"WHOLE", "REJECTED"})
  void aRepeatedSnapshotLendsNoValueAcrossAChange(Kind kind) {
    for (int round = 0; round < 2; round++) {
      // A snapshot is dated when its table is read, which can be after changes that it lacks.
      send(event(kind, "1,9,old", ChangePosition.ofSnapshot(0, 100)));
      send(event(Kind.WHOLE, "1,5,new", at(10)));
      assertThat(send(event(Kind.WITHOUT_BODY, "1,4,NULL", at(20))).read("copy"))
          .containsExactly("1,4,new");
    }
    send(event(Kind.WHOLE, "1,4,new", ChangePosition.ofSnapshot(0, 200)));
    assertThat(send(event(Kind.WHOLE, "1,5,new", at(10))).read("copy")).containsExactly("1,4,new");
  }

  @Test
  void norDoesItStandInForARejectedChange() {
    for (int round = 0; round < 2; round++) {
      send(
          event(Kind.WHOLE, "1,9,old", ChangePosition.ofSnapshot(0, 100)),
          event(Kind.REJECTED, "1,NULL,NULL", at(10)),
          event(Kind.WITHOUT_BODY, "1,4,NULL", at(20)));
      assertThatThrownBy(() -> engine.read("copy")).hasMessageContaining("\"body\"");
    }
  }

  @Test
  void afterAGapAValueIsTakenOnlyFromARecordWithTheSameKeyBytes() {
    long gap = LogHoles.Hole.BEFORE_READING;
    for (int key = 1; key <= 3; key++) {
      send(event(Kind.WHOLE, key + ",5,old", null));
    }
    send(
        event(new Change(Kind.WITHOUT_BODY, "1,4,NULL", null), 0, gap),
        event(new Change(Kind.WITHOUT_BODY, "2,4,NULL", null), 1, NO_HOLE),
        event(new Change(Kind.WITHOUT_BODY, "3,4,NULL", null), 1, gap));
    assertThat(engine.lookUp("copy", "1")).containsExactly("1,4,old");
    assertThat(engine.lookUp("copy", "2")).containsExactly("2,4,old");
    assertThatThrownBy(() -> engine.lookUp("copy", "3")).hasMessageContaining("\"body\"");
  }

  private Engine sendTombstone() {
    return send(event(Kind.DELETE, "1,NULL,NULL", null));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1000})
  void aReplayMayBeginAtAnOldTombstone(int last) {
    send(event(Kind.WHOLE, "1,0,first", at(0)));
    sendTombstone();
    send(event(Kind.WHOLE, "1,0,large", at(4)));
    sendUpdates(6, last);
    sendTombstone();
    send(event(Kind.WHOLE, "1,0,large", at(4)));
    assertInDoubt();
    sendUpdates(6, last - 2);
    assertInDoubt();
    assertThat(sendUpdates(last, last).read("copy")).containsExactly("1," + last + ",large");
  }

  @Test
  void orAtTheTombstoneOfADelete() {
    send(event(Kind.DELETE, "1,NULL,NULL", at(10)));
    for (int round = 0; round < 2; round++) {
      sendTombstone();
      assertThat(send(event(Kind.WHOLE, "1,4,b", at(20))).read("copy")).containsExactly("1,4,b");
    }
  }

  @Test
  void aTombstoneWithinAReplayIsARepeatToo() {
    send(event(Kind.WHOLE, "1,5,a", at(10)));
    sendTombstone();
    send(event(Kind.WHOLE, "1,4,b", at(20)), event(Kind.WHOLE, "1,5,a", at(10)));
    assertThat(sendTombstone().read("copy")).containsExactly("1,4,b");
    send(event(Kind.WHOLE, "1,4,b", at(20)));
    assertThat(sendTombstone().read("copy")).isEmpty();
    assertThat(send(event(Kind.WHOLE, "1,5,a", at(10))).read("copy")).isEmpty();
    sendTombstone();
    send(event(Kind.WHOLE, "1,4,b", at(20)));
    assertInDoubt();
    assertThat(sendTombstone().read("copy")).isEmpty();
  }

  /** Changes that have only a time share it in threes, which differ in their values. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyFinishedReplayLeavesTheRightRow(boolean hasOnlyTimes) {
    Random random = new Random(1);
    for (int key = 0; key < 300; key++) {
      List<Change> changes = new ArrayList<>();
      for (int n = 0, count = random.nextInt(2, 12); n < count; n++) {
        int value = hasOnlyTimes ? n % 3 : random.nextInt(2);
        int tick = 1 + n / 3;
        ChangePosition position =
            hasOnlyTimes
                ? new ChangePosition(0, tick, -1, tick, tick, -1, 3L * tick + value, true)
                : at(10 + n);
        changes.add(
            n > 0 && changes.getLast().kind == Kind.WHOLE && random.nextInt(3) == 0
                ? new Change(Kind.DELETE, key + ",NULL,NULL", null)
                : new Change(Kind.WHOLE, key + "," + value + ",x", position));
        send(event(changes.getLast(), 0, NO_HOLE));
        while (n % 3 == 2 && random.nextBoolean()) {
          changes.stream().skip(random.nextInt(n + 1)).forEach(c -> send(event(c, 0, NO_HOLE)));
        }
        assertThat(engine.lookUp("copy", "" + key))
            .isEqualTo(
                changes.getLast().kind == Kind.DELETE ? List.of() : List.of(changes.getLast().row));
      }
    }
  }
}
