package io.tidemark.dataflow.sink;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one outbox in the order in which it is sent. That order depends on its contents alone, so
 * any worker can go on from a key that another has reached.
 */
public final class OutboxReader {
  private static final byte[] NOTHING = {};
  private static final int PAGE_BYTES = 32 << 10;
  private static final int CHUNKS_PER_SCAN = 8;
  private static final int SUMS_PER_SCAN = 1024;

  private final RelationId origin;
  private final ShardReader state;
  private final KeyCodec keyCodec;
  private final boolean appends;
  private final long lastEpoch;
  private byte[] cursor;
  private @Nullable Entries entries;
  private SinkProgress.@Nullable Span span;
  private List<Entries> sums = List.of();

  /**
   * Some of one epoch's changes. The rows of a key are side by side.
   *
   * @param rows with their weights
   * @param lastKey the key to go on after
   * @param storedEpoch the epoch that their keys in the outbox start with
   * @param storedBytes how much of the {@linkplain OutboxFormat.Header#bytes outbox} they take
   * @param isSummed whether they are a span's
   */
  public record Page(
      long epoch,
      boolean isSnapshot,
      Records rows,
      byte[] lastKey,
      long storedEpoch,
      long storedBytes,
      boolean isSummed) {}

  /** Reads what lies after a key, up to the end of an epoch. */
  public OutboxReader(
      Sink sink, RelationId origin, ShardReader state, byte[] after, long lastEpoch) {
    this.origin = origin;
    this.state = state;
    this.lastEpoch = lastEpoch;
    keyCodec = KeyCodec.of(sink.keyColumns().stream().map(Column::type).toList());
    appends = sink.envelope() == Sink.Envelope.APPEND;
    cursor = after;
  }

  /** Returns up to which epoch an outbox is final, given its state and progress at a later one. */
  public static long finalEpoch(long epoch, SinkProgress progress, OutboxFormat.Header header) {
    return progress.spans().stream()
        .filter(span ->
            span.open() || span.last() > Math.max(header.summedEpoch(), progress.sentEpoch()))
        .mapToLong(span -> span.first() - 1)
        .findFirst()
        .orElse(epoch);
  }

  /** Returns the last epoch of which nothing is left to read. */
  public long finishedEpoch() {
    if (isInSpan()) {
      return OutboxFormat.epochOf(cursor) - 1;
    }
    byte[] key = entries().key();
    return key == null ? lastEpoch : OutboxFormat.epochOf(key) - 1;
  }

  /** Returns the next page, which may have no rows, or null at the end. */
  public @Nullable Page next() {
    if (isInSpan()) {
      return OutboxFormat.epochOf(cursor) > lastEpoch ? null : nextOfSpan();
    }
    Entries all = entries();
    byte[] key = all.key();
    if (key == null) {
      return null;
    }
    cursor = key;
    if (isInSpan()) {
      return nextOfSpan();
    }
    Records rows = new Records();
    OutboxFormat.readChunk(all.page.values, all.row, NOTHING, rows);
    return new Page(
        OutboxFormat.epochOf(key),
        false,
        rows,
        key,
        OutboxFormat.epochOf(key),
        all.page.values.lengths[all.take()],
        false);
  }

  private boolean isInSpan() {
    return cursor[Long.BYTES] < OutboxFormat.CHUNK;
  }

  private Entries entries() {
    if (entries == null) {
      entries =
          new Entries(
              OutboxFormat.table(origin),
              new KeyRange(NOTHING, OutboxFormat.endOf(lastEpoch)),
              cursor,
              0);
    }
    return entries;
  }

