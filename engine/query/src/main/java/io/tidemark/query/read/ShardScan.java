package io.tidemark.query.read;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.PageCodec;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.wire.WireReader;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.KeyRange;
import io.tidemark.types.Batch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers run a {@link Fragment}, and yields their pages. Each worker is asked once for all
 * its shards, and only a scan that takes more pages splits them up to read several at a time. Pages
 * are taken in the order in which they were asked for, so that the result does not depend on which
 * worker was fastest. For a fixed order, each shard is asked by itself.
 */
public final class ShardScan implements RowSource {
  private static final int MAX_IN_FLIGHT = 32;

  /** Fewer pages are asked for if they are large, since a slow client makes them wait here. */
  private static final int BYTES_IN_FLIGHT = 1 << 20;

  private static final int WORK_PER_PAGE = 256;
  private static final int BYTES_PER_WORK_UNIT = 8;

  private final OperatorContext execution;
  private final Fragment fragment;
  private final byte[] encodedFragment;
  private final StoredLayout layout;
  private final SpanValues span;
  private final PageCodec codec;
  private final Deque<int[]> unasked = new ArrayDeque<>();
  private final Deque<Page> inFlight = new ArrayDeque<>();
  private long heldBytes;

  /** Asks for what follows a huge page, which must first make room for that. */
  private @Nullable Runnable postponed;

  private byte[] bindings = new byte[0];
  private KeyRange range = KeyRange.ALL;

  /** Grows with each page, so that a query that stops early has asked for little. */
  private int window;

  private record Page(int[] shards, PendingRead answer) {}

  private ShardScan(
      OperatorContext execution,
      Fragment fragment,
      byte[] encoded,
      StoredLayout layout,
      KeySpan span) {

    this.execution = execution;
    this.fragment = fragment;
    this.encodedFragment = encoded;
    this.layout = layout;
    this.span = new SpanValues(execution, span.skipped().isEmpty() ? span : KeySpan.ALL);
    this.codec = new PageCodec(fragment.shape());
    execution.atEachEnd(this::cancelPages);
  }

  /** Returns the factory of scans of all shards that may have rows in the layout. */
  public static Factory of(Fragment fragment, StoredLayout layout, KeySpan span) {
    byte[] encoded = Codec.encode(fragment);
    return execution -> new ShardScan(execution, fragment, encoded, layout, span);
  }

  @Override
  public void open() {
    bindings = Bindings.encode(fragment.parameters(), execution.context());
    cancelPages();
    ShardAccess shards = execution.context().shards();
    if (execution.context().fixedOrder()) {
      Shards.band(layout, shards.shardCount()).stream()
          .forEach(shard -> unasked.add(new int[] {shard}));
    } else {
      unasked.addAll(Shards.byWorker(shards, Shards.of(layout, shards)));
    }
    window = fragment.needsAllRows() ? Math.min(unasked.size(), MAX_IN_FLIGHT) : 1;
    range = span.range();
  }

  @Override
  public Step next() {
    while (true) {
      if (postponed != null) {
        dropPage();
        postponed.run();
        postponed = null;
      }
      while (inFlight.size() < window && !unasked.isEmpty()) {
        ask(unasked.removeFirst(), null);
      }
      if (inFlight.isEmpty()) {
        hold(0);
        return Step.DONE;
      }
      Step pause = inFlight.getFirst().answer().pause();
      if (pause != null) {
        return pause;
      }
      if (execution.shouldYield()) {
        return OperatorContext.YIELD;
      }
      Batch page = take(inFlight.removeFirst());
      if (page.size() > 0) {
        return new Step.Rows(page);
      }
    }
  }

  private void cancelPages() {
    inFlight.forEach(page -> page.answer().cancel());
    inFlight.clear();
    unasked.clear();
    postponed = null;
    hold(0);
  }

  private void dropPage() {
    codec.shrink();
    hold(0);
  }

  private void hold(long bytes) {
    if (bytes != heldBytes) {
      execution.buffers().resize(heldBytes, bytes);
      heldBytes = bytes;
    }
  }

  private void ask(int[] shards, byte @Nullable [] after) {
    byte[] request =
        new PageRequest(
                encodedFragment, bindings, range, shards, after, execution.context().fixedOrder())
            .encode();
    ShardAccess.Scan scan = execution.scan();
    inFlight.add(
        new Page(
            shards, new PendingRead(execution.buffers(), () -> scan.read(shards[0], request))));
  }

  private Batch take(Page page) {
    byte[] answer = page.answer().take();
    execution.spend(WORK_PER_PAGE + answer.length / BYTES_PER_WORK_UNIT);
    // While memory is plentiful, all of the workers' threads should have a page to read. But the
    // window decides how the shards' pages alternate, so a fixed order must not go by memory.
    long spare = execution.context().fixedOrder() ? 0 : execution.memory().readAheadBytes();
    long room = Math.max(BYTES_IN_FLIGHT, spare);
    window = Math.min(window + 1, Math.clamp(room / answer.length, 1, MAX_IN_FLIGHT));
    // The page is there twice until it has been decoded.
    hold(2L * answer.length);
    WireReader in = new WireReader(answer);
    int finished = in.readInt();
    byte[] lastKey = in.readOptionalBytes();
    if (answer.length > BATCH_BYTES) {
      postponed = () -> goOn(page.shards(), finished, lastKey);
    } else {
      goOn(page.shards(), finished, lastKey);
    }
    Batch rows = codec.decode(in.readBytes());
    hold(answer.length);
    return rows;
  }

  /** Asks for what a page has left of its shards, in two halves if there is room for both. */
  private void goOn(int[] shards, int finished, byte @Nullable [] lastKey) {
    int end = shards.length;
    if (end - finished > 1 && inFlight.size() + unasked.size() + 1 < window) {
      end = (finished + end) / 2;
      unasked.add(Arrays.copyOfRange(shards, end, shards.length));
    }
    if (finished < end) {
      ask(Arrays.copyOfRange(shards, finished, end), lastKey);
    }
  }
}
