package io.tidemark.query.read;

import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.Arrays;

/**
 * A read of the first few stored rows in a range of one shard's keys, or of the last few.
 *
 * @param maxBytes about how much they may take, unless there is only one
 */
public record RangeRead(
    TableId table, KeyRange range, int maxRows, int maxBytes, boolean backward) {
  /** Answers a request whose kind has been read. */
  public static byte[] serve(WireReader request, ShardReader shard) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    boolean hasMore =
        new RangeRead(
                request.readTable(),
                request.readRange(),
                request.readInt(),
                request.readInt(),
                request.readBoolean())
            .run(shard, keys, values);
    return new WireWriter()
        .writeBoolean(hasMore)
        .writeVector(keys, 0)
        .writeVector(values, 0)
        .toBytes();
  }

  /** Appends an answer's rows, and returns whether more may follow. */
  static boolean readAnswer(byte[] answer, BytesVector keys, BytesVector values) {
    WireReader in = new WireReader(answer);
    boolean hasMore = in.readBoolean();
    in.readVector(keys);
    in.readVector(values);
    return hasMore;
  }

  /** Returns what is left of a range once it has been read up to a key. */
  static KeyRange rest(KeyRange range, byte[] lastKey, boolean backward) {
    return backward
        ? new KeyRange(range.from(), lastKey)
        : new KeyRange(Arrays.copyOf(lastKey, lastKey.length + 1), range.to());
  }

  /** Appends the rows, and returns whether more may follow. */
  boolean run(ShardReader shard, BytesVector keys, BytesVector values) {
    return FittingRows.read(
        maxRows,
        maxBytes,
        keys,
        values,
        rows ->
            rows
                == (backward
                    ? shard.scanBackward(table, range, rows, keys, values)
                    : shard.scan(table, range, null, rows, keys, values)));
  }

  byte[] encode() {
    return RequestKind.READ_RANGE
        .begin()
        .writeTable(table)
        .writeRange(range)
        .writeLong(maxRows)
        .writeLong(maxBytes)
        .writeBoolean(backward)
        .toBytes();
  }
}
