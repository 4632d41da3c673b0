package io.tidemark.plan.source;

import io.tidemark.types.TypeNames;
import io.tidemark.types.SqlType;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.types.text.Identifiers;

/** Words the statements with which a stopped source goes on. */
public final class WayOn {
  private WayOn() {}

  /** Returns the end of a sentence, in which the statements stand last. */
  public static String bySetting(String source, String option, String value) {
    return "run ALTER SOURCE %1$s SET (%2$s = '%3$s'); ALTER SOURCE %1$s RESUME"
        .formatted(Identifiers.quoted(source), option, value);
  }

  /** Returns why a source cannot go on in the topic that now has its name, and what to do. */
  public static String inOtherTopic(String source) {
    return ("its topic was deleted and created again, or is another cluster's; create a new source, or if it is"
            + " a mirror with the same offsets, run ALTER SOURCE %s RESUME WITH (mirror = 'same_offsets')")
        .formatted(Identifiers.quoted(source));
  }

  /** Returns the clause that ends the report of records which are gone. */
  public static String pastGap(String source) {
    return "to go on without them, run ALTER SOURCE %s RESUME WITH (history = 'available')"
        .formatted(Identifiers.quoted(source));
  }

  /** Returns the end of a sentence, for a column of a PostgreSQL source's table. */
  public static String byWidening(QualifiedName table, String column, SqlType type) {
    return "run ALTER TABLE %s ALTER COLUMN %s TYPE %s"
        .formatted(written(table), Identifiers.quoted(column), TypeNames.declared(type));
  }

  /** Returns the sentence that ends the report of a PostgreSQL source's stop. */
  public static String byNewSnapshot(QualifiedName source) {
    return "To copy its tables anew, run ALTER SOURCE %s RESUME WITH (snapshot = 'again')".formatted(written(source));
  }

  private static String written(QualifiedName name) {
    return (name.isInPublic() ? "" : Identifiers.quoted(name.schema()) + ".") + Identifiers.quoted(name.name());
  }
}
