package io.tidemark.dataflow.sink;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How one slice of a sink stores the changes that it has yet to send. They lie in one ordered
 * table, whose keys start with an epoch and a kind:
 *
 * <ul>
 *   <li>A <b>chunk</b> has a number, and holds rows with their weights. All that an epoch did to
 *       one key is side by side in one chunk.
 *   <li>A <b>sum</b> has a row, and holds its weight over the span that starts at that epoch.
 *   <li>A <b>marker</b> comes before the sums, and holds the span once it has ended.
 * </ul>
 */
public final class OutboxFormat {
  static final byte MARKER = 0;
  static final byte SUM = 1;
  static final byte CHUNK = 2;
  private static final byte END = 3;
  static final int PREFIX_BYTES = Long.BYTES + 1;

  private static final byte[] HEADER_KEY = {0};
  private static final int ENTRIES_PER_SCAN = 64;

  private OutboxFormat() {}

  /**
   * The state of an outbox.
   *
   * @param summedEpoch the last epoch of a span whose chunks have been turned into sums
   * @param bytes the size of all chunks and sums
   * @param deletedKey the last one that was deleted after it had been sent
   */
  public record Header(long nextChunk, long summedEpoch, long bytes, byte[] deletedKey) {
    public static Header read(RelationId origin, ShardReader state) {
      Records stored = new Records();
      stored.keys.add(HEADER_KEY);
      state.get(table(origin), stored.keys, stored.values);
      if (stored.values.isNull(0)) {
        return new Header(0, 0, 0, endOf(0));
      }
      byte[] value = stored.values.bytes(0);
      ByteBuffer in = ByteBuffer.wrap(value);
      return new Header(
          in.getLong(),
          in.getLong(),
          in.getLong(),
          Arrays.copyOfRange(value, in.position(), value.length));
    }

    void write(RelationId origin, ShardWriter state) {
      ByteBuffer out = ByteBuffer.allocate(3 * Long.BYTES + deletedKey.length);
      out.putLong(nextChunk).putLong(summedEpoch).putLong(bytes).put(deletedKey);
      put(origin, HEADER_KEY, out.array(), state);
    }
  }

  static TableId table(RelationId origin) {
    return new TableId(origin, SinkProgress.OUTBOX_PART, true);
  }

  /** Returns the table of the rows and weights that one version's build has added up. */
  public static TableId buildTable(RelationId version) {
    return new TableId(version, SinkProgress.BUILD_PARTS.getFirst(), true);
  }

  static byte[] prefix(long epoch, byte kind) {
    return ByteBuffer.allocate(PREFIX_BYTES).putLong(epoch).put(kind).array();
  }

  static byte[] key(long epoch, byte kind, byte[] rest) {
    return ByteBuffer.allocate(PREFIX_BYTES + rest.length)
        .putLong(epoch)
        .put(kind)
        .put(rest)
        .array();
  }

  /** Returns a key that lies between those of an epoch and those of the next. */
  public static byte[] endOf(long epoch) {
    return prefix(epoch, END);
  }

  public static long epochOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong();
  }

  /** Returns the last key up to an epoch that an outbox has, or has had. */
  public static byte[] lastKeyUpTo(long epoch, RelationId origin, ShardReader state) {
    byte[] last = Header.read(origin, state).deletedKey();
    KeyRange range = new KeyRange(last, endOf(epoch));
    Records page = new Records();
    for (boolean more = true; more; ) {
      more = state.scanPage(table(origin), range, last, ENTRIES_PER_SCAN, page.keys, page.values);
      last = page.size() == 0 ? last : page.keys.bytes(page.size() - 1);
    }
    return last;
  }

  static void writeMarker(RelationId origin, SinkProgress.Span span, ShardWriter state) {
    ByteBuffer out = ByteBuffer.allocate(Long.BYTES + Integer.BYTES * span.builds().size());
    out.putLong(span.last());
    span.builds().forEach(version -> out.putInt(version.value()));
    put(origin, prefix(span.first(), MARKER), out.array(), state);
  }

  static SinkProgress.Span readMarker(RelationId origin, long first, ShardReader state) {
    Records stored = new Records();
    stored.keys.add(prefix(first, MARKER));
    state.get(table(origin), stored.keys, stored.values);
    ByteBuffer in = ByteBuffer.wrap(stored.values.bytes(0));
    long last = in.getLong();
    List<RelationId> builds = new ArrayList<>();
    while (in.hasRemaining()) {
      builds.add(new RelationId(in.getInt()));
    }
    return new SinkProgress.Span(first, last, false, builds);
  }

  /** Adds a row to a chunk of which so many bytes have been written, and returns its new length. */
  static int addToChunk(
      BytesVector chunks, int written, BytesVector rows, BytesVector weights, int row) {
    chunks.reserveBytes(written + Records.room(rows.lengths[row] + weights.lengths[row]));
    int length = Varint.write(chunks.data, chunks.used + written, rows.lengths[row]) - chunks.used;
    length = chunks.append(length, rows.data, rows.starts[row], rows.lengths[row]);
    return chunks.append(length, weights.data, weights.starts[row], weights.lengths[row]);
  }

  /** Appends a chunk's rows, each after a prefix, and their weights. */
  static void readChunk(BytesVector chunks, int chunk, byte[] prefix, Records into) {
    byte[] data =
        Arrays.copyOfRange(
            chunks.data,
            chunks.starts[chunk],
            chunks.starts[chunk] + chunks.lengths[chunk] + Words.SLACK);
    for (int at = 0; at < chunks.lengths[chunk]; ) {
      int rowAt = at + Varint.length(data, at);
      int weightAt = rowAt + (int) Varint.read(data, at, rowAt - at);
      at = weightAt + Varint.length(data, weightAt);
      int written = into.keys.append(0, prefix, 0, prefix.length);
      into.keys.addWritten(into.keys.append(written, data, rowAt, weightAt - rowAt));
      into.values.add(data, weightAt, at - weightAt);
    }
  }

  private static void put(RelationId origin, byte[] key, byte[] value, ShardWriter state) {
    Records one = new Records();
    one.keys.add(key);
    one.values.add(value);
    state.put(table(origin), one.keys, one.values);
  }
}
