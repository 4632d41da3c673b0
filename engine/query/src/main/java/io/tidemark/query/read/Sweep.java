package io.tidemark.query.read;

import io.tidemark.query.ShardAccess;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A read of a table's stored rows in a range of keys from all its shards, which gives up if they
 * are not few. Replicas in this process are read in place, and each other worker gets one request.
 * Equal sweeps read the same rows.
 *
 * @param skipped the leading key columns that may have any value; the range applies after them
 */
public record Sweep(TableId table, List<Field> skipped, KeyRange range) {
  /** A gateway's thread gets through this much in about half a millisecond. */
  private static final int MAX_ROWS = 8192;

  private static final int MAX_BYTES = 512 << 10;

  /** Nothing is known of the rows' size or of their keys until some have been read. */
  private static final int FIRST_CHUNK_ROWS = 4;

  private static final int MAX_CHUNK_ROWS = 256;

  /** Answers a request whose kind has been read, for as many of its shards as are here. */
  public static byte[] serve(
      WireReader request, ShardReader first, IntFunction<@Nullable ShardReader> others) {
    TableId table = request.readTable();
    byte[] skipped = request.readOptionalBytes();
    Sweep sweep =
        new Sweep(
            table,
            skipped == null ? List.of() : List.of(Codec.decode(skipped, Field[].class)),
            request.readRange());
    int[] shards = request.readInts();
    Found found = new Found();
    int served = 0;
    for (; served < shards.length && !found.isTooMany(); served++) {
      ShardReader reader = served == 0 ? first : others.apply(shards[served]);
      if (reader == null) {
        break;
      }
      sweep.read(shards[served], reader, found);
    }
    return found.writeTo(new WireWriter().writeLong(served)).toBytes();
  }

  /** Reads the rows from these shards. */
  CompletableFuture<SweptRows> start(ShardAccess access, BitSet shards) {
    Found found = new Found();
    BitSet elsewhere = new BitSet();
    for (int shard = shards.nextSetBit(0);
        shard >= 0 && !found.isTooMany();
        shard = shards.nextSetBit(shard + 1)) {
      if (!readInPlace(shard, access.local(shard), found)) {
        elsewhere.set(shard);
      }
    }
    if (found.isTooMany() || elsewhere.isEmpty()) {
      return CompletableFuture.completedFuture(found.rows());
    }
    return CompletableFuture.allOf(
            Shards.byWorker(access, elsewhere).stream()
                .map(group -> ask(access, group, found))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> found.rows());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Sweep that
        && table.equals(that.table)
        && skipped.equals(that.skipped)
        && Arrays.equals(range.from(), that.range.from())
        && Arrays.equals(range.to(), that.range.to());
  }

  @Override
  public int hashCode() {
    return Objects.hash(table, Arrays.hashCode(range.from()), Arrays.hashCode(range.to()));
  }

  private CompletableFuture<?> ask(ShardAccess access, int[] shards, Found found) {
    byte[] request =
        RequestKind.SWEEP
            .begin()
            .writeTable(table)
            .writeBytes(skipped.isEmpty() ? null : Codec.encode(skipped.toArray(Field[]::new)))
            .writeRange(range)
            .writeInts(shards)
            .toBytes();
    return access
        .readAtWorker(shards[0], request)
        .thenCompose(answer -> {
          WireReader in = new WireReader(answer);
          int served = in.readInt();
          // Another worker than was meant may have answered, which has only some of the shards.
          return found.readFrom(in) && served < shards.length
              ? ask(access, Arrays.copyOfRange(shards, served, shards.length), found)
              : CompletableFuture.completedFuture(null);
        });
  }

  private boolean readInPlace(int shard, @Nullable ShardReader reader, Found found) {
    return reader != null
        && KeyRead.tryInPlace(found.keys, found.values, () -> read(shard, reader, found));
  }

  private void read(int shard, ShardReader reader, Found found) {
    int first = found.keys.size;
    KeyRange rest = skipped.isEmpty() ? range : KeyRange.ALL;
    byte[] after = null;
    int chunkRows = FIRST_CHUNK_ROWS;
    while (rest != null && !found.isTooMany() && scan(reader, rest, after, chunkRows, found)) {
      after = found.keys.bytes(found.keys.size - 1);
      chunkRows = Math.min(4 * chunkRows, MAX_CHUNK_ROWS);
      if (!skipped.isEmpty()) {
        byte[] prefix = Arrays.copyOf(after, found.prefixLength(skipped, after));
        KeyRange wanted = KeyRead.under(prefix, range);
        boolean early = Arrays.compareUnsigned(after, wanted.from()) < 0;
        if (early || (wanted.to() != null && Arrays.compareUnsigned(after, wanted.to()) >= 0)) {
          byte[] next = early ? wanted.from() : KeyRange.prefixed(prefix).to();
          rest = next == null ? null : new KeyRange(next, null);
          after = null;
          chunkRows = FIRST_CHUNK_ROWS;
        }
      }
    }
    if (found.keys.size > first) {
      found.parts.add(new SweptRows.Part(shard, first, found.keys.size));
    }
  }

  /** Appends up to so many rows, and returns whether more may follow. */
  private boolean scan(
      ShardReader reader, KeyRange rest, byte @Nullable [] after, int mostRows, Found found) {
    return FittingRows.read(
        mostRows,
        MAX_BYTES,
        found.keys,
        found.values,
        rows -> reader.scan(table, rest, after, rows, found.keys, found.values) == rows);
  }

  /** The rows so far. Workers' answers are added from any thread. */
  private static final class Found {
    final BytesVector keys = new BytesVector();
    final BytesVector values = new BytesVector();
    final List<SweptRows.Part> parts = new ArrayList<>();
    private boolean overflowed;
    private @Nullable KeyCodec prefixes;

    boolean isTooMany() {
      return overflowed || keys.size > MAX_ROWS || keys.used + values.used > MAX_BYTES;
    }

    int prefixLength(List<Field> columns, byte[] key) {
      prefixes = prefixes == null ? new KeyCodec(columns) : prefixes;
      BytesVector one = new BytesVector();
      one.add(key);
      int[] length = new int[1];
      prefixes.measure(one, length);
      return length[0];
    }

    WireWriter writeTo(WireWriter out) {
      if (isTooMany()) {
        return out.writeBoolean(false);
      }
      out.writeBoolean(true).writeVector(keys, 0).writeVector(values, 0);
      parts.forEach(part -> out.writeLong(part.shard()).writeLong(part.to() - part.from()));
      return out;
    }

    /** Adds an answer's rows, and returns whether they are still few. */
    synchronized boolean readFrom(WireReader in) {
      overflowed = isTooMany() || !in.readBoolean();
      if (!overflowed) {
        int from = keys.size;
        in.readVector(keys);
        in.readVector(values);
        while (in.hasMore()) {
          parts.add(new SweptRows.Part(in.readInt(), from, from + in.readInt()));
          from = parts.getLast().to();
        }
      }
      return !isTooMany();
    }

    synchronized SweptRows rows() {
      return isTooMany() ? SweptRows.TOO_MANY : new SweptRows(keys, values, parts);
    }
  }
}
