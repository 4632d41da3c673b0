package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Freeing;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.dataflow.join.JoinReplay;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.dataflow.runner.StoredRows;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Computes once more the rows that a shard has sent to an operator and not taken back, from what
 * the shard stores. It changes nothing.
 */
final class InputReplay {
  private final Catalog catalog;
  private final StageSchedule schedule;
  private final ShardWriter state;
  private final ReplayBudget budget;
  private boolean isWhole = true;
  private final Set<SqlState> failures = new HashSet<>();

  InputReplay(Catalog catalog, StageSchedule schedule, ShardWriter state, ReplayBudget budget) {
    this.catalog = catalog;
    this.schedule = schedule;
    this.state = state;
    this.budget = budget;
    budget.resume();
  }

  /** Returns false if some rows were too many, or are stored nowhere, as events are. */
  boolean isWhole() {
    return isWhole && !budget.isSpent();
  }

  /** Returns the codes with which rows have failed. */
  Set<SqlState> failures() {
    return failures;
  }

  /** Hands over the rows at the end of one of a task's edges. */
  void along(StageSchedule.Task task, Edge edge, Consumer<Batch> consumer) {
    if (!isWhole()) {
      return;
    }
    PipelineRunner runner = new PipelineRunner(edge.pipeline());
    Consumer<Batch> start =
        rows -> {
          consumer.accept(runner.run(rows));
          runner.failures().forEach(row -> failures.add(row.error().state()));
        };
    StageSchedule.Task producer = schedule.producer(task.view(), edge).orElse(null);
    RowCost cost = RowCost.ofAll(List.of(edge.pipeline()));
    if (producer != null && deletesRows(producer)) {
      isWhole = false;
    } else if (edge.origin() instanceof Edge.Stored(RelationId id)) {
      scan(
          StoredRows.of(StoredLayouts.of(catalog, id), edge.pipeline().columnsRead()), cost, start);
    } else if (producer != null && producer.node() instanceof OperatorNode.Joining) {
      join(producer, start);
    } else if (producer != null && producer.node().canBeLoaded()) {
      scan(NodeRunners.rowsOf(producer), cost, start);
    } else {
      isWhole = false;
    }
  }

  /** Runs the condition of a task that joins on all its pairs. */
  void pair(StageSchedule.Task task) {
    pair(task, false, _ -> {});
  }

  /** Hands over the groups of a task that aggregates, before any formula. */
  void groupsOf(StageSchedule.Task task, AggregateSpec readAs, Consumer<Batch> consumer) {
    isWhole &= !deletesRows(task);
    scan(NodeRunners.groupsOf(task, readAs), RowCost.NONE, consumer);
  }

  private static boolean deletesRows(StageSchedule.Task task) {
    Freeing freeing = task.freeing();
    return freeing != null && freeing.rows() != Freeing.Fate.KEPT;
  }

  private void scan(StoredRows rows, RowCost cost, Consumer<Batch> consumer) {
    rows.scanWhile(
        state,
        cost,
        this::isWhole,
        (keys, values) -> {
          Batch page = rows.reader().read(keys, values);
          budget.spend(page.size());
          consumer.accept(page);
          rows.reader().failures().forEach(row -> failures.add(row.error().state()));
        });
  }

  private void join(StageSchedule.Task task, Consumer<Batch> consumer) {
    OperatorNode.Joining node = (OperatorNode.Joining) task.node();
    Rel.Join join = node.join();
    boolean isFull = join.kind() == Rel.JoinKind.FULL;
    pair(task, false, consumer);
    if (isFull || join.kind() == Rel.JoinKind.LEFT || join.kind() == Rel.JoinKind.ANTI) {
      nullKeysOf(task, 0, consumer);
    }
    if (isFull) {
      pair(task, true, consumer);
      nullKeysOf(task, 1, consumer);
    }
  }

  /** Hands over what an outer join emits for the rows of one side that it does not store. */
  private void nullKeysOf(StageSchedule.Task task, int side, Consumer<Batch> consumer) {
    OperatorNode.Joining node = (OperatorNode.Joining) task.node();
    Rel.Join join = node.join();
    for (Edge edge : node.inputs().get(side).edges()) {
      for (int key = 0; key < join.leftKeys().size() && !join.nullsMatch(); key++) {
        along(task, withFirstNullIn(key, edge, join, side == 0), consumer);
      }
    }
  }

  private static Edge withFirstNullIn(int key, Edge edge, Rel.Join join, boolean isLeft) {
    List<Expr> own = ExprTrees.columnsOf((isLeft ? join.left() : join.right()).types());
    List<Integer> keys = isLeft ? join.leftKeys() : join.rightKeys();
    List<Expr> tests =
        IntStream.rangeClosed(0, key)
            .mapToObj(each ->
                ExprTrees.predicate(
                    each == key ? "is null" : "is not null", own.get(keys.get(each))))
            .toList();
    int first = isLeft ? 0 : join.left().types().size();
    List<Expr> padded =
        IntStream.range(0, join.types().size())
            .mapToObj(column ->
                column >= first && column < first + own.size()
                    ? own.get(column - first)
                    : ExprTrees.nullOf(join.types().get(column)))
            .toList();
    return edge.with(rows -> rows.filter(ExprTrees.and(tests).orElseThrow()).project(padded));
  }

  private void pair(StageSchedule.Task task, boolean onlyRightAlone, Consumer<Batch> consumer) {
    OperatorNode.Joining node = (OperatorNode.Joining) task.node();
    int shared = node.sharedSide();
    JoinOperator.FailedPairs failed = (_, _, error) -> failures.add(error.state());
    JoinOperator operator =
        new JoinOperator(
            node.join(),
            node.tables().getFirst(),
            node.tables().getLast(),
            node.retracts(),
            shared < 0
                ? Map.of()
                : Map.of(
                    shared,
                    SentRows.along(
                        schedule, task.view(), node.inputs().get(shared).edges().getFirst())),
            failed);
    isWhole &= operator.keepsAllRows() && !deletesRows(task);
    if (isWhole()) {
      new JoinReplay(node.join(), operator, node.tables(), failed, onlyRightAlone)
          .run(state, this::spend, consumer);
    }
  }

  private boolean spend(long rows) {
    budget.spend(rows);
    return isWhole();
  }
}
