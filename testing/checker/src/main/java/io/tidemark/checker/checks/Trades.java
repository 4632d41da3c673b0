package io.tidemark.checker.checks;

import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.model.KafkaLog;
import io.tidemark.checker.model.TradeTotals;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.TradeView;
import java.util.List;

/** Checks the views with window functions and as-of joins. */
final class Trades {
  private Trades() {}

  /** Each equals its query over the events before its epoch's offsets, with or without the late. */
  static void exact(History history, Finding finding) {
    KafkaLog log = new KafkaLog(history);
    for (TradeView view : TradeView.values()) {
      ClosedRows.compareToEnd(
          history.answersByEpoch(Query.of(view)), new TradeTotals(log, view), finding);
    }
  }

  /** So does one that was built during the run, from its first answer on. */
  static void twins(History history, Finding finding) {
    KafkaLog log = new KafkaLog(history);
    for (TradeView view : TradeView.values()) {
      List<Read> reads =
          history.answersByEpoch(Query.TWIN).stream()
              .filter(read -> TradeView.ofTwin(read.argument()) == view)
              .toList();
      var _ = ClosedRows.compare(reads, new TradeTotals(log, view), finding);
    }
  }
}
