package io.tidemark.query.read;

import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.NotInMemory;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A read of some keys or key prefixes of one shard. It needs no plan: rows travel as they are
 * stored, and the gateway decodes them.
 *
 * @param whole whether the keys are whole rather than prefixes
 * @param within how the wanted keys go on after a prefix
 * @param maxRows bounds what one run reads of prefixes
 * @param after the last key already read under the first prefix
 */
public record KeyRead(
    TableId table,
    boolean whole,
    BytesVector keys,
    KeyRange within,
    int maxRows,
    byte @Nullable [] after) {
  static final int MAX_ROWS = 512;

  /** About how much one run may add to the keys that were found, and to the values. */
  private static final int MAX_BYTES = 512 << 10;

  /**
   * Runs a read of a replica in this process, and returns whether that could answer. If not,
   * another will give all of the rows, so those that were appended are taken away again.
   */
  static boolean tryInPlace(BytesVector keys, BytesVector values, Runnable read) {
    int before = keys.size;
    try {
      read.run();
      return true;
    } catch (EpochGone | NotInMemory | StorageFailure e) {
      FittingRows.truncate(keys, before);
      FittingRows.truncate(values, before);
      return false;
    }
  }

  /** Answers a request whose kind has been read. {@link #readAnswer} takes the answer apart. */
  public static byte[] serve(RequestKind kind, WireReader request, ShardReader shard) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    byte[] rest = decode(kind, request).run(shard, keys, values);
    return new WireWriter().writeBytes(rest).writeVector(keys, 0).writeVector(values, 0).toBytes();
  }

  /** Appends an answer's rows, and returns the request for the rest, if there is more. */
  static byte @Nullable [] readAnswer(byte[] answer, BytesVector keys, BytesVector values) {
    WireReader in = new WireReader(answer);
    byte[] rest = in.readOptionalBytes();
    in.readVector(keys);
    in.readVector(values);
    return rest;
  }

  static KeyRead decode(RequestKind kind, WireReader in) {
    TableId table = in.readTable();
    BytesVector keys = new BytesVector();
    in.readVector(keys);
    return kind == RequestKind.GET_KEYS
        ? new KeyRead(table, true, keys, KeyRange.ALL, 0, null)
        : new KeyRead(table, false, keys, in.readRange(), in.readInt(), in.readOptionalBytes());
  }

  byte[] encode() {
    return encode(0, maxRows, after);
  }

  /**
   * Appends a bounded number of rows, and returns the request for the rest, if there is more. It
   * takes fewer if they are long.
   */
  byte @Nullable [] run(ShardReader shard, BytesVector foundKeys, BytesVector foundValues) {
    return FittingRows.<byte @Nullable []>read(
        whole ? keys.size : Math.min(maxRows, MAX_ROWS),
        MAX_BYTES,
        foundKeys,
        foundValues,
        rows ->
            whole
                ? get(shard, rows, foundKeys, foundValues)
                : scan(shard, rows, foundKeys, foundValues));
  }

  private byte @Nullable [] get(
      ShardReader shard, int count, BytesVector foundKeys, BytesVector foundValues) {
    BytesVector some = keys;
    if (count < keys.size) {
      some = new BytesVector();
      some.gather(keys, IntStream.range(0, count).toArray(), count);
    }
    shard.get(table, some, foundValues);
    for (int i = 0; i < count; i++) {
      foundKeys.addFrom(keys, i);
    }
    return count < keys.size ? encode(count, 0, null) : null;
  }

  private byte @Nullable [] scan(
      ShardReader shard, int rows, BytesVector foundKeys, BytesVector foundValues) {
    int room = rows;
    for (int i = 0; i < keys.size; i++) {
      KeyRange range = under(keys.bytes(i), within);
      room -= shard.scan(table, range, i == 0 ? after : null, room, foundKeys, foundValues);
      if (room == 0) {
        return encode(i, Math.min(2 * rows, MAX_ROWS), foundKeys.bytes(foundKeys.size - 1));
      }
    }
    return null;
  }

  /** Returns the keys that start with a prefix and go on within a range. */
  static KeyRange under(byte[] prefix, KeyRange within) {
    byte[] to = within.to();
    return new KeyRange(
        joined(prefix, within.from()),
        to == null ? KeyRange.prefixed(prefix).to() : joined(prefix, to));
  }

  private static byte[] joined(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  private byte[] encode(int firstKey, int rows, byte @Nullable [] lastRead) {
    WireWriter out =
        (whole ? RequestKind.GET_KEYS : RequestKind.SCAN_PREFIXES)
            .begin()
            .writeTable(table)
            .writeVector(keys, firstKey);
    return (whole ? out : out.writeRange(within).writeLong(rows).writeBytes(lastRead)).toBytes();
  }
}
