package io.tidemark.dataflow.time;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Timestamps;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.function.BiPredicate;

/**
 * For rows that are never retracted. An epoch's changes that fall due within the same second share
 * one entry, which is written once and deleted once.
 *
 * <p>A key is the chunk's earliest time, the epoch's time and a number. The value has, for each
 * change, its time within the second, its weight, its row's length and its row. While some chunk is
 * only partly due, one more key holds the time up to which changes have been taken. Its lowest bit
 * says that some chunks are overdue.
 */
public final class ChunkTimerTable extends TimerTable {
  private static final long CHUNK_MICROS = Timestamps.MICROS_PER_SECOND;
  private static final int MAX_CHUNK_BYTES = 4096;
  private static final int PAGE_CHUNKS = 16;
  private static final int NONE = -1;

  private final KeyTable seconds = new KeyTable();
  private final byte[] second = new byte[Long.BYTES];

  private final BytesVector found = new BytesVector();
  private final BytesVector dueRows = new BytesVector();
  private final BytesVector dueCounts = new BytesVector();
  private final BytesVector spentKeys = new BytesVector();
  private int[] first = {};
  private int[] next = {};
  private boolean partlyTaken;

  public ChunkTimerTable(TableId table) {
    super(table);
  }

  @Override
  public void add(TimedChanges changes, BytesVector rows, long nowMicros, ShardWriter state) {
    chainBySecond(changes);
    keys.clear();
    values.clear();
    for (int number = 0; number < seconds.size(); number++) {
      for (int change = first[number]; change != NONE; ) {
        change = addChunk(changes, change, rows, nowMicros);
      }
    }
    found.clear();
    state.get(table, keys, found);
    for (int chunk = 0; chunk < keys.size; chunk++) {
      // An earlier pass of the same epoch may have used the key.
      if (!found.isNull(chunk)) {
        byte[] both =
            Arrays.copyOf(found.bytes(chunk), found.lengths[chunk] + values.lengths[chunk]);
        System.arraycopy(
            values.data, values.starts[chunk], both, found.lengths[chunk], values.lengths[chunk]);
        values.set(chunk, both, 0, both.length);
      }
    }
    state.put(table, keys, values);
  }

  private void chainBySecond(TimedChanges changes) {
    seconds.clear();
    first = Scratch.atLeast(first, changes.size);
    next = Scratch.atLeast(next, changes.size);
    Arrays.fill(first, 0, changes.size, NONE);
    for (int change = 0; change < changes.size; change++) {
      Words.store(second, 0, changes.times[change] / CHUNK_MICROS);
      int number = seconds.intern(second, 0, second.length);
      next[change] = first[number];
      first[number] = change;
    }
  }

  /** Makes a chunk of the changes of a chain from one on, and returns the first that is left. */
  private int addChunk(TimedChanges changes, int from, BytesVector rows, long nowMicros) {
    long earliest = Long.MAX_VALUE;
    int length = 0;
    int change = from;
    // A row's coming and going stay together, since chunks may be taken in different epochs.
    int row = NONE;
    for (;
        change != NONE && (length < MAX_CHUNK_BYTES || changes.rows[change] == row);
        change = next[change]) {
      row = changes.rows[change];
      values.reserveBytes(length + 3 * Varints.MAX_BYTES + rows.lengths[row]);
      int at =
          Varints.write(values.data, values.used + length, changes.times[change] % CHUNK_MICROS);
      at =
          Varints.write(
              values.data,
              Varints.write(values.data, at, changes.weights[change]),
              rows.lengths[row]);
      System.arraycopy(rows.data, rows.starts[row], values.data, at, rows.lengths[row]);
      length = at + rows.lengths[row] - values.used;
      earliest = Math.min(earliest, changes.times[change]);
    }
    values.addWritten(length);
    keys.reserveBytes(3 * Varints.MAX_BYTES);
    int at = Varints.write(keys.data, Varints.write(keys.data, keys.used, earliest), nowMicros);
    keys.addWritten(Varints.write(keys.data, at, keys.size) - keys.used);
    return change;
  }

  @Override
  public int takeDue(long nowMicros, ShardWriter state, BiPredicate<BytesVector, BytesVector> due) {
    found.clear();
    state.get(table, progressKey, found);
    long before = Counts.read(found, 0);
    long takenUpTo = before >> 1;
    partlyTaken = false;
    boolean level =
        forEachPage(
            new byte[0],
            nowMicros,
            PAGE_CHUNKS,
            state,
            () -> takePage(takenUpTo, nowMicros, state, due) || partlyTaken);
    long after = !level ? 2 * takenUpTo + 1 : partlyTaken ? 2 * nowMicros : 0;
    if (after != before) {
      found.clear();
      Counts.append(found, after);
      state.put(table, progressKey, found);
    }
    return (int) ((after & 1) - (before & 1));
  }

  private boolean takePage(
      long afterMicros,
      long nowMicros,
      ShardWriter state,
      BiPredicate<BytesVector, BytesVector> due) {
    dueRows.clear();
    dueCounts.clear();
    spentKeys.clear();
    found.clear();
    for (int chunk = 0; chunk < keys.size; chunk++) {
      if (takeFrom(chunk, afterMicros, nowMicros)) {
        spentKeys.addFrom(keys, chunk);
        found.addNull();
      } else {
        partlyTaken = true;
      }
    }
    state.put(table, spentKeys, found);
    return due.test(dueRows, dueCounts);
  }

  /** Collects a chunk's changes within some times, and returns whether it has no later ones. */
  private boolean takeFrom(int chunk, long afterMicros, long nowMicros) {
    byte[] data = values.data;
    long secondStart = Varints.read(keys.data, keys.starts[chunk]) / CHUNK_MICROS * CHUNK_MICROS;
    boolean spent = true;
    int at = values.starts[chunk];
    while (at < values.starts[chunk] + values.lengths[chunk]) {
      long time = secondStart + Varints.read(data, at);
      int weightAt = Varints.skip(data, at);
      int lengthAt = Varints.skip(data, weightAt);
      int rowAt = Varints.skip(data, lengthAt);
      at = rowAt + (int) Varints.read(data, lengthAt);
      spent &= time <= nowMicros;
      if (time > afterMicros && time <= nowMicros) {
        dueRows.add(data, rowAt, at - rowAt);
        Counts.append(dueCounts, Varints.read(data, weightAt));
      }
    }
    return spent;
  }
}
