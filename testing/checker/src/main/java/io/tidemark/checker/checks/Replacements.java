package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.Entry.Replace;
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

/** Checks the view that is replaced again and again, with its index and its dependent. */
final class Replacements {
  private Replacements() {}

  /** Each epoch has one complete version, and versions follow the statements' outcomes. */
  static void atomic(History history, Finding finding) {
    Contents.compare(history, finding, Query.versioned());
    List<Read> reads =
        history.answersByEpoch(Query.versioned()).stream()
            .filter(read -> read.rows().length > 0)
            .toList();
    checkVoterChange(reads, finding);
    checkOutcomes(history, reads, finding);
  }

  /** One of unknown outcome may still be under way, until a later one succeeds. */
  static boolean mayMeetAnother(Replace replace, History history) {
    return history
        .all(Replace.class)
        .filter(other -> other.version() < replace.version() && other.call().mayHaveHappened())
        .max(Comparator.comparingInt(Replace::version))
        .filter(other -> other.call().outcomeUnknown())
        .isPresent();
  }

  private static void checkVoterChange(List<Read> byEpoch, Finding finding) {
    Set<Long> seen = new HashSet<>();
    Read before = null;
    for (Read read : byEpoch) {
      long version = version(read);
      boolean isNew = seen.add(version);
      finding.expect(
          Arrays.stream(read.rows()).allMatch(row -> row[0] == version),
          "one answer mixes versions",
          read);
      if (before != null && version(before) != version) {
        finding.expect(
            before.knownEpoch() < read.knownEpoch(), "one epoch has two versions", before, read);
        finding.expect(isNew, "a replaced version came back", before, read);
      }
      before = read;
    }
  }

  private static void checkOutcomes(History history, List<Read> reads, Finding finding) {
    Map<Long, Call> calls = new HashMap<>();
    NavigableMap<Long, Replace> confirmedByTime = new TreeMap<>();
    for (Replace replace : history.all(Replace.class).toList()) {
      calls.put((long) replace.version(), replace.call());
      if (replace.call().succeeded()) {
        confirmedByTime.put(replace.call().end(), replace);
      }
    }
    for (Read read : reads) {
      Call shown = calls.get(version(read));
      finding.expect(
          shown == null
              ? version(read) == Schema.FIRST_VERSION
              : shown.mayHaveHappened() && shown.start() <= read.call().end(),
          "this version was refused or not yet sent",
          read);
      Map.Entry<Long, Replace> confirmed = confirmedByTime.lowerEntry(read.since());
      if (confirmed != null) {
        finding.expect(
            version(read) >= confirmed.getValue().version()
                || (shown != null && shown.outcomeUnknown()),
            "a confirmed replacement is missing",
            confirmed.getValue(),
            read);
      }
    }
  }

  private static long version(Read read) {
    return read.rows()[0][0];
  }
}
