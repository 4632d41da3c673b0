package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.row;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Query;
import org.junit.jupiter.api.Test;

class SentChangesTest {
  private final Story story = new Story();
  private final Entry.Sent insert = new Entry.Sent(Query.GROUPS, 5, "1", row(), row(1, 1, 7));

  SentChangesTest() {
    story.add(new Entry.SinksDrained(9, 9));
    story.add(insert);
    story.read(Query.GROUPS, 0, 6, row(1, 1, 7));
  }

  @Test
  void aRepeatedRecordIsFound() {
    story.breaks("Sinks", () -> story.add(insert));
  }

  @Test
  void aWrongOldValueIsFoundInAColumnThatNoQueryReads() {
    story.add(new Entry.Sent(Query.ACCOUNTS, 10, "1", row(), row(1, 5, 3)));
    story.breaks(
        "Sinks",
        () -> story.add(new Entry.Sent(Query.ACCOUNTS, 11, "1", row(1, 5, 4), row(1, 6, 3))));
  }

  @Test
  void aLostRecordIsFound() {
    story.breaks("Sinks", () -> story.read(Query.GROUPS, 0, 7, row(1, 2, 9)));
  }
}
