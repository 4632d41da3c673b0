package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.aggregate.FailedGroups;
import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Freeing;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.held.HeldChanges;
import io.tidemark.dataflow.join.Backlog;
import io.tidemark.dataflow.join.BoundFilter;
import io.tidemark.dataflow.join.Expansion;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.dataflow.join.PacedJoin;
import io.tidemark.dataflow.join.PacedUnnest;
import io.tidemark.dataflow.layout.Chunks;
import io.tidemark.dataflow.layout.CountedReader;
import io.tidemark.dataflow.layout.GroupReader;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.runner.AppendingRunner;
import io.tidemark.dataflow.runner.ClosingQueues;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.runner.ExpiringRunner;
import io.tidemark.dataflow.runner.FollowingRunner;
import io.tidemark.dataflow.runner.GroupingRunner;
import io.tidemark.dataflow.runner.HoldingRunner;
import io.tidemark.dataflow.runner.LateListingRunner;
import io.tidemark.dataflow.runner.NodeRunner;
import io.tidemark.dataflow.runner.OpenGroups;
import io.tidemark.dataflow.runner.OperatorRunner;
import io.tidemark.dataflow.runner.PairErrors;
import io.tidemark.dataflow.runner.RefreshingRunner;
import io.tidemark.dataflow.runner.SinkRunner;
import io.tidemark.dataflow.runner.SmallTopNRunner;
import io.tidemark.dataflow.runner.StoredRows;
import io.tidemark.dataflow.runner.StoringRunner;
import io.tidemark.dataflow.runner.ThresholdRunner;
import io.tidemark.dataflow.runner.WindowRunner;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.dataflow.topn.AppendedTopN;
import io.tidemark.dataflow.topn.CandidateFilter;
import io.tidemark.dataflow.topn.CandidateFunnel;
import io.tidemark.dataflow.topn.CandidateMerge;
import io.tidemark.dataflow.topn.ListReader;
import io.tidemark.dataflow.topn.LongLists;
import io.tidemark.dataflow.topn.PartitionRows;
import io.tidemark.dataflow.topn.Refilling;
import io.tidemark.dataflow.topn.Shortlists;
import io.tidemark.dataflow.topn.TopNOperator;
import io.tidemark.dataflow.upsert.UpsertRunner;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Breakage;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.runs.RunWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Makes the runner of each kind of node. */
record NodeRunners(
    StageSchedule schedule,
    ErrorLog errors,
    Consumer<Batch> rejections,
    EpochScheduler scheduler,
    LongSupplier madeBytes,
    int shardCount) {
  NodeRunner of(StageSchedule.Task task) {
    return switch (task.node()) {
      case OperatorNode.Grouping node ->
          new GroupingRunner(node, () -> rowsOf(task).reader(), openGroupsOf(task, node));
      case OperatorNode.Upserting node ->
          new UpsertRunner(
              node,
              task.graph().relation(),
              rowsOf(task).reader(),
              row -> {
                errors.countRejection(task.view());
                rejections.accept(row);
              },
              new TurnBudget(scheduler, task.view()),
              lagOf(node.table()));
      case OperatorNode.Following node ->
          new FollowingRunner(
              node,
              task.graph().relation(),
              rowsOf(task).reader(),
              new TurnBudget(scheduler, task.view()),
              lagOf(node.table()));
      case OperatorNode.Expiring node ->
          new ExpiringRunner(node, new TurnBudget(scheduler, task.view()), errors);
      case OperatorNode.Repeating node ->
          new OperatorRunner(
              node, (inputs, _, output) -> output.accept(inputs.getFirst().repeated(node.times())));
      case OperatorNode.Sinking node ->
          new SinkRunner(
              (Relation.View) task.graph().relation(),
              node,
              schedule.versionsOf(task.view()),
              errors,
              scheduler.room()::mayTidy,
              shardCount);
      case OperatorNode.Appending node -> new AppendingRunner(node);
      case OperatorNode.Closing node -> closing(task.view(), node);
      case OperatorNode.LateListing node -> new LateListingRunner(node);
      case OperatorNode.Storing node ->
          new StoringRunner(
              node,
              task.graph().relation().addedValues(),
              SkippedRows.viewOf(task.view()).isPresent(),
              scheduler.room());
      case OperatorNode.Joining node -> join(task.view(), node);
      case OperatorNode.PartialTopN node -> sifting(task, node);
      case OperatorNode.Thresholding node ->
          new ThresholdRunner(node, !task.graph().relation().building());
      case OperatorNode.TopNRefill node ->
          withFilter(task, node.sifting(), filter -> new OperatorRunner(node, filter::obey));
      case OperatorNode.SmallTopN node ->
          overKeptRows(task, node, kept -> listing(task, node, kept));
      case OperatorNode.Ranking node ->
          node.hasLostRows()
              ? refusal(node)
              : overKeptRows(task, node, kept -> ranking(task.view(), node, kept));
      case OperatorNode.Windowing node ->
          new WindowRunner(
              task.view(),
              node,
              scheduler,
              failedRows(task.view(), node.input().types()),
              lagOf(node.table()));
      case OperatorNode.Bounding node -> bounding(task.view(), node);
      case OperatorNode.Unnesting node -> unnesting(task.view(), node);
      case OperatorNode.Expanding node -> expanding(task.view(), node);
    };
  }

  /**
   * Returns the rows in the table of an aggregate or a view. They have all columns, since all
   * routes share them.
   */
  static StoredRows rowsOf(StageSchedule.Task task) {
    if (!task.isStored() && task.node() instanceof OperatorNode.Grouping) {
      return groupsOf(task);
    }
    if (!task.isStored() && task.node() instanceof OperatorNode.SmallTopN node) {
      return new StoredRows(node.table(), new ListReader(node.topN(), node.table())::read);
    }
    if (!task.isStored() && task.node() instanceof OperatorNode.Unary kept) {
      NodeInput rows = kept.input();
      RowReader reader =
          kept instanceof OperatorNode.Appending
              ? new Chunks(rows.types(), rows.key())
              : new CountedReader(rows.types(), rows.key());
      return new StoredRows(kept.table(), RowReader.of(task.graph().relation(), reader));
    }
    return StoredRows.of(StoredLayout.of(task.graph()));
  }

  /** Returns an aggregate's groups, without the last formulas of its view. */
  static StoredRows groupsOf(StageSchedule.Task task) {
    return groupsOf(task, ((OperatorNode.Grouping) task.node()).spec());
  }

  static StoredRows groupsOf(StageSchedule.Task task, AggregateSpec readAs) {
    OperatorNode.Grouping node = (OperatorNode.Grouping) task.node();
    List<SqlType> types = readAs.outputTypes();
    return new StoredRows(
        node.table(),
        new GroupReader(
            readAs,
            Pipeline.identity(types),
            ExprTrees.allColumns(types.size()),
            FailedGroups.in(task.graph().relation())));
  }

  /** Returns whether a node has put off work in a shard, and so must run even if no rows come. */
  static boolean hasBacklog(StageSchedule.Task task, ShardWriter state) {
    OperatorNode node = task.node();
    if (task.holdsItsOwnInput() && Lag.exists(ViewGraph.queueLagTable(node.ownTable()), state)) {
      return true;
    }
    return switch (node) {
      case OperatorNode.Storing(_, TableId table) ->
          table.inRuns() && RunWriter.hasRuns(state, table);
      case OperatorNode.Joining join -> Backlog.exists(join.backlog(), state);
      case OperatorNode.Bounding bounding ->
          Lag.exists(ViewGraph.lagTable(bounding.tables().rows()), state);
      case OperatorNode.Windowing window -> Lag.exists(ViewGraph.lagTable(window.table()), state);
      case OperatorNode.SmallTopN lists ->
          task.addsUpWhileHeld() && Lag.exists(ViewGraph.lagTable(lists.table()), state);
      case OperatorNode.Ranking _,
          OperatorNode.Expanding _,
          OperatorNode.Following _,
          OperatorNode.Upserting _,
          OperatorNode.Closing _,
          OperatorNode.Unnesting _ ->
          Lag.exists(ViewGraph.lagTable(((OperatorNode.Unary) node).table()), state);
      default -> false;
    };
  }

  private Lag lagOf(TableId own) {
    return new Lag(ViewGraph.lagTable(own), errors::addCondition);
  }

  private Lag queueLagOf(OperatorNode node) {
    return new Lag(ViewGraph.queueLagTable(node.ownTable()), errors::addCondition);
  }

  private HeldChanges heldChangesOf(OperatorNode node) {
    return new HeldChanges(ViewGraph.queueTable(node.ownTable()), queueLagOf(node));
  }

  /** Makes the view fail its reads, and notes that it has. */
  private NodeRunner refusal(OperatorNode.Ranking node) {
    TableId note = ViewGraph.segmentTable(node.table());
    BytesVector key = new BytesVector();
    key.add("refused");
    return (turn, _, _) -> {
      BytesVector value = new BytesVector();
      turn.state().get(note, key, value);
      if (turn.shard() == Dataflow.SINGLETON_SHARD && value.isNull(0)) {
        turn.state().put(note, key, key);
        errors.addCondition(Breakage.lostRanks(note.relation()));
      }
    };
  }

  /** Makes a ranking with its input, if an aggregate of its view keeps that in order for it. */
  private NodeRunner overKeptRows(
      StageSchedule.Task task,
      OperatorNode.Top node,
      Function<@Nullable PartitionRows, NodeRunner> ranking) {
    return task.findsItsRowsInGroups()
        ? rereading(task.view(), node.input().edges().getFirst(), ranking::apply)
        : ranking.apply(null);
  }

  private NodeRunner listing(
      StageSchedule.Task task, OperatorNode.SmallTopN node, @Nullable PartitionRows kept) {
    SmallTopNRunner lists = new SmallTopNRunner(task, node, kept);
    if (task.addsUpWhileHeld()) {
      return new HoldingRunner(
          lists,
          lists,
          new HeldChanges(ViewGraph.heldTable(node.table()), lagOf(node.table())),
          new TurnBudget(scheduler, task.view()));
    }
    return kept == null ? lists : refreshing(task.view(), node, lists, lists::refresh);
  }

  private NodeRunner refreshing(
      RelationId view,
      OperatorNode.Top node,
      NodeRunner ranking,
      RefreshingRunner.Refresh refresh) {
    return new RefreshingRunner(
        node, ranking, refresh, queueLagOf(node), new TurnBudget(scheduler, view));
  }

  private NodeRunner holding(RelationId view, OperatorNode node, Operator operator) {
    Operator behind = operator instanceof Refilling top ? top.withoutRefills() : operator;
    return new HoldingRunner(
        new OperatorRunner(node, operator),
        new OperatorRunner(node, behind),
        heldChangesOf(node),
        new TurnBudget(scheduler, view));
  }

  private NodeRunner ranking(
      RelationId view, OperatorNode.Ranking node, @Nullable PartitionRows kept) {
    TableId table = node.table();
    if (!table.ordered()) {
      return holding(view, node, new CandidateMerge(node.topN(), table));
    }
    LongLists lists =
        new LongLists(
            node.topN(),
            table,
            ViewGraph.segmentTable(table),
            ViewGraph.copiesTable(table),
            node.forgetsLosers(),
            LongLists.SEGMENT_ROWS,
            new TurnBudget(scheduler, view));
    Operator top =
        node.forgetsLosers()
            ? new AppendedTopN(node.topN(), table, lists)
            : new TopNOperator(node.topN(), table, lists);
    NodeRunner ranking =
        kept == null ? new OperatorRunner(node, top) : shortlisted(view, node, top, kept);
    Lag lag = lagOf(table);
    return (turn, inputs, activeRoutes) -> {
      if (turn.isHeld()) {
        ranking.run(turn, inputs, activeRoutes);
        return;
      }
      lists.begin(turn.state(), activeRoutes::publish);
      ranking.run(turn, inputs, activeRoutes);
      lag.note(lists.finish(turn.state()), turn.timeMicros(), turn.state());
    };
  }

  private NodeRunner shortlisted(
      RelationId view, OperatorNode.Ranking node, Operator top, PartitionRows kept) {
    Shortlists lists =
        new Shortlists(
            node.topN(), top, node.table(), ViewGraph.shortlistTable(node.table()), kept);
    return refreshing(
        view,
        node,
        new OperatorRunner(node, lists),
        (partition, state, activeRoutes) ->
            lists.refresh(partition, RefreshingRunner.STEP_BYTES, state, activeRoutes::publish));
  }

  private NodeRunner bounding(RelationId view, OperatorNode.Bounding node) {
    NodeInput rows = node.inputs().getFirst();
    TableId table = node.tables().rows();
    BoundFilter filter =
        new BoundFilter(
            rows.types(),
            rows.key(),
            node.inclusive(),
            node.tables(),
            new TurnBudget(scheduler, view));
    Lag lag = lagOf(table);
    return (turn, inputs, activeRoutes) ->
        lag.note(
            filter.process(
                inputs.getFirst(), inputs.getLast(), turn.state(), activeRoutes::publish),
            turn.timeMicros(),
            turn.state());
  }

  private NodeRunner closing(RelationId view, OperatorNode.Closing node) {
    CountedRows rows = new CountedRows(node.input().types(), node.input().key());
    ClosingQueues queues =
        new ClosingQueues(
            view,
            node.table(),
            node.finality(),
            (changes, counts) -> rows.decode(changes, counts).columns(),
            new TurnBudget(scheduler, view),
            lagOf(node.table()));
    return (turn, inputs, activeRoutes) ->
        queues.run(
            turn,
            inputs.getFirst(),
            closed -> activeRoutes.publish(rows.decode(closed.keys, closed.values)));
  }

  private @Nullable OpenGroups openGroupsOf(StageSchedule.Task task, OperatorNode.Grouping node) {
    Freeing freeing = task.freeing();
    return freeing != null && freeing.rows() == Freeing.Fate.EMITTED
        ? new OpenGroups(
            task.view(),
            node,
            freeing.keys(),
            new TurnBudget(scheduler, task.view()),
            lagOf(node.table()))
        : null;
  }

  private NodeRunner expanding(RelationId view, OperatorNode.Expanding node) {
    Expansion expansion =
        new Expansion(
            node.input().types(), node.constants(), node.table(), new TurnBudget(scheduler, view));
    Lag lag = lagOf(node.table());
    return (turn, inputs, activeRoutes) ->
        lag.note(
            expansion.process(inputs.getFirst(), turn.state(), activeRoutes::publish),
            turn.timeMicros(),
            turn.state());
  }

  private NodeRunner unnesting(RelationId view, OperatorNode.Unnesting node) {
    List<SqlType> types = node.input().types();
    PacedUnnest unnest =
        new PacedUnnest(
            node.unnest(), node.table(), new TurnBudget(scheduler, view), failedRows(view, types));
    Lag lag = lagOf(node.table());
    return (turn, inputs, activeRoutes) ->
        lag.note(
            unnest.process(inputs.getFirst(), turn.state(), activeRoutes::publish),
            turn.timeMicros(),
            turn.state());
  }

  private JoinOperator.FailedPairs failedRows(RelationId view, List<SqlType> types) {
    return (rows, row, error) ->
        errors.add(view, error, () -> ErrorLog.describe(types, rows, row), rows.weight(row));
  }

  /** Makes a runner that reads the rows of an edge again. */
  private NodeRunner rereading(RelationId view, Edge edge, Function<SentRows, NodeRunner> runner) {
    SentRows rows = SentRows.along(schedule, view, edge);
    return rows.readBy(runner.apply(rows));
  }

  private NodeRunner join(RelationId view, OperatorNode.Joining node) {
    int shared = node.sharedSide();
    return shared < 0
        ? join(view, node, Map.of())
        : rereading(
            view,
            node.inputs().get(shared).edges().getFirst(),
            rows -> join(view, node, Map.of(shared, rows)));
  }

  private NodeRunner join(
      RelationId view, OperatorNode.Joining node, Map<Integer, JoinOperator.Lookup> shared) {

    JoinOperator join =
        new JoinOperator(
            node.join(),
            node.tables().getFirst(),
            node.tables().getLast(),
            node.retracts(),
            shared,
            new PairErrors(schedule.relationOf(view), node, errors));
    TurnBudget budget = new TurnBudget(scheduler, view);
    if (schedule.isPaced(view) && node.join().kind() == Rel.JoinKind.INNER) {
      budget.payForWhatIsLeft(madeBytes);
    }
    PacedJoin paced =
        new PacedJoin(
            join,
            node.backlog(),
            lagOf(node.backlog()),
            heldChangesOf(node),
            budget,
            shardCount,
            schedule.relationOf(view).building() ? errors::addCondition : NodeRunners::fail);
    return (turn, inputs, activeRoutes) -> {
      if (turn.isHeld()) {
        paced.hold(inputs, turn.timeMicros(), turn.state());
      } else {
        paced.process(
            inputs, turn.isLast(), turn.timeMicros(), turn.state(), activeRoutes::publish);
      }
    };
  }

  /** A view that is in use is suspended, and so keeps its state, where a new one would just end. */
  private static void fail(RelationStatus error) {
    throw new SqlException(error.state(), error.message());
  }

  private NodeRunner sifting(StageSchedule.Task task, OperatorNode.PartialTopN node) {
    RelationId view = task.view();
    return switch (node.input().placement()) {
      case Distribution.Funnelled _ ->
          holding(view, node, new CandidateFunnel(node.topN(), node.table()));
      case Distribution.Unmoved _ ->
          withFilter(
              task,
              node,
              filter ->
                  refreshing(
                      view,
                      node,
                      new OperatorRunner(node, filter),
                      (_, state, activeRoutes) ->
                          filter.refresh(
                              RefreshingRunner.STEP_BYTES, state, activeRoutes::publish)));
      default -> withFilter(task, node, filter -> holding(view, node, filter));
    };
  }

  private NodeRunner withFilter(
      StageSchedule.Task task,
      OperatorNode.PartialTopN node,
      Function<CandidateFilter, NodeRunner> runner) {
    Function<CandidateFilter.Rescan, NodeRunner> over =
        rescan -> runner.apply(new CandidateFilter(node.topN(), node.table(), rescan));
    return node.input().placement() instanceof Distribution.Unmoved
        ? rereading(task.view(), node.input().edges().getFirst(), rows -> over.apply(rows::scanAll))
        : over.apply(CandidateFilter.Rescan.NEVER);
  }
}
