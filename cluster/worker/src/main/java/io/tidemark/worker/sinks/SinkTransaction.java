package io.tidemark.worker.sinks;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.sink.OutboxReader;
import io.tidemark.dataflow.sink.OutboxReader.Page;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.protocol.SinkPosition;
import io.tidemark.protocol.ToWorker;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The next changes of one slice. They are read at once, and decoded by the thread that sends them.
 */
final class SinkTransaction {
  /** What a record costs beyond its row, counted as stored bytes. */
  private static final int RECORD_BYTES = 16;

  private final Sink sink;
  private final boolean appends;
  private final List<Part> parts = new ArrayList<>();
  private final SortedMap<Long, Long> storedBytes = new TreeMap<>();
  private byte[] key;
  private long copies;

  /**
   * A page, or for an appending sink the copies of its rows from one up to another. A row may have
   * more copies than fit a transaction.
   */
  private record Part(Page page, long from, long to) {}

  /** Takes about so many bytes from an outbox that stands after a key, and so many copies. */
  SinkTransaction(Sink sink, OutboxReader outbox, byte[] sentKey, long sentCopies, long maxBytes) {
    this.sink = sink;
    appends = sink.envelope() == Sink.Envelope.APPEND;
    key = sentKey;
    copies = sentCopies;
    for (long left = Math.max(1, maxBytes); left > 0; ) {
      Page page = outbox.next();
      if (page == null) {
        break;
      }
      int rows = page.rows().size();
      long rowBytes = (long) RECORD_BYTES + page.rows().keys.used / Math.max(1, rows);
      long count =
          appends ? IntStream.range(0, rows).mapToLong(row -> copiesOf(page, row)).sum() : rows;
      long from = Math.min(copies, count);
      long to = Math.min(count, from + Math.max(rows, left / rowBytes));
      parts.add(new Part(page, from, to));
      if (to < count) {
        copies = to;
        break;
      }
      copies -= from;
      key = page.lastKey();
      storedBytes.merge(page.storedEpoch(), page.storedBytes(), Long::sum);
      left -= Math.max(1, to - from) * rowBytes;
    }
  }

  private static long copiesOf(Page page, int row) {
    return Math.max(0, Counts.read(page.rows().values, row));
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  SinkPosition end(long history, ToWorker.Ship order) {
    return SinkPosition.of(history, order, parts.getLast().page.epoch(), key, copies);
  }

  /** Adds what it takes of the outbox, by the epochs of the keys there. */
  void addStoredBytesTo(Map<Long, Long> bytes) {
    storedBytes.forEach((epoch, count) -> bytes.merge(epoch, count, Long::sum));
  }

  Iterator<Changes> changes() {
    List<SqlType> types = sink.columns().stream().map(Column::type).toList();
    RowFormat format = RowFormat.ordered(types, SortKey.ascending(sink.key()));
    KeyCodec keyCodec = KeyCodec.of(types, sink.key());
    Vector[] keys = Batch.vectorsOf(keyCodec.types());
    Iterator<Part> rest = parts.iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return rest.hasNext();
      }

      @Override
      public Changes next() {
        Part part = rest.next();
        BytesVector stored = part.page.rows().keys;
        Stream.of(keys).forEach(Vector::clear);
        keyCodec.decode(stored, null, stored.size, keys);
        Vector[] rows = format.decodeWhole(stored, null, stored.size);
        return appends ? repeated(part, keys, rows) : paired(part.page, keyCodec, keys, rows);
      }
    };
  }

  private static Changes repeated(Part part, Vector[] keys, Vector[] rows) {
    int[] after = new int[(int) (part.to - part.from)];
    long next = -part.from;
    for (int row = 0; row < part.page.rows().size(); row++) {
      if (Counts.read(part.page.rows().values, row) < 0) {
        // Release 0.4.0 could let such a replacement pass.
        throw new SinkFailure(
            SinkFailure.Kind.LASTING,
            "a row that was appended has left the view at epoch %d; drop the sink and create it again on an empty topic"
                .formatted(part.page.epoch()));
      }
      int first = Math.clamp(next, 0, after.length);
      next += copiesOf(part.page, row);
      Arrays.fill(after, first, Math.clamp(next, 0, after.length), row);
    }
    return new Changes(
        part.page.epoch(),
        part.page.isSnapshot(),
        keys,
        rows,
        noRows(after.length),
        after,
        after.length);
  }

  /** Makes one change of each key's old and new row. */
  private static Changes paired(Page page, KeyCodec keyCodec, Vector[] keys, Vector[] rows) {
    BytesVector stored = page.rows().keys;
    int[] lengths = new int[stored.size];
    keyCodec.measure(stored, lengths);
    int[] before = noRows(stored.size);
    int[] after = noRows(stored.size);
    int size = 0;
    for (int row = 0; row < stored.size; row++) {
      if (row == 0
          || !Arrays.equals(
              stored.data,
              stored.starts[row - 1],
              stored.starts[row - 1] + lengths[row - 1],
              stored.data,
              stored.starts[row],
              stored.starts[row] + lengths[row])) {
        size++;
      }
      long weight = Counts.read(page.rows().values, row);
      int[] side = weight < 0 ? before : after;
      if (Math.abs(weight) != 1 || side[size - 1] != Changes.NONE) {
        throw new SinkFailure(
            SinkFailure.Kind.LASTING, "two rows have the same key at epoch " + page.epoch());
      }
      side[size - 1] = row;
    }
    return new Changes(page.epoch(), page.isSnapshot(), keys, rows, before, after, size);
  }

  private static int[] noRows(int size) {
    int[] rows = new int[size];
    Arrays.fill(rows, Changes.NONE);
    return rows;
  }
}
