package io.tidemark.checker.checks;

import static java.util.Objects.requireNonNull;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.Entry.Sent;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks what sinks have sent. */
final class Sinks {
  private Sinks() {}

  /** Each change follows its key's last one, and they add up to every answer that a client got. */
  static void exactlyOnce(History history, Finding finding) {
    Entry.SinksDrained end = history.all(Entry.SinksDrained.class).findFirst().orElseThrow();
    finding.expect(end.sentEpoch() >= end.wantedEpoch(), "a sink did not catch up", end);
    for (Query query : Query.sent()) {
      Map<String, NavigableMap<Long, long[]>> rowsByKey = new HashMap<>();
      for (Sent change : history.all(Sent.class).filter(each -> each.query() == query).toList()) {
        NavigableMap<Long, long[]> rows =
            rowsByKey.computeIfAbsent(change.key(), _ -> new TreeMap<>(Map.of(0L, new long[0])));
        finding.expect(
            rows.lastKey() < change.epoch()
                && Arrays.equals(rows.lastEntry().getValue(), change.before()),
            "a change is missing, repeated or out of order",
            change);
        rows.put(change.epoch(), change.after());
      }
      for (Read read : history.answersByEpoch(query)) {
        if (read.knownEpoch() <= end.sentEpoch()) {
          long[][] topic =
              query.recorded(
                  rowsByKey.values().stream()
                      .map(rows -> requireNonNull(rows.floorEntry(read.knownEpoch())).getValue())
                      .filter(row -> row.length > 0)
                      .map(row -> Arrays.copyOf(row, query.columns().size()))
                      .toList());
          finding.expect(
              Arrays.deepEquals(read.rows(), topic),
              () -> Contents.difference(read.rows(), topic),
              read);
        }
      }
    }
  }
}
