package io.tidemark.plan.rights;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's schemas, and the privileges on them, on relations and on the database. All is empty
 * in the catalogs of releases up to 0.5.0, whose rights are in {@link Grants}.
 *
 * @param ownSchemas all schemas, or none as long as they are those that a cluster starts with
 * @param relations the lists of those on which something has been granted or revoked
 * @param database null until the first GRANT or REVOKE on it
 * @param comments on relations, which follow them as their lists do. Each goes by its column's
 *     name, which is empty for the relation's own.
 */
@RecordBuilder
public record Access(
    SortedMap<String, Schema> ownSchemas,
    SortedMap<RelationId, Acl> relations,
    List<DefaultRights> defaults,
    @Nullable Acl database,
    SortedMap<RelationId, SortedMap<String, String>> comments)
    implements AccessBuilder.With {
  public static final Access INITIAL =
      new Access(
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          List.of(),
          null,
          Collections.emptySortedMap());

  private static final int FIRST_SCHEMA_OID = 15000;

  private static final Acl USABLE =
      Acl.of(User.BUILT_IN, Privilege.ON_SCHEMAS)
          .changing(true, Acl.EVERYBODY, List.of(Privilege.USAGE));

  private static final Acl OPEN =
      Acl.of(Acl.EVERYBODY, List.of(Privilege.TEMPORARY, Privilege.CONNECT))
          .changing(true, User.BUILT_IN, Privilege.ON_DATABASE);

  /** They have PostgreSQL's ids, where it has fixed ones. */
  private static final SortedMap<String, Schema> FIRST_SCHEMAS =
      new TreeMap<>(
          Map.of(
              "pg_catalog", new Schema(11, User.BUILT_IN, USABLE),
              "public", new Schema(2200, User.BUILT_IN, USABLE),
              "information_schema", new Schema(13000, User.BUILT_IN, USABLE),
              "tidemark", new Schema(13001, User.BUILT_IN, USABLE)));

  public SortedMap<String, Schema> schemas() {
    return ownSchemas.isEmpty() ? FIRST_SCHEMAS : ownSchemas;
  }

  /** Returns a schema, or fails. */
  public Schema schema(String name) {
    Schema found = schemas().get(name);
    if (found == null) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(name));
    }
    return found;
  }

  public int nextSchemaOid() {
    return schemas().values().stream().mapToInt(Schema::oid).reduce(FIRST_SCHEMA_OID, Math::max)
        + 1;
  }

  /** Returns it with another schema under a name, or with null none. */
  public Access withSchema(String name, @Nullable Schema schema) {
    SortedMap<String, Schema> all = new TreeMap<>(schemas());
    all.compute(name, (_, _) -> schema);
    return withOwnSchemas(all);
  }

  public Acl onDatabase() {
    return database == null ? OPEN : database;
  }

  /** Returns it with other lists for some relations. */
  public Access listing(Map<RelationId, Acl> changed) {
    if (changed.isEmpty()) {
      return this;
    }
    SortedMap<RelationId, Acl> all = new TreeMap<>(relations);
    all.putAll(changed);
    return withRelations(all);
  }

  /** Returns it with another comment, or with an empty one none. */
  public Access commenting(RelationId relation, String column, String text) {
    SortedMap<RelationId, SortedMap<String, String>> all = new TreeMap<>(comments);
    SortedMap<String, String> own =
        new TreeMap<>(all.getOrDefault(relation, Collections.emptySortedMap()));
    own.compute(column, (_, _) -> text.isEmpty() ? null : text);
    all.compute(relation, (_, _) -> own.isEmpty() ? null : own);
    return withComments(all);
  }

  /** Returns the rule for some objects, which may say nothing. */
  public DefaultRights defaultsFor(String owner, String schema, boolean ofSchemas) {
    DefaultRights usual = DefaultRights.usual(owner, schema, ofSchemas);
    return defaults.stream().filter(rule -> rule.reset().equals(usual)).findAny().orElse(usual);
  }

  /** Returns it with a rule in place of the one for the same objects. */
  public Access ruling(DefaultRights rule) {
    Stream<DefaultRights> others =
        defaults.stream().filter(each -> !each.reset().equals(rule.reset()));
    return withDefaults(
        Stream.concat(others, Stream.of(rule)).filter(each -> !each.equals(each.reset())).toList());
  }

  /** Returns the list that a new relation starts with, or with an empty schema a new schema. */
  public Optional<Acl> firstAcl(String owner, String schema, Roles roles) {
    DefaultRights general = defaultsFor(owner, "", schema.isEmpty());
    Acl sum =
        general.acl().plus(defaultsFor(owner, schema, schema.isEmpty()).acl()).sortedBy(roles);
    return Optional.of(sum).filter(acl -> !acl.equals(general.reset().acl()));
  }

  /** Returns it once some relations are gone, and others have taken the places of some. */
  public Access after(Collection<RelationId> gone, Map<RelationId, RelationId> successors) {
    return withRelations(after(relations, gone, successors))
        .withComments(after(comments, gone, successors));
  }

  private static <T> SortedMap<RelationId, T> after(
      SortedMap<RelationId, T> before,
      Collection<RelationId> gone,
      Map<RelationId, RelationId> successors) {
    if (gone.stream().noneMatch(before::containsKey)) {
      return before;
    }
    SortedMap<RelationId, T> all = new TreeMap<>();
    before.forEach((id, value) -> all.put(successors.getOrDefault(id, id), value));
    gone.forEach(all::remove);
    return all;
  }

  /** Returns an equal one that takes no memory for the parts that another has too. */
  public Access sharingWith(Access other) {
    return new Access(
        sharing(ownSchemas, other.ownSchemas),
        sharing(relations, other.relations),
        defaults.equals(other.defaults) ? other.defaults : defaults,
        Objects.equals(database, other.database) ? other.database : database,
        sharing(comments, other.comments));
  }

  private static <K, V> SortedMap<K, V> sharing(SortedMap<K, V> own, SortedMap<K, V> other) {
    if (own.equals(other)) {
      return other;
    }
    SortedMap<K, V> all = new TreeMap<>(own);
    all.replaceAll((key, value) -> value.equals(other.get(key)) ? other.get(key) : value);
    return all;
  }
}
