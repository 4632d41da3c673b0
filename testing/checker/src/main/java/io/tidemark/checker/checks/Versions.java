package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry.NewVersion;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks relations that one client changes as a whole, and whose rows begin with their version. */
final class Versions {
  private Versions() {}

  /** Each epoch has one version, and versions follow the outcomes of the requests of this kind. */
  static void check(
      History history, Finding finding, Class<? extends NewVersion> kind, Query... queries) {
    checkSuccession(withRows(history.answersByEpoch(queries)), finding);
    checkOutcomes(history.all(kind).toList(), withRows(history.answers(queries)), finding);
  }

  /** One of unknown outcome may still be under way, until a later one succeeds. */
  static boolean mayMeetAnother(NewVersion request, History history) {
    return history
        .all(request.getClass())
        .filter(other -> other.version() < request.version() && other.call().mayHaveHappened())
        .max(Comparator.comparingInt(NewVersion::version))
        .filter(other -> other.call().outcomeUnknown())
        .isPresent();
  }

  static long of(Read read) {
    return read.rows()[0][0];
  }

  private static List<Read> withRows(List<Read> reads) {
    return reads.stream().filter(read -> read.rows().length > 0).toList();
  }

  private static void checkSuccession(List<Read> byEpoch, Finding finding) {
    Set<Long> seen = new HashSet<>();
    Read before = null;
    for (Read read : byEpoch) {
      boolean isNew = seen.add(of(read));
      if (before != null && of(before) != of(read)) {
        finding.expect(
            before.knownEpoch() < read.knownEpoch(), "one epoch has two versions", before, read);
        finding.expect(isNew, "a replaced version came back", before, read);
      }
      before = read;
    }
  }

  private static void checkOutcomes(
      List<? extends NewVersion> requests, List<Read> reads, Finding finding) {
    Map<Long, Call> calls = new HashMap<>();
    NavigableMap<Long, NewVersion> confirmedByTime = new TreeMap<>();
    for (NewVersion request : requests) {
      calls.put((long) request.version(), request.call());
      if (request.call().succeeded()) {
        confirmedByTime.put(request.call().end(), request);
      }
    }
    for (Read read : reads) {
      long version = of(read);
      finding.expect(
          Arrays.stream(read.rows()).allMatch(row -> row[0] == version),
          "one answer mixes versions",
          read);
      Call shown = calls.get(version);
      finding.expect(
          shown == null
              ? version == Schema.FIRST_VERSION
              : shown.mayHaveHappened() && shown.start() <= read.call().end(),
          "this version was refused or not yet sent",
          read);
      Map.Entry<Long, NewVersion> confirmed = confirmedByTime.lowerEntry(read.since());
      if (confirmed != null) {
        finding.expect(
            version >= confirmed.getValue().version() || (shown != null && shown.outcomeUnknown()),
            "a confirmed version is missing",
            confirmed.getValue(),
            read);
      }
    }
  }
}
