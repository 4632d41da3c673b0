package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.ChangePosition.Role;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that a later snapshot lacks is not served, in whatever order the partitions are read. */
class OmittedRowsTest {
  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.upsertSource("items", "id int PRIMARY KEY, stock int"))
          .create("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(stock) FROM items")
          .commit();
  private int offset;

  private void send(int key, long millis, boolean deletes, RecordNote note) {
    String event =
        "%d,1,%d,%d,%d,%s,NULL,false,%d,%d,\\x%s"
            .formatted(
                key,
                key % 2,
                millis,
                offset++,
                deletes,
                Long.MIN_VALUE,
                note.position() != null && note.position().role() == Role.SNAPSHOT_END ? 1 : 0,
                HexFormat.of().formatHex(note.toBytes()));
    engine.send(engine.relation("items"), List.of(Rows.parse(event)));
  }

  /** Each row has a time of its own, as the chunks of a parallel snapshot have. */
  private void read(int snapshot, int key, Role role) {
    long millis = 100_000L * snapshot + key;
    ChangePosition position =
        ChangePosition.ofSnapshot(0, millis).readAt(millis, 0).as(0, snapshot, role);
    send(key, millis, false, new RecordNote(0, 0, OtherFields.NONE, position));
  }

  private void snapshot(int snapshot, int from, int last) {
    IntStream.rangeClosed(from, last)
        .forEach(key -> read(snapshot, key, key == last ? Role.SNAPSHOT_END : Role.NONE));
  }

  private void assertOnlyWithheld(int key, String total) {
    assertThatThrownBy(() -> engine.catchUp().read("total")).hasMessageContaining("lacks the row");
    send(key, 900_000, true, new RecordNote(0, 0, OtherFields.NONE, null));
    assertThat(engine.catchUp().read("total")).containsExactly(total);
  }

  @Test
  void aFirstSnapshotIsNotSwept() {
    snapshot(1, 0, 2999);
    engine.catchUp();
    assertThat(engine.scannedRows()).isLessThan(100);
    assertThat(engine.read("total")).containsExactly("3000,3000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSweepFindsTheOneRowThatIsMissing(boolean inSmallSteps) {
    snapshot(1, 0, 2999);
    engine.catchUp();
    if (inSmallSteps) {
      engine.slow("items");
    }
    snapshot(2, 1, 2999);
    engine.step();
    engine.restart();
    assertOnlyWithheld(0, "2999,2999");
  }

  @Test
  void aPartitionThatTrailsIsJudgedWhenItIsRead() {
    read(1, 3, Role.NONE);
    read(2, 3, Role.SNAPSHOT_END);
    assertThat(engine.catchUp().read("total")).containsExactly("1,1");
    read(1, 0, Role.NONE);
    read(1, 2, Role.NONE);
    engine.catchUp();
    read(2, 2, Role.NONE);
    assertOnlyWithheld(0, "2,2");
  }

  @Test
  void aRowThatKnowsOnlyItsLogIsJudgedToo() {
    send(0, 5, false, new RecordNote(0, 0, OtherFields.NONE, ChangePosition.ofSnapshot(7, 5)));
    ChangePosition end = ChangePosition.ofSnapshot(7, 9).as(8, 1, Role.SNAPSHOT_END);
    send(1, 9, false, new RecordNote(0, 0, OtherFields.NONE, end));
    assertOnlyWithheld(0, "1,1");
  }

  @Test
  void onlyAFurtherAndLaterTombstoneEndsASharedKey() {
    snapshot(1, 0, 1);
    ChangePosition insert = new ChangePosition(0, 1, 1, 1, 1, 0, 1, false).as(0, 0, Role.INSERT);
    ChangePosition delete = new ChangePosition(0, 1, 1, 1, 2, 0, 2, false);
    RecordNote tombstone = new RecordNote(0, 0, OtherFields.NONE, null);
    for (long millis : new long[] {200_000, 300_000}) {
      send(0, millis, false, new RecordNote(0, 0, OtherFields.NONE, insert));
      send(0, millis, true, new RecordNote(0, 0, OtherFields.NONE, delete));
      send(0, millis + 1, true, tombstone);
      send(0, millis + 1, true, tombstone);
      assertThatThrownBy(() -> engine.catchUp().read("total")).hasMessageContaining("deferrable");
    }
    engine.restart();
    send(0, 400_000, true, tombstone);
    assertThat(engine.catchUp().read("total")).containsExactly("1,1");
  }

  @Test
  void aLaterChangeIsKeptAlthoughItsRecordIsDatedEarlier() {
    snapshot(1, 1, 1);
    ChangePosition change = new ChangePosition(0, 1, 1, 1, 1, 0, 1, false).readAt(200_000, 0);
    send(2, 5, false, new RecordNote(0, 0, OtherFields.NONE, change));
    assertThat(engine.catchUp().read("total")).containsExactly("2,2");
  }
}
