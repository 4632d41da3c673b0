package io.tidemark.dataflow.reuse;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.compiler.NewViews;
import io.tidemark.dataflow.compiler.ViewCompiler;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.GraphCodec;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.dataflow.graph.StoppedOperators;
import io.tidemark.dataflow.rewrite.KeptRows;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.KeptState.ReuseCondition;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.plan.ddl.RecountedColumns;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which state a view's new version takes over from the old one. A node is kept if the old
 * version has one like it, all nodes below it are kept, and those above it are either kept or can
 * load its rows.
 */
public final class StateReuse {
  private final Catalog catalog;
  private final ViewGraphs graphs;
  private final int shardCount;
  private final Relation.View old;
  private final PhysicalGraph oldGraph;
  private final List<OperatorNode> oldNodes;
  private final List<RelationStatus> oldErrors;
  private final KeptFailures failures;
  private final StoppedOperators stopped;

  /** Whether to leave alone the nodes that are {@linkplain KeptFailures#isRisky risky}. */
  private final boolean cautious;

  /** Whether the new version is the old one over wider types. */
  private final boolean widens;

  private final RecountedColumns recounted;

  private boolean tookRisks;

  private StateReuse(
      Catalog catalog,
      int shardCount,
      Relation.View old,
      List<RelationStatus> errors,
      boolean cautious,
      Build build) {
    widens = StagedWidenings.causeAllReplacementsOf(build);
    recounted = new RecountedColumns(build);
    this.catalog = catalog;
    this.shardCount = shardCount;
    this.old = old;
    this.cautious = cautious;
    graphs = new ViewGraphs(catalog, shardCount);
    oldGraph = graphs.physical(old);
    oldNodes = oldGraph.nodes();
    oldErrors = errors.stream().filter(error -> error.view().equals(old.id())).toList();
    List<Integer> spoiled =
        Stream.concat(
                oldErrors.stream()
                    .filter(RelationStatus::lastsForGood)
                    .map(RelationStatus::operator),
                old.defects().stream().map(Defect::operator))
            .filter(operator -> operator > 0)
            .toList();
    stopped = new StoppedOperators(catalog, old.id(), oldNodes, spoiled);
    failures = new KeptFailures(catalog, old, oldNodes, oldErrors);
  }

  /** How a new version is compiled: as any new view is, or as the old version was. */
  private record Style(int layout, List<Optimization> optimizations) {}

  private record Heir(Relation.View view, PhysicalGraph graph) {}

  /** A catalog in which a build's views keep some state. */
  private record Heirs(Catalog catalog, long replays, boolean tookRisks) {}

  /**
   * Returns a statement whose new versions of views keep all the state that they can.
   *
   * @param errors those of the catalog's epoch, the confined ones too
   */
  public static Statement.Ddl plan(
      Statement.Ddl ddl, Catalog before, int shardCount, List<RelationStatus> errors) {
    return plan(ddl, before, shardCount, errors, false);
  }

  /**
   * If {@code cautious}, keeps no state that a failing row could spoil, whatever history that
   * takes.
   */
  public static Statement.Ddl plan(
      Statement.Ddl ddl,
      Catalog before,
      int shardCount,
      List<RelationStatus> errors,
      boolean cautious) {
    if (ddl.parts().stream().noneMatch(Statement.Replace.class::isInstance)) {
      return ddl;
    }
    Catalog staged = CatalogChanges.apply(before, ddl, errors);
    if (staged.builds().size() <= before.builds().size() || staged.builds().getLast().discards()) {
      return ddl;
    }
    Build build = staged.builds().getLast();
    Catalog catalog = StagedWidenings.apply(build, staged);
    Heirs heirs =
        safestHeirs(catalog.givingUp(build.replaces()), build, shardCount, errors, cautious);
    // Building a held operator again is better if it takes no history: its cause may have gone.
    if (heirs.replays > 0
        && !catalog.heldOperators().isEmpty()
        && ddl.parts().stream()
            .anyMatch(part -> part instanceof Statement.Replace replace && replace.resumes())) {
      Heirs resumed = safestHeirs(catalog, build, shardCount, errors, cautious);
      heirs = resumed.replays < heirs.replays ? resumed : heirs;
    }
    return withVersions(ddl, heirs.catalog, build);
  }

  private static Heirs safestHeirs(
      Catalog staged,
      Build build,
      int shardCount,
      List<RelationStatus> errors,
      boolean onlyCautious) {
    Heirs heirs = heirs(staged, build, shardCount, errors, onlyCautious);
    if (onlyCautious || !heirs.tookRisks) {
      return heirs;
    }
    Heirs cautious = heirs(staged, build, shardCount, errors, true);
    return cautious.replays <= heirs.replays ? cautious : heirs;
  }

