package io.tidemark.query.read;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.Step;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.RowOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one prefix, which may be empty, in the order of their keys or against it, from
 * all the shards that they lie in. It takes a few rows from each, and more only from those that run
 * out.
 */
public final class MergedRead implements RowSource {
  /** All shards together hand over about this many rows at a time. */
  private static final int BUFFERED_ROWS = 8192;

  /** And about this many bytes, but at least a row each. */
  private static final int BUFFERED_BYTES = 4 << 20;

  private static final int LEAST_CHUNK_BYTES = 8 << 10;
  private static final int MOST_CHUNK_BYTES = 1 << 20;

  /** A request costs more than this many rows that nobody needs. */
  private static final int ROWS_PER_REQUEST = 32;

  private static final int WORK_PER_READ = 8;

  private final OperatorContext execution;
  private final StoredLayout layout;
  private final KeyList wanted;
  private final SpanValues span;
  private final FetchedRows rows;
  private final OperatorContext.Reservation memory;
  private final BytesVector prefix = new BytesVector();
  private final List<Stream> streams = new ArrayList<>();

  /** The streams that must get rows before the least key is known. */
  private final Deque<Stream> empty = new ArrayDeque<>();

  private final Deque<Stream> asked = new ArrayDeque<>();
  private final PriorityQueue<Stream> ready;
  private final boolean backward;
  private KeyRange range = KeyRange.ALL;
  private int streamCount;
  private long bufferedBytes;

  /** One shard's rows. */
  private static final class Stream {
    final BytesVector keys = new BytesVector();
    final BytesVector values = new BytesVector();
    int shard;
    int row;
    int chunkRows;
    boolean hasMore;
    @Nullable PendingRead answer;
  }

  /** Makes a read whose parts give one value for each of the layout's leading key columns. */
  public MergedRead(
      OperatorContext execution,
      StoredLayout layout,
      List<KeyPart> parts,
      KeySpan span,
      List<Expr> conditions,
      Shape shape) {
    this.execution = execution;
    this.layout = layout;
    this.backward = span.backward();
    Comparator<Stream> order = (a, b) -> RowOrder.compareBytes(a.keys, a.row, b.keys, b.row);
    this.ready = new PriorityQueue<>(backward ? order.reversed() : order);
    this.wanted = new KeyList(execution, layout, parts);
    this.span = new SpanValues(execution, span);
    this.rows = new FetchedRows(execution, layout, shape, conditions);
    this.memory = execution.newReservation();
  }

  @Override
  public void open() {
    empty.clear();
    asked.stream()
        .map(stream -> stream.answer)
        .filter(Objects::nonNull)
        .forEach(PendingRead::cancel);
    asked.clear();
    ready.clear();
    streamCount = 0;
    bufferedBytes = 0;
    wanted.evaluate();
    while (wanted.hasMore()) {
      addStream(wanted.nextGroup(prefix));
    }
    if (streamCount > 0) {
      range = KeyRead.under(prefix.bytes(0), span.range());
    }
    rows.open(streamCount > 0 ? span.rows() : 0);
  }

  @Override
  public Step next() {
    while (true) {
      if (!rows.areUndecoded()) {
        rows.clear();
        Step pause = collect();
        if (rows.isEmpty()) {
          return pause == null ? Step.DONE : pause;
        }
      }
      Step found = rows.decode();
      if (found != null) {
        return found;
      }
    }
  }

  private void addStream(int shard) {
    if (streamCount == streams.size()) {
      streams.add(new Stream());
    }
    Stream stream = streams.get(streamCount++);
    stream.shard = shard;
    stream.chunkRows = 0;
    stream.keys.clear();
    stream.values.clear();
    empty.add(stream);
  }

  /** Moves the next stored rows to the output, and returns what to wait for if it must stop. */
  private @Nullable Step collect() {
    while (!rows.isFull()) {
      Step pause = refill();
      if (pause != null || ready.isEmpty()) {
        return pause;
      }
      Stream least = ready.remove();
      rows.keys.addFrom(least.keys, least.row);
      rows.values.addFrom(least.values, least.row++);
      if (least.row < least.keys.size) {
        ready.add(least);
      } else if (least.hasMore) {
        empty.add(least);
      }
    }
    return null;
  }

  private @Nullable Step refill() {
    while (!empty.isEmpty()) {
      if (execution.shouldYield()) {
        return OperatorContext.YIELD;
      }
      read(empty.removeFirst());
    }
    while (!asked.isEmpty()) {
      Stream stream = asked.getFirst();
      PendingRead answer = stream.answer;
      if (answer != null) {
        Step pause = answer.pause();
        if (pause != null) {
          return pause;
        }
        stream.answer = null;
        stream.hasMore = RangeRead.readAnswer(answer.take(), stream.keys, stream.values);
      }
      filled(asked.removeFirst());
    }
    return null;
  }

  private void read(Stream stream) {
    KeyRange rest =
        stream.keys.size == 0
            ? range
            : RangeRead.rest(range, stream.keys.bytes(stream.keys.size - 1), backward);
    bufferedBytes -= stream.keys.used + stream.values.used;
    stream.keys.clear();
    stream.values.clear();
    execution.spend(WORK_PER_READ);
    int share = Math.min(rows.batchRows(), 2 + 2 * rows.batchRows() / streamCount);
    int most = Math.clamp(BUFFERED_ROWS / streamCount, ROWS_PER_REQUEST, KeyRead.MAX_ROWS);
    stream.chunkRows = Math.min(Math.max(share, 2 * stream.chunkRows), most);
    ShardAccess access = execution.context().shards();
    ShardReader local = access.local(stream.shard);
    int bytes = Math.clamp(BUFFERED_BYTES / streamCount, LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES);
    RangeRead here = new RangeRead(layout.table(), rest, stream.chunkRows, bytes, backward);
    if (local != null
        && KeyRead.tryInPlace(
            stream.keys,
            stream.values,
            () -> stream.hasMore = here.run(local, stream.keys, stream.values))) {
      filled(stream);
      return;
    }
    stream.chunkRows = Math.max(stream.chunkRows, Math.min(rows.batchRows(), ROWS_PER_REQUEST));
    RangeRead read = new RangeRead(layout.table(), rest, stream.chunkRows, bytes, backward);
    stream.answer =
        new PendingRead(execution.buffers(), () -> access.read(stream.shard, read.encode(), false));
    asked.add(stream);
  }

  private void filled(Stream stream) {
    stream.row = 0;
    stream.chunkRows = stream.keys.size;
    bufferedBytes += stream.keys.used + stream.values.used;
    memory.set(bufferedBytes);
    if (stream.keys.size > 0) {
      ready.add(stream);
    }
  }
}
