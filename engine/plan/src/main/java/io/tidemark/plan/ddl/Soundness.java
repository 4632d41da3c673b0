package io.tidemark.plan.ddl;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.InvariantViolation;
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
final class Soundness {
  private Soundness() {}

  /** A build that could never be published, with the error for its client. */
  private record Flaw(Build build, SqlException error) {}

  /** Fails if a change would leave a sound catalog unsound. */
  static void require(Catalog before, Catalog after) {
    Optional<Flaw> flaw = flawOf(after);
    if (flaw.isPresent()) {
      throw flaw.get().error();
    }
    // Release 0.6.0 can have stored such twins, and it must stay possible to drop them.
    if (sharedIdsIn(after) > sharedIdsIn(before)) {
      throw new InvariantViolation("a change would give two relations one id");
    }
    Set<RelationId> gone =
        before.userRelations().stream()
            .map(Relation::id)
            .filter(id -> after.find(id).isEmpty())
            .collect(Collectors.toSet());
    for (Relation relation : gone.isEmpty() ? List.<Relation>of() : after.userRelations()) {
      if (relation.dependencies().stream().anyMatch(gone::contains)) {
        throw Targets.changedMeanwhile(relation);
      }
    }
  }

  private static long sharedIdsIn(Catalog catalog) {
    return catalog.userRelations().size()
        - catalog.userRelations().stream().map(Relation::id).distinct().count();
  }

  /** Finds a build that needs a relation which is gone, or which a switch will take away. */
  private static Optional<Flaw> flawOf(Catalog catalog) {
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

  private static Flaw flaw(
      Catalog catalog, Build build, RelationId needed, @Nullable Build replacer) {
    Relation first = catalog.get(build.id());
    if (replacer == null) {
      return new Flaw(build, Targets.changedMeanwhile(first));
    }
    return new Flaw(
        build,
        replacer.id().equals(build.id())
            ? new SqlException(
                SqlState.INTERNAL_ERROR,
                "the plan for \"%s\" reads a version that it replaces".formatted(first.name()))
            : Targets.beingReplaced(catalog, needed, replacer));
  }
}