  private static Heirs heirs(
      Catalog staged, Build build, int shardCount, List<RelationStatus> errors, boolean cautious) {
    Catalog catalog = staged;
    long replays = 0;
    boolean tookRisks = false;
    for (Relation.View view :
        staged.views().filter(each -> build.adds().contains(each.id())).toList()) {
      RelationId oldId = build.predecessorOf(view.id()).orElse(null);
      if (oldId != null && catalog.runsOperatorsOf(oldId) && !view.isSink()) {
        Relation.View old = (Relation.View) catalog.get(oldId);
        StateReuse reuse = new StateReuse(catalog, shardCount, old, errors, cautious, build);
        Heir heir = reuse.heirOf(view);
        replays += replaysOf(heir.view, heir.graph);
        tookRisks |= reuse.tookRisks;
        catalog = catalog.updating(GraphCodec.storeNew(heir.view, heir.graph));
      } else if (oldId != null
          && catalog.get(oldId) instanceof Relation.View old
          && old.isSink()
          && old.reads().equals(view.reads())) {
        catalog = catalog.updating(sparingItsInput(view, old, shardCount));
      } else if (view.graph() == null
          && staged.views().anyMatch(reader -> reader.reads().contains(view.id()))) {
        // Its readers rely on where its rows lie, which compiling it again later could change.
        catalog = catalog.updating(NewViews.withGraph(view, catalog, shardCount));
      }
    }
    return new Heirs(catalog, replays, tookRisks);
  }

  /** A sink keeps its columns, so over the same input its two versions cannot differ. */
  private static Relation.View sparingItsInput(
      Relation.View sink, Relation.View old, int shardCount) {
    KeptState state =
        new KeptState(
            old.id(), List.of(), List.copyOf(sink.reads()), List.of(), List.of(), shardCount);
    return sink.inheriting(sink.plan(), sink.layoutVersion(), state).countingLike(old, _ -> true);
  }

  /** Puts the build's relations back into the statement, under the ids that they had there. */
  private static Statement.Ddl withVersions(Statement.Ddl ddl, Catalog catalog, Build build) {
    if (ddl instanceof Statement.Replace replace) {
      return replace.with(build.adds().stream().map(id -> catalog.get(id).hidden(false)).toList());
    }
    Statement.Steps transaction = (Statement.Steps) ddl;
    Map<RelationId, RelationId> real = requireNonNull(build.transaction()).ids();
    Map<RelationId, RelationId> provisional = new HashMap<>();
    real.forEach((before, after) -> provisional.put(after, before));
    List<Statement.Step> steps = new ArrayList<>();
    for (Statement.Step step : transaction.steps()) {
      Statement.Ddl part = step.ddl();
      if (part instanceof Statement.Replace replace) {
        List<Relation> versions = new ArrayList<>(replace.versions());
        for (int i = 0; i < step.idCount(); i++) {
          RelationId id = requireNonNull(real.get(new RelationId(step.firstId() + i)));
          Relation version = versions.get(i);
          if (build.adds().contains(id) && catalog.get(id) instanceof Relation.View successor) {
            Relation.View same = successor.renumbered(each -> provisional.getOrDefault(each, each));
            // Later steps may have renamed it.
            versions.set(
                i,
                ((Relation.View) version)
                    .inheriting(same.plan(), same.layoutVersion(), same.inheritance())
                    .countingLike(same, _ -> true)
                    .withGraph(same.graph()));
          }
        }
        part = replace.with(versions);
      } else if (step.idCount() > 0
          && part
              instanceof
              Statement.Create(Relation.View view, boolean ifNotExists, boolean orReplace)) {
        RelationId id = requireNonNull(real.get(new RelationId(step.firstId())));
        if (build.adds().contains(id) && catalog.get(id) instanceof Relation.View built) {
          Relation.View same = built.renumbered(each -> provisional.getOrDefault(each, each));
          part = new Statement.Create(view.withGraph(same.graph()), ifNotExists, orReplace);
        }
      }
      steps.add(step.with(part));
    }
    return transaction.with(steps);
  }

