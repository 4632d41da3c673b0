package io.tidemark.sql.bind;

import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Set;

/**
 * What a statement's plan depends on besides its text and the catalog.
 *
 * @param path the schemas on the search path that exist, and that its user may use
 * @param actor matters only to DDL, so that all users share the plans of other statements
 * @param only unless it is empty, names stand for no other relations but these and the catalog's
 */
public record Outlook(Zone zone, List<String> path, Actor actor, Set<QualifiedName> only) {
  public Outlook(Zone zone, List<String> path, Actor actor) {
    this(zone, path, actor, Set.of());
  }

  /** Returns that of the built-in user in the schema public. */
  public static Outlook of(Zone zone) {
    return new Outlook(zone, List.of(QualifiedName.PUBLIC), Actor.BUILT_IN);
  }
}
