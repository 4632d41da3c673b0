package io.tidemark.sql.bind;

import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a statement's plan depends on besides its text and the catalog.
 *
 * @param path the schemas on the search path that exist, and that its user may use
 * @param actor matters only to DDL, so that all users share the plans of other statements
 * @param only unless it is empty, names stand for no other relations but these and the catalog's
 * @param judge has the present rights, if the catalog's may be out of date. A plan that is bound
 *     with one is for one run.
 */
public record Outlook(
    Zone zone,
    List<String> path,
    Actor actor,
    Set<QualifiedName> only,
    @Nullable Authorizer judge) {
  public Outlook(Zone zone, List<String> path, Actor actor, Set<QualifiedName> only) {
    this(zone, path, actor, only, null);
  }

  public Outlook(Zone zone, List<String> path, Actor actor) {
    this(zone, path, actor, Set.of());
  }

  /** Returns that of the built-in user in the schema public. */
  public static Outlook of(Zone zone) {
    return new Outlook(zone, List.of(QualifiedName.PUBLIC), Actor.BUILT_IN);
  }
}