  /** Returns the form of a new version that needs the least history, and then is the plainest. */
  private Heir heirOf(Relation.View view) {
    boolean skips = SkippedRows.areKept(view);
    // Release 0.1.0 did not record where rows failed, and no version records what skipping hid.
    if (oldErrors.stream().anyMatch(error -> error.operator() == 0 && !(skips && error.isOfRows()))
        || (SkippedRows.areKept(old) && !skips)
        || LateEvents.areSkippedBy(old) != LateEvents.areSkippedBy(view)) {
      return afresh(view);
    }
    ReusePruning disarming = new ReusePruning(view.reads(), this::retracts);
    Rel oldPlan = WidenedPlans.of(old.plan(), catalog);
    Heir best = null;
    long leastReplays = Long.MAX_VALUE;
    Set<PlanFitter.Fit> fits =
        new LinkedHashSet<>(
            PlanFitter.fits(view.plan(), oldPlan, storedPlans(oldPlan), disarming, cautious));
    if (skips && old.layoutVersion() > 0) {
      fits.addAll(
          new FittedPlans(old, graphs).addingUpFirst(view.plan(), oldPlan, disarming, cautious));
    }

    if (stopped.hasPartlySoundNodes()) {
      fits.addAll(PlanFitter.withLeftSides(view.plan(), oldPlan, disarming));
    }
    RightSides.fit(view.plan(), oldPlan, catalog.suspended().containsKey(old.id()), disarming)
        .ifPresent(fits::add);
    List<Optimization> oldOptimizations =
        Optimization.ALL.stream()
            .filter(
                each -> each == Optimization.SERVED_ROWS || oldGraph.optimizations().contains(each))
            .toList();
    List<Style> styles =
        Stream.of(
                new Style(view.layoutVersion(), Optimization.ALL),
                new Style(old.layoutVersion(), oldOptimizations))
            .distinct()
            .toList();
    for (PlanFitter.Fit fit : fits) {
      for (Style style : styles) {
        Relation.View candidate = view.inheriting(fit.plan(), style.layout, null);
        try {
          // The failures of rows that the view hides would be counted for good.
          SortedMap<Integer, Integer> kept =
              keep(candidate, style.optimizations, fit.hidesRows() && !skips);
          // The rows that the query now leaves out may be just those that a held operator has
          // failed on.
          if (fit.hidesRows()
              && kept.values().stream().anyMatch(node -> catalog.holds(old.id(), node + 1))) {
            continue;
          }
          Relation.View successor =
              kept.isEmpty() ? view : successor(candidate, style.optimizations, kept);
          PhysicalGraph graph =
              graphs.compile(successor, kept.isEmpty() ? Optimization.ALL : style.optimizations);
          long replays = replaysOf(successor, graph);
          if (replays < leastReplays && !storesAnew(graph.nodes(), kept)) {
            best = new Heir(successor, graph);
            leastReplays = replays;
          }
        } catch (SqlException _) {
          // The plan as it was written will tell the user what is wrong with it, if anything is.
        }
      }
    }
    return best == null ? afresh(view) : best;
  }

  private Heir afresh(Relation.View view) {
    return new Heir(view, graphs.compile(view, Optimization.ALL));
  }

  /** Returns how many of a version's edges have to read a source again. */
  private static long replaysOf(Relation.View view, PhysicalGraph graph) {
    Map<Integer, Integer> kept = new HashMap<>();
    Optional.ofNullable(view.inheritance())
        .ifPresent(state ->
            state.kept().forEach(each -> kept.put(each.operator(), each.earlierOperator())));
    return edgesOfNewNodes(graph.nodes(), kept)
        .filter(edge -> edge.origin() instanceof Edge.Events)
        .count();
  }

  /** Returns whether the rows of a part of the old plan can be retracted. */
  private boolean retracts(Rel part) {
    return new ViewCompiler(
            old.inheriting(part, old.layoutVersion(), null),
            graphs,
            shardCount,
            oldGraph.optimizations())
        .edges(part).stream().anyMatch(edge -> edge.atOrigin().retractable());
  }

  /** Returns the plans whose rows the old version stores apart from any operator's state. */
  private List<Rel> storedPlans(Rel oldPlan) {
    return Stream.concat(
            KeptRows.in(oldPlan),
            oldNodes.getLast().holdsOnlyRows() ? Stream.of(oldPlan) : Stream.empty())
        .toList();
  }

  /** Returns whether a plan would store rows on its way that are not there already. */
  private static boolean storesAnew(List<OperatorNode> nodes, Map<Integer, Integer> kept) {
    return IntStream.range(0, nodes.size() - 1)
        .anyMatch(node -> nodes.get(node).holdsOnlyRows() && !kept.containsKey(node));
  }

