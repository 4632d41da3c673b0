package io.tidemark.plan.catalog;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.Roles;
import io.tidemark.plan.rights.User;
import io.tidemark.types.Bulky;
import io.tidemark.types.ClusterVersion;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of one epoch.
 *
 * @param version rises with every change
 * @param nextId the id that the next relation gets
 * @param userRelations in order of creation, so each comes after those that it depends on
 * @param suspended the views that are no longer kept up to date, each with the reason
 * @param granted see {@link Grants}
 * @param failedOperators for each suspended view that is not stopped as a whole, the positions of
 *     the operators that have failed, counted from 1. Those that do not depend on them go on.
 * @param heldOperators for such a view, the operators that have failed but keep their input for
 *     later. Those that depend on them go on too, and so lose nothing.
 * @param earlierVersions for each relation that has replaced another, the ids of its earlier
 *     versions, the latest first
 * @param clusterVersion says which formats nodes may use; see {@link ClusterVersion}
 * @param timeResets how often the time of epochs has been let go back. It never falls between two
 *     epochs with the same count.
 */
public record Catalog(
    long version,
    int nextId,
    List<Relation> userRelations,
    List<Build> builds,
    List<User> users,
    SortedMap<RelationId, String> suspended,
    SortedMap<Grantee, List<RelationId>> granted,
    SortedMap<RelationId, List<Integer>> failedOperators,
    SortedMap<RelationId, List<Integer>> heldOperators,
    SortedMap<RelationId, List<RelationId>> earlierVersions,
    int clusterVersion,
    List<BackupDefinition> backups,
    int timeResets,
    Access access)
    implements Bulky {
  /** The shard that holds users' tables, and whose leader takes all writes. */
  public static final int TABLES_SHARD = 0;

  public static final int FIRST_USER_ID = 1000;
  public static final Catalog EMPTY = new Catalog(0, FIRST_USER_ID, List.of());

  public Catalog {
    // Checked here, it holds for every log, snapshot and backup that is read.
    if (clusterVersion > ClusterVersion.NEWEST) {
      throw ClusterVersion.tooNew(clusterVersion);
    }
    userRelations = RelationList.of(userRelations);
    users = Roles.of(users);
    failedOperators = new TreeMap<>(failedOperators);
    failedOperators.keySet().retainAll(suspended.keySet());
    heldOperators = new TreeMap<>(heldOperators);
    heldOperators.keySet().retainAll(failedOperators.keySet());
  }

  /** Makes a catalog without builds or users. */
  public Catalog(long version, int nextId, List<Relation> userRelations) {
    this(
        version,
        nextId,
        userRelations,
        List.of(),
        List.of(),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        0,
        List.of(),
        0,
        Access.INITIAL);
  }

  /** Begins the next version. */
  public CatalogBuilder next() {
    return new CatalogBuilder(this);
  }

  /** Returns the system relations and then the users'. */
  public Stream<Relation> relations() {
    return Stream.concat(SystemRelations.ALL.stream(), userRelations.stream());
  }

  /** Returns all materialized views and indexes, those that are still building too. */
  public Stream<Relation.View> views() {
    return relations().filter(Relation.View.class::isInstance).map(Relation.View.class::cast);
  }

  /** Finds a relation that statements may name, which one that is still building is not. */
  public Optional<Relation> find(QualifiedName name) {
    return Optional.ofNullable(indexed().find(name));
  }

  /**
   * Finds one by its {@linkplain Relation#name name as shown}, as a function's argument gives it.
   */
  public Optional<Relation> find(String shown) {
    return find(QualifiedName.fromJoined(shown))
        .filter(each -> each.name().equals(shown))
        .or(() ->
            userRelations.stream()
                .filter(each -> !each.building() && each.name().equals(shown))
                .findFirst());
  }

  /** Finds a relation even while it is building, since its name is taken and it can be dropped. */
  public Optional<Relation> holderOf(QualifiedName name) {
    // A published relation comes before the one that is to replace it.
    return relations()
        .filter(relation -> relation.qualifiedName().equals(name) && holdsItsName(relation))
        .findFirst();
  }

  public Optional<Relation> find(RelationId id) {
    return SkippedRows.viewOf(id)
        .<Relation>map(owner ->
            indexed().find(owner) instanceof Relation.Source
                ? LateEvents.of(owner)
                : SkippedRows.of(owner))
        .or(() -> Optional.ofNullable(indexed().find(id)))
        .or(() -> id.value() < FIRST_USER_ID ? CatalogSchema.find(id) : Optional.empty());
  }

  public Relation get(RelationId id) {
    return find(id)
        .orElseThrow(
            () -> new InvariantViolation("catalog %d has no relation %s".formatted(version, id)));
  }

  /** Returns the sources that users created. */
  public List<Relation.Source> sources() {
    return indexed().sources();
  }

  /** Returns the stream of a source that a user created. */
  public SourceStream stream(RelationId source) {
    return requireNonNull(indexed().streamWith(source));
  }

  /**
   * Returns whether a view that queries can see directly reads a relation, or any that a stream
   * feeds. A published table of a source counts as such a view.
   */
  public boolean hasPublishedReader(RelationId id) {
    return indexed().isReadByPublishedView(id);
  }

  /** Returns a materialized view's priority, which is at least that of the views over it. */
  public Optional<ViewPriority> priorityOf(RelationId id) {
    return Optional.ofNullable(indexed().priorityOf(id));
  }

  public boolean hasPriority(RelationId id, ViewPriority priority) {
    return indexed().priorityOf(id) == priority;
  }

  /** Returns whether a published critical view lies over a source. */
  public boolean hasCriticalReader(RelationId source) {
    return priorityOfReaders(source) == ViewPriority.CRITICAL;
  }

  /** Returns the highest priority of the published readers of a source, or else the lowest. */
  public ViewPriority priorityOfReaders(RelationId source) {
    return inputs().readersOf(source).stream()
        .flatMap(view -> priorityOf(view).stream())
        .max(ViewPriority::compareTo)
        .orElse(hasPublishedReader(source) ? ViewPriority.NORMAL : ViewPriority.BACKGROUND);
  }

  /** Returns whether a relation is never left behind. That holds for all but materialized views. */
  public boolean isCritical(RelationId id) {
    return priorityOf(id).orElse(ViewPriority.CRITICAL) == ViewPriority.CRITICAL;
  }

  /** Returns whether a view that cannot keep up is left behind, instead of slowing its inputs. */
  public boolean mayLeaveBehind(RelationId id) {
    return !isCritical(id) && inputs().hasNeighbour(id);
  }

  public SharedInputs inputs() {
    return indexed().inputs();
  }

  /** Returns the offsets in a source at which views have recorded their starts. */
  public List<long[]> startsIn(RelationId source) {
    return views()
        .flatMap(view -> Stream.ofNullable(view.starts().get(source)))
        .map(offsets -> offsets.stream().mapToLong(Long::longValue).toArray())
        .toList();
  }

  /** Returns the indexes of a relation that queries may use. */
  public List<Relation.View> indexesOf(RelationId id) {
    return views()
        .filter(view ->
            view.isIndex()
                && !view.building()
                && view.defects().isEmpty()
                && view.reads().contains(id))
        .toList();
  }

  /** Returns a relation and all that depends on it, directly or not, in the catalog's order. */
  public List<Relation> withDependents(RelationId id) {
    return withDependents(Set.of(id));
  }

  /** Returns the same for several relations, with each dependent once. */
  public List<Relation> withDependents(Set<RelationId> ids) {
    Map<RelationId, Relation> found = new LinkedHashMap<>();
    for (Relation relation : userRelations) {
      if (ids.contains(relation.id())
          || relation.dependencies().stream().anyMatch(found::containsKey)) {
        found.put(relation.id(), relation);
      }
    }
    return List.copyOf(found.values());
  }

  /** Returns the published functions of a name, whatever their schemas and parameters are. */
  public Stream<Relation.SqlFunction> functionsNamed(String name) {
    return userRelations.stream()
        .filter(Relation.SqlFunction.class::isInstance)
        .map(Relation.SqlFunction.class::cast)
        .filter(function -> !function.building() && function.bareName().equals(name));
  }

  /** Finds the build that adds a relation. */
  public Optional<Build> buildOf(RelationId id) {
    return builds.stream().filter(build -> build.adds().contains(id)).findFirst();
  }

  /** Returns the catalog with one new relation, as {@link #adding(List, List, boolean)} does. */
  public Catalog adding(Relation relation) {
    return adding(List.of(relation), List.of());
  }

  /** Returns the catalog with new relations that must keep all that the old ones have counted. */
  public Catalog adding(List<Relation> relations, List<RelationId> replaces) {
    return adding(relations, replaces, false);
  }

  /**
   * Returns the catalog with new relations, under the next ids. If any of them needs history, they
   * start out as a build.
   *
   * @param relations may depend on earlier ones of the list, by the ids that they have in it
   * @throws SqlException if they depend on a relation that this catalog lacks
   */
  public Catalog adding(List<Relation> relations, List<RelationId> replaces, boolean discards) {
    Map<RelationId, RelationId> ids = new LinkedHashMap<>();
    List<Relation> all = new ArrayList<>(userRelations);
    for (Relation relation : relations) {
      if (relation.dependencies().stream()
          .anyMatch(id -> !ids.containsKey(id) && find(id).isEmpty())) {
        throw lostInput(relation);
      }
      ids.put(relation.id(), new RelationId(nextId + ids.size()));
      all.add(relation.renumbered(id -> ids.getOrDefault(id, id)).hidden(true));
    }
    Build build = new Build(List.copyOf(ids.values()), replaces, discards, null);
    Catalog added =
        next()
            .nextId(nextId + ids.size())
            .relations(List.copyOf(all))
            .builds(Stream.concat(builds.stream(), Stream.of(build)).toList())
            .build();
    return relations.stream().anyMatch(Relation::needsBuild) ? added : added.publishing(build);
  }

  /** Says that another statement has taken away what a new relation reads. */
  public static SqlException lostInput(Relation relation) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "a relation that \"%s\" reads was dropped or replaced meanwhile"
            .formatted(relation.name()));
  }

  /** Returns the catalog in which a build's relations have taken the places of the old ones. */
  public Catalog publishing(Build build) {
    return next()
        .relations(
            userRelations.stream()
                .filter(relation -> !build.replaces().contains(relation.id()))
                .map(relation ->
                    build.adds().contains(relation.id()) ? relation.hidden(false) : relation)
                .toList())
        .builds(builds.stream().filter(other -> !other.equals(build)).toList())
        .forgetting(build.replaces(), successors(build))
        .build();
  }

  /** Returns the catalog with other relations and builds, and another id for the next relation. */
  public Catalog with(int otherNextId, List<Relation> relations, List<Build> otherBuilds) {
    return next().nextId(otherNextId).relations(relations).builds(otherBuilds).build();
  }

  /** Returns the catalog with only the first so many of the users' relations. */
  public Catalog upTo(int count) {
    return with(nextId, userRelations.subList(0, count), builds);
  }

  /** Returns the same version of the catalog, with each of the users' relations changed. */
  public Catalog rewriting(UnaryOperator<Relation> change) {
    return with(nextId, userRelations.stream().map(change).toList(), builds).asVersion(version);
  }

  /** Returns the same definitions under another version. */
  public Catalog asVersion(long other) {
    return next().version(other).build();
  }

  /** Returns the catalog without some relations, and without all that they are built with. */
  public Catalog removing(Collection<RelationId> ids) {
    Set<RelationId> gone = withTheirBuilds(ids);
    return next()
        .relations(
            userRelations.stream().filter(relation -> !gone.contains(relation.id())).toList())
        .builds(builds.stream().filter(build -> !gone.contains(build.id())).toList())
        .forgetting(gone, Map.of())
        .build();
  }

  /** Returns some relations, and all that is added by the builds that add or replace them. */
  public Set<RelationId> withTheirBuilds(Collection<RelationId> ids) {
    Set<RelationId> all = new TreeSet<>(ids);
    builds.stream()
        .filter(build ->
            !Collections.disjoint(build.adds(), ids)
                || !Collections.disjoint(build.replaces(), ids))
        .forEach(build -> all.addAll(build.adds()));
    return all;
  }

  /** Returns the catalog with another state of the relation that has the same id. */
  public Catalog updating(Relation changed) {
    return next()
        .relations(
            userRelations.stream()
                .map(old -> old.id().equals(changed.id()) ? changed : old)
                .toList())
        .build();
  }

  /** Returns the catalog in which a view, and every view over it, is no longer kept up to date. */
  public Catalog suspending(RelationId view, String reason) {
    return suspending(view, reason, 0);
  }

  /** Does the same for a failure of one operator, counted from 1, or with 0 of all. */
  public Catalog suspending(RelationId view, String reason, int operator) {
    return suspending(view, reason, operator, false);
  }

  /** Does the same for an operator that perhaps keeps its input for later. */
  public Catalog suspending(RelationId view, String reason, int operator, boolean holds) {
    List<Relation> affected = withDependents(view);
    Suspensions all = suspensions().spreading(get(view), reason, affected);
    if (operator == 0) {
      return next().suspensions(all.stopping(affected)).build();
    }
    return next()
        .suspensions(holds ? all.holding(view, operator) : all.failing(view, operator))
        .build();
  }

  /** Returns the catalog in which the held operators of some views count as failed for good. */
  public Catalog givingUp(Collection<RelationId> views) {
    Catalog result = this;
    for (RelationId view : views) {
      for (int operator : heldOperators.getOrDefault(view, List.of())) {
        result = result.suspending(view, requireNonNull(suspended.get(view)), operator);
      }
    }
    return result;
  }

  /** Returns the catalog in which new views are suspended along with those that they read. */
  public Catalog withInheritedSuspensions() {
    Catalog result = this;
    for (Map.Entry<RelationId, String> view : suspended.entrySet()) {
      List<Relation> affected = withDependents(view.getKey());
      if (affected.stream()
          .anyMatch(each -> each instanceof Relation.View && !suspended.containsKey(each.id()))) {
        result =
            result
                .next()
                .suspensions(
                    result.suspensions().spreading(get(view.getKey()), view.getValue(), affected))
                .build();
      }
    }
    return result;
  }

  /** Returns whether an operator, counted from 1, keeps its input for later. */
  public boolean holds(RelationId view, int operator) {
    return heldOperators.getOrDefault(view, List.of()).contains(operator);
  }

  /** Returns whether a suspension has cost a view rows, which no held operator has kept. */
  public boolean hasMissedRows(RelationId id) {
    return suspended.containsKey(id)
        && (!List.of().equals(failedOperators.get(id))
            || ((Relation.View) get(id)).reads().stream().anyMatch(this::hasMissedRows));
  }

  /** Returns false for a view that is suspended with all its operators. */
  public boolean runsOperatorsOf(RelationId id) {
    return !suspended.containsKey(id) || failedOperators.containsKey(id);
  }

  Suspensions suspensions() {
    return new Suspensions(suspended, failedOperators, heldOperators);
  }

  /** Returns the new version of each relation that a build replaces. */
  private Map<RelationId, RelationId> successors(Build build) {
    Map<RelationId, RelationId> successors = new LinkedHashMap<>();
    for (int i = 0; i < build.replaces().size(); i++) {
      successors.put(build.replaces().get(i), build.adds().get(i));
    }
    return successors;
  }

  /** Finds the relation that has replaced another, in one step or several, whatever its name. */
  public Optional<RelationId> successorOf(RelationId old) {
    return new VersionHistory(earlierVersions).successorOf(old);
  }

  public Grants grants() {
    return new Grants(granted);
  }

  public Catalog withGrants(Grants grants) {
    return next().grants(grants).build();
  }

  public Catalog withAccess(Access other) {
    return next().access(other).build();
  }

  public Roles roles() {
    return Roles.of(users);
  }

  public Optional<User> user(String name) {
    return Optional.ofNullable(roles().find(name));
  }

  /** Returns the catalog in which a name stands for another user, or with null for none. */
  public Catalog withUser(String name, @Nullable User user) {
    Stream<User> others = users.stream().filter(other -> !other.name().equals(name));
    return next().users(Stream.concat(others, Stream.ofNullable(user)).toList()).build();
  }

  public Optional<BackupDefinition> backup(String name) {
    return backups.stream().filter(backup -> backup.name().equals(name)).findFirst();
  }

  /** Returns the same version of the catalog, with each backup changed. */
  public Catalog rewritingBackups(UnaryOperator<BackupDefinition> change) {
    return next().version(version).backups(backups.stream().map(change).toList()).build();
  }

  private RelationList indexed() {
    return RelationList.of(userRelations);
  }

  /** The relations of a transaction take their names only when that commits. */
  public boolean holdsItsName(Relation relation) {
    return buildOf(relation.id()).map(Build::transaction).isEmpty();
  }
}
