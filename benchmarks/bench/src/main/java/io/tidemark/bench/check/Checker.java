package io.tidemark.bench.check;

import io.tidemark.bench.load.Answer;
import io.tidemark.bench.load.Query;
import io.tidemark.bench.watch.Auditor.Audit;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.connectors.marketplace.Marketplace;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Replays the events epoch by epoch, and compares what clients were told with what was true.
 *
 * <p>A point query does not say which epoch it read. Epochs only rise, so it read one between the
 * last that was seen before it was sent and the first that was seen by a query sent after its
 * answer. The answer must be right at one of those.
 */
public final class Checker {
  /** An answer, and the first and last epoch that it may have read. */
  private record Bracket(Answer answer, long first, long last) {}

  private final Marketplace marketplace;
  private final List<Sighting> sightings;
  private final Succession succession;
  private final NavigableMap<Long, Offsets> epochs = new TreeMap<>();
  private final List<Bracket> open = new ArrayList<>();
  private final Verdict verdict;

  private Checker(
      Marketplace marketplace, List<Sighting> sightings, Succession succession, Verdict verdict) {
    this.succession = succession;
    this.verdict = verdict;
    this.marketplace = marketplace;
    this.sightings = sightings;
    sightings.forEach(sighting -> epochs.put(sighting.epoch(), sighting.offsets()));
  }

  /** Checks all tables at each held epoch, and closes it. */
  public static Verdict check(
      Marketplace marketplace,
      List<Sighting> sightings,
      Succession succession,
      List<Answer> answers,
      List<Audit> audits,
      List<HeldEpoch> held)
      throws SQLException {
    Checker checker = new Checker(marketplace, sightings, succession, new Verdict());
    checker.replay(
        answers,
        audits,
        held,
        answers.stream().anyMatch(answer -> answer.query().kind().isDashboard()));
    return checker.verdict;
  }

  /** Checks nothing but the tables at each held epoch, and closes it. */
  public static void checkTables(
      Marketplace marketplace, List<HeldEpoch> held, boolean hasDashboards, Verdict verdict)
      throws SQLException {
    new Checker(marketplace, List.of(), Succession.WITHOUT_LOGS, verdict)
        .replay(List.of(), List.of(), held, hasDashboards);
  }

  private void replay(
      List<Answer> answers, List<Audit> audits, List<HeldEpoch> held, boolean hasDashboards)
      throws SQLException {
    held.forEach(each -> epochs.put(each.offsets().epoch(), each.offsets()));
    audits.forEach(this::checkBalanced);
    Queue<Bracket> upcoming = bracket(answers);
    long nowMillis = System.currentTimeMillis();
    Offsets possible = Offsets.dueBy(marketplace.schedule(), nowMillis);
    Model model = new Model(marketplace, nowMillis, hasDashboards);
    for (Offsets offsets : epochs.values()) {
      if (!offsets.includes(model.reached()) || !possible.includes(offsets)) {
        verdict.addWrong("epoch " + offsets.epoch() + " has offsets that went back or lie ahead");
        return;
      }
      model.advance(offsets);
      while (!upcoming.isEmpty() && upcoming.element().first() <= offsets.epoch()) {
        open.add(upcoming.remove());
      }
      List<Bracket> differing =
          open.parallelStream()
              .filter(each -> !model.agrees(each.answer().query(), each.answer().rows()))
              .toList();
      verdict.answers += open.size() - differing.size();
      open.clear();
      differing.stream().filter(bracket -> !settle(bracket, model)).forEach(open::add);
      for (Audit audit : audits) {
        if (audit.epoch() == offsets.epoch() && audit.totals().getFirst() != model.unitsSold()) {
          verdict.addWrong(audit + " should have the total " + model.unitsSold());
        }
      }
      for (HeldEpoch each : held) {
        if (each.offsets().epoch() == offsets.epoch()) {
          compareTables(each, model);
        }
      }
    }
  }

  private void checkBalanced(Audit audit) {
    verdict.audits++;
    if (Set.copyOf(audit.totals()).size() > 1) {
      verdict.addWrong(audit + " has totals that differ");
    }
  }

  private void compareTables(HeldEpoch held, Model model) throws SQLException {
    try (held) {
      for (ExpectedTable table : model.tables()) {
        held.compare(table, verdict);
      }
      verdict.epochs++;
    }
  }

  private Queue<Bracket> bracket(List<Answer> answers) {
    NavigableMap<Long, Long> bySeen = new TreeMap<>();
    NavigableMap<Long, Long> byLastAsked = new TreeMap<>();
    for (Sighting sighting : sightings) {
      bySeen.put(sighting.seenNanos(), sighting.epoch());
      byLastAsked.put(sighting.lastAskedNanos(), sighting.epoch());
    }
    Queue<Bracket> brackets = new PriorityQueue<>(Comparator.comparingLong(Bracket::first));
    for (Answer answer : answers) {
      Map.Entry<Long, Long> before = bySeen.lowerEntry(answer.sentNanos());
      Map.Entry<Long, Long> after = byLastAsked.higherEntry(answer.receivedNanos());
      if (before == null || after == null) {
        verdict.undecidedAnswers++;
      } else {
        brackets.add(new Bracket(answer, before.getValue(), after.getValue()));
      }
    }
    return brackets;
  }

  /** Returns whether the fate of an answer that differs at this epoch is known now. */
  private boolean settle(Bracket bracket, Model model) {
    Query query = bracket.answer().query();
    if (model.reached().epoch() < bracket.last()) {
      return false;
    } else if (!anyStep(bracket, (earlier, later) -> !succession.areAdjacent(earlier, later))) {
      verdict.addWrong(
          "%s %s at epochs %d to %d gave %s; at the last it should give %s"
              .formatted(
                  query.kind().label(),
                  Arrays.toString(query.keys()),
                  bracket.first(),
                  bracket.last(),
                  bracket.answer().rows(),
                  model.answer(query)));
    } else if (anyStep(bracket, succession::mayHideRecovery)) {
      verdict.addUnchecked(
          "an answer fits no epoch seen from %d to %d, and no log says whether there were others"
              .formatted(bracket.first(), bracket.last()));
    } else {
      verdict.undecidedAnswers++;
    }
    return true;
  }

  /** Tests each two epochs of a bracket that were seen in a row, and differ in their events. */
  private boolean anyStep(Bracket bracket, BiPredicate<Long, Long> test) {
    Offsets previous = null;
    for (Offsets next : epochs.subMap(bracket.first(), true, bracket.last(), true).values()) {
      if (previous != null
          && !previous.includes(next)
          && test.test(previous.epoch(), next.epoch())) {
        return true;
      }
      previous = next;
    }
    return false;
  }
}
