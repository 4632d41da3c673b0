package io.tidemark.plan.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.types.text.Identifiers;
import java.util.List;

/**
 * A relation's name with its schema. Either may hold any character but NUL, dots too.
 *
 * @param name for a function, its signature
 */
public record QualifiedName(String schema, String name) implements Comparable<QualifiedName> {
  /** The schema that a cluster starts with. */
  public static final String PUBLIC = "public";

  /** The schema of the {@link SystemRelations}. */
  public static final String TIDEMARK = "tidemark";

  public static final String PG_CATALOG = "pg_catalog";
  public static final String INFORMATION_SCHEMA = "information_schema";

  private static final List<String> SYSTEM_SCHEMAS =
      List.of(TIDEMARK, PG_CATALOG, INFORMATION_SCHEMA);

  public static QualifiedName inPublic(String name) {
    return new QualifiedName(PUBLIC, name);
  }

  /**
   * Reads a {@linkplain #joined joined} name. A dot belongs to the name, except after a system
   * schema.
   */
  public static QualifiedName fromJoined(String text) {
    int dot = text.indexOf('.');
    return dot > 0 && SYSTEM_SCHEMAS.contains(text.substring(0, dot))
        ? new QualifiedName(text.substring(0, dot), text.substring(dot + 1))
        : inPublic(text);
  }

  public boolean isInPublic() {
    return schema.equals(PUBLIC);
  }

  public boolean isInSystemSchema() {
    return isSystemSchema(schema);
  }

  public static boolean isSystemSchema(String name) {
    return SYSTEM_SCHEMAS.contains(name);
  }

  /** Returns another name in the same schema. */
  public QualifiedName sibling(String other) {
    return new QualifiedName(schema, other);
  }

  /**
   * Returns the other name that is joined the same, as {@code "a.b"} is for {@code a.b}, or else
   * this one. The stored text of a view may have either for the other.
   */
  public QualifiedName lookalike() {
    return isInPublic() ? fromJoined(name) : inPublic(joined());
  }

  /** Earlier releases stored all names joined. That stays wherever it reads back. */
  @JsonValue
  public String stored() {
    String joined = joined();
    return fromJoined(joined).equals(this) ? joined : schema + '\0' + name;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static QualifiedName fromStored(String text) {
    int end = text.indexOf('\0');
    return end < 0
        ? fromJoined(text)
        : new QualifiedName(text.substring(0, end), text.substring(end + 1));
  }

  @Override
  public int compareTo(QualifiedName other) {
    int bySchema = schema.compareTo(other.schema);
    return bySchema != 0 ? bySchema : name.compareTo(other.name);
  }

  /** Returns it as a statement has to write it, whatever the search path. */
  public String quoted() {
    return Identifiers.quoted(schema) + "." + Identifiers.quoted(name);
  }

  /** Returns it as releases up to 0.6.0 showed it, which is the same for a.b and "a.b". */
  public String joined() {
    return isInPublic() ? name : schema + "." + name;
  }

  /**
   * Returns it as messages and system tables show it, with its schema unless that is public. No two
   * names are shown the same.
   */
  @Override
  public String toString() {
    return isInPublic() ? shown(name) : shown(schema) + "." + shown(name);
  }

  private static String shown(String part) {
    return part.indexOf('.') >= 0 || part.startsWith("\"") ? Identifiers.quoted(part) : part;
  }
}
