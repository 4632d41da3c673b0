package io.tidemark.checker.checks;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.model.KafkaLog;
import io.tidemark.checker.schema.Query;
import java.util.HashMap;
import java.util.Map;

/** Checks the views in which the plain and the transactional topic meet. */
final class Skews {
  /** The 2 s that are promised, and a second for the checker's own consumer, which times events. */
  private static final long MOST = 3 * Clock.SECOND;

  private static final Query[] OVER_BOTH = {
    Query.KEY,
    Query.ALL_KEYS,
    Query.GROUPS,
    Query.TOP,
    Query.JOINED,
    Query.PRICED,
    Query.PRICED_BY_INDEX,
    Query.PRICED_GROUPS,
    Query.CRITICAL,
    Query.LAGGING
  };

  private Skews() {}

  /** No answer has one topic far ahead of the other, and no pin is granted where that is so. */
  static void inStep(History history, Finding finding) {
    KafkaLog log = new KafkaLog(history);
    Map<Long, Read> offsets = new HashMap<>();
    history.answersByEpoch(Query.OFFSETS).forEach(read -> offsets.put(read.knownEpoch(), read));
    for (Read read : history.answersByEpoch(OVER_BOTH)) {
      Read at = offsets.remove(read.knownEpoch());
      if (at != null) {
        finding.expect(log.skew(at) <= MOST, "one source was far ahead of the other", at, read);
      }
    }
    history
        .all(Read.class)
        .filter(read -> read.mode() == Mode.PINNED)
        .forEach(read ->
            finding.expect(
                !read.call().message().contains("is behind source"), "a pin cannot read it", read));
  }
}
