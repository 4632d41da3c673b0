package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Fault;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.model.KafkaLog;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.timing.FaultCost;
import java.util.List;

/** Checks the promises about time. */
final class Progress {
  /** New JVMs are interpreting, and Kafka is setting up its transaction log. */
  private static final long WARM_UP = 10 * Clock.SECOND;

  private static final long RECOVERY_LIMIT = 30 * Clock.SECOND;

  private static final long HUNG = 55 * Clock.SECOND;

  private Progress() {}

  static boolean isWarmingUp(Call call, History history) {
    return call.start() < history.start().time() + WARM_UP;
  }

  /** Returns whether the warm-up was over, and there was no fault. */
  static boolean isCalm(Call call, History history) {
    return history.faultsDuring(call).findAny().isEmpty() && !isWarmingUp(call, history);
  }

  /** A healthy cluster's tables trail Kafka by less than 2 s. */
  static void freshness(History history, Finding finding) {
    KafkaLog log = new KafkaLog(history);
    for (Read read : history.answers(Query.OFFSETS)) {
      if (read.mode() == Mode.LATEST
          && !isWarmingUp(read.call(), history)
          && history.faultsDuring(read.call()).findAny().isEmpty()) {
        expectFresh(log, read, finding);
      }
    }
  }

  /** The same holds while an operator changes the nodes. */
  static void freshnessInPlannedChanges(History history, Finding finding) {
    KafkaLog log = new KafkaLog(history);
    for (Read read : history.answers(Query.OFFSETS)) {
      if (read.mode() == Mode.LATEST && history.onlyPlannedDuring(read.call())) {
        expectFresh(log, read, finding);
      }
    }
  }

  /** With {@code max_staleness} set, no answer is stale, unless a clock is wrong. */
  static void stalenessLimit(History history, Finding finding) {
    KafkaLog log = new KafkaLog(history);
    for (Read read : history.answers(Query.OFFSETS_OF_VIEW)) {
      if (history.faultsDuring(read.call()).noneMatch(fault -> fault.name().contains("clock"))) {
        expectFresh(log, read, finding);
      }
    }
  }

  /** After each fault all gateways serve again, and in the end every event is in the tables. */
  static void recovery(History history, Finding finding) {
    history
        .all(Entry.Breakdown.class)
        .forEach(breakdown -> finding.expect(false, Clock.text(breakdown.time()), breakdown));
    expectNoHungReads(history, finding);
    KafkaLog log = new KafkaLog(history);
    List<Read> offsets =
        history.answers(Query.OFFSETS).stream().filter(read -> read.mode() == Mode.LATEST).toList();
    List<Call> writes =
        history.all(Entry.Write.class).map(Entry.Write::call).filter(Call::succeeded).toList();
    long finish = history.finish();
    for (int i = 0; i < history.start().gateways(); i++) {
      int gateway = i;
      List<Read> here = offsets.stream().filter(read -> read.call().gateway() == gateway).toList();
      List<Call> fresh =
          here.stream().filter(read -> log.lag(read) < FaultCost.FRESH).map(Read::call).toList();
      List<Call> written = writes.stream().filter(call -> call.gateway() == gateway).toList();
      for (Fault fault : history.faults()) {
        if (fault.healed() < finish) {
          finding.expect(
              anySoonAfter(fault, fresh),
              "no fresh answer within 30 s on gateway " + gateway,
              fault);
          finding.expect(
              anySoonAfter(fault, written), "no write within 30 s on gateway " + gateway, fault);
        }
      }
      List<Read> last = here.stream().filter(read -> read.call().start() >= finish).toList();
      finding.expect(
          !last.isEmpty() && log.oldestMissing(last.getLast()).isEmpty(),
          "gateway " + gateway + " never showed the last events");
      finding.expect(
          !last.isEmpty() && last.getLast().epoch() > last.getFirst().epoch(),
          "epochs stood still with no input on gateway " + gateway);
      finding.expect(
          history.answers(Query.COUNTERS).stream()
              .anyMatch(read -> read.call().gateway() == gateway && read.since() >= finish),
          "the last audit failed on gateway " + gateway);
    }
  }

  private static void expectNoHungReads(History history, Finding finding) {
    for (Read read : history.all(Read.class).filter(r -> r.call().duration() > HUNG).toList()) {
      finding.expect(
          history
              .faultsDuring(read.call())
              .anyMatch(
                  fault -> fault.silent() && fault.gateways().contains(read.call().gateway())),
          "a read got no answer",
          read);
    }
  }

  private static boolean anySoonAfter(Fault fault, List<Call> calls) {
    return calls.stream()
        .anyMatch(call ->
            call.start() >= fault.healed() && call.end() <= fault.healed() + RECOVERY_LIMIT);
  }

  private static void expectFresh(KafkaLog log, Read read, Finding finding) {
    long lag = log.lag(read);
    finding.expect(lag < FaultCost.FRESH, () -> "the tables trail by " + Clock.seconds(lag), read);
  }
}
