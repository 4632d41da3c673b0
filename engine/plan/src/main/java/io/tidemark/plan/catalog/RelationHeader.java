package io.tidemark.plan.catalog;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.types.Formerly;

/** What every kind of {@link Relation} has, and keeps when it is replaced. */
@RecordBuilder
public record RelationHeader(QualifiedName name, Principal owner)
    implements RelationHeaderBuilder.With {
  /** Returns that of a relation which the built-in administrator owns. */
  public static RelationHeader of(QualifiedName name) {
    return new RelationHeader(name, Principal.BUILT_IN);
  }

  /** Releases up to 0.5.0 stored only the name, and only of users' relations. */
  @Formerly
  public static RelationHeader inPublic(String name) {
    return of(QualifiedName.inPublic(name));
  }

  public static RelationHeader inTidemark(String name) {
    return of(new QualifiedName(QualifiedName.TIDEMARK, name));
  }
}
