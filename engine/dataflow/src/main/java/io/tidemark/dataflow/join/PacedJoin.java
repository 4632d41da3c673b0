package io.tidemark.dataflow.join;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.held.HeldChanges;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Breakage;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bounds the pairs that a join makes in one epoch. Changes that would make more wait in a {@link
 * Backlog}, and the view refuses reads until later epochs have worked that off.
 *
 * <p>While the join is held, its changes are added up in {@link HeldChanges}. Before it goes on,
 * its backlog is recalled and added to those, since they may delete the very rows that it has
 * failed on.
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
  private final HeldChanges held;
  private final RelationId view;
  private final TurnBudget budget;
  private final Lag lag;
  private final Consumer<RelationStatus.Counted> errors;
  private final long maxCopies;

  /** Creates a join that runs in so many shards. */
  public PacedJoin(
      JoinOperator join,
      TableId backlog,
      Lag lag,
      HeldChanges held,
      TurnBudget budget,
      int shardCount,
      Consumer<RelationStatus.Counted> errors) {
    this.join = join;
    this.backlog = new Backlog(backlog);
    this.view = backlog.relation();
    this.lag = lag;
    this.held = held;
    this.budget = budget;
    maxCopies = Long.MAX_VALUE / 2 / shardCount;
    this.errors = errors;
  }

  /**
   * Takes all of an epoch's changes of some keys, as rows that start with their join key.
   *
   * @param isLast whether the shard gets no other keys in this epoch
   */
  public void process(
      List<Records> inputs,
      boolean isLast,
      long nowMicros,
      ShardWriter state,
      Consumer<Batch> output) {
    backlog.load(state);
    if (backlog.isStopped()) {
      return;
    }
    held.load(state);
    boolean wasBehind = !backlog.isEmpty();
    join.sendTo(rows -> output.accept(counted(rows, state)));
    budget.beginTurn();

    boolean resumes = !held.isEmpty() || (wasBehind && backlog.isRecalled(state));
    if (resumes) {
      inputs.forEach(input -> budget.countInput(TurnBudget.bytesOf(input.keys)));
      keep(inputs, state);
      if (isLast) {
        budget.spendOn(_ -> resumeStep(state));
      }
      held.save(nowMicros, state);
    } else {
      admit(inputs, state);
    }
    boolean fellBehind = !backlog.isEmpty();
    // A shared table is ahead of the join until all of the epoch's changes have come.
    while (!resumes && !backlog.isEmpty() && budget.isLeft() && (isLast || !join.sharesASide())) {
      workOff(state);
    }

    if (wasBehind || fellBehind || backlog.isStopped()) {
      backlog.save(state);
      lag.note(wasBehind, !backlog.isEmpty(), nowMicros, state);
    }
  }

  /** Takes changes as {@link #process} does, but only keeps them. */
  public void hold(List<Records> inputs, long nowMicros, ShardWriter state) {
    backlog.load(state);
    if (!backlog.isStopped()) {
      backlog.recall(state);
      held.load(state);
      keep(inputs, state);
      held.save(nowMicros, state);
    }
  }

  private void keep(List<Records> inputs, ShardWriter state) {
    for (int number = 0; number < inputs.size(); number++) {
      Side side = join.sides().get(number);
      side.changes.load(inputs.get(number));
      side.table.putOff(side.changes, state);
      held.add(number, inputs.get(number), state);
    }
  }

  /**
   * Works some held changes off, however many pairs they make, since a user has asked for that.
   * Returns false once none is left.
   */
  private boolean resumeStep(ShardWriter state) {
    if (backlog.isEmpty()) {
      HeldChanges.Page page = held.take(state);
      if (page == null) {
        return false;
      }
      budget.pay(join.load(page.input(), page.changes(), state));
      pairOrPutOff(page.input(), Long.MAX_VALUE, state);
    } else if (backlog.isRecalled(state)) {
      recall(state);
    } else {
      workOff(state);
    }
    return true;
  }

  /** Moves the backlog's first entry to the held changes, or takes a step towards that. */
  private void recall(ShardWriter state) {
    Backlog.Entry entry = backlog.peek(state);
    Backlog.Progress paired = backlog.progress();
    budget.pay(join.load(entry.side(), entry.changes(), state));
    if (paired != null && !join.canUnpair()) {
      Backlog.Progress reached = join.pair(entry.side(), paired, budget::pay, state);
      if (reached == null) {
        backlog.removeRecalled(state);
      } else {
        backlog.pause(reached);
      }
      return;
    }
    SideTable.Position reached =
        paired == null
            ? null
            : join.unpair(
                entry.side(), backlog.unpaired(state), paired.position(), budget::pay, state);
    if (reached == null) {
      held.add(entry.side(), entry.changes(), state);
      backlog.removeRecalled(state);
    } else {
      backlog.pauseUnpairing(reached, state);
    }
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

  private void admit(List<Records> inputs, ShardWriter state) {
    for (int turn = 0; turn < inputs.size() && !backlog.isStopped(); turn++) {
      int side = turn ^ join.firstSide();
      if (inputs.get(side).size() > 0) {
        budget.countInput(join.load(side, inputs.get(side), state));
        pairOrPutOff(side, MAX_PAIRS, state);
      }
    }
  }

  private void pairOrPutOff(int side, long maxPairs, ShardWriter state) {
    FanOut fanOut = join.measure(side, budget.available(), state);
    if (backlog.isEmpty() && budget.tryPay(fanOut.bytes())) {
      var _ = join.pair(side, null, _ -> true, state);
    } else if (fanOut.pairs() <= maxPairs) {
      putOff(side, fanOut, state);
    } else {
      backlog.stop();
      errors.accept(Breakage.joinTooLarge(view, MAX_PAIRS));
    }
  }

  private void putOff(int side, FanOut fanOut, ShardWriter state) {
    Side late = join.sides().get(side);
    late.table.putOff(late.changes, state);
    long rowBytes = budget.isSlowed() ? fanOut.mostRowBytes() : fanOut.widestRowBytes();
    backlog.add(side, late.changes, _ -> rowBytes, MAX_STEP_BYTES, state);
  }

  private void workOff(ShardWriter state) {
    Backlog.Entry entry = backlog.peek(state);
    budget.pay(join.load(entry.side(), entry.changes(), state));
    Backlog.Progress reached = join.pair(entry.side(), backlog.progress(), budget::pay, state);
    if (reached == null) {
      backlog.remove(state);
    } else {
      backlog.pause(reached);
    }
  }
}
