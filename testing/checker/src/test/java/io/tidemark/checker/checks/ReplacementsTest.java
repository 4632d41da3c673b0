package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.AMOUNT;
import static io.tidemark.checker.checks.Story.KEY;
import static io.tidemark.checker.checks.Story.row;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplacementsTest {
  private static final String PROMISE = "Atomic replacements";

  private final Story story = new Story();

  @BeforeEach
  void readTheFirstVersion() {
    story.ingestOneEvent();
    readView(4, 1);
  }

  @Test
  void dependentThatSwitchesLate() {
    replace("", 2);
    story.read(Query.PRICED_GROUPS, 0, 5, row(2, KEY % Schema.GROUPS, 1, 2 * AMOUNT));
    readView(6, 2);
    story.fault("kill");
    replace("40003", 3);
    readView(7, 3);
    story.breaks(
        PROMISE,
        () -> story.read(Query.PRICED_GROUPS, 0, 7, row(2, KEY % Schema.GROUPS, 1, 2 * AMOUNT)));
  }

  @Test
  void indexThatLacksARow() {
    replace("", 2);
    Read first = readView(5, 2);
    story.read(Query.PRICED_BY_INDEX, KEY + 2, 5, first.rows());
    story.breaks(PROMISE, () -> story.read(Query.PRICED_BY_INDEX, KEY + 1, 5, first.rows()));
  }

  @Test
  void versionThatMissesHistory() {
    replace("", 2);
    story.offsets(5, 1);
    story.breaks(PROMISE, () -> story.read(Query.PRICED, 0, 5, row(2, KEY, 0, 0)));
  }

  @Test
  void onlyPinsKeepTheOldVersion() {
    Read pin = readView(5, 1);
    replace("", 2);
    story.readHeld(pin, Mode.PINNED, "", Query.PRICED, 5, pin.rows());
    story.breaks(PROMISE, () -> readView(6, 1));
  }

  @Test
  void cancelledVersionThatAppears() {
    story.add(new Entry.Replace(story.call("57014"), 2, true));
    readView(5, 1);
    story.breaks(PROMISE, () -> readView(6, 2));
  }

  @Test
  void versionThatComesBack() {
    story.fault("kill");
    replace("40003", 2);
    readView(5, 2);
    story.breaks(PROMISE, () -> readView(6, 1));
  }

  @Test
  void busyWithNoBuildUnderWay() {
    story.fault("kill");
    replace("40003", 2);
    replace("55006", 3);
    replace("", 4);
    story.breaks("Allowed errors", () -> replace("55006", 5));
  }

  private void replace(String code, int version) {
    story.add(new Entry.Replace(story.call(code), version, false));
  }

  private Read readView(long epoch, long version) {
    story.offsets(epoch, 1);
    return story.read(Query.PRICED, 0, epoch, row(version, KEY, 1, version * AMOUNT));
  }
}
