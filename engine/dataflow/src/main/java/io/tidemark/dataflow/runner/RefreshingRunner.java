package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lets a top-N be held that reads its input's table again. That table would be ahead of any queue.
 * So the changes are dropped and their partitions noted as stale, to be computed again from the
 * table once the top-N goes on.
 */
public final class RefreshingRunner implements NodeRunner {
  private static final byte[] STALE = {1};
  private static final int PAGE_ROWS = 256;

  /** What reading one partition again is taken to cost, besides its time. */
  private static final long PARTITION_BYTES = 16 << 10;

  /** What a step costs that does not finish its partition. */
  public static final long STEP_BYTES = 1 << 20;

  /** Brings one partition up to date with the input's table, and publishes the changes. */
  public interface Refresh {
    /** Returns false if it has taken only a step towards that. */
    boolean run(byte[] partition, ShardWriter state, ActiveRoutes activeRoutes);
  }

  private final NodeRunner ranking;
  private final Refresh refresh;
  private final TableId stale;
  private final Lag lag;
  private final TurnBudget budget;
  private final CountedRows rows;
  private final KeyCodec partitions;

  public RefreshingRunner(
      OperatorNode.Top node, NodeRunner ranking, Refresh refresh, Lag lag, TurnBudget budget) {
    this.ranking = ranking;
    this.refresh = refresh;
    this.lag = lag;
    this.budget = budget;
    stale = ViewGraph.queueTable(node.table());
    NodeInput input = node.input();
    rows = new CountedRows(input.types(), input.key());
    partitions = KeyCodec.of(input.types(), node.topN().partition());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    ShardWriter state = turn.state();
    if (!turn.isHeld() && !lag.exists(state)) {
      ranking.run(turn, inputs, activeRoutes);
      return;
    }
    Records changes = inputs.getFirst();
    BytesVector keys = new BytesVector();
    partitions.encode(rows.decode(changes.keys, changes.values), keys);
    BytesVector marks = new BytesVector();
    if (turn.isHeld()) {
      IntStream.range(0, keys.size).forEach(_ -> marks.add(STALE));
      state.put(stale, keys, marks);
      lag.note(true, turn.timeMicros(), state);
      return;
    }
    state.get(stale, keys, marks);
    Records ofOthers =
        changes.select(IntStream.range(0, keys.size).filter(marks::isNull).toArray());
    ranking.run(turn, List.of(ofOthers), activeRoutes);
    // The table already has the changes of later passes.
    if (turn.isLast()) {
      lag.note(refreshSome(state, activeRoutes), turn.timeMicros(), state);
    }
  }

  /** Returns whether stale partitions may be left. */
  private boolean refreshSome(ShardWriter state, ActiveRoutes activeRoutes) {
    budget.beginTurn();
    Records page = new Records();
    Records done = new Records();
    byte[] after = null;
    boolean goesOn = budget.isLeft();
    boolean more;
    do {
      more = state.scanPage(stale, KeyRange.ALL, after, PAGE_ROWS, page.keys, page.values);
      done.clear();
      while (goesOn && done.size() < page.size()) {
        after = page.keys.bytes(done.size());
        boolean isDone = refresh.run(after, state, activeRoutes);
        if (isDone) {
          done.keys.add(after);
          done.values.addNull();
        }
        goesOn = budget.pay(isDone ? PARTITION_BYTES : STEP_BYTES) && isDone;
      }
      state.put(stale, done.keys, done.values);
    } while (more && goesOn);
    return more || done.size() < page.size();
  }
}
