package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.Entry.Release;
import io.tidemark.checker.history.Entry.Replace;
import io.tidemark.checker.history.Entry.Request;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Change;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Reload;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks how and when requests fail. */
final class Errors {
  private static final long PIN_LIFE = 600 * Clock.SECOND;

  private Errors() {}

  /** A pin or an open transaction stays readable for ten minutes, or until it is released. */
  static void pins(History history, Finding finding) {
    Map<Long, Long> releases =
        history
            .all(Release.class)
            .collect(
                Collectors.toMap(Release::epoch, release -> release.call().start(), Math::min));
    for (Read read : history.all(Read.class).toList()) {
      boolean released =
          read.mode() == Mode.PINNED
              && releases.getOrDefault(read.heldEpoch(), Long.MAX_VALUE) <= read.call().end();
      if (read.heldEpoch() != Entry.NO_EPOCH
          && !released
          && read.call().end() < read.since() + PIN_LIFE) {
        finding.expect(!read.call().failedWith(Call.NOT_PINNED), "the epoch was given up", read);
      }
    }
  }

  /** Only documented codes occur, and those that speak of a failure only when there is one. */
  static void allowed(History history, Finding finding) {
    for (Request request : history.all(Request.class).toList()) {
      finding.expect(isAllowed(request, history), "nothing explains this error", request);
    }
  }

  /** A confirmed GRANT or REVOKE holds from the next statement, on every gateway. */
  static void rights(History history, Finding finding) {
    for (Entry.Access access : history.all(Entry.Access.class).toList()) {
      if (access.call().succeeded() || access.call().failedWith(Call.NO_RIGHT)) {
        finding.expect(
            access.call().succeeded() == access.granted(), "the old right still held", access);
      }
    }
  }

  /** A healthy cluster that has the processors for its load refuses nothing as overloaded. */
  static void refusals(History history, Finding finding) {
    for (Request request : history.all(Request.class).toList()) {
      if (Progress.isCalm(request.call(), history)) {
        finding.expect(!request.call().failedWith("53000"), "refused with no fault", request);
      }
    }
  }

  /** While an operator changes the nodes, clients of the other gateways meet no failure. */
  static void noneInPlannedChanges(History history, Finding finding) {
    for (Request request : history.all(Request.class).toList()) {
      Call call = request.call();
      if (history.onlyPlannedDuring(call)
          && history
              .faultsDuring(call)
              .noneMatch(fault -> fault.gateways().contains(call.gateway()))) {
        boolean askedForFreshness = request instanceof Read read && read.mode() == Mode.FRESH;
        finding.expect(
            askedForFreshness
                || tookEpochDuringLargeWrite(request, history)
                || !(call.failedWith("57P03") || call.failedWith("40003")),
            "a planned change failed a request",
            request);
      }
    }
  }

  private static boolean isAllowed(Request request, History history) {
    Call call = request.call();
    if (call.lostConnection()) {
      return history.faultsDuring(call).anyMatch(fault -> fault.gateways().contains(call.gateway()))
          || mayBeOldConnection(call, history)
          || (!(request instanceof Read) && history.faultsDuring(call).findAny().isPresent());
    }
    return switch (call.code()) {
      case "", "53000" -> true;
      case Call.SHUT_DOWN ->
          history.faults().stream()
              .anyMatch(fault ->
                  fault.start() < call.end()
                      && fault.gateways().contains(call.gateway())
                      && stopsNodes(fault));
      case "57014" -> request instanceof Replace replace && replace.impatient();
      case "55006" -> meetsAnotherReplacement(request, history);
      case "57P03" ->
          history.faultsDuring(call).findAny().isPresent()
              || Progress.isWarmingUp(call, history)
              || Priorities.explainsRefusal(request, history)
              || tookEpochDuringLargeWrite(request, history);
      case "23505" -> request instanceof Entry.LargeWrite write && write.how() == Reload.DUPLICATE;
      case Call.NO_RIGHT -> request instanceof Entry.Access;
      case "40003" ->
          !(request instanceof Read) && history.faultsDuring(call).findAny().isPresent();
      case "40001" ->
          meetsAnotherReplacement(request, history)
              || (request instanceof Entry.LargeWrite && meetsNewColumn(call, history))
              || (request instanceof Entry.Write write
                  && (write.change() instanceof Change.Transfer
                      || write.change() instanceof Change.Delete));
      case Call.NOT_PINNED -> request instanceof Read || request instanceof Release;
      case Call.NO_SUCH_TABLE ->
          request instanceof Entry.DropView
              || (request instanceof Read read && read.query() == Query.NEW_VIEW);
      default -> false;
    };
  }

  private static boolean stopsNodes(Entry.Fault fault) {
    return fault.name().equals("restart")
        || fault.name().startsWith("replace")
        || fault.name().equals("unlisted");
  }

  private static boolean meetsAnotherReplacement(Request request, History history) {
    if (request instanceof Entry.Define define && define.sql().contains("OR REPLACE")) {
      return history
          .all(Entry.Define.class)
          .filter(other -> other.sql().contains("OR REPLACE") && other.call().mayHaveHappened())
          .filter(other -> other.call().start() < define.call().start())
          .reduce((_, later) -> later)
          .filter(last -> last.call().outcomeUnknown())
          .isPresent();
    }
    return request instanceof Entry.NewVersion version && Versions.mayMeetAnother(version, history);
  }

  private static boolean meetsNewColumn(Call write, History history) {
    return history
        .all(Entry.Define.class)
        .filter(define -> define.sql().startsWith("ALTER TABLE check_bulk"))
        .map(Entry.Define::call)
        .anyMatch(call -> call.start() <= write.end() && write.start() <= call.end());
  }

  private static boolean tookEpochDuringLargeWrite(Request request, History history) {
    return request instanceof Read read
        && read.mode() == Mode.TRANSACTION
        && LargeWrites.mayHoldUp(read, history);
  }

  /** An idle client learns only at its next request that its gateway was killed long ago. */
  private static boolean mayBeOldConnection(Call call, History history) {
    return !call.failedWith(Call.NOT_CONNECTED)
        && call.end() - call.start() < Clock.SECOND
        && history.faults().stream()
            .anyMatch(
                fault -> fault.start() < call.end() && fault.gateways().contains(call.gateway()));
  }
}
