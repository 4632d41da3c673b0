package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.AMOUNT;
import static io.tidemark.checker.checks.Story.KEY;
import static io.tidemark.checker.checks.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Query;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The original has one event, and a counter that is 1 at epoch 10, 2 at 20 and 3 at 30. */
class RestoresTest {
  private final Story story = new Story();
  private final Story copy = new Story();

  @BeforeEach
  void runTheOriginal() {
    story.ingestOneEvent();
    for (int count = 1; count <= 3; count++) {
      story.add(new Entry.Increment(story.call(""), 0));
      counter(story, 10L * count, count);
    }
    story.add(new Entry.BackupPoint(story.now(), 20));
  }

  @Test
  void rightCopy() {
    copy.offsets(100, 1);
    copy.read(Query.TOP, 0, 100, row(KEY, AMOUNT));
    counter(copy, 100, 2);
    assertThat(restore(20)).doesNotContain("BROKEN");
  }

  @Test
  void lostWrite() {
    counter(copy, 100, 1);
    assertThat(restore(25)).contains("lacks a write");
  }

  @Test
  void writeOfALaterEpoch() {
    counter(copy, 100, 3);
    assertThat(restore(20)).contains("a write of a later epoch");
  }

  @Test
  void eventThatIsCountedAgain() {
    copy.offsets(100, 1);
    copy.read(Query.TOP, 0, 100, row(KEY, 2 * AMOUNT));
    assertThat(restore(20)).contains("but read");
  }

  @Test
  void eventThatNeverComes() {
    copy.offsets(100, 0);
    assertThat(restore(20)).contains("never showed the last events");
  }

  @Test
  void viewThatCannotBeRead() {
    copy.readHeld(copy.offsets(100, 1), Entry.Mode.PINNED, "55000", Query.LAGGING, Entry.NO_EPOCH);
    assertThat(restore(20)).contains("cannot be read");
  }

  @Test
  void epochThatIsUsedAgain() {
    copy.offsets(30, 1);
    assertThat(restore(20)).contains("used again");
  }

  @Test
  void theRestoredEpochItselfAtFirst() {
    story.offsets(30, 0);
    copy.offsets(30, 0);
    counter(copy, 30, 3);
    copy.offsets(100, 1);
    assertThat(restore(30)).doesNotContain("BROKEN");
  }

  @Test
  void theRestoredEpochWithOtherEvents() {
    story.offsets(30, 0);
    copy.offsets(30, 1);
    copy.offsets(100, 1);
    assertThat(restore(30)).contains("of a later epoch");
  }

  @Test
  void theRestoredEpochForGood() {
    copy.offsets(20, 1);
    assertThat(restore(20)).contains("used again");
  }

  @Test
  void olderPointThanTheBackupShowed() {
    assertThat(restore(19)).contains("epoch 19 was restored");
  }

  @Test
  void oldBackupThatCallsItselfRunning() {
    story.passSeconds(11);
    story.add(new Entry.BackupPoint(story.now(), 20));
    assertThat(restore(20)).contains("10 s old");
  }

  private static void counter(Story cluster, long epoch, long count) {
    cluster.read(Query.COUNTERS, 0, epoch, row(0, count), row(1, 0), row(2, 0), row(3, 0));
  }

  /** Returns what the check of the restore found. */
  private String restore(long epoch) {
    assertThat(story.broken()).isEmpty();
    story.add(new Entry.Restored(epoch, copy.history().all(Entry.Read.class).toList()));
    Finding last = Verdict.of(story.history()).findings().getLast();
    assertThat(last.promise()).isEqualTo("Restore");
    return last.toString();
  }
}
