package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.schema.Windows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each partition has an event, then one that closes its window, and then a late one for that. */
class ClosedRowsTest {
  private static final String PROMISE = "Closed rows";
  private static final long EARLY = 0;
  private static final long CLOSING = 1000L * Schema.LOGS;
  private static final long WINDOW = Windows.second(EARLY) / Windows.WINDOW_SECONDS;
  private static final long END = (WINDOW + 1) * Windows.WINDOW_SECONDS;
  private static final long LAST_WATERMARK = Windows.second(CLOSING) - Windows.DELAY_SECONDS;

  private final Story story = new Story();

  @BeforeEach
  void closeAWindow() {
    for (int log = 0; log < Schema.PARTITIONS; log++) {
      story.add(new Entry.Ingest(story.now(), log, 0, EARLY, 1));
      story.add(new Entry.Ingest(story.now(), log, 1, CLOSING, 1));
      story.add(new Entry.Ingest(story.now(), log, 2, EARLY, 1));
    }
    read(10, 1, 0);
    read(20, 2, END - 1);
    read(30, 2, END, window(4));
    assertThat(story.broken()).as("while the watermark trails").containsExactly(PROMISE);
    read(40, 3, LAST_WATERMARK, window(4));
  }

  @Test
  void rowThatComesEarly() {
    story.breaks(PROMISE, () -> read(21, 2, END - 1, window(4)));
  }

  @Test
  void rowThatIsMissing() {
    story.breaks(PROMISE, () -> read(31, 2, END));
  }

  @Test
  void lateEventThatChangesARow() {
    story.breaks(PROMISE, () -> read(41, 3, LAST_WATERMARK, window(5)));
  }

  @Test
  void watermarkThatFalls() {
    story.breaks(PROMISE, () -> read(31, 2, END - 1));
  }

  @Test
  void watermarkThatPassesTheEvents() {
    story.breaks(PROMISE, () -> read(41, 3, LAST_WATERMARK + 1, window(4)));
  }

  private static long[] window(int events) {
    return row(WINDOW % Schema.GROUPS, events, events * Events.amount(EARLY) * WINDOW);
  }

  private void read(long epoch, long offset, long watermark, long[]... closed) {
    List<long[]> rows = new ArrayList<>();
    for (int partition = 0; partition < Schema.PARTITIONS; partition++) {
      rows.add(row(Windows.OFFSET_ROW, partition, offset));
    }
    rows.add(row(Windows.WATERMARK_ROW, watermark, 0));
    rows.addAll(List.of(closed));
    Call call = story.call("");
    story.add(
        new Entry.Read(
            call,
            Query.CLOSED,
            0,
            Entry.Mode.PINNED,
            call.start(),
            epoch,
            epoch,
            rows.toArray(long[][]::new)));
  }
}
