package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.AMOUNT;
import static io.tidemark.checker.checks.Story.KEY;
import static io.tidemark.checker.checks.Story.row;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Query;
import org.junit.jupiter.api.Test;

class SubscriptionsTest {
  private static final String PROMISE = "Subscriptions";

  private final Story story = new Story();

  @Test
  void changeThatNeverCame() {
    story.offsets(4, 0);
    story.streamed(0, "", Query.TOP, 4);
    story.ingestOneEvent();
    story.offsets(5, 1);
    story.streamed(0, "", Query.TOP, 5, row(KEY, AMOUNT));
    story.offsets(6, 1);
    story.breaks(PROMISE, () -> story.streamed(0, "", Query.TOP, 6));
  }

  @Test
  void streamThatGivesUpEarly() {
    story.fault("kill");
    story.streamed(20, "57P03", Query.TOP, Entry.NO_EPOCH);
    story.fault("kill");
    story.breaks(PROMISE, () -> story.streamed(3, "57P03", Query.TOP, Entry.NO_EPOCH));
  }

  @Test
  void silenceWithoutAFault() {
    story.fault("kill");
    story.streamed(6, "", Query.TOP, 4);
    story.breaks(PROMISE, () -> story.streamed(6, "", Query.TOP, 5));
  }

  @Test
  void streamThatFallsBehind() {
    story.offsets(9, 0);
    story.streamed(1, "", Query.TOP, 4);
    story.breaks(PROMISE, () -> story.streamed(2, "", Query.TOP, 5));
  }
}
