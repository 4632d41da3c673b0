package io.tidemark.plan.catalog;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Password;
import io.tidemark.plan.rights.Privilege;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** DDL about roles, privileges, owners and schemas. */
public sealed interface AccessChange extends Statement.Ddl {
  /** Returns the names of the roles that it acts on or refers to. */
  List<String> roles();

  /** Returns its command tag. */
  String tag();

  /**
   * CREATE, ALTER or DROP ROLE. What is null stays as it is.
   *
   * @param needsGrants whether a new user starts without rights. It is null in the statements of
   *     release 0.1.0, which had no grants.
   * @param id that of a new user, which the gateway draws when it runs the statement
   * @param searchPath empty to reset it
   * @param keepsTies whether it says ROLE. With USER, it also ends the grants and the ownership
   *     that releases up to 0.5.0 ended.
   */
  @RecordBuilder
  record ChangeUser(
      Verb verb,
      String name,
      boolean ifExists,
      @Nullable Boolean administrator,
      @Nullable Password password,
      @Nullable Boolean needsGrants,
      long id,
      @Nullable Boolean login,
      @Nullable Boolean inherit,
      @Nullable String searchPath,
      boolean keepsTies)
      implements AccessChange, AccessChangeChangeUserBuilder.With {
    public ChangeUser(
        Verb verb,
        String name,
        boolean ifExists,
        @Nullable Boolean administrator,
        @Nullable Password password,
        @Nullable Boolean needsGrants,
        long id) {
      this(verb, name, ifExists, administrator, password, needsGrants, id, null, null, null, false);
    }

    @Override
    public List<String> roles() {
      return List.of(name);
    }

    @Override
    public String tag() {
      return verb + " ROLE";
    }

    /** The statement's first word. */
    public enum Verb {
      CREATE,
      ALTER,
      DROP
    }
  }

  /** GRANT or REVOKE of roles. */
  record ChangeMembers(boolean grants, List<String> groups, List<String> members)
      implements AccessChange {
    @Override
    public List<String> roles() {
      return Stream.concat(groups.stream(), members.stream()).toList();
    }

    @Override
    public String tag() {
      return grants ? "GRANT ROLE" : "REVOKE ROLE";
    }
  }

  /**
   * GRANT or REVOKE of privileges.
   *
   * @param names see {@link #relations}, or else those of schemas
   * @param privileges releases up to 0.5.0 named none, and meant SELECT
   * @param sparesReaders whether a REVOKE leaves {@link User#READ_ALL} to those who have it
   */
  record ChangeRights(
      boolean grants,
      Scope scope,
      List<String> names,
      List<Grantee> grantees,
      List<Privilege> privileges,
      boolean sparesReaders)
      implements AccessChange {
    public ChangeRights {
      privileges = privileges.isEmpty() ? List.of(Privilege.SELECT) : privileges;
    }

    public ChangeRights(boolean grants, Scope scope, List<String> names, List<Grantee> grantees) {
      this(grants, scope, names, grantees, List.of(), false);
    }

    /** Returns the same change of some relations. */
    public ChangeRights on(List<QualifiedName> relations) {
      List<String> stored = relations.stream().map(QualifiedName::stored).toList();
      return new ChangeRights(grants, Scope.RELATIONS, stored, grantees, privileges, sparesReaders);
    }

    /** Returns the relations that it names one by one. */
    public List<QualifiedName> relations() {
      return scope == Scope.RELATIONS
          ? names.stream().map(QualifiedName::fromStored).toList()
          : List.of();
    }

    @Override
    public List<String> roles() {
      return grantees.stream().map(Grantee::user).toList();
    }

    @Override
    public String tag() {
      return grants ? "GRANT" : "REVOKE";
    }

    /** What it is about. */
    public enum Scope {
      RELATIONS,
      /** The relations that some schemas have now. */
      SCHEMAS,
      /** Membership in {@link User#READ_ALL}, as releases up to 0.5.0 wrote it. */
      EVERYTHING,
      SCHEMAS_THEMSELVES,
      DATABASE
    }
  }

  /**
   * ALTER DEFAULT PRIVILEGES.
   *
   * @param schemas none for all
   * @param ofSchemas whether it is about new schemas, and not new relations
   */
  record ChangeDefaults(
      boolean grants,
      List<String> owners,
      List<String> schemas,
      boolean ofSchemas,
      List<Privilege> privileges,
      List<Grantee> grantees)
      implements AccessChange {
    @Override
    public List<String> roles() {
      return Stream.concat(owners.stream(), grantees.stream().map(Grantee::user)).toList();
    }

    @Override
    public String tag() {
      return "ALTER DEFAULT PRIVILEGES";
    }
  }

  /** ALTER with OWNER TO. As in PostgreSQL, ALTER TABLE takes any relation. */
  record ChangeOwner(ObjectKind kind, QualifiedName name, boolean ifExists, String owner)
      implements AccessChange {
    @Override
    public List<String> roles() {
      return List.of(owner);
    }

    @Override
    public String tag() {
      return "ALTER " + kind.keywords();
    }
  }

  /**
   * COMMENT on a relation, or on one of its columns. An empty text removes it.
   *
   * @param column is empty for the relation itself
   */
  record Comment(ObjectKind kind, QualifiedName name, String column, String text)
      implements AccessChange {
    @Override
    public List<String> roles() {
      return List.of();
    }

    @Override
    public String tag() {
      return "COMMENT";
    }
  }

  /** COMMENT ON SCHEMA. An empty text removes it. */
  record CommentOnSchema(String name, String text) implements AccessChange {
    @Override
    public List<String> roles() {
      return List.of();
    }

    @Override
    public String tag() {
      return "COMMENT";
    }
  }

  /** REASSIGN OWNED. */
  record ReassignOwned(List<String> owners, String heir) implements AccessChange {
    @Override
    public List<String> roles() {
      return Stream.concat(owners.stream(), Stream.of(heir)).toList();
    }

    @Override
    public String tag() {
      return "REASSIGN OWNED";
    }
  }

  /**
   * DROP OWNED.
   *
   * @param revokes whether the roles also lose what others have granted them
   */
  record DropOwned(List<String> roles, boolean cascade, boolean revokes) implements AccessChange {
    @Override
    public String tag() {
      return "DROP OWNED";
    }
  }

  /** CREATE SCHEMA. */
  record CreateSchema(String name, String owner, boolean ifNotExists) implements AccessChange {
    @Override
    public List<String> roles() {
      return List.of(owner);
    }

    @Override
    public String tag() {
      return "CREATE SCHEMA";
    }
  }

  /** ALTER SCHEMA, with either RENAME TO or OWNER TO. */
  record AlterSchema(String name, @Nullable String newName, @Nullable String owner)
      implements AccessChange {
    @Override
    public List<String> roles() {
      return owner == null ? List.of() : List.of(owner);
    }

    @Override
    public String tag() {
      return "ALTER SCHEMA";
    }
  }

  /** DROP SCHEMA. */
  record DropSchemas(List<String> names, boolean ifExists, boolean cascade)
      implements AccessChange {
    @Override
    public List<String> roles() {
      return List.of();
    }

    @Override
    public String tag() {
      return "DROP SCHEMA";
    }
  }
}
