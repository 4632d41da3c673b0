package io.tidemark.connectors.postgres;

import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.Identifiers;

/** Words the statements with which a stopped PostgreSQL source goes on. */
final class Advice {
  private Advice() {}

  static String byWidening(QualifiedName table, String column, SqlType type) {
    return "run ALTER TABLE %s ALTER COLUMN %s TYPE %s"
        .formatted(written(table), Identifiers.quoted(column), TypeNames.declared(type));
  }

  static String byNewSnapshot(QualifiedName source) {
    return "To copy its tables anew, run ALTER SOURCE %s RESUME WITH (snapshot = 'again')"
        .formatted(written(source));
  }

  private static String written(QualifiedName name) {
    return (name.isInPublic() ? "" : Identifiers.quoted(name.schema()) + ".")
        + Identifiers.quoted(name.name());
  }
}
