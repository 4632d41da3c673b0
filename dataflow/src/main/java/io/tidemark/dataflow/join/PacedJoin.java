package io.tidemark.dataflow.join;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.scratch.Allowance;
import io.tidemark.dataflow.scratch.FanOutBudget;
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

  private final JoinOperator join;
  private final Backlog backlog;
  private final RelationId view;
  private final Allowance allowance;
  private final Consumer<ViewError> errors;

  public PacedJoin(
      JoinOperator join, TableId backlog, FanOutBudget budget, Consumer<ViewError> errors) {
    this.join = join;
    this.backlog = new Backlog(backlog);
    this.view = backlog.relation();
    allowance = new Allowance(budget, view);
    this.errors = errors;
  }

  /** Takes all of an epoch's changes of some keys, as rows that start with their join key. */
  public void process(List<Records> inputs, ShardWriter state, Consumer<Batch> output) {
    backlog.load(state);
    if (backlog.isStopped()) {
      return;
    }
    boolean wasBehind = !backlog.isEmpty();
    join.sendTo(output);
    allowance.beginTurn();
    for (int side = 0; side < inputs.size() && !backlog.isStopped(); side++) {
      if (inputs.get(side).size() > 0) {
        admit(side, inputs.get(side), state);
      }
    }
    if (!wasBehind && backlog.isEmpty() && !backlog.isStopped()) {
      return;
    }
    while (!backlog.isEmpty() && allowance.isLeft()) {
      workOff(state);
    }
    backlog.save(state);
    if (wasBehind == backlog.isEmpty()) {
      errors.accept(ViewError.bursts(view, wasBehind ? -1 : 1));
    }
  }

  private void admit(int side, Records input, ShardWriter state) {
    allowance.countInput(join.load(side, input, state));
    FanOut fanOut = join.measure(side, allowance.available(), state);
    if (backlog.isEmpty() && allowance.tryPay(fanOut.bytes())) {
      var _ = join.pair(side, null, _ -> true, state);
    } else if (fanOut.pairs() <= MAX_PAIRS) {
      backlog.add(side, join.sides().get(side).changes, state);
    } else {
      backlog.stop();
      errors.accept(ViewError.joinTooLarge(view, MAX_PAIRS));
    }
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
