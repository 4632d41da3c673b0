package io.tidemark.dataflow.sink;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.sink.OutboxFormat.Header;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Changes the outboxes of one sink. It holds only scratch memory, and belongs to one thread. */
public final class OutboxWriter {
  private static final int CHUNK_BYTES = 32 << 10;
  private static final int PAGE_ROWS = 16 << 10;

  /** Several times what a slice can send during an epoch. */
  private static final int PAGES_DELETED_IN_A_TURN = 8;

  private static final int NONE = -1;

  private final boolean appends;
  private final CountedRows sums;
  private final KeyCodec keyCodec;
  private final KeyTable keys = new KeyTable();
  private final Records page = new Records();
  private final BytesVector stored = new BytesVector();
  private final BytesVector weights = new BytesVector();
  private int[] keyLengths = {};
  private int[] firstOfKey = {};
  private int[] nextOfKey = {};

  /** By how much the keys that {@link #addUp} has stored exceed those that it has deleted. */
  private long addedBytes;

  public OutboxWriter(Sink sink) {
    List<SqlType> types = sink.columns().stream().map(Column::type).toList();
    appends = sink.envelope() == Sink.Envelope.APPEND;
    sums = new CountedRows(types, SortKey.ascending(sink.key()));
    keyCodec = KeyCodec.of(types, sink.key());
  }

  /** Stores all of an epoch's changes for some keys. */
  public void append(RelationId origin, long epoch, Records changes, ShardWriter state) {
    if (changes.size() == 0) {
      return;
    }
    if (!appends) {
      sums.sum(changes.keys, changes.values);
    }
    BytesVector rows = appends ? changes.keys : sums.summedRows();
    BytesVector counts = appends ? changes.values : sums.summedCounts();
    int keyCount = linkByKey(rows);
    if (keyCount == 0) {
      return;
    }
    Header header = Header.read(origin, state);
    long number = header.nextChunk();
    page.clear();
    int written = 0;
    for (int key = 0; key < keyCount; key++) {
      for (int row = firstOfKey[key]; row != NONE; row = nextOfKey[row]) {
        written = OutboxFormat.addToChunk(page.values, written, rows, counts, row);
      }
      if (written >= CHUNK_BYTES || key == keyCount - 1) {
        page.keys.add(
            OutboxFormat.key(
                epoch,
                OutboxFormat.CHUNK,
                ByteBuffer.allocate(Long.BYTES).putLong(number++).array()));
        page.values.addWritten(written);
        written = 0;
      }
    }
    state.put(OutboxFormat.table(origin), page.keys, page.values);
    new Header(number, header.summedEpoch(), header.bytes() + page.values.used, header.deletedKey())
        .write(origin, state);
  }

  /** Chains the rows of each key, and returns how many keys there are. */
  private int linkByKey(BytesVector rows) {
    firstOfKey = Scratch.atLeast(firstOfKey, rows.size);
    nextOfKey = Scratch.atLeast(nextOfKey, rows.size);
    keyLengths = Scratch.atLeast(keyLengths, rows.size);
    Arrays.fill(firstOfKey, 0, rows.size, NONE);
    keyCodec.measure(rows, keyLengths);
    keys.clear();
    for (int row = 0; row < rows.size; row++) {
      int key = appends ? row : keys.intern(rows.data, rows.starts[row], keyLengths[row]);
      nextOfKey[row] = firstOfKey[key];
      firstOfKey[key] = row;
    }
    return appends ? rows.size : keys.size();
  }

  /** Adds weights to a table's, or takes them away. Returns how many more are then negative. */
  public long addUp(Records rows, int sign, TableId table, ShardWriter state) {
    if (rows.size() == 0) {
      return 0;
    }
    sums.sum(rows.keys, rows.values);
    BytesVector summed = sums.summedRows();
    stored.clear();
    weights.clear();
    state.get(table, summed, stored);
    long negative = 0;
    for (int row = 0; row < summed.size; row++) {
      long before = Counts.read(stored, row);
      long after = Math.addExact(before, sign * Counts.read(sums.summedCounts(), row));
      Counts.append(weights, after);
      negative += Boolean.compare(after < 0, before < 0);
      addedBytes += (long) Boolean.compare(after != 0, before != 0) * summed.lengths[row];
    }
    state.put(table, summed, weights);
    return negative;
  }

