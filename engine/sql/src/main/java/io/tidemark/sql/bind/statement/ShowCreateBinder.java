package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.plan.rights.User;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.ShowCreateContext;
import io.tidemark.types.Column;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Identifiers;
import java.util.List;
import java.util.stream.Collectors;

/** Binds SHOW CREATE, to a query of the one text. That never has a password or a secret option. */
record ShowCreateBinder(Binding binding) {
  Statement bind(ShowCreateContext show) {
    String text =
        show.name() == null ? relation(show) : other(show.kind.getText(), show.name().getText());
    return new Statement.Query(
        new Rel.Values(
            List.of(List.of(new Expr.Literal(text, SqlType.TEXT))), List.of(SqlType.TEXT)),
        List.of(new Column("statement", SqlType.TEXT)));
  }

  private String relation(ShowCreateContext show) {
    ObjectKind kind =
        show.signature() == null ? DefinitionBinder.kindOf(show.kind) : ObjectKind.FUNCTION;
    QualifiedName name =
        show.signature() == null
            ? binding.names().existing(show.qualifiedName())
            : FunctionBinder.nameOf(show.signature(), binding);

    Relation relation =
        binding
            .catalog()
            .find(name)
            .filter(found -> found.id().value() >= Catalog.FIRST_USER_ID)
            .orElseThrow(() ->
                Errors.of(
                    kind == ObjectKind.FUNCTION
                        ? SqlState.UNDEFINED_FUNCTION
                        : SqlState.UNDEFINED_TABLE,
                    "%s \"%s\" does not exist",
                    kind.noun(),
                    name));
    kind.require(relation);
    if (kind == ObjectKind.SOURCE || kind == ObjectKind.SINK) {
      // Its options name servers and accounts.
      binding.presentRights().requireOwner(relation);
      binding.noteUsed(relation);
    }
    return new CreateStatements(binding.catalog()).of(relation);
  }

  private String other(String kind, String name) {
    Catalog catalog = binding.catalog();
    Rights rights = binding.presentRights().rights();
    String quoted = Identifiers.quoted(name);
    if (kind.equals("schema")) {
      return "CREATE SCHEMA %s AUTHORIZATION %s"
          .formatted(quoted, Identifiers.quoted(catalog.access().schema(name).owner()));
    }
    if (kind.equals("backup")) {
      binding.presentRights().require(BuiltInRole.PG_MANAGE_BACKUPS);
      BackupDefinition backup =
          catalog
              .backup(name)
              .orElseThrow(
                  () -> Errors.of(SqlState.UNDEFINED_OBJECT, "backup \"%s\" does not exist", name));
      return "CREATE BACKUP " + quoted + CreateStatements.with(backup.options());
    }
    catalog.roles().require(name);
    if (!rights.isMemberOf(name)) {
      binding.presentRights().require(BuiltInRole.PG_READ_ALL_DATA);
    }
    User user =
        catalog
            .user(name)
            .orElseThrow(
                () -> Errors.of(SqlState.WRONG_OBJECT_TYPE, "role \"%s\" is built in", name));
    return "CREATE ROLE "
        + quoted
        + (user.noLogin() ? "" : " LOGIN")
        + (user.administrator() ? " SUPERUSER" : "")
        + (user.noInherit() ? " NOINHERIT" : "")
        + (user.groups().isEmpty()
            ? ""
            : user.groups().stream()
                .map(Identifiers::quoted)
                .collect(Collectors.joining(", ", " IN ROLE ", "")));
  }
}
