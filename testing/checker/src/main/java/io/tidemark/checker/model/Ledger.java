package io.tidemark.checker.model;

import static java.util.Objects.requireNonNull;

import io.tidemark.checker.history.Entry.Write;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Change;
import io.tidemark.checker.schema.Schema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The tables that clients write, computed from how far each writer has come. */
final class Ledger {
  /** For each writer, the writes that were not refused. */
  private final Map<Long, NavigableMap<Long, Write>> writes = new HashMap<>();

  private final Map<Long, long[]> writers = new HashMap<>();
  private final long[] balances = new long[Schema.ACCOUNTS];

  Ledger(History history) {
    Arrays.fill(balances, Schema.OPENING_BALANCE);
    history
        .all(Write.class)
        .filter(write -> write.call().mayHaveHappened())
        .forEach(write -> writesOf(write.writer()).put(write.seq(), write));
  }

  /** Returns false if some writer has gone back, which another check reports. */
  boolean advanceTo(long[][] progress) {
    boolean reached = true;
    for (long[] row : progress) {
      long[] known = writers.computeIfAbsent(row[0], writer -> new long[] {writer, 0, 0, 0});
      if (row[1] < known[1]) {
        reached = false;
      } else {
        writesOf(row[0])
            .subMap(known[1], false, row[1], true)
            .values()
            .forEach(write -> apply(write, known));
      }
    }
    return reached && progress.length == writers.size();
  }

  List<long[]> writers() {
    return List.copyOf(writers.values());
  }

  List<long[]> accounts() {
    return IntStream.range(0, balances.length)
        .mapToObj(id -> new long[] {id, balances[id]})
        .toList();
  }

  List<long[]> branches() {
    long[][] branches = new long[Schema.BRANCHES][];
    Arrays.setAll(branches, branch -> new long[] {branch, 0, 0});
    for (int id = 0; id < balances.length; id++) {
      branches[id % Schema.BRANCHES][1]++;
      branches[id % Schema.BRANCHES][2] += balances[id];
    }
    return List.of(branches);
  }

  private NavigableMap<Long, Write> writesOf(long writer) {
    return writes.computeIfAbsent(writer, _ -> new TreeMap<>());
  }

  private void apply(Write write, long[] row) {
    row[1] = write.seq();
    row[2] += Schema.ROWS_PER_WRITE;
    row[3] += Schema.ROWS_PER_WRITE * write.amount();
    switch (write.change()) {
      case Change.Insert _, Change.Copy _ -> {}
      case Change.Transfer(int from, int to) -> {
        balances[from] -= write.amount();
        balances[to] += write.amount();
      }
      case Change.Delete(long seq) -> {
        row[2]--;
        row[3] -= requireNonNull(writesOf(write.writer()).get(seq)).amount();
      }
    }
  }
}