  /** Merges a span's own sums with those of the builds that were published in it. */
  private Page nextOfSpan() {
    SinkProgress.Span current = span == null ? enterSpan() : span;
    Records rows = new Records();
    long storedBytes = 0;
    byte[] last = NOTHING;
    byte[] row = leastRow();
    for (;
        row != null && (rows.keys.used < PAGE_BYTES || haveOneKey(last, row));
        row = leastRow()) {
      long weight = 0;
      for (Entries each : sums) {
        if (Arrays.equals(row, each.key())) {
          storedBytes += each.prefixBytes == 0 ? 0 : each.prefixBytes + row.length;
          weight += Counts.read(each.page.values, each.take());
        }
      }
      if (weight != 0) {
        rows.keys.add(row);
        Counts.append(rows.values, weight);
      }
      last = row;
    }
    span = row == null ? null : current;
    cursor =
        row == null
            ? OutboxFormat.endOf(current.last())
            : OutboxFormat.key(current.first(), OutboxFormat.SUM, between(last, row));
    entries = null;
    return new Page(
        current.last(),
        current.builds().contains(origin),
        rows,
        cursor,
        current.first(),
        storedBytes,
        true);
  }

  /**
   * Returns a short key that is no less than a row, and less than the next. A position is stored
   * outside, where a whole row may not fit.
   */
  private static byte[] between(byte[] row, byte[] next) {
    for (int at = Arrays.mismatch(row, next) + 1; at < row.length; at++) {
      if (row[at] != (byte) 0xff) {
        byte[] key = Arrays.copyOf(row, at + 1);
        key[at]++;
        return key;
      }
    }
    return row;
  }

  private SinkProgress.Span enterSpan() {
    long first = OutboxFormat.epochOf(cursor);
    SinkProgress.Span entered = OutboxFormat.readMarker(origin, first, state);
    boolean atStart = cursor[Long.BYTES] == OutboxFormat.MARKER;
    byte[] lastRow =
        atStart ? null : Arrays.copyOfRange(cursor, OutboxFormat.PREFIX_BYTES, cursor.length);
    sums = new ArrayList<>();
    sums.add(
        new Entries(
            OutboxFormat.table(origin),
            KeyRange.prefixed(OutboxFormat.prefix(first, OutboxFormat.SUM)),
            atStart ? null : cursor,
            OutboxFormat.PREFIX_BYTES));
    entered
        .builds()
        .forEach(version ->
            sums.add(new Entries(OutboxFormat.buildTable(version), KeyRange.ALL, lastRow, 0)));
    return entered;
  }

  private byte @Nullable [] leastRow() {
    byte[] least = null;
    for (Entries each : sums) {
      byte[] row = each.key();
      if (row != null && (least == null || Arrays.compareUnsigned(row, least) < 0)) {
        least = row;
      }
    }
    return least;
  }

  private boolean haveOneKey(byte[] row, byte[] next) {
    BytesVector one = new BytesVector();
    one.add(row);
    int[] length = new int[1];
    keyCodec.measure(one, length);
    return !appends && Arrays.mismatch(row, next) >= length[0];
  }

  /** A scan whose next entry can be looked at. */
  private final class Entries {
    final Records page = new Records();
    final int prefixBytes;
    int row;
    private final TableId table;
    private final KeyRange range;
    private byte @Nullable [] after;
    private byte @Nullable [] key;
    private boolean more = true;

    Entries(TableId table, KeyRange range, byte @Nullable [] after, int prefixBytes) {
      this.table = table;
      this.range = range;
      this.after = after;
      this.prefixBytes = prefixBytes;
    }

    /** Returns the next key without its prefix, or null at the end. */
    byte @Nullable [] key() {
      if (row == page.size() && more) {
        more =
            state.scanPage(
                table,
                range,
                after,
                isInSpan() ? SUMS_PER_SCAN : CHUNKS_PER_SCAN,
                page.keys,
                page.values);
        after = more ? page.keys.bytes(page.size() - 1) : null;
        row = 0;
      }
      if (key == null && row < page.size()) {
        int start = page.keys.starts[row];
        key =
            Arrays.copyOfRange(page.keys.data, start + prefixBytes, start + page.keys.lengths[row]);
      }
      return key;
    }

    /** Passes the next entry, and returns its place in the page. */
    int take() {
      key = null;
      return row++;
    }
  }
}
