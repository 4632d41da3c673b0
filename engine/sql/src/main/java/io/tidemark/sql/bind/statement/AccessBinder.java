package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.AccessChangeContext;
import io.tidemark.sql.grammar.SqlParser.AlterSchemaContext;
import io.tidemark.sql.grammar.SqlParser.ChangeDefaultsContext;
import io.tidemark.sql.grammar.SqlParser.ChangeRightsContext;
import io.tidemark.sql.grammar.SqlParser.CommentContext;
import io.tidemark.sql.grammar.SqlParser.CreateSchemaContext;
import io.tidemark.sql.grammar.SqlParser.DefineUserContext;
import io.tidemark.sql.grammar.SqlParser.DropOwnedContext;
import io.tidemark.sql.grammar.SqlParser.DropSchemasContext;
import io.tidemark.sql.grammar.SqlParser.DropUserContext;
import io.tidemark.sql.grammar.SqlParser.MoveContext;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.ReassignOwnedContext;
import io.tidemark.sql.grammar.SqlParser.RoleContext;
import io.tidemark.sql.grammar.SqlParser.RolesContext;
import io.tidemark.sql.grammar.SqlParser.SetForUserContext;
import java.util.List;

/**
 * Binds the statements about owners and schemas, and passes on those about roles and privileges.
 */
record AccessBinder(Binding binding) {
  Statement bind(AccessChangeContext statement) {
    return switch (statement) {
      case DefineUserContext user -> new UserBinder(this).bind(user);
      case SetForUserContext set -> new UserBinder(this).bind(set);
      case DropUserContext user -> new UserBinder(this).bind(user);
      case ChangeRightsContext rights -> new RightsBinder(this).bind(rights);
      case ChangeDefaultsContext defaults -> new RightsBinder(this).bind(defaults);
      case MoveContext move -> move(move);
      case CommentContext comment -> CommentBinder.bind(comment, binding);
      case ReassignOwnedContext change ->
          new AccessChange.ReassignOwned(roles(change.roles()), role(change.role()));
      case DropOwnedContext drop ->
          new AccessChange.DropOwned(
              roles(drop.roles()),
              drop.cascade != null,
              binding.authorizer().rights().isAdministrator());
      case CreateSchemaContext create -> {
        String owner =
            create.role() == null ? binding.outlook().actor().role() : role(create.role());
        yield new AccessChange.CreateSchema(
            create.name() == null ? owner : create.name().getText(),
            owner,
            create.ifNotExists() != null);
      }
      case AlterSchemaContext alter ->
          alter.role() == null
              ? new AccessChange.AlterSchema(alter.name(0).getText(), alter.name(1).getText(), null)
              : new AccessChange.AlterSchema(alter.name(0).getText(), null, role(alter.role()));
      case DropSchemasContext drop ->
          new AccessChange.DropSchemas(
              texts(drop.name()), drop.exists != null, drop.cascade != null);
      default -> throw Errors.unknownRule(statement);
    };
  }

  private Statement move(MoveContext move) {
    ObjectKind kind =
        move.signature() == null ? DefinitionBinder.kindOf(move.kind) : ObjectKind.FUNCTION;
    QualifiedName name =
        move.signature() == null
            ? DefinitionBinder.existingName(move.qualifiedName(), binding)
            : FunctionBinder.nameOf(move.signature(), binding);
    return move.role() == null
        ? new Statement.Rename(kind, name, move.exists != null, name.name(), move.name().getText())
        : new AccessChange.ChangeOwner(kind, name, move.exists != null, role(move.role()));
  }

  String role(RoleContext written) {
    Actor actor = binding.outlook().actor();
    if (written.name() != null) {
      return written.getText();
    }
    return written.login == null ? actor.role() : actor.name();
  }

  List<String> roles(RolesContext written) {
    return written.role().stream().map(this::role).toList();
  }

  static List<String> texts(List<NameContext> names) {
    return names.stream().map(NameContext::getText).distinct().toList();
  }
}
