package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.model.KafkaLog;
import io.tidemark.checker.model.TradeTotals;
import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Rankings;
import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.schema.TradeView;
import io.tidemark.checker.schema.Windows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each view has given its right answer over all of 1,500 events in each log. */
class OrderedTest {
  private static final int EVENTS = 1500;
  private static final long EPOCH = 10;

  private final Story story = new Story();

  @BeforeEach
  void readAllViews() {
    for (int log = 0; log < Schema.FIRST_UPSERT_LOG; log++) {
      story.add(new Entry.Ingest(story.now(), log, 0, log, EVENTS));
    }
    for (TradeView view : TradeView.values()) {
      story.read(Query.of(view), 0, EPOCH, answer(view, EVENTS));
    }
  }

  @ParameterizedTest
  @EnumSource
  void theModelGivesTheSameInSmallStepsAsInOne(TradeView view) {
    assertThat(answer(view, 50)).isDeepEqualTo(answer(view, EVENTS));
  }

  @ParameterizedTest
  @EnumSource
  void oneWrongNumber(TradeView view) {
    long[][] rows = answer(view, EVENTS);
    rows[rows.length - 1][1 + TradeView.NUMBERS]++;

    story.breaks("Frames and as-of", () -> story.read(Query.of(view), 0, EPOCH + 1, rows));
  }

  @Test
  void aNewViewThatCountsLateEvents() {
    int twin = List.of(TradeView.values()).indexOf(TradeView.NEIGHBOURS);
    story.read(Query.TWIN, twin, EPOCH, answer(TradeView.NEIGHBOURS, EVENTS));

    story.breaks(
        "Backfilled frames",
        () -> story.read(Query.TWIN, twin, EPOCH + 1, answer(TradeView.WITH_LATE, EVENTS)));
  }

  @Test
  void anIndexOrALeaderboardWithAnotherAmount() {
    long serial = Schema.FIRST_UPSERT_LOG;
    while (Events.deletes(serial) || Events.amount(serial) < Rankings.LOW) {
      serial += Schema.LOGS;
    }
    long[] only = row(Events.upsertKey(serial, Story.KEYS), Events.amount(serial));
    story.add(new Entry.Ingest(story.now(), Schema.FIRST_UPSERT_LOG, 0, serial, 1));
    for (long epoch = EPOCH; epoch <= EPOCH + 1; epoch++) {
      story.offsets(epoch, Schema.FIRST_UPSERT_LOG, 1);
      if (epoch == EPOCH) {
        story.read(Query.PAGE_FORWARD, 0, epoch, only);
        story.read(Query.LEADERS, 0, epoch, only);
      }
    }

    story.breaks("Indexes", () -> story.read(Query.PAGE_FORWARD, 0, EPOCH + 1, row(only[0], 1)));
    story.read(Query.LEADERS, 0, EPOCH + 1, row(only[0], 1));
    assertThat(story.broken()).containsExactly("Indexes", "Leaderboards");
  }

  private long[][] answer(TradeView view, int step) {
    TradeTotals totals = new TradeTotals(new KafkaLog(story.history()), view);
    for (int offset = step; offset <= EVENTS; offset += step) {
      for (int log = 0; log < Schema.FIRST_UPSERT_LOG; log++) {
        assertThat(totals.advanceTo(log, offset)).isTrue();
      }
      var _ = totals.groups(totals.watermark());
    }
    List<long[]> rows = new ArrayList<>();
    for (int log = 0; log < Schema.FIRST_UPSERT_LOG; log++) {
      rows.add(row(Windows.OFFSET_ROW, log, EVENTS));
    }
    rows.add(row(Windows.WATERMARK_ROW, totals.watermark()));
    rows.addAll(List.of(totals.groups(totals.watermark())));
    return rows.toArray(long[][]::new);
  }
}
