package io.tidemark.connectors.postgres;

import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.source.WayOn;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.Identifiers;

/** Words the statements with which a stopped PostgreSQL source goes on. */
final class Advice {
  private Advice() {}

  static String byWidening(QualifiedName table, String column, SqlType type) {
    return "run ALTER TABLE %s ALTER COLUMN %s TYPE %s"
        .formatted(table.quoted(), Identifiers.quoted(column), TypeNames.declared(type));
  }

  static String byNewSnapshot() {
    return "To copy its tables anew, run %s RESUME WITH (snapshot = 'again')"
        .formatted(WayOn.ALTER_SOURCE);
  }
}