  /**
   * Adds up the chunks of spans, and deletes what has been sent.
   *
   * @param mayDelete is asked for the bytes of the keys, which a deletion stores once more
   */
  public void tidy(SinkProgress progress, LongPredicate mayDelete, ShardWriter state) {
    RelationId origin = progress.origin();
    TableId table = OutboxFormat.table(origin);
    Header header = Header.read(origin, state);
    long summed = header.summedEpoch();
    addedBytes = 0;
    for (SinkProgress.Span span : progress.spans()) {
      // The next commit may yet end an open span at its last epoch, which must then be news.
      long last = span.open() ? span.last() - 1 : span.last();
      if (last >= span.first() && last > Math.max(summed, progress.sentEpoch())) {
        // An open span without changes writes nothing, so that the cluster can rest.
        if (addUpChunks(table, span.first(), last, summed, state) || !span.open()) {
          summed = last;
        }
        if (!span.open()) {
          OutboxFormat.writeMarker(origin, span, state);
        }
      }
    }
    byte[] deleted = header.deletedKey();
    KeyRange sent = new KeyRange(deleted, OutboxFormat.endOf(progress.sentEpoch()));
    for (int i = 0;
        i < PAGES_DELETED_IN_A_TURN && takePage(table, sent, deleted, mayDelete, state);
        i++) {
      deleted = page.keys.bytes(page.size() - 1);
    }
    if (summed != header.summedEpoch() || !Arrays.equals(deleted, header.deletedKey())) {
      new Header(header.nextChunk(), summed, header.bytes() + addedBytes, deleted)
          .write(origin, state);
    }
  }

  /** Turns a span's chunks after an epoch into sums, and returns whether there were any. */
  private boolean addUpChunks(
      TableId table, long first, long last, long summed, ShardWriter state) {
    KeyRange chunks =
        new KeyRange(
            OutboxFormat.prefix(Math.max(first, summed + 1), OutboxFormat.CHUNK),
            OutboxFormat.endOf(last));
    byte[] prefix = OutboxFormat.prefix(first, OutboxFormat.SUM);
    Records rows = new Records();
    byte[] after = null;
    while (takePage(table, chunks, after, _ -> true, state)) {
      after = page.keys.bytes(page.size() - 1);
      for (int chunk = 0; chunk < page.size(); chunk++) {
        rows.clear();
        OutboxFormat.readChunk(page.values, chunk, prefix, rows);
        var _ = addUp(rows, 1, table, state);
      }
    }
    return after != null;
  }

  /**
   * Moves the next entries of a range from the table to the page, and returns false at its end, or
   * if none may be deleted.
   */
  private boolean takePage(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      LongPredicate mayDelete,
      ShardWriter state) {
    var _ = state.scanPage(table, range, after, PAGE_ROWS, page.keys, page.values);
    int count = page.size();
    while (count > 0 && !mayDelete.test(Arrays.stream(page.keys.lengths, 0, count).sum())) {
      count /= 2;
    }
    if (count == 0) {
      return false;
    }
    page.keys.size = count;
    page.values.size = count;
    weights.clear();
    for (int row = 0; row < page.size(); row++) {
      weights.addNull();
      addedBytes -=
          switch (page.keys.data[page.keys.starts[row] + Long.BYTES]) {
            case OutboxFormat.SUM -> page.keys.lengths[row];
            case OutboxFormat.CHUNK -> page.values.lengths[row];
            default -> 0;
          };
    }
    state.put(table, page.keys, weights);
    return true;
  }
}
