package io.tidemark.plan.ddl;

import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ViewPurpose;
import java.util.Optional;

/** Applies the statements about roles, privileges, owners, schemas and comments. */
final class AccessChanges {
  private AccessChanges() {}

  static Catalog apply(Catalog catalog, AccessChange statement) {
    return withoutForbiddenSinks(
        switch (statement) {
          case AccessChange.ChangeUser change -> UserChanges.apply(catalog, change);
          case AccessChange.ChangeMembers change -> UserChanges.apply(catalog, change);
          case AccessChange.ChangeRights change -> RightsChanges.apply(catalog, change);
          case AccessChange.ChangeDefaults change -> RightsChanges.apply(catalog, change);
          case AccessChange.ChangeOwner change -> OwnerChanges.apply(catalog, change);
          case AccessChange.Comment comment -> comment(catalog, comment);
          case AccessChange.CommentOnSchema(String name, String text) ->
              catalog.withAccess(
                  catalog
                      .access()
                      .withSchema(name, catalog.access().schema(name).withComment(text)));
          case AccessChange.ReassignOwned change -> OwnerChanges.apply(catalog, change);
          case AccessChange.DropOwned drop -> OwnerChanges.apply(catalog, drop);
          case AccessChange.CreateSchema create -> SchemaChanges.apply(catalog, create);
          case AccessChange.AlterSchema alter -> SchemaChanges.apply(catalog, alter);
          case AccessChange.DropSchemas drop -> SchemaChanges.apply(catalog, drop);
        });
  }

  private static Catalog comment(Catalog catalog, AccessChange.Comment comment) {
    Relation relation = Targets.require(catalog, comment.name(), comment.kind());
    return catalog.withAccess(
        catalog.access().commenting(relation.id(), comment.column(), comment.text()));
  }

  /**
   * Pauses the sinks that would go on sending what their owners may no longer read. A version that
   * is being built has no grants yet, and is judged when it is published.
   */
  static Catalog withoutForbiddenSinks(Catalog catalog) {
    Catalog after = catalog;
    for (Relation.View view : catalog.views().toList()) {
      if (view.purpose() instanceof ViewPurpose.Sending sending) {
        // A version that is being built will take over the published one's backlog.
        Optional<Relation> forbidden =
            catalog
                .find(view.qualifiedName())
                .filter(published -> published.isSink() && !published.building())
                .filter(published -> !Authorizer.maySend(published, catalog));
        if (forbidden.isPresent()) {
          after = after.updating(view.withPurpose(sending.forbidding(forbidden.get().id())));
        }
      }
    }
    return after;
  }
}
