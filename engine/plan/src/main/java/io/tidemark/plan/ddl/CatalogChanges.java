package io.tidemark.plan.ddl;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.types.ClusterVersion;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Applies DDL to a catalog, with PostgreSQL's rules and errors. */
public final class CatalogChanges {
  private CatalogChanges() {}

  /**
   * Returns the changed catalog, or the same one if the statement has nothing to do.
   *
   * @param errors those that the views have now
   */
  public static Catalog apply(Catalog catalog, Statement.Ddl ddl, List<RelationStatus> errors) {
    return switch (ddl) {
      case Statement.Steps steps -> withLiveState(Transactions.stage(catalog, steps, errors));
      case Statement.Create create -> create(catalog, create);
      case Statement.Replace replace -> withLiveState(replace(catalog, replace, errors));
      case Statement.Drop drop -> drop(catalog, drop);
      case Statement.Rename rename -> rename(catalog, rename);
      case Statement.AddColumns change -> Alterations.addColumns(catalog, change);
      case Statement.WidenColumns change -> Alterations.widenColumns(catalog, change);
      case Statement.AcceptState(ObjectKind kind, QualifiedName name) ->
          catalog.updating(Targets.require(catalog, name, kind).marked(List.of()));
      case Statement.AcceptAllState _ -> Defect.acceptAll(catalog);
      case Statement.AlterView change -> alterView(catalog, change);
      case Statement.FinalizeUpgrade _ ->
          catalog.next().clusterVersion(ClusterVersion.NEWEST).build();
      case Statement.ResetTime reset -> TimeResets.apply(catalog, reset);
      case Statement.PauseSource pause -> pause(catalog, pause);
      case Statement.ChangeBackup change -> BackupChanges.apply(catalog, change);
      case Statement.AlterSink alter -> SinkChanges.alter(catalog, alter);
      case Statement.ReconnectSource change -> reconnect(catalog, change);
      case AccessChange change -> AccessChanges.apply(catalog, change);
    };
  }

  private static Catalog create(Catalog catalog, Statement.Create create) {
    Relation relation = create.relation();
    Relation existing = catalog.holderOf(relation.qualifiedName()).orElse(null);
    if (existing == null) {
      SchemaChanges.requirePlaceFor(catalog, relation);
      requireOwnerAndPlace(catalog, relation);
      Targets.refuseIfBeingReplaced(catalog, relation.dependencies());
      refuseIfSuspended(catalog, List.of(relation));
      Catalog added =
          Alterations.requireCurrentTypes(
              catalog, catalog.adding(Alterations.fitted(relation, catalog)));
      return RightsChanges.withDefaults(added, added.get(new RelationId(catalog.nextId())));
    }
    if (create.ifNotExists()) {
      // Nobody can query it yet, and its build may still fail.
      if (existing.building()) {
        throw Targets.stillBuilding(existing);
      }
      return catalog;
    }
    if (create.orReplace()) {
      throw existing.building()
          ? Targets.stillBuilding(existing)
          : Targets.changedMeanwhile(relation);
    }
    throw relation instanceof Relation.SqlFunction
        ? new SqlException(
            SqlState.DUPLICATE_FUNCTION, "function %s already exists".formatted(relation.name()))
        : alreadyExists(relation.qualifiedName());
  }

  /** The owner may have been dropped since the statement was bound, or an index's table moved. */
  private static void requireOwnerAndPlace(Catalog catalog, Relation relation) {
    Principal owner = relation.header().owner();
    if (!Principal.ownerNamed(owner.name(), catalog.roles()).equals(owner)) {
      throw Statement.takenMeanwhile(owner.name());
    }
    if (relation instanceof Relation.View index && index.isIndex()) {
      RelationHeader table = catalog.find(index.reads().first()).orElse(index).header();
      if (!table
          .withName(table.name().sibling(index.qualifiedName().name()))
          .equals(index.header())) {
        throw Targets.changedMeanwhile(index);
      }
    }
  }

