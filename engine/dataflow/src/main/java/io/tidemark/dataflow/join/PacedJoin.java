package io.tidemark.dataflow.join;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.scratch.Allowance;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.plan.ViewError;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bounds the pairs that a join makes in one epoch. Changes that would make more wait in a {@link
 * Backlog}, and the view refuses reads until later epochs have worked that off.
 */
public final class PacedJoin {
  /** One epoch's changes in one shard that make more would take long, and fill the disks. */
  private static final long MAX_PAIRS = 250_000_000;

  /** Pairs with fewer copies than this are too light to add up to an overflow. */
  private static final long HEAVY_COPIES = 1 << 20;

  /** A join cannot pause before each change of a backlog's entry has met one row. */
  private static final long MAX_STEP_BYTES = 1 << 20;

  private final JoinOperator join;
  private final Backlog backlog;
  private final RelationId view;
  private final Allowance allowance;
  private final Lag lag;
  private final Consumer<ViewError> errors;
  private final long maxCopies;

  /** Creates a join that runs in so many shards. */
  public PacedJoin(
      JoinOperator join,
      TableId backlog,
      Lag lag,
      Allowance allowance,
      int shardCount,
      Consumer<ViewError> errors) {
    this.join = join;
    this.backlog = new Backlog(backlog);
    this.view = backlog.relation();
    this.lag = lag;
    this.allowance = allowance;
    maxCopies = Long.MAX_VALUE / 2 / shardCount;
    this.errors = errors;
  }

  /**
   * Takes all of an epoch's changes of some keys, as rows that start with their join key.
   *
   * @param isLast whether the shard gets no other keys in this epoch
   * @param anyPairs whether there is no limit on the pairs, as when a user has resumed the join
   */
  public void process(
      List<Records> inputs,
      boolean isLast,
      boolean anyPairs,
      long nowMicros,
      ShardWriter state,
      Consumer<Batch> output) {
    backlog.load(state);
    if (backlog.isStopped()) {
      return;
    }
    boolean wasBehind = !backlog.isEmpty();
    join.sendTo(rows -> output.accept(counted(rows, state)));
    allowance.beginTurn();

    for (int turn = 0; turn < inputs.size() && !backlog.isStopped(); turn++) {
      int side = turn ^ join.firstSide();
      if (inputs.get(side).size() > 0) {
        admit(side, inputs.get(side), anyPairs, state);
      }
    }
    boolean fellBehind = !backlog.isEmpty();
    // A shared table is ahead of the join until all of the epoch's changes have come.
    while (!backlog.isEmpty() && allowance.isLeft() && (isLast || !join.sharesASide())) {
      workOff(state);
    }

    if (wasBehind || fellBehind || backlog.isStopped()) {
      backlog.save(state);
      lag.note(wasBehind, !backlog.isEmpty(), nowMicros, state);
    }
  }

  /**
   * Takes changes as {@link #process} does, but only puts them off, however many pairs they make.
   */
  public void hold(List<Records> inputs, long nowMicros, ShardWriter state) {
    backlog.load(state);
    if (backlog.isStopped()) {
      return;
    }
    boolean wasBehind = !backlog.isEmpty();
    for (int turn = 0; turn < inputs.size(); turn++) {
      int side = turn ^ join.firstSide();
      if (inputs.get(side).size() > 0) {
        var _ = join.load(side, inputs.get(side), state);
        putOff(side, join.measure(side, MAX_STEP_BYTES, state), state);
      }
    }
    backlog.save(state);
    lag.note(wasBehind, !backlog.isEmpty(), nowMicros, state);
  }

  /**
   * Lets rows through only while a count of all shards' output would fit into a bigint. It would
   * otherwise wrap around in silence.
   */
  private Batch counted(Batch rows, ShardWriter state) {
    double heavy = 0;
    for (int row = 0; row < rows.size(); row++) {
      heavy += Math.abs(rows.weight(row)) < HEAVY_COPIES ? 0 : (double) rows.weight(row);
    }
    if (heavy != 0) {
      double total = backlog.heavyCopies(state) + heavy;
      if (Math.abs(total) > (double) maxCopies) {
        throw new ArithmeticException("long overflow");
      }
      backlog.setHeavyCopies((long) total, state);
    }
    return rows;
  }

  private void admit(int side, Records input, boolean anyPairs, ShardWriter state) {
    allowance.countInput(join.load(side, input, state));
    FanOut fanOut = join.measure(side, allowance.available(), state);
    if (backlog.isEmpty() && allowance.tryPay(fanOut.bytes())) {
      var _ = join.pair(side, null, _ -> true, state);
    } else if (anyPairs || fanOut.pairs() <= MAX_PAIRS) {
      putOff(side, fanOut, state);
    } else {
      backlog.stop();
      errors.accept(ViewError.joinTooLarge(view, MAX_PAIRS));
    }
  }

  private void putOff(int side, FanOut fanOut, ShardWriter state) {
    Side late = join.sides().get(side);
    late.table.putOff(late.changes, state);
    long rowBytes = allowance.isSlowed() ? fanOut.mostRowBytes() : fanOut.widestRowBytes();
    backlog.add(side, late.changes, _ -> rowBytes, MAX_STEP_BYTES, state);
  }

  private void workOff(ShardWriter state) {
    Backlog.Entry entry = backlog.peek(state);
    allowance.pay(join.load(entry.side(), entry.changes(), state));
    Backlog.Progress reached = join.pair(entry.side(), backlog.progress(), allowance::pay, state);
    if (reached == null) {
      backlog.remove(state);
    } else {
      backlog.pause(reached);
    }
  }
}
