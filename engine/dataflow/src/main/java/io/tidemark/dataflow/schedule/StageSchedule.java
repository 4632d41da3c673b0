package io.tidemark.dataflow.schedule;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.ViewFailure;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Freeing;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.StoppedOperators;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Placeholders;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.plan.source.WantedColumns.Field;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stage in which each node of a catalog's views runs, and the channel of each of its inputs.
 * Unlike a view's graph, these numbers hold only for this catalog.
 */
public final class StageSchedule {
  /** Users' tables are written just before this stage, and constant rows come in it. */
  public static final int FIRST_SHARD_STAGE = 1;

  /**
   * A node with its place in the epoch.
   *
   * @param number its position among all tasks
   * @param index its position among its view's nodes
   * @param firstChannel the channel of its first input; the others follow
   */
  public record Task(int number, ViewGraph graph, int index, int stage, int firstChannel) {
    public OperatorNode node() {
      return graph.nodes().get(index);
    }

    public RelationId view() {
      return graph.relation().id();
    }

    /** The nodes of a shared threshold follow their sifting, and have work only if that has. */
    public ViewFailure.Culprit culprit() {
      int answering = index;
      while (graph.nodes().get(answering) instanceof OperatorNode.Thresholding
          || graph.nodes().get(answering) instanceof OperatorNode.TopNRefill) {
        answering--;
      }
      return new ViewFailure.Culprit(view(), answering + 1, isOfAUser());
    }

    private boolean isOfAUser() {
      return view().value() >= Catalog.FIRST_USER_ID && SkippedRows.viewOf(view()).isEmpty();
    }

    /** Returns whether the node's input can wait in a queue, and be given to it in small steps. */
    public boolean canQueue() {
      return isOfAUser()
          && !holdsItsOwnInput()
          && !(node() instanceof OperatorNode.Sinking)
          && !(node() instanceof OperatorNode.Thresholding)
          && !(node() instanceof OperatorNode.TopNRefill);
    }

    /**
     * Returns whether the node has its own way of being held. A join has a backlog, a short top-N
     * does all its work at each step, and a node that reads its input's table again must keep step
     * with that.
     */
    public boolean holdsItsOwnInput() {
      return switch (node()) {
        case OperatorNode.Joining _, OperatorNode.PartialTopN _ -> true;
        case OperatorNode.Ranking ranking when !ranking.table().ordered() -> true;
        case OperatorNode.Top _ -> findsItsRowsInGroups();
        default -> false;
      };
    }

    /**
     * Returns whether the node takes its queue even while it is held, to add the changes up. Lists
     * may have failed on the size of all their rows, which a later deletion can mend.
     */
    public boolean addsUpWhileHeld() {
      return node() instanceof OperatorNode.SmallTopN lists && !lists.forgetsLosers() && canQueue();
    }

    /** Returns whether an aggregate of the view keeps a ranking's input in order for it. */
    public boolean findsItsRowsInGroups() {
      return node().inputs().getFirst().edges().getFirst().origin()
              instanceof Edge.Upstream(int below)
          && graph.nodes().get(below) instanceof OperatorNode.Grouping grouping
          && grouping.table().ordered()
          && !(graph.relation() instanceof Relation.View view
              && view.inheritance() != null
              && !view.inheritance().mayShareGroups(below, index));
    }

    public @Nullable Freeing freeing() {
      return graph.tags().get(index).freeing();
    }

    /** Returns whether it may have work in a shard for which no rows came. */
    public boolean runsWithoutInput(int shard) {
      return node().runsWithoutInput(shard) || freeing() != null;
    }

    /** Returns the channel in which an aggregate gets rows that were not combined. */
    public int blockChannel() {
      return firstChannel + 1;
    }

    /** Returns the channel in which events go to the shards that store them, if it is paced. */
    public int logChannel() {
      return firstChannel
          + node().inputs().size()
          + (node() instanceof OperatorNode.Grouping ? 1 : 0);
    }

    /** Returns whether the node's table is the view's. */
    public boolean isStored() {
      return index == graph.nodes().size() - 1;
    }
  }

