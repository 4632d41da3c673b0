package io.tidemark.sql.bind.statement;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.AccessChange.ChangeRights;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.ddl.RightsChanges;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.ChangeDefaultsContext;
import io.tidemark.sql.grammar.SqlParser.ChangeRightsContext;
import io.tidemark.sql.grammar.SqlParser.DefaultsScopeContext;
import io.tidemark.sql.grammar.SqlParser.GrantTargetContext;
import io.tidemark.sql.grammar.SqlParser.PrivilegeContext;
import io.tidemark.sql.grammar.SqlParser.PrivilegesContext;
import io.tidemark.sql.grammar.SqlParser.RolesContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Binds GRANT, REVOKE and ALTER DEFAULT PRIVILEGES. As in PostgreSQL, an object on which the user
 * has a privilege, but which is another's, is left out with a warning.
 */
record RightsBinder(AccessBinder names) {
  private static final List<Privilege> ON_COLUMNS =
      List.of(Privilege.INSERT, Privilege.SELECT, Privilege.UPDATE, Privilege.REFERENCES);

  Statement bind(ChangeRightsContext statement) {
    boolean grants = statement.verb.getText().equals("grant");
    GrantTargetContext target = statement.granted().grantTarget();
    if (target == null) {
      return new AccessChange.ChangeMembers(
          grants, AccessBinder.texts(statement.granted().name()), names.roles(statement.roles()));
    }
    Binding binding = names.binding();
    Catalog catalog = binding.catalog();
    Authorizer judge = binding.authorizer();
    Rights rights = judge.rights();
    List<Grantee> grantees = grantees(statement.roles());
    List<String> others = AccessBinder.texts(target.name());
    PrivilegesContext written = statement.granted().privileges();
    boolean limited = !rights.isAdministrator();

    if (target.database != null) {
      if (!others.getFirst().equals("tidemark")) {
        throw Errors.of(
            SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist", others.getFirst());
      }
      return new ChangeRights(
          grants,
          ChangeRights.Scope.DATABASE,
          List.of(),
          grantees,
          privileges(written, Privilege.ON_DATABASE),
          limited);
    }
    others.forEach(catalog.access()::schema);
    if (target.all == null && !others.isEmpty()) {
      requireExisting(grantees);
      List<Privilege> privileges = privileges(written, Privilege.ON_SCHEMAS);
      List<String> kept =
          others.stream()
              .filter(name ->
                  rights.actsAs(catalog.access().schema(name).owner())
                      || !isSkipped(
                          Privilege.ON_SCHEMAS.stream()
                              .anyMatch(any -> rights.hasOnSchema(any, name)),
                          grants,
                          name,
                          "schema"))
              .toList();
      return new ChangeRights(
          grants, ChangeRights.Scope.SCHEMAS_THEMSELVES, kept, grantees, privileges, limited);
    }

    List<QualifiedName> listed =
        target.qualifiedName().stream().map(binding.names()::existing).toList();
    listed.forEach(name -> catalog.access().schema(name.schema()));
    others.forEach(judge::requireUsage);
    if (grants && listed.contains(SystemRelations.SESSIONS.qualifiedName())) {
      throw SqlException.unsupported(
          "granting %s, which only administrators may read,"
              .formatted(SystemRelations.SESSIONS.name()));
    }
    ChangeRights all =
        new ChangeRights(
            grants,
            ChangeRights.Scope.SCHEMAS,
            others,
            grantees,
            privileges(written, Privilege.ON_RELATIONS),
            limited);
    ChangeRights change = target.all == null ? all.on(listed) : all;
    List<Relation> relations = RightsChanges.relationsOf(catalog, change);
    requireExisting(grantees);
    // In PostgreSQL, a REVOKE of what columns can have fails on the columns as well.
    List<Privilege> felt =
        grants || Collections.disjoint(change.privileges(), ON_COLUMNS)
            ? Privilege.ON_RELATIONS
            : ON_COLUMNS;
    return limited
        ? change.on(
            relations.stream()
                .filter(each ->
                    rights.owns(each)
                        || !isSkipped(
                            felt.stream().anyMatch(any -> rights.has(any, each)),
                            grants,
                            each.qualifiedName().name(),
                            ObjectKind.of(each).noun()))
                .map(Relation::qualifiedName)
                .toList())
        : change;
  }

  /** Returns true, or fails if the user has nothing to do with the object. */
  private boolean isSkipped(boolean hasAny, boolean grants, String name, String kind) {
    if (!hasAny) {
      throw Errors.of(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for %s %s", kind, name);
    }
    names
        .binding()
        .warnings()
        .add(
            grants
                ? Errors.of(
                    SqlState.PRIVILEGE_NOT_GRANTED, "no privileges were granted for \"%s\"", name)
                : Errors.of(
                    SqlState.PRIVILEGE_NOT_REVOKED,
                    "no privileges could be revoked for \"%s\"",
                    name));
    return true;
  }

  Statement bind(ChangeDefaultsContext statement) {
    List<String> owners = new ArrayList<>();
    List<String> schemas = new ArrayList<>();
    for (DefaultsScopeContext scope : statement.defaultsScope()) {
      schemas.addAll(AccessBinder.texts(scope.name()));
      owners.addAll(scope.roles() == null ? List.of() : names.roles(scope.roles()));
    }
    boolean ofSchemas = statement.of.getText().equals("schemas");
    if (ofSchemas && !schemas.isEmpty()) {
      throw Errors.of(
          SqlState.INVALID_GRANT_OPERATION,
          "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
    }
    List<Grantee> grantees = grantees(statement.roles());
    requireExisting(grantees);
    return new AccessChange.ChangeDefaults(
        statement.verb.getText().equals("grant"),
        owners.isEmpty() ? List.of(names.binding().outlook().actor().role()) : owners,
        schemas,
        ofSchemas,
        privileges(
            statement.privileges(), ofSchemas ? Privilege.ON_SCHEMAS : Privilege.ON_RELATIONS),
        grantees);
  }

  private List<Grantee> grantees(RolesContext written) {
    return names.roles(written).stream()
        .map(name -> name.equals("public") ? Grants.PUBLIC : new Grantee.Named(name))
        .toList();
  }

  private void requireExisting(List<Grantee> grantees) {
    grantees.stream()
        .filter(each -> !each.equals(Grants.PUBLIC))
        .map(Grantee::user)
        .forEach(names.binding().catalog().roles()::require);
  }

  private static List<Privilege> privileges(PrivilegesContext written, List<Privilege> possible) {
    return written.all != null
        ? possible
        : written.privilege().stream().map(each -> privilege(each, possible)).toList();
  }

  private static Privilege privilege(PrivilegeContext written, List<Privilege> possible) {
    if (written.nameList() != null) {
      throw SqlException.unsupported("a privilege on columns");
    }
    String word = Ascii.toUpperCase(written.getText());
    Privilege found =
        Enums.getIfPresent(Privilege.class, word.equals("TEMP") ? "TEMPORARY" : word).orNull();
    if (found == null && !word.equals("EXECUTE")) {
      throw Errors.syntax("unrecognized privilege type \"" + written.getText() + "\"");
    }
    if (found == null || !possible.contains(found)) {
      throw Errors.of(
          SqlState.INVALID_GRANT_OPERATION,
          "invalid privilege type %s for this kind of object",
          word);
    }
    return found;
  }
}
