package io.tidemark.upgrade;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.LogFormat;
import io.tidemark.coordinator.state.Migration;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.StateFormat;
import io.tidemark.types.RelationId;
import io.tidemark.upgrade.log.OldLogs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Migrates the coordinators' state of releases 0.1.0 to 0.6.0, from a folder or a backup. Each view
 * gets its graph, and each relation the defects that those releases may have left in it.
 */
public final class Upgrade implements Migration {
  /** Kept, so that a leader which has lost its lead over compiling them is quick the next time. */
  private final OldGraphs graphs = new OldGraphs();

  @Override
  public void replay(ClusterState state, CommitLogRecord record) {
    OldLogs.replay(state, record);
  }

  @Override
  public CommitLogRecord.Changed repair(ClusterState state) {
    return OldLogs.repair(state);
  }

  @Override
  public RestorePoint begin(RestorePoint backup) {
    if (backup.stateFormat() != StateFormat.UNMIGRATED) {
      return backup;
    }
    Provenance provenance = new Provenance(backup.catalog(), backup.epoch());
    return new RestorePoint(
        backup.shards(),
        MisreadDurations.withoutOldErrors(backup.epoch()),
        migrating(backup.shards(), provenance, backup.epoch()).apply(backup.catalog()),
        StateFormat.MIGRATED);
  }

  @Override
  public CommitLogRecord.BeginMigration begin(ClusterState state) {
    ReadableEpochs history = state.history();
    Provenance provenance = new Provenance(history.newestCatalog(), history.latest());
    return new CommitLogRecord.BeginMigration(
        history.rewritten(
            MisreadDurations::withoutOldErrors,
            migrating(state.placement().shards().size(), provenance, history.latest())),
        StateFormat.MIGRATED);
  }

  @Override
  public CommitLogRecord.MarkDefects judge(ClusterState state, LogFormat found) {
    Past past = Past.of(state, found);
    List<Catalog> stored = state.history().catalogs();
    SortedMap<RelationId, Definition.Repair> texts =
        new TreeMap<>(
            past.last() == Release.V0_4
                ? OutdatedPlans.withOtherCalls(stored.getLast())
                : Map.of());
    List<Catalog> repaired =
        stored.stream().map(catalog -> Definition.replaceAll(texts, catalog)).toList();
    return new CommitLogRecord.MarkDefects(
        laterDefects(repaired, state.history().image().epochs(), past),
        texts,
        OldDefaults.in(stored));
  }

  static SortedMap<RelationId, List<Defect>> laterDefects(
      List<Catalog> catalogs, List<CommittedEpoch> epochs, Past past) {
    Provenance provenance = new Provenance(catalogs, epochs, past.first());
    SortedMap<RelationId, List<Defect>> defects = new TreeMap<>();
    for (Catalog catalog : catalogs.reversed()) {
      LaterDefects judge = new LaterDefects(catalog, epochs.getLast(), provenance, past);
      catalog.relations().forEach(each -> defects.computeIfAbsent(each.id(), _ -> judge.of(each)));
    }
    defects.values().removeIf(List::isEmpty);
    return defects;
  }

  @Override
  public Catalog mark(
      Relation.Source source,
      List<Defect> misread,
      Predicate<RelationId> hasCounted,
      Catalog catalog) {
    return new MisreadFields(source, misread, hasCounted).markIn(catalog);
  }

  /** Returns what migrates each of a cluster's catalogs. They keep their versions. */
  private UnaryOperator<Catalog> migrating(
      int shardCount, Provenance provenance, CommittedEpoch latest) {
    Map<RelationId, List<Defect>> judged = new HashMap<>();
    Map<RelationId, List<Integer>> old = new HashMap<>();
    return catalog -> {
      Catalog compiled = graphs.addTo(catalog, shardCount);
      ViewGraphs stored = new ViewGraphs(compiled, shardCount);
      return compiled.rewriting(relation ->
          switch (relation) {
            case Relation.Source source ->
                source.withDefects(
                    Stream.of(
                            RejectedUpserts.counted(source, latest, provenance).stream(),
                            MisreadDurations.in(source, provenance),
                            FilledColumns.in(source, latest))
                        .flatMap(defects -> defects)
                        .toList());
            case Relation.View view when view.graph() != null ->
                withUnknownStarts(asCritical(view), catalog)
                    .withOldOperators(
                        old.computeIfAbsent(
                            view.id(), _ -> watchedIn(view, compiled, stored, provenance)))
                    .withDefects(
                        judged.computeIfAbsent(
                            view.id(), _ -> defectsOf(view, compiled, stored, provenance)));
            case Relation.View view -> asCritical(view);
            default -> relation;
          });
    };
  }

  /** Earlier releases left no view behind. */
  private static Relation.View asCritical(Relation.View view) {
    return view.isIndex() ? view : ViewPriority.CRITICAL.givenTo(view);
  }

  /** Release 0.1.0 did not record where a view began that could do without some history. */
  private static Relation.View withUnknownStarts(Relation.View view, Catalog catalog) {
    if (view.layoutVersion() > 0
        || !view.isOfEarlierRelease()
        || !ViewOptions.acceptMissingHistory(view.options())) {
      return view;
    }
    Map<RelationId, List<Long>> starts = new TreeMap<>(view.starts());
    view.reads().stream()
        .filter(id -> catalog.get(id) instanceof Relation.Source)
        .forEach(source -> starts.putIfAbsent(source, List.of()));
    return view.startingAt(starts);
  }

  /** Returns the operators, counted from 1, that {@link RareValues} is to judge. */
  private static List<Integer> watchedIn(
      Relation.View view, Catalog catalog, ViewGraphs graphs, Provenance provenance) {
    PhysicalGraph graph = graphs.physical(view);
    List<Integer> ofFirstRelease = provenance.ofFirstRelease(view, graph);
    return IntStream.rangeClosed(1, graph.operators().size())
        .filter(operator ->
            ofFirstRelease.contains(operator)
                || ChangedZones.mayReadZoneNames(
                    graph.operators().get(operator - 1).node(), catalog, graphs))
        .boxed()
        .toList();
  }

  private static List<Defect> defectsOf(
      Relation.View view, Catalog catalog, ViewGraphs graphs, Provenance provenance) {
    PhysicalGraph graph = graphs.physical(view);
    List<Defect> defects = new ArrayList<>();
    for (int operator : provenance.ofFirstRelease(view, graph)) {
      OperatorNode node = graph.operators().get(operator - 1).node();
      ChangedFunctions.at(operator, ChangedFunctions.recomputed(node, catalog, graphs))
          .ifPresent(defects::add);
      SplitTies.at(node, operator, view, graph, catalog).ifPresent(defects::add);
      MisreadDurations.at(node, operator, catalog, provenance).forEach(defects::add);
    }
    for (int operator = 1; operator <= graph.operators().size(); operator++) {
      OperatorNode node = graph.operators().get(operator - 1).node();
      ChangedZones.at(node, operator, view, catalog, graphs).ifPresent(defects::add);
    }
    return List.copyOf(defects);
  }
}
