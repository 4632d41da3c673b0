package io.tidemark.query.read;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.Step;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows with certain keys or prefixes, in place if this process has a replica. */
public final class Lookup implements RowSource {
  private static final int MAX_IN_FLIGHT = 128;

  /** Nothing is known of the size of the answers until one has come. */
  private static final int FIRST_IN_FLIGHT = 32;

  private static final int BYTES_IN_FLIGHT = 4 << 20;

  private final OperatorContext execution;
  private final TableId table;
  private final boolean whole;
  private final KeyList wanted;
  private final SpanValues span;
  private final FetchedRows rows;
  private final BytesVector group = new BytesVector();
  private final Deque<Unfinished> unfinished = new ArrayDeque<>();
  private final Deque<Asked> inFlight = new ArrayDeque<>();
  private final OperatorContext.Reservation memory;
  private KeyRange within = KeyRange.ALL;
  private int window;
  private int largestAnswerBytes;

  private record Asked(int shard, PendingRead answer) {}

  private record Unfinished(int shard, byte[] request) {}

  /**
   * Makes a look-up by the layout's leading key columns, with one part for each. The rows of one
   * prefix in one shard come in the order of their keys.
   */
  public Lookup(
      OperatorContext execution,
      StoredLayout layout,
      List<KeyPart> parts,
      KeySpan span,
      List<Expr> conditions,
      Shape shape) {
    this.execution = execution;
    this.memory = execution.newReservation();
    this.table = layout.table();
    this.whole = layout.hasWholeKey() && parts.size() == layout.keyColumns().size();
    this.wanted = new KeyList(execution, layout, parts);
    this.span = new SpanValues(execution, span);
    this.rows = new FetchedRows(execution, layout, shape, conditions);
  }

  @Override
  public void open() {
    unfinished.clear();
    inFlight.forEach(read -> read.answer().cancel());
    inFlight.clear();
    window = FIRST_IN_FLIGHT;
    largestAnswerBytes = 1;
    wanted.evaluate();
    within = span.range();
    rows.open(span.rows());
  }

  @Override
  public Step next() {
    while (rows.areUndecoded()
        || wanted.hasMore()
        || !unfinished.isEmpty()
        || !inFlight.isEmpty()) {
      if (execution.shouldYield()) {
        return OperatorContext.YIELD;
      }
      if (!rows.areUndecoded()) {
        rows.clear();
        collect();
      }
      if (!rows.isEmpty()) {
        Step found = rows.decode();
        if (found != null) {
          return found;
        }
      } else if (!inFlight.isEmpty()) {
        Step pause = inFlight.getFirst().answer().pause();
        if (pause != null) {
          return pause;
        }
      }
    }
    return Step.DONE;
  }

  /** Gathers stored rows until there are enough or all that is left is in flight. */
  private void collect() {
    while (!rows.isFull()) {
      if (!unfinished.isEmpty() && execution.context().fixedOrder()) {
        goOn(true);
      } else if (!inFlight.isEmpty() && inFlight.getFirst().answer().pause() == null) {
        take(inFlight.removeFirst());
      } else if (inFlight.size() >= window) {
        return;
      } else if (!unfinished.isEmpty()) {
        goOn(false);
      } else if (wanted.hasMore()) {
        read(
            wanted.nextGroup(group),
            new KeyRead(table, whole, group, within, rows.batchRows(), null),
            false);
      } else {
        return;
      }
    }
  }

  private void take(Asked read) {
    byte[] answer = read.answer().take();
    largestAnswerBytes = Math.max(largestAnswerBytes, answer.length);
    window = Math.clamp(BYTES_IN_FLIGHT / largestAnswerBytes, 1, MAX_IN_FLIGHT);
    memory.set(answer.length);
    remember(read.shard(), KeyRead.readAnswer(answer, rows.keys, rows.values));
  }

  private void goOn(boolean first) {
    Unfinished rest = unfinished.removeFirst();
    WireReader request = new WireReader(rest.request());
    read(rest.shard(), KeyRead.decode(RequestKind.read(request), request), first);
  }

  /** Takes whether its rows come before those of the reads in flight. */
  private void read(int shard, KeyRead read, boolean first) {
    ShardAccess shards = execution.context().shards();
    boolean wouldOvertake = !first && !inFlight.isEmpty() && execution.context().fixedOrder();
    ShardReader local = wouldOvertake ? null : shards.local(shard);
    if (local == null
        || !KeyRead.tryInPlace(
            rows.keys,
            rows.values,
            () -> remember(shard, read.run(local, rows.keys, rows.values)))) {
      byte[] request = read.encode();
      Asked pending =
          new Asked(
              shard,
              new PendingRead(execution.buffers(), () -> shards.read(shard, request, false)));
      if (first) {
        inFlight.addFirst(pending);
      } else {
        inFlight.addLast(pending);
      }
    }
  }

  private void remember(int shard, byte @Nullable [] rest) {
    if (rest != null) {
      unfinished.add(new Unfinished(shard, rest));
    }
  }
}
