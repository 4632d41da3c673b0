package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.row;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.model.Bulk;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Reload;
import io.tidemark.checker.schema.Schema;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Histories that break the promises which {@code --changes} tests. */
class ChangesTest {
  private static final String LARGE_WRITES = "Large writes";
  private static final String DDL = "DDL in transactions";

  private final Story story = new Story();

  @BeforeEach
  void loadASecondVersion() {
    reload("", 2, Reload.COPY);
    readBulk(5, 2);
  }

  @Test
  void halfOfALoad() {
    reload("", 3, Reload.COPY);
    story.breaks(LARGE_WRITES, () -> story.read(Query.BULK, 0, 6, row(3, Reload.ROWS / 2, 0)));
  }

  @Test
  void tableThatIsTruncatedAndNotYetLoaded() {
    story.breaks(LARGE_WRITES, () -> story.read(Query.BULK, 0, 6));
  }

  @Test
  void loadThatWasTakenBack() {
    reload("23505", 3, Reload.DUPLICATE);
    story.breaks(LARGE_WRITES, () -> readBulk(6, 3));
  }

  @Test
  void loadWithoutTheRestOfItsTransaction() {
    reload("", 3, Reload.UPDATE);
    story.read(Query.BULK_MARK, 0, 6, row(3, 2));
    reload("", 4, Reload.UPSERT);
    story.breaks(LARGE_WRITES, () -> story.read(Query.BULK_MARK, 0, 7, row(4, 2)));
  }

  @Test
  void lockThatOutlastsItsWrite() {
    Read during = story.offsets(6, 0);
    reload("", 3, Reload.COPY);
    story.readHeld(during, Mode.TRANSACTION, "57P03", Query.BULK, Entry.NO_EPOCH);
    Read after = story.offsets(7, 0);
    story.breaks(
        "Allowed errors",
        () -> story.readHeld(after, Mode.TRANSACTION, "57P03", Query.BULK, Entry.NO_EPOCH));
  }

  @Test
  void viewThatIsBehindUnderAPin() {
    Call began = story.call("");
    Read during = story.read(Query.PIN, 0, 6, row());
    story.add(
        new Entry.LargeWrite(new Call(0, began.start(), story.now(), "", ""), 3, Reload.COPY));
    story.read(Query.BULK_GROUPS, 0, 7, Bulk.answer(Query.BULK_GROUPS, 3));
    story.breaks(
        "Allowed errors",
        () -> story.readHeld(during, Mode.PINNED, "55000", Query.BULK_GROUPS, Entry.NO_EPOCH));
  }

  @Test
  void swapWithoutItsWrite() {
    story.add(new Entry.Swap(story.call(""), 2));
    story.read(Query.CURRENT, 0, 6, row(2, 2, 2, Schema.GROUPS));
    story.add(new Entry.Swap(story.call(""), 3));
    story.breaks(DDL, () -> story.read(Query.CURRENT, 0, 7, row(3, 3, 2, Schema.GROUPS)));
  }

  @Test
  void refusedSwapThatAppears() {
    story.fault("kill");
    story.add(new Entry.Swap(story.call("57P03"), 3));
    story.breaks(DDL, () -> story.read(Query.CURRENT, 0, 7, row(3, 3, 3, Schema.GROUPS)));
  }

  @Test
  void readAfterARevoke() {
    story.add(new Entry.Access(story.call(""), "shown", true));
    story.add(new Entry.Access(story.call(Call.NO_RIGHT), "shown", false));
    story.breaks("Rights", () -> story.add(new Entry.Access(story.call(""), "shown", false)));
  }

  @Test
  void refusalWithNoFault() {
    story.breaks("Refusals", () -> reload("53000", 3, Reload.COPY));
  }

  private void reload(String code, int version, Reload how) {
    story.add(new Entry.LargeWrite(story.call(code), version, how));
  }

  private void readBulk(long epoch, long version) {
    story.read(Query.BULK, 0, epoch, Bulk.answer(Query.BULK, version));
  }
}