  private final List<Task> tasks = new ArrayList<>();
  private final Map<RelationId, List<Task>> tasksByView = new HashMap<>();
  private final List<Route> routes = new ArrayList<>();
  private final Map<Integer, List<Route>> routesByProducer = new HashMap<>();
  private final Map<Edge.Origin, List<Route>> routesByOrigin = new HashMap<>();
  private final NavigableMap<Integer, List<Task>> tasksByStage;
  private final ViewGraphs graphs;
  private final Map<Integer, List<Task>> followers = new HashMap<>();
  private final BitSet following = new BitSet();
  private final BitSet stopped = new BitSet();
  private final Map<RelationId, StoppedOperators> stoppedByView = new HashMap<>();
  private final Map<Edge.Origin, PathPushdown> pushdowns = new HashMap<>();
  private final Catalog catalog;
  private final Map<RelationId, Boolean> paced;
  private final boolean isPacedAsEarlier;
  private int channelCount;

  public StageSchedule(Catalog catalog, int shardCount) {
    this(catalog, shardCount, Map.of(), null);
  }

  /**
   * Makes a schedule that compiles only the views that differ from an earlier one's.
   *
   * @param paced see {@link io.tidemark.plan.catalog.ThrottledViews#storing}
   */
  public StageSchedule(
      Catalog catalog,
      int shardCount,
      Map<RelationId, Boolean> paced,
      @Nullable StageSchedule earlier) {
    this.catalog = catalog;
    this.paced = paced;
    isPacedAsEarlier = earlier != null && earlier.paced.equals(paced);
    graphs = new ViewGraphs(catalog, shardCount);
    if (earlier != null) {
      graphs.reuse(earlier.graphs);
    }
    catalog
        .relations()
        .filter(relation -> catalog.runsOperatorsOf(relation.id()))
        .flatMap(graphs::maintaining)
        .forEach(graph ->
            add(
                graph,
                firstStage(graph, catalog),
                new StoppedOperators(catalog, graph.relation().id(), graph.nodes(), List.of())));
    pushDownPaths();
    tasks.stream().filter(task -> !follows(task) && !isStopped(task)).forEach(this::addRoutes);
    tasksByStage =
        tasks.stream()
            .collect(Collectors.groupingBy(Task::stage, TreeMap::new, Collectors.toList()));
  }

  private void add(ViewGraph graph, int firstStage, StoppedOperators stoppedNodes) {
    Relation view = graph.relation();
    stoppedByView.put(view.id(), stoppedNodes);
    List<Task> own = new ArrayList<>();
    tasksByView.put(view.id(), own);
    for (OperatorNode node : graph.nodes()) {
      Task owner = ownerOf(view, own.size());
      int stage = owner == null ? firstStage : owner.stage();
      for (NodeInput input : owner == null ? node.inputs() : List.<NodeInput>of()) {
        for (Edge edge : input.edges()) {
          stage = Math.max(stage, arrivalOf(view.id(), node, input, edge));
        }
      }
      own.add(new Task(tasks.size() + own.size(), graph, own.size(), stage, channelCount));
      stopped.set(
          own.getLast().number(),
          owner == null
              ? stoppedNodes.isStopped(own.size() - 1)
              : isStopped(owner) || !stoppedIn(owner).canServe(owner.index(), node));
      if (owner != null) {
        followers.computeIfAbsent(owner.number(), _ -> new ArrayList<>()).add(own.getLast());
        following.set(own.getLast().number());
      }
      channelCount = own.getLast().logChannel() + (paced.containsKey(view.id()) ? 1 : 0);
    }
    tasks.addAll(own);
  }

  /** A Debezium source rejects some events only in the first stage, where it finds their rows. */
  private static int firstStage(ViewGraph graph, Catalog catalog) {
    boolean waits =
        graph.relation().id().equals(SystemRelations.REJECTED_EVENTS.id())
            && catalog
                .relations()
                .anyMatch(relation ->
                    relation instanceof Relation.Source source && Placeholders.occurIn(source));
    return FIRST_SHARD_STAGE + (waits ? 1 : 0);
  }

  /** Returns the old version's task that keeps a node's state until the view is published. */
  private @Nullable Task ownerOf(Relation relation, int node) {
    if (!(relation instanceof Relation.View view && view.building())
        || view.inheritance() == null) {
      return null;
    }
    List<Task> earlier = requireNonNull(tasksByView.get(view.inheritance().predecessor()));
    return view.inheritance()
        .of(node)
        .map(kept -> earlier.get(kept.earlierOperator()))
        .orElse(null);
  }

  /** Returns whether a task gets no rows and never runs, but passes on the changes of another. */
  public boolean follows(Task task) {
    return following.get(task.number());
  }

  /** Returns whether a task of a suspended view, or one that follows it, gets no rows any more. */
  public boolean isStopped(Task task) {
    return stopped.get(task.number());
  }