  private static SqlException alreadyExists(QualifiedName name) {
    return new SqlException(
        SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name));
  }

  private static Catalog rename(Catalog catalog, Statement.Rename rename) {
    if (rename.ifExists() && catalog.holderOf(rename.name()).isEmpty()) {
      return catalog;
    }
    Relation relation = Targets.requireToAlter(catalog, rename.name(), rename.kind());
    String schema = rename.newSchema();
    if (schema != null) {
      if (ObjectKind.of(relation) == ObjectKind.INDEX) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "an index is always in the schema of its table");
      }
      return schema.equals(rename.name().schema())
          ? catalog
          : SchemaChanges.moving(catalog, Targets.withIndexes(catalog, relation), schema);
    }
    Targets.requireSettled(catalog, List.of(relation));
    Relation renamed = relation.renamed(rename.target());
    SchemaChanges.requirePlaceFor(catalog, renamed);
    return catalog.updating(renamed);
  }

  private static Catalog alterView(Catalog catalog, Statement.AlterView change) {
    if (change.ifExists() && catalog.holderOf(change.name()).isEmpty()) {
      return catalog;
    }
    Relation view = Targets.require(catalog, change.name(), ObjectKind.MATERIALIZED_VIEW);
    Targets.refuseIfBeingReplaced(catalog, List.of(view.id()));
    return withAltered(catalog, view, change.options());
  }

  private static Catalog withAltered(
      Catalog catalog, Relation relation, Map<String, String> changes) {
    if (!(relation instanceof Relation.View view)
        || changes.entrySet().stream()
            .allMatch(each ->
                each.getValue().equals(ViewOptions.valueOf(each.getKey(), view.options())))) {
      return catalog;
    }
    Map<String, String> options = new TreeMap<>(view.options());
    options.putAll(changes);
    return catalog.updating(view.withOptions(options));
  }

  private static Map<String, String> alterableOf(Relation relation) {
    return relation instanceof Relation.View view
        ? ViewOptions.alterable(view.options())
        : Map.of();
  }

  /**
   * A new version keeps the old one's header, and the options that ALTER sets unless it names them.
   */
  private static List<Relation> succeeding(List<Relation> old, List<Relation> versions) {
    List<Relation> kept = new ArrayList<>(versions);
    for (int i = 0; i < kept.size(); i++) {
      kept.set(i, kept.get(i).under(old.get(i).header()));
      if (kept.get(i) instanceof Relation.View view) {
        Map<String, String> options = new TreeMap<>(alterableOf(old.get(i)));
        options.putAll(view.options());
        kept.set(i, view.withOptions(options));
      }
    }
    return kept;
  }

  /** What is wrong with a sink's topic stays so, whichever of its operators is built again. */
  private static List<Relation> keepingSinksDefects(List<Relation> old, List<Relation> versions) {
    return IntStream.range(0, versions.size())
        .mapToObj(i ->
            old.get(i).isSink()
                ? versions
                    .get(i)
                    .marked(
                        old.get(i).defects().stream().filter(each -> each.operator() == 0).toList())
                : versions.get(i))
        .toList();
  }

  private static Catalog replace(
      Catalog catalog, Statement.Replace replace, List<RelationStatus> errors) {
    Targets.refuseIfBeingReplaced(catalog, replace.replaced());
    RelationId old = replace.replaced().getFirst();
    // Only a new build revives a view that has stopped.
    if (replace.repeats()
        && catalog.find(old).isPresent()
        && catalog.withDependents(old).stream()
            .allMatch(each -> each.isSink() || each.defects().isEmpty())
        && RelationStatus.withSuspensions(errors, catalog.suspended()).stream()
            .noneMatch(
                error -> error.lastsForGood() && replace.replaced().contains(error.view()))) {
      return withAltered(catalog, catalog.get(old), alterableOf(replace.versions().getFirst()));
    }
    List<Relation> affected = catalog.withDependents(Set.copyOf(replace.replaced()));
    Targets.refuseIfBuilding(affected);
    if (!affected.stream().map(Relation::id).toList().equals(replace.replaced())
        || !affected.stream()
            .map(Relation::header)
            .toList()
            .equals(replace.versions().stream().map(Relation::header).toList())) {
      throw Targets.changedMeanwhile(replace.versions().getFirst());
    }
    SinkChanges.requireUnaltered(catalog, replace);
    Set<RelationId> inputs = new TreeSet<>();
    replace.versions().forEach(version -> inputs.addAll(version.dependencies()));
    replace.versions().forEach(version -> inputs.remove(version.id()));
    Targets.refuseIfBeingReplaced(catalog, inputs);
    // A view above may read a second suspended one, which could not be resumed first either.
    refuseIfSuspended(catalog.removing(replace.replaced()), replace.versions().subList(0, 1));
    Catalog added =
        catalog.adding(
            keepingSinksDefects(affected, succeeding(affected, replace.versions())),
            replace.replaced(),
            replace.discards());
    return Alterations.requireCurrentTypes(catalog, added).withInheritedSuspensions();
  }

  /** The state of a view that was suspended meanwhile is out of date. */
  private static Catalog withLiveState(Catalog catalog) {
    for (RelationId suspended : catalog.suspended().keySet()) {
      if (catalog
          .views()
          .anyMatch(
              view -> view.follows(suspended) && keepsStoppedOperator(view, suspended, catalog))) {
        throw Targets.changedMeanwhile(catalog.get(suspended));
      }
    }
    return catalog;
  }

  private static boolean keepsStoppedOperator(Relation.View heir, RelationId old, Catalog catalog) {
    List<Integer> failed = catalog.failedOperators().get(old);
    return failed == null
        || requireNonNull(heir.inheritance()).kept().stream()
            .anyMatch(kept -> failed.contains(kept.earlierOperator() + 1));
  }

  /** A new view would start from rows that are out of date. */
  private static void refuseIfSuspended(Catalog catalog, List<Relation> added) {
    catalog
        .suspended()
        .forEach((id, reason) -> {
          if (added.stream()
              .anyMatch(relation ->
                  relation instanceof Relation.View view && view.dependencies().contains(id))) {
            throw new RelationStatus.Suspended(id, reason).in(catalog.get(id).name());
          }
        });
  }

  private static Catalog drop(Catalog catalog, Statement.Drop drop) {
    return Targets.dropping(
        catalog,
        drop.names().stream()
            .filter(name -> !drop.ifExists() || catalog.holderOf(name).isPresent())
            .map(name -> Targets.require(catalog, name, drop.kind()))
            .toList(),
        drop.cascade());
  }

  private static Catalog pause(Catalog catalog, Statement.PauseSource pause) {
    Relation.Source source =
        (Relation.Source) Targets.require(catalog, pause.name(), ObjectKind.SOURCE);
    if (pause.newOwner() != null) {
      if (!SlotOptions.areIn(source)) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "only a PostgreSQL source takes snapshots");
      }
      source = SlotOptions.copiedAgain(source, pause.newOwner(), catalog);
    } else if (!pause.paused() && SlotOptions.areIn(source)) {
      var _ = SlotOptions.of(source).slot();
    }
    EventOffset reject = pause.reject();
    Map<String, String> options =
        new LinkedHashMap<>(reject == null ? source.options() : reject.listedIn(source.options()));
    if (pause.mirror() != null && !pause.mirror().isEmpty()) {
      options.put(Mirrors.OPTION, pause.mirror());
      var _ = Mirrors.of(options);
    }
    return catalog.updating(source.with(options, pause.paused()));
  }

  private static Catalog reconnect(Catalog catalog, Statement.ReconnectSource change) {
    Relation.Source changed = change.source();
    // The options were checked as a whole, so they are not merged with another session's.
    if (catalog.find(changed.id()).orElse(null) instanceof Relation.Source source
        && (change.earlier() == null
            || source.options().equals(change.earlier().options())
            || source.options().equals(changed.options()))) {
      return catalog.updating(
          AliasChanges.mark(source, source.with(changed.options(), source.paused())));
    }
    throw Targets.changedMeanwhile(changed);
  }
}
