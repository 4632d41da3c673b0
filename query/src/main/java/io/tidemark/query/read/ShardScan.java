package io.tidemark.query.read;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Execution;
import io.tidemark.query.operator.Futures;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.wire.Bindings;
import io.tidemark.query.wire.WireReader;
import io.tidemark.runtime.Codec;
import io.tidemark.storage.KeyRange;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Has the shards run a {@link Fragment}, and yields their pages. Pages are taken in the order in
 * which they were asked for, so that the result does not depend on which copy was fastest.
 */
public final class ShardScan implements RowSource {
  private static final int MAX_IN_FLIGHT = 32;

  /** Fewer pages are asked for if they are large, since a slow client makes them wait here. */
  private static final int BYTES_IN_FLIGHT = 1 << 20;

  private static final int WORK_PER_PAGE = 256;
  private static final int BYTES_PER_WORK_UNIT = 8;

  private final Execution execution;
  private final Fragment fragment;
  private final byte[] encodedFragment;
  private final boolean singleton;
  private final SpanValues span;
  private final RowCodec codec;
  private final int[] sent;
  private final Vector[] columns;
  private final Deque<PendingRead> inFlight = new ArrayDeque<>();
  private long heldBytes;
  private byte[] bindings = new byte[0];
  private KeyRange range = KeyRange.ALL;

  /** How many more rows of each shard matter. */
  private long[] wanted = {};

  private int nextShard;
  private int endShard;

  /** Grows with each page, so that a query that stops early has asked for little. */
  private int window;

  private ShardScan(
      Execution execution, Fragment fragment, byte[] encoded, boolean singleton, KeySpan span) {
    Shape shape = fragment.shape();
    this.execution = execution;
    this.fragment = fragment;
    this.encodedFragment = encoded;
    this.singleton = singleton;
    this.span = new SpanValues(execution, span);
    this.codec = RowCodec.of(shape.types(), shape.neededColumns());
    this.sent = shape.needed().stream().toArray();
    this.columns = Batch.vectorsOf(shape.types());

    execution.atEachEnd(this::cancelPages);
  }

  /** Returns the factory of scans of all shards, or of the singleton shard alone. */
  public static Factory of(Fragment fragment, boolean singleton, KeySpan span) {
    byte[] encoded = Codec.encode(fragment);
    return execution -> new ShardScan(execution, fragment, encoded, singleton, span);
  }

  @Override
  public void open() {
    bindings = Bindings.encode(fragment.parameters(), execution.context());
    cancelPages();
    nextShard = singleton ? Dataflow.SINGLETON_SHARD : 0;
    endShard = singleton ? nextShard + 1 : execution.context().shards().shardCount();
    window = 1;
    range = span.range();
    wanted = Scratch.atLeast(wanted, endShard);
    Arrays.fill(wanted, span.rows());
  }

  @Override
  public Step next() {
    while (true) {
      while (inFlight.size() < window && nextShard < endShard) {
        ask(nextShard++, null);
      }
      if (inFlight.isEmpty()) {
        hold(0);
        return Step.DONE;
      }
      if (!inFlight.getFirst().answer().isDone()) {
        return new Step.Wait(inFlight.getFirst().answer());
      }
      if (execution.shouldYield()) {
        return Execution.YIELD;
      }
      Batch page = take(inFlight.removeFirst());
      if (page.size() > 0) {
        return new Step.Rows(page);
      }
    }
  }

  private void cancelPages() {
    inFlight.forEach(read -> read.answer().cancel(false));
    inFlight.clear();
    hold(0);
  }

  private void hold(long bytes) {
    if (bytes != heldBytes) {
      execution.memory().resizeBuffers(heldBytes, bytes);
      heldBytes = bytes;
    }
  }

  private void ask(int shard, byte @Nullable [] after) {
    // A table of one shard is mostly tiny, and reading it should not wait behind full scans.
    boolean small = singleton && after == null;
    byte[] request =
        new PageRequest(encodedFragment, bindings, range, wanted[shard], after, small).encode();
    ShardAccess shards = execution.context().shards();
    inFlight.add(
        new PendingRead(
            shard, small ? shards.readShared(shard, request) : shards.read(shard, request, true)));
  }

  private Batch take(PendingRead read) {
    byte[] answer = Futures.resultOf(read.answer());
    execution.spend(WORK_PER_PAGE + answer.length / BYTES_PER_WORK_UNIT);
    window = Math.min(window + 1, Math.clamp(BYTES_IN_FLIGHT / answer.length, 1, MAX_IN_FLIGHT));
    // Besides those in flight, one page is being decoded and another is being used.
    hold((Math.max(window, inFlight.size() + 1) + 2L) * answer.length);
    WireReader in = new WireReader(answer);
    byte[] lastKey = in.readOptionalBytes();
    Batch rows = codec.decodeBatch(in.readBytes());
    wanted[read.shard()] -= rows.size();
    if (lastKey != null) {
      ask(read.shard(), lastKey);
    }
    for (int i = 0; i < sent.length; i++) {
      columns[sent[i]] = rows.column(i);
    }
    return new Batch(columns, rows.size(), rows.weights());
  }
}
