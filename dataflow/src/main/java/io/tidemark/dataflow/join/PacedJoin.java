package io.tidemark.dataflow.join;

import io.tidemark.dataflow.exchange.Records;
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

  /** Output within this multiple of the input is bounded as the input is, and needs no budget. */
  private static final int FREE_GROWTH = 8;

  private final JoinOperator join;
  private final Backlog backlog;
  private final RelationId view;
  private final FanOutBudget budget;
  private final Consumer<ViewError> errors;
  private long freeBytes;

  public PacedJoin(
      JoinOperator join, TableId backlog, FanOutBudget budget, Consumer<ViewError> errors) {
    this.join = join;
    this.backlog = new Backlog(backlog);
    this.view = backlog.relation();
    this.budget = budget;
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
    freeBytes = 0;
    for (int side = 0; side < inputs.size() && !backlog.isStopped(); side++) {
      if (inputs.get(side).size() > 0) {
        admit(side, inputs.get(side), state);
      }
    }
    if (!wasBehind && backlog.isEmpty() && !backlog.isStopped()) {
      return;
    }
    while (!backlog.isEmpty() && mayGoOn()) {
      workOff(state);
    }
    backlog.save(state);
    if (wasBehind == backlog.isEmpty()) {
      errors.accept(ViewError.joinBacklogs(view, wasBehind ? -1 : 1));
    }
  }

  private void admit(int side, Records input, ShardWriter state) {
    freeBytes += FREE_GROWTH * join.load(side, input, state);
    FanOut fanOut = join.measure(side, freeBytes + budget.available(view), state);
    if (backlog.isEmpty() && tryPay(fanOut.bytes())) {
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
    pay(join.load(entry.side(), entry.changes(), state));
    Backlog.Progress reached =
        join.pair(
            entry.side(),
            backlog.progress(),
            bytes -> {
              pay(bytes);
              return mayGoOn();
            },
            state);
    if (reached == null) {
      backlog.remove(state);
    } else {
      backlog.pause(reached);
    }
  }

  private boolean mayGoOn() {
    return freeBytes > 0 || budget.available(view) > 0;
  }

  private boolean tryPay(long bytes) {
    boolean covered = bytes <= freeBytes || budget.trySpend(view, bytes - freeBytes);
    freeBytes = covered ? Math.max(0, freeBytes - bytes) : freeBytes;
    return covered;
  }

  private void pay(long bytes) {
    budget.spend(view, Math.max(0, bytes - freeBytes));
    freeBytes = Math.max(0, freeBytes - bytes);
  }
}
