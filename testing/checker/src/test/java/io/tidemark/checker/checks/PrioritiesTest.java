package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.AMOUNT;
import static io.tidemark.checker.checks.Story.KEY;
import static io.tidemark.checker.checks.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Lagging;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrioritiesTest {
  private static final String CRITICAL = "Critical views";
  private static final String BEHIND = "Views behind";
  private static final String ERRORS = "Allowed errors";
  private static final long[] GROUP = row(KEY % Schema.GROUPS, 1, AMOUNT);
  private static final long[] DIALS = row(Lagging.DIALS_GROUP, 0, 0);

  private final Story story = new Story();

  @Test
  void criticalViewThatLacksAnEvent() {
    lagFor(5);
    story.ingestOneEvent();
    story.offsets(4, 1);
    story.read(Query.CRITICAL, 0, 4, DIALS, GROUP);
    story.offsets(5, 1);
    story.breaks(CRITICAL, () -> story.read(Query.CRITICAL, 0, 5, DIALS));
  }

  @Test
  void criticalViewThatWaitsForTheOther() {
    lagFor(5);
    refuse(Query.CRITICAL, Mode.FRESH, "57P03", Lagging.VIEW);
    assertThat(story.broken()).containsExactly(ERRORS, CRITICAL);
  }

  @Test
  void viewThatAnswersBeforeItHasCaughtUp() {
    lagFor(5);
    story.offsets(4, 0);
    story.read(Query.LAGGING, 0, 4, DIALS);
    story.offsets(5, 0);
    story.breaks(BEHIND, () -> story.read(Query.LAGGING, 0, 5, row(Lagging.DIALS_GROUP, 0, -1)));
  }

  @Test
  void viewThatNeverCatchesUp() {
    story.breaks(BEHIND, () -> story.add(new Entry.Lag(0, story.now(), true, false)));
  }

  @Test
  void runInWhichNoViewWasLeftBehind() {
    story.breaks(BEHIND, () -> story.add(new Entry.Lag(0, story.now(), false, true)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"55000", "57P03"})
  void pinThatCannotReadItEvenDuringAFault(String code) {
    lagFor(5);
    story.fault("kill");
    refuse(Query.LAGGING, Mode.PINNED, "57P03", "no leader");
    assertThat(story.broken()).isEmpty();
    refuse(Query.LAGGING, Mode.PINNED, code, Lagging.VIEW);
    assertThat(story.broken()).contains(BEHIND);
  }

  @Test
  void pinThatIsRefusedAfterItHasCaughtUp() {
    lagFor(5);
    refuse(Query.PIN, Mode.LATEST, "57P03", Lagging.VIEW);
    refuse(Query.LAGGING, Mode.LATEST, "57P03", Lagging.VIEW);
    story.passSeconds(5);
    story.breaks(ERRORS, () -> refuse(Query.PIN, Mode.LATEST, "57P03", Lagging.VIEW));
  }

  @Test
  void refusalThatDoesNotNameIt() {
    lagFor(5);
    story.breaks(ERRORS, () -> refuse(Query.PIN, Mode.LATEST, "57P03", "check_keys"));
  }

  private void lagFor(int seconds) {
    story.add(new Entry.Lag(story.now(), story.now() + seconds * Clock.SECOND, true, true));
  }

  private void refuse(Query query, Mode mode, String code, String message) {
    Call call = new Call(0, story.now(), story.call(code).end(), code, message);
    story.add(
        new Read(
            call, query, 0, mode, call.start(), Entry.NO_EPOCH, Entry.NO_EPOCH, new long[0][]));
  }
}
