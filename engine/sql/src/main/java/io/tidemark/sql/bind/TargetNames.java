package io.tidemark.sql.bind;

import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.function.Predicate;

/** Finds the full names of what a statement reads, creates or changes. */
public record TargetNames(Catalog catalog, List<String> path, boolean isStored, Actor actor) {
  /** Returns the name of a relation that may exist. A bare one is looked up along the path. */
  public QualifiedName existing(QualifiedNameContext written) {
    return along(written, name -> catalog.holderOf(name).isPresent());
  }

  /** Returns the first of a name's meanings that passes a test, or else one that is absent. */
  public QualifiedName along(QualifiedNameContext written, Predicate<QualifiedName> exists) {
    List<QualifiedName> meanings = meanings(written);
    return meanings.stream().filter(exists).findFirst().orElse(meanings.getFirst());
  }

  /** Returns what a name can stand for, unless it has a schema that the actor may not use. */
  public List<QualifiedName> meanings(QualifiedNameContext written) {
    List<QualifiedName> all = Names.meanings(written, path);
    if (!isStored && !written.label().isEmpty()) {
      new Authorizer(catalog, actor, Rights.of(catalog, actor.role()))
          .requireUsage(all.getFirst().schema());
    }
    return all;
  }

  /** Returns the name of a user's relation, whose schema must exist. */
  public QualifiedName toChange(QualifiedNameContext written) {
    QualifiedName name = existing(written);
    var _ = catalog.access().schema(name.schema());
    return written.label().isEmpty() && catalog.holderOf(name).isEmpty()
        ? name
        : outsideSystemSchemas(name);
  }

  /** Returns the name of a new relation. A stored text may name a schema that is gone. */
  public QualifiedName toCreate(QualifiedNameContext written) {
    QualifiedName name = Names.meanings(written, path).getFirst();
    if (isStored) {
      return name;
    }
    if (written.label().isEmpty() && path.isEmpty()) {
      throw Errors.of(SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in");
    }
    var _ = catalog.access().schema(name.schema());
    return outsideSystemSchemas(name);
  }

  /** A name in quotes can have a dot, and would then be stored as that of a system relation. */
  public static QualifiedName outsideSystemSchemas(QualifiedName name) {
    if (QualifiedName.fromJoined(name.joined()).isInSystemSchema()) {
      throw Errors.of(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: \"%s\" is in a system schema", name);
    }
    return name;
  }
}
