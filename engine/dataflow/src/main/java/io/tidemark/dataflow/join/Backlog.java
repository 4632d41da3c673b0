package io.tidemark.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a join has put off in one shard, first in, first out. Entry 0 holds the numbers
 * of the first and the next entry, and how far the first has been paired.
 */
public final class Backlog {
  private static final long HEADER = 0;
  private static final long STOPPED = -1;

  /** The entry that adds up the output's rows with very many copies. */
  private static final long HEAVY_COPIES = -2;

  /**
   * The entry that exists while the others are to be recalled. It is empty, or says how far the
   * first one's pairs have been taken back.
   */
  private static final long RECALL = -3;

  /** An entry meets a whole page at once, so it must be small. */
  private static final int MAX_ENTRY_ROWS = 64;

  private static final int MAX_ENTRY_BYTES = 8 << 10;

  /** Some changes of one side, all of one sign. */
  record Entry(int side, Records changes) {}

  /** Where an entry's pairing stopped, and how many matches its changes had by then. */
  record Progress(SideTable.Position position, long[] matches) {}

  private final TableId table;

  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();
  private long first;
  private long next;
  private @Nullable Progress progress;

  Backlog(TableId table) {
    this.table = table;
  }

  /** Returns whether a join has work in a shard even if no rows come. */
  public static boolean exists(TableId table, ShardWriter state) {
    Backlog backlog = new Backlog(table);
    backlog.load(state);
    return !backlog.isEmpty();
  }

  void load(ShardWriter state) {
    first = 1;
    next = 1;
    progress = null;
    byte[] stored = read(HEADER, state);
    if (stored == null) {
      return;
    }
    ByteBuffer header = ByteBuffer.wrap(stored);
    first = header.getLong();
    next = header.getLong();
    if (header.hasRemaining()) {
      int key = header.getInt();
      long[] matches = new long[header.getInt()];
      Arrays.setAll(matches, _ -> header.getLong());
      byte[] row = new byte[header.remaining()];
      header.get(row);
      progress = new Progress(new SideTable.Position(key, row), matches);
    }
  }

  boolean isEmpty() {
    return first == next;
  }

  boolean isStopped() {
    return first == STOPPED;
  }

  void stop() {
    first = STOPPED;
    next = STOPPED;
    progress = null;
  }

  /**
   * Adds a side's net changes, retractions first. An entry also ends once its changes have reached
   * some cost.
   */
  void add(
      int side, JoinChanges changes, IntToLongFunction costs, long maxCost, ShardWriter state) {
    BytesVector entry = new BytesVector();
    for (int sign : new int[] {-1, 1}) {
      for (int change = 0; change < changes.size(); ) {
        int length = 0;
        long cost = 0;
        for (int count = 0;
            change < changes.size()
                && count < MAX_ENTRY_ROWS
                && length < MAX_ENTRY_BYTES
                && cost < maxCost;
            change++) {
          if (Long.signum(changes.weights[change]) == sign) {
            length =
                Bucket.append(entry, length, changes.weights[change], 0, changes.rows(), change, 0);
            cost += costs.applyAsLong(change);
            count++;
          }
        }
        if (length > 0) {
          write(
              next++,
              ByteBuffer.allocate(1 + length).put((byte) side).put(entry.data, 0, length).array(),
              state);
        }
      }
    }
  }

  Entry peek(ShardWriter state) {
    byte[] entry = requireNonNull(read(first, state));
    BytesVector noKey = new BytesVector();
    noKey.addWritten(0);
    JoinPage page = new JoinPage();
    Bucket.addTo(page, noKey, 0, entry, 1, entry.length);
    Records changes = new Records();
    for (int row = 0; row < page.size(); row++) {
      changes.keys.addFrom(page.rows, row);
      Counts.append(changes.values, page.counts[row]);
    }
    return new Entry(entry[0], changes);
  }

  @Nullable Progress progress() {
    return progress;
  }

  void pause(Progress reached) {
    progress = reached;
  }

  void remove(ShardWriter state) {
    write(first++, null, state);
    progress = null;
  }

  void save(ShardWriter state) {
    if (isEmpty() && !isStopped()) {
      write(HEADER, null, state);
      return;
    }
    int room =
        progress == null
            ? 0
            : Long.BYTES * (1 + progress.matches.length) + progress.position.after().length;
    ByteBuffer header = ByteBuffer.allocate(2 * Long.BYTES + room).putLong(first).putLong(next);
    if (progress != null) {
      header.putInt(progress.position.key()).putInt(progress.matches.length);
      Arrays.stream(progress.matches).forEach(header::putLong);
      header.put(progress.position.after());
    }
    write(HEADER, header.array(), state);
  }

  /** Has all entries given up, since later changes may cancel them. */
  void recall(ShardWriter state) {
    if (!isEmpty() && !isRecalled(state)) {
      write(RECALL, new byte[0], state);
    }
  }

  boolean isRecalled(ShardWriter state) {
    return read(RECALL, state) != null;
  }

  /** Returns how far the pairs of a recalled backlog's first entry have been taken back. */
  SideTable.@Nullable Position unpaired(ShardWriter state) {
    byte[] stored = requireNonNull(read(RECALL, state));
    return stored.length == 0
        ? null
        : new SideTable.Position(
            ByteBuffer.wrap(stored).getInt(),
            Arrays.copyOfRange(stored, Integer.BYTES, stored.length));
  }

  void pauseUnpairing(SideTable.Position reached, ShardWriter state) {
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES + reached.after().length);
    write(RECALL, value.putInt(reached.key()).put(reached.after()).array(), state);
  }

  /** Removes the first entry of a recalled backlog. The last one ends the recall. */
  void removeRecalled(ShardWriter state) {
    remove(state);
    write(RECALL, isEmpty() ? null : new byte[0], state);
  }

  long heavyCopies(ShardWriter state) {
    byte[] stored = read(HEAVY_COPIES, state);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  void setHeavyCopies(long copies, ShardWriter state) {
    write(
        HEAVY_COPIES,
        copies == 0 ? null : ByteBuffer.allocate(Long.BYTES).putLong(copies).array(),
        state);
  }

  private byte @Nullable [] read(long number, ShardWriter state) {
    select(number);
    state.get(table, keys, values);
    return values.isNull(0) ? null : values.bytes(0);
  }

  private void write(long number, byte @Nullable [] value, ShardWriter state) {
    select(number);
    if (value == null) {
      values.addNull();
    } else {
      values.add(value);
    }
    state.put(table, keys, values);
  }

  private void select(long number) {
    keys.clear();
    values.clear();
    Counts.append(keys, number + 1);
  }
}
