package io.tidemark.dataflow.layout;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Inbox;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.SortKey;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.Varints;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;

/**
 * Stored values that each hold some counted rows: the length of their {@link Records}, and those as
 * an LZ4 block. Every stored byte is paid for in three copies, and a join's rows repeat much.
 */
public final class Chunks implements RowReader {
  /** Scans are paced by stored keys, so one must not stand for very many rows. */
  private static final int MAX_ROWS = 32;

  private static final int MAX_BYTES = 16 << 10;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private final CountedReader rows;
  private final int maxRows;
  private final Inbox inbox = new Inbox(1);
  private byte[] plain = {};

  public Chunks(List<SqlType> types, List<SortKey> key) {
    this(types, key, MAX_ROWS);
  }

  public Chunks(List<SqlType> types, List<SortKey> key, int maxRows) {
    this.maxRows = maxRows;
    rows = new CountedReader(types, key);
  }

  /** Lets all other columns be empty when they are read. */
  Chunks decoding(BitSet columns) {
    rows.decoding(columns);
    return this;
  }

  /**
   * Appends a chunk of the first records of a chain, and returns the first that is left.
   *
   * @param next for each record the next of its chain, or a negative number
   */
  public int append(Records records, int first, int[] next, BytesVector chunks) {
    int length = 0;
    int row = first;
    for (int count = 0;
        row >= 0 && count < maxRows && length < MAX_BYTES;
        count++, row = next[row]) {
      plain =
          Scratch.atLeast(
              plain,
              length + Records.room(records.keys.lengths[row] + records.values.lengths[row]));
      length = Records.write(plain, length, 0, records.keys, records.values, row);
    }
    chunks.reserveBytes(Varints.MAX_BYTES + LZ4.fastCompressor().maxCompressedLength(length));
    int at = Varints.write(chunks.data, chunks.used, length);
    chunks.addWritten(
        at - chunks.used + LZ4.fastCompressor().compress(plain, 0, length, chunks.data, at));
    return row;
  }

  /**
   * Removes the rows that fail a test of their chunk's position and their first column, a text. For
   * each chunk that this changes it appends the key, what is left of the chunk or NULL, and a chunk
   * of the removed rows.
   */
  public void retain(
      BiPredicate<Integer, String> kept,
      BytesVector keys,
      BytesVector chunks,
      BytesVector changedKeys,
      BytesVector changedChunks,
      BytesVector removed) {
    for (int chunk = 0; chunk < chunks.size; chunk++) {
      Records records = expand(chunks, chunk, chunk + 1);
      BytesVector texts = (BytesVector) rows.read(records.keys, records.values).columns()[0];
      int[] next = new int[records.size()];
      int first = -1;
      int firstRemoved = -1;
      for (int row = next.length - 1; row >= 0; row--) {
        if (kept.test(chunk, texts.text(row))) {
          next[row] = first;
          first = row;
        } else {
          next[row] = firstRemoved;
          firstRemoved = row;
        }
      }
      if (firstRemoved >= 0) {
        append(records, firstRemoved, next, removed);
        changedKeys.addFrom(keys, chunk);
        if (first < 0) {
          changedChunks.addNull();
        } else {
          append(records, first, next, changedChunks);
        }
      }
    }
  }

  @Override
  public Batch read(BytesVector keys, BytesVector chunks) {
    Records records = expand(chunks, 0, chunks.size);
    return rows.read(records.keys, records.values);
  }

  @Override
  public long bytesOf(BytesVector keys, BytesVector chunks) {
    return IntStream.range(0, chunks.size)
        .mapToLong(chunk -> Varints.read(chunks.data, chunks.starts[chunk]))
        .sum();
  }

  /** Returns the records of a range of chunks, valid until the next call. */
  private Records expand(BytesVector chunks, int from, int to) {
    long length = 0;
    for (int chunk = from; chunk < to; chunk++) {
      length += chunks.isNull(chunk) ? 0 : Varints.read(chunks.data, chunks.starts[chunk]);
    }
    inbox.clear();
    inbox.open(
        length,
        records -> {
          for (int chunk = from, end = 0; chunk < to; chunk++) {
            end += chunks.isNull(chunk) ? 0 : expand(chunks, chunk, records, end);
          }
        });
    return inbox.take(0);
  }

  private static int expand(BytesVector chunks, int chunk, byte[] into, int offset) {
    int at = Varints.skip(chunks.data, chunks.starts[chunk]);
    return LZ4.safeDecompressor()
        .decompress(
            chunks.data, at, chunks.starts[chunk] + chunks.lengths[chunk] - at, into, offset);
  }

  @Override
  public List<FailedRow> failures() {
    return rows.failures();
  }
}