  /** Returns, for each node that can be kept, the position of the old one. */
  private SortedMap<Integer, Integer> keep(
      Relation.View view, List<Optimization> optimizations, boolean onlyUnfailed) {
    SortedMap<Integer, Integer> kept = new TreeMap<>();
    Set<List<Integer>> refused = new HashSet<>();
    NodeLikeness likeness = new NodeLikeness(catalog, graphs, kept, widens);
    // Each node that is kept can change how those above it are compiled.
    while (true) {
      PhysicalGraph graph =
          graphs.compile(keeping(view, kept, List.of(), List.of(), List.of()), optimizations);
      List<OperatorNode> nodes = graph.nodes();
      List<Integer> pair = null;
      for (int i = kept.isEmpty() ? 0 : kept.lastKey() + 1; pair == null && i < nodes.size(); i++) {
        for (int j = 0; pair == null && j < oldNodes.size(); j++) {
          if (!kept.containsValue(j)
              && stopped.canServe(j, nodes.get(i))
              && !lacksLargeValues(oldNodes.get(j))
              && !refused.contains(List.of(i, j))
              && !(onlyUnfailed && failures.hasFailed(j))
              && likeness.computeAlike(graph.asWritten(i), oldGraph.asWritten(j))
              && isSound(view, j, provisos(view, graph.asWritten(i), j, likeness))) {
            pair = List.of(i, j);
          }
        }
      }
      if (pair != null) {
        kept.put(pair.getFirst(), pair.getLast());
        continue;
      }
      Integer unfit =
          kept.keySet().stream()
              .filter(i ->
                  !likeness.storeAlike(nodes.get(i), oldNodes.get(requireNonNull(kept.get(i))))
                      || (!nodes.get(i).canBeLoaded() && feedsNewNode(i, nodes, kept))
                      || (oldGraph.operators().get(requireNonNull(kept.get(i))).tag().freesRows()
                          && (i == nodes.size() - 1 || feedsNewNode(i, nodes, kept))))
              .findFirst()
              .orElse(null);
      if (unfit == null) {
        return kept;
      }
      refused.add(List.of(unfit, requireNonNull(kept.get(unfit))));
      kept.tailMap(unfit).clear();
    }
  }

  private boolean lacksLargeValues(OperatorNode node) {
    return node.edges().stream()
        .anyMatch(edge ->
            edge.origin() instanceof Edge.Events(RelationId source)
                && recounted.of(source).intersects(edge.pipeline().columnsRead()));
  }

  private List<ReuseCondition> provisos(
      Relation.View view, OperatorNode fresh, int oldNode, NodeLikeness likeness) {
    return failures.provisos(
        view,
        oldNode,
        likeness.failAlike(fresh, oldGraph.asWritten(oldNode), SkippedRows.areKept(view)));
  }

  /**
   * Returns false if rows have failed at an old node that would not fail, or not so, in the view.
   */
  private boolean isSound(Relation.View view, int node, List<ReuseCondition> provisos) {
    if (!provisos.stream().allMatch(failures::holds)) {
      return false;
    }
    boolean risky = failures.isRisky(view, node, provisos);
    tookRisks |= risky;
    return !(cautious && risky);
  }

  private static boolean feedsNewNode(
      int node, List<OperatorNode> nodes, Map<Integer, Integer> kept) {
    return edgesOfNewNodes(nodes, kept)
        .anyMatch(edge -> edge.origin().equals(new Edge.Upstream(node)));
  }

  private static Stream<Edge> edgesOfNewNodes(
      List<OperatorNode> nodes, Map<Integer, Integer> kept) {
    return IntStream.range(0, nodes.size())
        .filter(node -> !kept.containsKey(node))
        .mapToObj(nodes::get)
        .flatMap(node -> node.inputs().stream())
        .flatMap(input -> input.edges().stream());
  }

  private Relation.View successor(
      Relation.View view, List<Optimization> optimizations, SortedMap<Integer, Integer> kept) {
    PhysicalGraph graph =
        graphs.compile(keeping(view, kept, List.of(), List.of(), List.of()), optimizations);
    Set<Edge.Origin> read =
        edgesOfNewNodes(graph.nodes(), kept).map(Edge::origin).collect(Collectors.toSet());
    NodeLikeness likeness = new NodeLikeness(catalog, graphs, kept, widens);
    List<ReuseCondition> provisos =
        kept.entrySet().stream()
            .flatMap(pair ->
                provisos(view, graph.asWritten(pair.getKey()), pair.getValue(), likeness).stream())
            .distinct()
            .toList();
    List<RelationId> spared =
        view.reads().stream()
            .filter(
                id -> !read.contains(new Edge.Events(id)) && !read.contains(new Edge.Stored(id)))
            .toList();
    List<ViewError> skipped =
        RelationStatus.all(ViewError.class, oldErrors)
            .filter(error -> SkippedRows.areKept(view) && kept.containsValue(error.operator() - 1))
            .map(failures::asExample)
            .toList();
    return keeping(view, kept, spared, skipped, provisos).countingLike(old, spared::contains);
  }

  private Relation.View keeping(
      Relation.View view,
      Map<Integer, Integer> kept,
      List<RelationId> spared,
      List<ViewError> skipped,
      List<ReuseCondition> provisos) {
    List<KeptState.Kept> nodes = new ArrayList<>();
    kept.forEach((node, oldNode) ->
        nodes.add(
            new KeptState.Kept(node, oldNode, oldGraph.operators().get(oldNode).tables(), false)));
    return view.inheriting(
        view.plan(),
        view.layoutVersion(),
        new KeptState(old.id(), nodes, spared, skipped, provisos, shardCount));
  }
}
