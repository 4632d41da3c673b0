package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry.LargeWrite;
import io.tidemark.checker.history.Entry.NewVersion;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.Entry.Swap;
import io.tidemark.checker.history.History;
import io.tidemark.checker.model.Bulk;
import io.tidemark.checker.schema.Migration;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Reload;
import io.tidemark.checker.schema.Schema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the table that is reloaded over several epochs, with its index and its view. */
final class LargeWrites {
  private LargeWrites() {}

  /** Every answer is all of one version, and a second table changes in the same epoch. */
  static void atomic(History history, Finding finding) {
    record Question(Query query, long version) {}
    Versions.check(history, finding, LargeWrite.class, Query.reloaded());
    Map<Long, LargeWrite> writes =
        history
            .all(LargeWrite.class)
            .collect(Collectors.toMap(write -> (long) write.version(), write -> write));
    Map<Question, long[][]> answers = new HashMap<>();
    for (Read read : history.answers(Query.reloaded())) {
      if (read.rows().length == 0) {
        finding.expect(false, "the table is empty", read);
        continue;
      }
      LargeWrite shown = writes.get(Versions.of(read));
      finding.expect(
          shown == null || shown.how() != Reload.DUPLICATE, "this version repeats a key", read);
      if (read.query() == Query.BULK_MARK) {
        long mark = read.rows()[0][1];
        LargeWrite marker = writes.get(mark);
        finding.expect(
            (shown != null && shown.how() == Reload.UPDATE)
                ? mark == Schema.FIRST_VERSION || (marker != null && mayHaveCommitted(marker))
                : mark == Versions.of(read),
            "the two tables hold different transactions",
            read);
      } else {
        long[][] right =
            answers.computeIfAbsent(
                new Question(read.query(), Versions.of(read)),
                question -> Bulk.answer(question.query(), question.version()));
        finding.expect(
            Arrays.deepEquals(right, read.rows()),
            () -> Contents.difference(right, read.rows()),
            read);
      }
    }
  }

  /** Returns whether a large write to a table that the read needs may have been under way. */
  static boolean mayHoldUp(Read read, History history) {
    Stream<? extends NewVersion> writes = Stream.empty();
    if (Arrays.asList(Query.reloaded()).contains(read.query())) {
      writes = history.all(LargeWrite.class);
    } else if (read.query() == Query.CURRENT) {
      writes =
          history.all(Swap.class).filter(swap -> Migration.rowsOf(swap.version()) >= Reload.ROWS);
    }
    return writes.anyMatch(write -> {
      Call call = write.call();
      return call.start() <= read.call().end()
          && (read.since() <= call.end()
              || (call.outcomeUnknown() && !isOverBy(read.since(), write, history)));
    });
  }

  private static boolean isOverBy(long time, NewVersion write, History history) {
    return history
        .all(write.getClass())
        .anyMatch(later ->
            later.version() > write.version()
                && later.call().succeeded()
                && later.call().end() < time);
  }

  private static boolean mayHaveCommitted(LargeWrite write) {
    return write.call().mayHaveHappened() && write.how() != Reload.DUPLICATE;
  }
}
