package io.tidemark.checker.checks;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry.Increment;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.Entry.Write;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks what reads show against what writers had been told by then. */
final class Writes {
  private Writes() {}

  /** Every later query sees a confirmed write, and none sees a refused one or one not yet sent. */
  static void durable(History history, Finding finding) {
    Map<Integer, List<Write>> byWriter =
        history.all(Write.class).collect(Collectors.groupingBy(Write::writer));
    List<Read> reads =
        history.answers(Query.WRITER, Query.WRITERS, Query.ENTRIES, Query.ENTRIES_OF_WRITER);
    byWriter.forEach((writer, writes) -> checkWriter(writer, writes, reads, finding));
    Epochs.neverFall(
        history.answersByEpoch(Query.WRITER, Query.WRITERS, Query.ENTRIES, Query.ENTRIES_OF_WRITER),
        finding,
        "a write that was visible is gone");
  }

  private static void checkWriter(
      int writer, List<Write> writes, List<Read> reads, Finding finding) {
    NavigableMap<Long, Write> confirmedByTime = new TreeMap<>();
    Map<Long, Write> possibleBySeq = new HashMap<>();
    for (Write write : writes) {
      if (write.call().succeeded()) {
        confirmedByTime.put(write.call().end(), write);
      }
      if (write.call().mayHaveHappened()) {
        possibleBySeq.put(write.seq(), write);
      }
    }
    for (Read read : reads) {
      if (read.query().hasParameter() && read.argument() != writer) {
        continue;
      }
      long seq = valueOf(read, writer);
      Map.Entry<Long, Write> confirmed = confirmedByTime.lowerEntry(read.since());
      if (confirmed != null) {
        finding.expect(
            seq >= confirmed.getValue().seq(),
            "a confirmed write is missing",
            confirmed.getValue(),
            read);
      }
      if (seq > 0) {
        Write shown = possibleBySeq.get(seq);
        finding.expect(
            shown != null && shown.call().start() <= read.call().end(),
            () -> "write " + seq + " of writer " + writer + " was refused or not yet sent",
            read);
      }
    }
  }

  /** A counter holds all confirmed increments, and besides them only those of unknown outcome. */
  static void noLostUpdates(History history, Finding finding) {
    List<Read> reads = history.answers(Query.COUNTER, Query.COUNTERS);
    for (int counter = 0; counter < Schema.COUNTERS; counter++) {
      int id = counter;
      List<Call> calls =
          history.all(Increment.class).filter(i -> i.counter() == id).map(Increment::call).toList();
      long[] confirmed =
          calls.stream().filter(Call::succeeded).mapToLong(Call::end).sorted().toArray();
      long[] possible =
          calls.stream().filter(Call::mayHaveHappened).mapToLong(Call::start).sorted().toArray();
      for (Read read : reads) {
        if (read.query() == Query.COUNTERS || read.argument() == id) {
          long least = countBefore(confirmed, read.since());
          long most = countBefore(possible, read.call().end() + 1);
          long value = valueOf(read, id);
          finding.expect(
              least <= value && value <= most,
              () -> "counter " + id + " should be from " + least + " to " + most,
              read);
        }
      }
    }
    Epochs.neverFall(
        history.answersByEpoch(Query.COUNTER, Query.COUNTERS), finding, "a counter fell");
  }

  /** Returns the second column of the row with this key, or -1. */
  static long valueOf(Read read, long key) {
    int at =
        Arrays.binarySearch(read.rows(), new long[] {key}, Comparator.comparingLong(row -> row[0]));
    return at < 0 ? -1 : read.rows()[at][1];
  }

  private static int countBefore(long[] sortedTimes, long time) {
    int found = Arrays.binarySearch(sortedTimes, time);
    return found < 0 ? -found - 1 : found;
  }
}
