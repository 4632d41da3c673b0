package io.tidemark.checker.checks;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.BackupPoint;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.Entry.Restored;
import io.tidemark.checker.history.History;
import io.tidemark.checker.model.KafkaLog;
import io.tidemark.checker.schema.Query;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Checks a cluster that was restored from the backup of the one that had the load. */
final class Restores {
  private static final long GREATEST_AGE = 10 * Clock.SECOND;

  private Restores() {}

  /**
   * It has the point that the backup showed, or a later one. Its tables are those of that epoch,
   * and its views go on from there to count every event once.
   */
  static void exact(History history, Finding finding) {
    Restored restored = history.all(Restored.class).findFirst().orElseThrow();
    for (BackupPoint point : history.all(BackupPoint.class).toList()) {
      finding.expect(
          restored.epoch() >= point.epoch(), "epoch " + restored.epoch() + " was restored", point);
      history
          .newestBefore(point.time() - GREATEST_AGE)
          .ifPresent(seen ->
              finding.expect(
                  point.epoch() >= seen.epoch(), "a running backup was 10 s old", seen, point));
    }
    History copy =
        new History(
            Stream.concat(
                    history.all(Entry.class).filter(entry -> !(entry instanceof Read)),
                    restored.reads().stream())
                .toList());
    long lastEpoch = history.newestBefore(Long.MAX_VALUE).map(Read::epoch).orElse(0L);
    for (Read read : restored.reads()) {
      finding.expect(read.call().succeeded(), "the copy cannot be read", read);
    }
    List<Read> offsets = copy.answers(Query.OFFSETS);
    for (Read read : offsets) {
      // Until its first commit, the copy is at the restored epoch itself.
      if (read.epoch() == restored.epoch() && !read.equals(offsets.getLast())) {
        expectAsOf(restored.epoch(), read, history, finding);
      } else {
        finding.expect(read.epoch() > lastEpoch, "an epoch is used again", read);
      }
    }
    finding.expect(
        !offsets.isEmpty() && new KafkaLog(history).oldestMissing(offsets.getLast()).isEmpty(),
        "the copy never showed the last events");
    Contents.compare(copy, finding, Query.values());
    if (!copy.answers(Query.CLOSED).isEmpty()) {
      ClosedRows.exact(copy, finding);
    }
    if (!copy.answers(Query.BY_TIME).isEmpty()) {
      Trades.exact(copy, finding);
    }
    for (Read read : copy.answers(Query.WRITERS, Query.COUNTERS)) {
      expectAsOf(restored.epoch(), read, history, finding);
    }
  }

  /**
   * Offsets, writers' progress and counters only rise, so the original's answers around it bound
   * them.
   */
  private static void expectAsOf(long epoch, Read read, History original, Finding finding) {
    for (Read old : original.answersByEpoch(read.query())) {
      if (old.knownEpoch() <= epoch) {
        finding.expect(includes(read, old), "the copy lacks a write of its epoch", old, read);
      }
      if (old.knownEpoch() >= epoch) {
        finding.expect(includes(old, read), "the copy has a write of a later epoch", old, read);
      }
    }
  }

  private static boolean includes(Read later, Read earlier) {
    return Arrays.stream(earlier.rows()).allMatch(row -> Writes.valueOf(later, row[0]) >= row[1]);
  }
}
