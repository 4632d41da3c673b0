package io.tidemark.checker.checks;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** A history's findings, one for each promise. */
public record Verdict(List<Finding> findings) {
  public static Verdict of(History history) {
    List<Finding> findings =
        new ArrayList<>(
            List.of(
                check("Exactly once", history, Contents::exactlyOnce),
                check("One epoch", history, Epochs::oneEpoch),
                check("Sources in step", history, Skews::inStep),
                check("Epochs rise", history, Epochs::rise),
                check("Durable writes", history, Writes::durable),
                check("No lost updates", history, Writes::noLostUpdates),
                check("Atomic writes", history, Contents::atomicWrites),
                check("Atomic new views", history, Contents::newViews),
                check("Atomic replacements", history, Replacements::atomic),
                check("Upserts", history, Contents::upserts),
                check("Subscriptions", history, Subscriptions::exact),
                check("Durable DDL", history, Definitions::durable),
                check("Pins", history, Errors::pins),
                check("Allowed errors", history, Errors::allowed),
                check("Freshness", history, Progress::freshness),
                check("Staleness limit", history, Progress::stalenessLimit),
                check("Recovery", history, Progress::recovery)));
    if (history.all(Entry.LargeWrite.class).findAny().isPresent()) {
      findings.add(check("Large writes", history, LargeWrites::atomic));
      findings.add(check("DDL in transactions", history, Replacements::swaps));
      findings.add(check("Rights", history, Errors::rights));
      findings.add(check("Refusals", history, Errors::refusals));
    }
    if (history.all(Entry.SinksDrained.class).findAny().isPresent()) {
      findings.add(check("Sinks", history, Sinks::exactlyOnce));
    }
    if (history.all(Entry.Lag.class).findAny().isPresent()) {
      findings.add(check("Critical views", history, Priorities::critical));
      findings.add(check("Views behind", history, Priorities::behind));
    }
    if (history.all(Entry.Read.class).anyMatch(read -> read.query() == Query.CLOSED)) {
      findings.add(check("Closed rows", history, ClosedRows::exact));
    }
    if (history.all(Entry.Read.class).anyMatch(read -> read.query() == Query.BY_TIME)) {
      findings.add(check("Frames and as-of", history, Trades::exact));
      findings.add(check("Backfilled frames", history, Trades::twins));
      findings.add(check("Indexes", history, Contents::indexes));
      findings.add(check("Leaderboards", history, Contents::leaderboards));
    }
    if (history.all(Entry.Archiving.class).findAny().isPresent()) {
      findings.add(check("Archives", history, Archives::exact));
    }
    if (history.all(Entry.Restored.class).findAny().isPresent()) {
      findings.add(check("Restore", history, Restores::exact));
    }
    if (history.faults().stream().anyMatch(Entry.Fault::planned)) {
      findings.add(
          check(
              "Planned changes",
              history,
              Errors::noneInPlannedChanges,
              Progress::freshnessInPlannedChanges));
    }
    return new Verdict(List.copyOf(findings));
  }

  public List<String> broken() {
    return findings.stream()
        .filter(finding -> finding.violations() > 0)
        .map(Finding::promise)
        .toList();
  }

  @Override
  public String toString() {
    return findings.stream().map(Finding::toString).collect(Collectors.joining());
  }

  @SafeVarargs
  private static Finding check(
      String promise, History history, BiConsumer<History, Finding>... checks) {
    Finding finding = new Finding(promise);
    for (BiConsumer<History, Finding> check : checks) {
      check.accept(history, finding);
    }
    return finding;
  }
}
