package io.tidemark.checker.checks;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks which epochs clients read. */
final class Epochs {
  private Epochs() {}

  /** A transaction or a pin stays at its epoch, and an epoch always means the same contents. */
  static void oneEpoch(History history, Finding finding) {
    record Question(long epoch, Query query, int argument) {}
    Map<Question, Read> firstAnswers = new HashMap<>();
    for (Read read : history.answersByEpoch(Query.values())) {
      if (read.heldEpoch() != Entry.NO_EPOCH) {
        finding.expect(read.knownEpoch() == read.heldEpoch(), "it left the epoch it held", read);
      }
      Read first =
          firstAnswers.putIfAbsent(
              new Question(read.knownEpoch(), read.query(), read.argument()), read);
      if (first != null) {
        finding.expect(
            Arrays.deepEquals(first.rows(), read.rows()),
            "one epoch gave two answers",
            first,
            read);
      }
    }
  }

  /** No query reads an older epoch than one that finished before it, and offsets never fall. */
  static void rise(History history, Finding finding) {
    for (Read read : history.answers()) {
      if (read.epoch() != Entry.NO_EPOCH && read.mode() != Mode.PINNED) {
        history
            .newestBefore(read.since())
            .ifPresent(seen ->
                finding.expect(read.epoch() >= seen.epoch(), "the epoch went back", seen, read));
      }
    }
    neverFall(history.answersByEpoch(Query.OFFSETS), finding, "an offset fell as epochs rose");
  }

  /** Checks that, for each value of the first column, the second never falls from read to read. */
  static void neverFall(List<Read> reads, Finding finding, String otherwise) {
    record Mark(long value, Read read) {}
    Map<Long, Mark> marks = new HashMap<>();
    for (Read read : reads) {
      for (long[] row : read.rows()) {
        Mark before = marks.put(row[0], new Mark(row[1], read));
        if (before != null) {
          finding.expect(row[1] >= before.value(), otherwise, before.read(), read);
        }
      }
    }
  }
}