  /** Returns whether a task has failed and keeps its input, until a new version keeps the task. */
  public boolean isHeld(Task task) {
    return catalog.holds(task.view(), task.index() + 1) && followersOf(task).isEmpty();
  }

  /** Returns whether a task belongs to one of some views, or passes its rows straight to one. */
  public boolean serves(Task task, List<RelationId> views) {
    return views.contains(task.view())
        || routesFrom(task).stream()
            .filter(route -> route.intake() != Route.Intake.STORING)
            .map(Route::view)
            .anyMatch(views::contains)
        || followersOf(task).stream().anyMatch(follower -> serves(follower, views));
  }

  /**
   * Returns the task that answers for a route's work. That is the one that it comes from, unless a
   * new version could load that one's rows and the receiver is not held yet. Holding it then costs
   * no state, and spares the work.
   */
  public Task answeringFor(Route route) {
    return producerWithin(route.view(), route.edge())
        .filter(producer -> isHeld(route.task()) || !producer.node().canBeLoaded())
        .filter(producer -> producer.culprit().canHold())
        .orElse(route.task());
  }

  /**
   * Returns who is to blame if a task fails. One that is held only stores its input, and would lose
   * its state by failing again. So the tasks that feed it are held first.
   */
  public ViewFailure.Culprit culpritFor(Task task) {
    return task.node().edges().stream()
        .filter(_ -> isHeld(task))
        .flatMap(edge -> producerWithin(task.view(), edge).stream())
        .filter(producer -> !isStopped(producer))
        .map(Task::culprit)
        .filter(culprit -> !catalog.holds(culprit.view(), culprit.operator()))
        .findFirst()
        .orElse(task.culprit());
  }

  private Optional<Task> producerWithin(RelationId view, Edge edge) {
    return edge.origin() instanceof Edge.Upstream ? producer(view, edge) : Optional.empty();
  }

  private StoppedOperators stoppedIn(Task task) {
    return requireNonNull(stoppedByView.get(task.view()));
  }

  /** Returns the tasks that share a task's state while their views are being built. */
  public List<Task> followersOf(Task owner) {
    return followers.getOrDefault(owner.number(), List.of());
  }

  private void pushDownPaths() {
    // The paths change with the catalog, so stored events keep their documents.
    Map<Edge.Origin, BitSet> stored = new HashMap<>();
    tasks.stream()
        .filter(task -> paced.containsKey(task.view()))
        .flatMap(task -> task.node().edges().stream())
        .forEach(edge ->
            stored
                .computeIfAbsent(edge.origin(), _ -> new BitSet())
                .or(edge.pipeline().columnsRead()));
    tasks.stream()
        .flatMap(task -> task.node().inputs().stream())
        .flatMap(input -> input.edges().stream())
        .filter(edge -> edge.origin() instanceof Edge.Events)
        .collect(
            Collectors.groupingBy(
                Edge::origin, Collectors.mapping(Edge::pipeline, Collectors.toList())))
        .forEach((origin, pipelines) ->
            pushdowns.put(
                origin, new PathPushdown(pipelines, stored.getOrDefault(origin, new BitSet()))));
  }

  private Edge withPaths(Edge edge) {
    PathPushdown pushdown = pushdowns.get(edge.origin());
    return pushdown == null ? edge : edge.with(pushdown::rewrite);
  }

  private void addRoutes(Task task) {
    int channel = task.firstChannel();
    int position = -1;
    for (NodeInput input : task.node().inputs()) {
      for (Edge edge : input.edges()) {
        position++;
        if (stoppedIn(task).isCut(task.index(), edge)) {
          continue;
        }
        boolean direct = canStay(edge, input) && stageOf(task.view(), edge) == task.stage();
        Route.Intake intake = Route.Intake.of(paced, task.view(), task.node(), edge);
        Route route =
            new Route(
                routes.size(), task, position, input, withPaths(edge), channel, direct, intake);
        routes.add(route);
        producer(task.view(), edge)
            .map(from -> routesByProducer.computeIfAbsent(from.number(), _ -> new ArrayList<>()))
            .orElseGet(() -> routesByOrigin.computeIfAbsent(edge.origin(), _ -> new ArrayList<>()))
            .add(route);
      }
      channel++;
    }
  }

  /** Returns all nodes, each after those that it reads. */
  public List<Task> tasks() {
    return Collections.unmodifiableList(tasks);
  }

  public List<Task> tasksIn(int stage) {
    return tasksByStage.getOrDefault(stage, List.of());
  }

  public List<Route> routes() {
    return Collections.unmodifiableList(routes);
  }

