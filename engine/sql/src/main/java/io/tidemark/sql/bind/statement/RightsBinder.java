package io.tidemark.sql.bind.statement;

import com.google.common.base.Ascii;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Statement.ChangeRights;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.User;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.grammar.SqlParser.ChangeRightsContext;
import io.tidemark.sql.grammar.SqlParser.GrantTargetContext;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.PrivilegeContext;
import io.tidemark.sql.grammar.SqlParser.PrivilegesContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Set;

/** Binds GRANT and REVOKE. */
final class RightsBinder {
  /** Only administrators have these, so revoking them from others changes nothing. */
  private static final Set<String> OF_ADMINISTRATORS =
      Set.of(
          "insert",
          "update",
          "delete",
          "truncate",
          "references",
          "trigger",
          "create",
          "temporary",
          "temp");

  private RightsBinder() {}

  static Statement bind(ChangeRightsContext statement) {
    boolean grants = statement.verb.getText().equals("grant");
    List<Grantee> grantees =
        statement.grantee().stream()
            .map(name ->
                name.getText().equals("public") ? Grants.PUBLIC : new Grantee.Named(name.getText()))
            .toList();
    GrantTargetContext target = statement.granted().grantTarget();
    if (target == null) {
      if (!texts(statement.granted().name()).equals(List.of(User.READ_ALL))
          || grantees.contains(Grants.PUBLIC)) {
        throw SqlException.unsupported(
            "membership of roles, but for users in " + User.READ_ALL + ",");
      }
      return new ChangeRights(grants, ChangeRights.Scope.EVERYTHING, List.of(), grantees);
    }
    PrivilegesContext privileges = statement.granted().privileges();
    List<String> names = texts(target.name());
    for (String name : names) {
      if (target.database != null && !name.equals("tidemark")) {
        throw Errors.of(SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist", name);
      }
      if (!name.equals(QualifiedName.PUBLIC) && !name.equals(QualifiedName.TIDEMARK)) {
        throw Errors.of(SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist", name);
      }
    }
    if (target.all == null && !names.isEmpty()) {
      // Every user may connect, and look into every schema.
      if (includes(privileges, target.database != null ? "connect" : "usage", grants) && !grants) {
        throw SqlException.unsupported("revoking the use of a database or a schema");
      }
      return ChangeRights.ofRelations(grants, List.of(), grantees);
    }
    if (!includes(privileges, "select", grants)) {
      return ChangeRights.ofRelations(grants, List.of(), grantees);
    }
    if (target.all != null) {
      return new ChangeRights(grants, ChangeRights.Scope.SCHEMAS, names, grantees);
    }
    List<QualifiedName> relations = target.qualifiedName().stream().map(Names::relation).toList();
    if (grants && relations.contains(SystemRelations.SESSIONS.qualifiedName())) {
      throw SqlException.unsupported(
          "granting %s, which only administrators may read,"
              .formatted(SystemRelations.SESSIONS.name()));
    }
    return ChangeRights.ofRelations(grants, relations, grantees);
  }

  /** Returns whether a list has the one privilege that users can hold on its kind of object. */
  private static boolean includes(PrivilegesContext privileges, String held, boolean grants) {
    if (privileges.all != null && grants) {
      throw onlyOfAdministrators("all", held);
    }
    boolean found = privileges.all != null;
    for (PrivilegeContext privilege : privileges.privilege()) {
      String name = privilege.getStart().getText();
      if (privilege.nameList() != null) {
        throw SqlException.unsupported("a privilege on columns");
      }
      if (name.equals(held)) {
        found = true;
      } else if (!OF_ADMINISTRATORS.contains(name)) {
        throw Errors.syntax("unrecognized privilege type \"" + name + "\"");
      } else if (grants) {
        throw onlyOfAdministrators(name, held);
      }
    }
    return found;
  }

  private static SqlException onlyOfAdministrators(String privilege, String held) {
    return Errors.of(
        SqlState.FEATURE_NOT_SUPPORTED,
        "GRANT %s is not supported, since only administrators change anything; grant %s",
        Ascii.toUpperCase(privilege),
        Ascii.toUpperCase(held));
  }

  private static List<String> texts(List<NameContext> names) {
    return names.stream().map(NameContext::getText).toList();
  }
}
