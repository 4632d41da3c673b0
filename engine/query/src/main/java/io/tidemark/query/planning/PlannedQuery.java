package io.tidemark.query.planning;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.expression.function.WrittenForm;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.plan.state.TableLock;
import io.tidemark.query.Cursor;
import io.tidemark.query.EarlierRows;
import io.tidemark.query.QueryContext;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.Profile;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.operator.Spares;
import io.tidemark.query.read.JointRun;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.codec.KeyCodec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query's operators, and the trees of them that wait to be used again. */
public final class PlannedQuery implements PreparedQuery {
  private final List<RelationId> reads;
  private final Map<RelationId, String> lineage = new HashMap<>();

  /** What the skipped rows that it reads come from. They can be read while their views fail. */
  private final Map<RelationId, String> skippedLineage = new HashMap<>();

  /** What the views that it names are made from. */
  private final Set<RelationId> viewInputs;

  private final Map<RelationId, List<RelationId>> viewsByTable;
  private final Map<RelationId, TableId> storedTables = new HashMap<>();

  /** The indexes that it reads, each with its relation. */
  private final Map<RelationId, RelationId> indexes = new HashMap<>();

  private final Supplier<PlannedQuery> replanner;
  private @Nullable PlannedQuery withoutIndexes;
  private final boolean mayScan;
  private final boolean needsRightTime;
  private final boolean needsFixedOrder;
  private final @Nullable Sharing sharing;
  private volatile Extent lastRun;
  private final RunTime runTime = new RunTime();
  private final Spares<Tree> trees;
  private final @Nullable Spares<JointRun> jointRuns;

  /** How much a run has read. */
  private enum Extent {
    FEW_ROWS,
    SCAN,
    LARGE_SCAN
  }

  private record Tree(OperatorContext execution, RowSource root) {
    Tree open() {
      return execution.counting(() -> {
        root.open();
        return this;
      });
    }
  }

  public PlannedQuery(Rel plan, Catalog catalog) {
    this(plan, catalog, null);
  }

  /** With a clock, it yields its {@link Profile} in place of its rows. */
  PlannedQuery(Rel plan, Catalog catalog, @Nullable LongSupplier nanos) {
    Trace trace = new Trace(nanos);
    Planner planner = new Planner(catalog, trace);
    Shape shape = Shape.whole(plan.types());
    RowSource.Factory guessed = planner.plan(plan, shape.needed());
    mayScan = trace.scans();
    needsFixedOrder = dependsOnOrder(plan);
    boolean goesByCounts = mayScan && !needsFixedOrder && ShardJoins.hasJoin(plan);
    RowSource.Factory rows =
        Steps.unweighted(
            goesByCounts ? new CountedPlans(plan, catalog, guessed, nanos)::create : guessed,
            shape);
    RowSource.Factory root = nanos == null ? rows : Profile.reporting(rows, nanos);
    lastRun = mayScan ? Extent.SCAN : Extent.FEW_ROWS;
    sharing =
        nanos == null && trace.isWorthSharing()
            ? new Sharing(plan, trace.layouts(), mayScan)
            : null;
    reads = List.copyOf(Rels.scanned(plan));
    // Monitoring must go on while the clocks are wrong.
    needsRightTime =
        Rels.usesNow(plan) && (reads.isEmpty() || reads.getLast().value() >= Catalog.FIRST_USER_ID);
    RelationsRead.all(plan, catalog).forEach(id -> lineage.put(id, catalog.get(id).name()));
    RelationsRead.behindSkippedRows(plan, catalog)
        .forEach(id -> skippedLineage.put(id, catalog.get(id).name()));
    Defect.refuseRead(plan, new TreeSet<>(lineage.keySet()), catalog);
    viewInputs = RelationsRead.behindViews(plan, catalog);
    viewsByTable = RelationsRead.viewsByTable(plan, catalog);
    trace.layouts().forEach(layout -> storedTables.put(layout.relation().id(), layout.table()));
    for (RelationId id : reads) {
      if (catalog.get(id) instanceof Relation.Table table) {
        storedTables.put(id, StoredLayouts.of(table).table());
      } else if (catalog.get(id).needsBuild()) {
        storedTables.computeIfAbsent(id, _ -> StoredLayouts.of(catalog, id).table());
      }
    }
    viewsByTable.values().stream()
        .flatMap(List::stream)
        .forEach(view -> storedTables.put(view, StoredLayouts.of(catalog, view).table()));
    trace
        .indexes()
        .forEach(
            id -> indexes.put(id, ((Relation.View) catalog.get(id)).reads().iterator().next()));
    // A cached plan must not keep the whole catalog of its time.
    Catalog least = indexes.isEmpty() ? Catalog.EMPTY : RelationsRead.catalogFor(plan, catalog);
    replanner = () -> new PlannedQuery(plan, least, nanos);
    trees =
        new Spares<>(() -> {
          OperatorContext execution = new OperatorContext();
          return new Tree(execution, root.create(execution));
        });
    // Making a tree compiles the expressions, which may refuse the query.
    trees.giveBack(trees.take());
    Supplier<JointRun> joint = nanos == null ? planner.joint(plan) : null;
    jointRuns = joint == null ? null : new Spares<>(joint);
  }

