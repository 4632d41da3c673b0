package io.tidemark.upgrade.log;

import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A catalog is sound if no id in it dangles, and none will once its builds are published. Nodes
 * cannot run any other, and would meet it again at each restart.
 */
final class OldSoundness {
  private OldSoundness() {}

  /** A build that could never be published, with the error for its client. */
  record Flaw(Build build, SqlException error) {}

  /** Fails if a change would leave a sound catalog unsound. */
  static void require(Catalog before, Catalog after) {
    Optional<Flaw> flaw = flawOf(after);
    if (flaw.isPresent()) {
      throw flaw.get().error();
    }
    Set<RelationId> gone =
        before.userRelations().stream()
            .map(Relation::id)
            .filter(id -> after.find(id).isEmpty())
            .collect(Collectors.toSet());
    for (Relation relation : gone.isEmpty() ? List.<Relation>of() : after.userRelations()) {
      if (relation.dependencies().stream().anyMatch(gone::contains)) {
        throw OldCatalogChanges.changedMeanwhile(relation);
      }
    }
  }

  /** Finds a build that needs a relation which is gone, or which a switch will take away. */
  static Optional<Flaw> flawOf(Catalog catalog) {
    Map<RelationId, Build> replacers = new HashMap<>();
    for (Build build : catalog.builds()) {
      for (RelationId old : build.replaces()) {
        Build earlier = replacers.putIfAbsent(old, build);
        if (earlier != null || catalog.find(old).isEmpty()) {
          return Optional.of(flaw(catalog, build, old, earlier));
        }
      }
    }
    for (Build build : catalog.builds()) {
      for (RelationId added : build.adds()) {
        for (RelationId input : catalog.get(added).dependencies()) {
          if (replacers.containsKey(input) || catalog.find(input).isEmpty()) {
            return Optional.of(flaw(catalog, build, input, replacers.get(input)));
          }
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the published views that scan a relation which is gone. */
  static List<RelationId> danglingViews(Catalog catalog) {
    return catalog
        .views()
        .filter(view -> !view.building())
        .filter(view -> view.reads().stream().anyMatch(input -> catalog.find(input).isEmpty()))
        .map(Relation::id)
        .toList();
  }

  /** Returns the catalog in which such a view scans nothing instead. It must then be suspended. */
  static Catalog withoutDanglingScans(Catalog catalog, RelationId id) {
    Relation.View view = (Relation.View) catalog.get(id);
    return catalog.updating(
        view.inheriting(withoutMissing(view.plan(), catalog), view.layoutVersion(), null));
  }

  private static Rel withoutMissing(Rel plan, Catalog catalog) {
    return plan instanceof Rel.Scan scan && catalog.find(scan.relation()).isEmpty()
        ? new Rel.Values(List.of(), scan.types())
        : Rels.withInputs(
            plan, plan.inputs().stream().map(input -> withoutMissing(input, catalog)).toList());
  }

  private static Flaw flaw(
      Catalog catalog, Build build, RelationId needed, @Nullable Build replacer) {
    Relation first = catalog.get(build.id());
    if (replacer == null) {
      return new Flaw(build, OldCatalogChanges.changedMeanwhile(first));
    }
    return new Flaw(
        build,
        replacer.id().equals(build.id())
            ? new SqlException(
                SqlState.INTERNAL_ERROR,
                "the plan for \"%s\" reads a version that it replaces".formatted(first.name()))
            : OldCatalogChanges.beingReplaced(catalog, needed, replacer));
  }
}
