package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.CreateView;
import io.tidemark.checker.history.Entry.DropView;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks when the views that are created and dropped during a run exist. */
final class Definitions {
  private Definitions() {}

  /** Confirmed DDL holds for every later query, and refused DDL had no effect. */
  static void durable(History history, Finding finding) {
    Map<Integer, List<DropView>> drops =
        history.all(DropView.class).collect(Collectors.groupingBy(DropView::view));
    Map<Integer, List<Read>> reads =
        history
            .all(Read.class)
            .filter(read -> read.query() == Query.NEW_VIEW)
            .filter(read -> read.call().succeeded() || read.call().failedWith(Call.NO_SUCH_TABLE))
            .collect(Collectors.groupingBy(Read::argument));
    for (CreateView creation : history.all(CreateView.class).toList()) {
      Life life = new Life(creation, drops.getOrDefault(creation.view(), List.of()));
      List<Read> ofView = reads.getOrDefault(creation.view(), List.of());
      ofView.forEach(read -> life.check(read, read.since(), finding));
      life.drops().stream()
          .filter(drop -> drop.call().succeeded() || drop.call().failedWith(Call.NO_SUCH_TABLE))
          .forEach(drop -> life.check(drop, drop.call().start(), finding));
      checkNoGap(ofView, finding);
    }
  }

  /** The epochs that have a view are consecutive. That covers pins, which outlive a drop. */
  private static void checkNoGap(List<Read> reads, Finding finding) {
    var present =
        reads.stream()
            .filter(read -> read.call().succeeded())
            .mapToLong(Read::knownEpoch)
            .summaryStatistics();
    for (Read read : reads) {
      if (!read.call().succeeded()) {
        finding.expect(
            read.knownEpoch() < present.getMin() || read.knownEpoch() > present.getMax(),
            () -> "the view exists at epochs " + present.getMin() + " and " + present.getMax(),
            read);
      }
    }
  }

  private record Life(CreateView creation, List<DropView> drops) {
    void check(Entry.Request request, long since, Finding finding) {
      Call call = request.call();
      Call created = creation.call();
      if (call.succeeded()) {
        boolean dropped =
            drops.stream().anyMatch(drop -> drop.call().succeeded() && drop.call().end() < since);
        finding.expect(
            created.mayHaveHappened() && created.start() <= call.end() && !dropped,
            "the view should not exist",
            creation,
            request);
      } else {
        boolean mayBeDropped =
            drops.stream()
                .anyMatch(
                    drop -> drop.call().mayHaveHappened() && drop.call().start() <= call.end());
        finding.expect(
            !created.succeeded() || created.end() >= since || mayBeDropped,
            "the view should exist",
            creation,
            request);
      }
    }
  }
}