  /**
   * Returns whether the rows of a result can depend on the order in which they are read. Sorts with
   * a limit and rankings do not, since they break ties by the other columns.
   */
  private static boolean dependsOnOrder(Rel plan) {
    boolean own =
        switch (plan) {
          case Rel.Sort sort ->
              sort.order().isEmpty() && (sort.limit() != null || sort.offset() != null);
          case Rel.Window window -> seesArrival(window);
          case Rel.Aggregate aggregate ->
              aggregate.calls().stream()
                  .anyMatch(call -> call.function() == AggregateCall.Function.COLLECT);
          default -> false;
        };
    return own || plan.inputs().stream().anyMatch(PlannedQuery::dependsOnOrder);
  }

  private static boolean seesArrival(Rel.Window window) {
    return !hasTotalOrder(window)
        && window.calls().stream()
            .anyMatch(call ->
                switch (call.function()) {
                  case PERCENTILE_CONT, PERCENTILE_DISC, MODE ->
                      !KeyCodec.isLossless(call.arguments().getFirst().type());
                  default -> call.seesTies();
                });
  }

  /**
   * Rows that tie in all columns may still differ, as 1.0 and 1.00 do, unless a column tells their
   * form.
   */
  private static boolean hasTotalOrder(Rel.Window window) {
    List<Expr> columns =
        window.input() instanceof Rel.Project project
            ? project.expressions()
            : Expressions.references(0, window.input().types());
    Set<Integer> sorted = new HashSet<>(window.partition());
    window.order().forEach(key -> sorted.add(key.column()));
    return sorted.size() == columns.size()
        && columns.stream()
            .allMatch(
                each -> KeyCodec.isLossless(each.type()) || columns.contains(WrittenForm.of(each)));
  }

  /** Describes how a query would run, each operator above its inputs. */
  public static List<String> explain(Rel plan, Catalog catalog) {
    Trace trace = new Trace(null);
    new Planner(catalog, trace).plan(plan, Shape.whole(plan.types()).needed());
    return trace.lines();
  }

  @Override
  public RunTime runTime() {
    return runTime;
  }

  @Override
  public boolean mayScan() {
    return mayScan;
  }

  @Override
  public boolean scansMuch() {
    return lastRun == Extent.LARGE_SCAN;
  }

  @Override
  public boolean scans() {
    return lastRun != Extent.FEW_ROWS;
  }

  @Override
  public List<RelationId> reads() {
    return reads;
  }

  @Override
  public boolean isJoinable(List<RelationStatus> errors) {
    return jointRuns != null && (errors.isEmpty() || errors.stream().noneMatch(this::concerns));
  }

  private boolean concerns(RelationStatus error) {
    RelationId view = error.view();
    return lineage.containsKey(view)
        || skippedLineage.containsKey(view)
        || indexes.containsKey(view);
  }

  @Override
  public void jointly(Consumer<JointRun> action) {
    JointRun run = requireNonNull(jointRuns).take();
    action.accept(run);
    jointRuns.giveBack(run);
  }