  public List<Route> routesFrom(Task producer) {
    return routesByProducer.getOrDefault(producer.number(), List.of());
  }

  /** Returns the routes from an origin whose rows no node makes. */
  public List<Route> routesFrom(Edge.Origin origin) {
    return routesByOrigin.getOrDefault(origin, List.of());
  }

  public boolean isPaced(RelationId view) {
    return paced.containsKey(view);
  }

  /** Returns whether the earlier schedule had this task too, in the same stage. */
  public boolean isUnchanged(Task task) {
    return isPacedAsEarlier && graphs.isReused(task.view());
  }

  public int channelCount() {
    return channelCount;
  }

  public int lastStage() {
    return tasksByStage.isEmpty() ? FIRST_SHARD_STAGE : tasksByStage.lastKey();
  }

  /** Returns the columns of a source that some view or its watermark reads. */
  public BitSet columnsRead(RelationId source) {
    BitSet read = new BitSet();
    routesFrom(new Edge.Events(source))
        .forEach(route -> read.or(route.edge().pipeline().columnsRead()));
    Optional.ofNullable(graphs.watermarkOf(source)).map(Watermark::column).ifPresent(read::set);
    return read;
  }

  /** Returns those columns, and the paths into them that the source's reader decodes. */
  public WantedColumns wanted(RelationId source) {
    PathPushdown pushdown = pushdowns.get(new Edge.Events(source));
    Set<Field> fields = new HashSet<>();
    Set<Field> ofBuilds = new HashSet<>();
    for (Route route : routesFrom(new Edge.Events(source))) {
      Set<Field> read = NamedFields.along(route, this);
      PathPushdown.fieldsRead(route.edge().pipeline()).forEach(read::add);
      fields.addAll(read);
      if (relationOf(route.task().view()).building()) {
        ofBuilds.addAll(read);
      }
    }
    Optional.ofNullable(tasksByView.get(source)).stream()
        .flatMap(upserting -> routesFrom(upserting.getLast()).stream())
        .forEach(route -> fields.addAll(NamedFields.along(route, this)));
    Optional.ofNullable(graphs.watermarkOf(source))
        .ifPresent(watermark -> fields.add(new Field(watermark.column(), List.of())));
    return new WantedColumns(
        columnsRead(source), pushdown == null ? List.of() : pushdown.paths(), fields, ofBuilds);
  }

  /** Returns the ids that a view has had, its present one first. */
  public List<RelationId> versionsOf(RelationId view) {
    return Stream.concat(
            Stream.of(view), catalog.earlierVersions().getOrDefault(view, List.of()).stream())
        .toList();
  }

  /** Returns a view or an upsert source that has tasks. */
  public Relation relationOf(RelationId view) {
    return requireNonNull(tasksByView.get(view)).getFirst().graph().relation();
  }

  /** Returns the node whose rows an edge of a view carries, if a node makes them. */
  public Optional<Task> producer(RelationId view, Edge edge) {
    return switch (edge.origin()) {
      case Edge.Upstream(int node) -> Optional.of(requireNonNull(tasksByView.get(view)).get(node));
      case Edge.Stored(RelationId id) ->
          Optional.ofNullable(tasksByView.get(id)).map(List::getLast);
      case Edge.Events _, Edge.Once _, Edge.Failures _ -> Optional.empty();
    };
  }

  /** Returns the first stage that can have all rows of an edge. Stored ones start in the first. */
  private int arrivalOf(RelationId view, OperatorNode node, NodeInput input, Edge edge) {
    return Route.Intake.of(paced, view, node, edge) == Route.Intake.AT_ONCE
        ? stageOf(view, edge) + (canStay(edge, input) ? 0 : 1)
        : Math.max(FIRST_SHARD_STAGE, stageOf(view, edge)) + 1;
  }

  private int stageOf(RelationId view, Edge edge) {
    return switch (edge.origin()) {
      case Edge.Events _ -> 0;
      case Edge.Failures(RelationId failing) ->
          requireNonNull(tasksByView.get(failing)).getLast().stage();
      default -> producer(view, edge).map(Task::stage).orElse(FIRST_SHARD_STAGE);
    };
  }

  /** A table's changes come outside any run of a stage, so they always travel in parcels. */
  private boolean canStay(Edge edge, NodeInput input) {
    boolean fromTable =
        edge.origin() instanceof Edge.Stored(RelationId id) && !tasksByView.containsKey(id);
    return !fromTable && edge.satisfies(input.placement());
  }
}
