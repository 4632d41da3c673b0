package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Lag;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Lagging;
import io.tidemark.checker.schema.Query;
import java.util.List;

/** Checks the view that falls behind, and the critical one that has the same input. */
final class Priorities {
  private Priorities() {}

  /** It is exact. While there is no fault it answers, also with a staleness limit of 2 s. */
  static void critical(History history, Finding finding) {
    Contents.compare(history, finding, Query.CRITICAL);
    for (Read read : reads(history, Query.CRITICAL)) {
      if (Progress.isCalm(read.call(), history)) {
        finding.expect(read.call().succeeded(), "it did not answer", read);
      }
    }
  }

  /** It is exact whenever it answers, it catches up, and every pin that was granted reads it. */
  static void behind(History history, Finding finding) {
    Contents.compare(history, finding, Query.LAGGING);
    finding.expect(history.all(Lag.class).anyMatch(Lag::leftBehind), "it was never left behind");
    history
        .all(Lag.class)
        .forEach(lag -> finding.expect(lag.caughtUp(), "it did not catch up", lag));
    for (Read read : reads(history, Query.LAGGING)) {
      Call call = read.call();
      if (read.mode() == Mode.PINNED) {
        boolean blamesView = call.failedWith("55000") || call.message().contains(Lagging.VIEW);
        finding.expect(
            call.succeeded() || !(blamesView || Progress.isCalm(call, history)),
            "a pin cannot read it",
            read);
      }
    }
  }

  /**
   * Returns whether a request was refused, in that view's name, while it may have had work left.
   */
  static boolean explainsRefusal(Entry.Request request, History history) {
    return request instanceof Read read
        && (read.query() == Query.PIN
            || (read.query() == Query.LAGGING && read.mode() != Mode.PINNED))
        && read.call().message().contains(Lagging.VIEW)
        && history
            .all(Lag.class)
            .anyMatch(lag -> lag.start() <= read.call().end() && read.since() <= lag.end());
  }

  private static List<Read> reads(History history, Query query) {
    return history.all(Read.class).filter(read -> read.query() == query).toList();
  }
}