  @Override
  public Cursor open(QueryContext context) {
    if (needsRightTime) {
      context.shards().checkTime();
    }
    if (!context.errors().isEmpty()) {
      Map<RelationId, Long> priorEpochs = TableLock.priorViewsIn(context.errors());
      // What a large write has done to such views since does not show in their prior versions.
      context.errors().stream()
          .filter(error -> !priorEpochs.containsKey(error.view()) && !readsPriorViews(error))
          .sorted(Comparator.comparing(RelationStatus::passes))
          .forEach(error -> failIfRead(error, context.isPinned()));
      priorEpochs.putAll(TableLock.priorEpochsIn(context.errors()));
      if (context.errors().stream().anyMatch(error -> spoilsAnIndex(error, priorEpochs.keySet()))) {
        return withoutIndexes().open(context);
      }
      Map<TableId, Long> earlier = new LinkedHashMap<>();
      storedTables.forEach((id, table) -> earlier.compute(table, (_, _) -> priorEpochs.get(id)));
      if (!earlier.isEmpty()) {
        return run(context.through(new EarlierRows(context.shards(), earlier)));
      }
    }
    if (sharing == null) {
      return run(context);
    }
    Cursor cursor = sharing.open(context, this::run);
    if (cursor.shared() != null) {
      remember(Extent.FEW_ROWS);
    }
    return cursor;
  }

  /**
   * An index has no place for a row whose indexed columns fail, but its view does. That of a locked
   * table may be newer than the table's prior version.
   */
  private boolean spoilsAnIndex(RelationStatus error, Set<RelationId> readEarlier) {
    return indexes.entrySet().stream()
        .filter(index -> !readEarlier.contains(index.getKey()))
        .anyMatch(index ->
            index.getKey().equals(error.view())
                || index.getValue().equals(error.view())
                || readEarlier.contains(index.getValue()));
  }

  private void remember(Extent extent) {
    if (lastRun != extent) {
      lastRun = extent;
    }
  }

  private Cursor run(QueryContext context) {
    Tree tree = trees.take();
    tree.execution().begin(needsFixedOrder ? context.inFixedOrder() : context);
    try {
      return new TreeCursor(tree.open(), true);
    } catch (WorkLimit.Reached _) {
      return new TreeCursor(tree, false);
    } catch (SqlException e) {
      tree.execution().end();
      throw e;
    }
  }

  @Override
  public synchronized PlannedQuery withoutIndexes() {
    if (indexes.isEmpty()) {
      return this;
    }
    if (withoutIndexes == null) {
      withoutIndexes = replanner.get();
    }
    return withoutIndexes;
  }

  /** Returns whether the status is a lock, and all that it holds up has a prior version. */
  private boolean readsPriorViews(RelationStatus error) {
    PriorVersion prior = error instanceof TableLock lock ? lock.prior() : null;
    return prior != null
        && prior.views().containsAll(viewsByTable.getOrDefault(error.view(), List.of()))
        && !skippedLineage.containsKey(error.view());
  }

  @Override
  public boolean isStoppedBy(RelationStatus error) {
    return !readsPriorViews(error) && nameIfStoppedBy(error) != null;
  }

  private @Nullable String nameIfStoppedBy(RelationStatus error) {
    // Each view over a half-applied table has a status of its own.
    boolean isHalf = error instanceof HalfApplied;
    boolean readsPrior =
        TableLock.priorOf(error) != null && (isHalf || !viewInputs.contains(error.view()));
    String view = readsPrior ? null : lineage.get(error.view());
    return view == null && (isHalf || error.isLargeWrite())
        ? skippedLineage.get(error.view())
        : view;
  }

  private void failIfRead(RelationStatus error, boolean isPinned) {
    String view = nameIfStoppedBy(error);
    if (view != null) {
      throw error.in(view, isPinned);
    }
  }

  private final class TreeCursor implements Cursor {
    private @Nullable Tree tree;
    private boolean opened;
    private boolean intact = true;

    TreeCursor(Tree tree, boolean opened) {
      this.tree = tree;
      this.opened = opened;
    }

    @Override
    public Step next() {
      if (tree == null) {
        throw new SqlException(SqlState.QUERY_CANCELED, "the query was cancelled");
      }
      tree.execution().beginTurn();
      intact = false;
      if (!opened) {
        tree.open();
        opened = true;
      }
      Step step = tree.execution().counting(tree.root()::next);
      intact = true;
      return step;
    }

    @Override
    public long unreservedBytes() {
      return tree == null ? 0 : tree.execution().unreservedBytes();
    }

    @Override
    public boolean mayBlock() {
      return tree != null && tree.execution().usesSpools();
    }

    @Override
    public void close() {
      if (tree == null) {
        return;
      }
      ShardAccess.Scan scan = tree.execution().startedScan();
      remember(scan == null ? Extent.FEW_ROWS : scan.isLarge() ? Extent.LARGE_SCAN : Extent.SCAN);
      if (tree.execution().end() && intact) {
        trees.giveBack(tree);
      }
      tree = null;
    }
  }
}
