package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.timing.FaultCost;

/** Checks what subscribers were sent. */
final class Subscriptions {
  /** A commit is due about every second. */
  private static final long LONGEST_SILENCE = 3 * Clock.SECOND;

  /** A stream may end after 20 s without an epoch, and its last commit may have come late. */
  private static final long LEAST_PATIENCE = 15 * Clock.SECOND;

  private Subscriptions() {}

  /** The rows add up to the result at each commit, keep coming, and outlast other nodes' faults. */
  static void exact(History history, Finding finding) {
    Contents.compare(history, finding, read -> read.mode() == Mode.SUBSCRIBED, Query.values());
    for (Read read : history.all(Read.class).filter(r -> r.mode() == Mode.SUBSCRIBED).toList()) {
      Call call = read.call();
      finding.expect(!call.failedWith(Call.MALFORMED), call.message(), read);
      if (call.failedWith("57P03") && call.start() > read.since()) {
        finding.expect(call.duration() >= LEAST_PATIENCE, "the stream gave up early", read);
      }
      if (call.succeeded()
          && Progress.isCalm(call, history)
          && !LargeWrites.mayHoldUp(read, history)) {
        finding.expect(call.duration() < LONGEST_SILENCE, "the stream fell silent", read);
        history
            .newestBefore(call.end() - FaultCost.FRESH)
            .ifPresent(seen ->
                finding.expect(
                    read.epoch() >= seen.epoch(), "the stream trails queries by 2 s", seen, read));
      }
    }
  }
}
