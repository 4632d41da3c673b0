package io.tidemark.dataflow.time;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** A shard's future changes, in an ordered table whose keys start with a time. */
public abstract sealed class Agenda permits RowAgenda, ChunkAgenda {
  final TableId table;
  final BytesVector keys = new BytesVector();
  final BytesVector values = new BytesVector();

  Agenda(TableId table) {
    this.table = table;
  }

  /** Adds changes that are due after now, once those that are due have been taken. */
  public abstract void add(
      Appointments changes, BytesVector rows, long nowMicros, ShardWriter state);

  /** Removes the changes that are due, and hands them over in batches of rows and their counts. */
  public abstract void takeDue(
      long nowMicros, ShardWriter state, BiConsumer<BytesVector, BytesVector> due);

  /** Fills the keys and values with one page after another of the entries up to a time. */
  final void forEachPage(long nowMicros, int pageSize, ShardWriter state, Runnable page) {
    byte[] end = new byte[Varints.MAX_BYTES];
    KeyRange range =
        new KeyRange(new byte[] {1}, Arrays.copyOf(end, Varints.write(end, 0, nowMicros + 1)));
    byte[] after = null;
    do {
      keys.clear();
      values.clear();
      int count = state.scan(table, range, after, pageSize, keys, values);
      after = count == pageSize ? keys.bytes(count - 1) : null;
      if (count > 0) {
        page.run();
      }
    } while (after != null);
  }
}
