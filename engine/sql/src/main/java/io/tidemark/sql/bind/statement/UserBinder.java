package io.tidemark.sql.bind.statement;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.rights.Password;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.DefineUserContext;
import io.tidemark.sql.grammar.SqlParser.DropUserContext;
import io.tidemark.sql.grammar.SqlParser.SetForUserContext;
import io.tidemark.sql.grammar.SqlParser.UserOptionContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Binds the statements about roles. A password goes no further than this: only its hash does. */
record UserBinder(AccessBinder names) {
  private static final Pattern OTHER_OPTIONS =
      Pattern.compile("createdb|createrole|replication|bypassrls|connection|valid|admin");

  Statement bind(DefineUserContext user) {
    boolean creates = user.verb.getText().equals("create");
    String name = names.role(user.role());
    if (creates
        && (name.equals("public")
            || name.equals("none")
            || name.startsWith("pg_")
            || user.role().name() == null)) {
      throw Errors.of(
          SqlState.RESERVED_NAME, "role name \"%s\" is reserved", user.role().getText());
    }
    AccessChange.ChangeUser change =
        plain(
            creates ? AccessChange.ChangeUser.Verb.CREATE : AccessChange.ChangeUser.Verb.ALTER,
            name);
    // Programs for releases up to 0.5.0 write ROLE for USER, and a password has no other use.
    boolean logsIn =
        user.word.getText().equals("user")
            || user.userOption().stream().anyMatch(option -> option.STRING() != null);
    change = creates ? change.withLogin(logsIn) : change;
    change = change.withKeepsTies(user.word.getText().equals("role"));
    List<AccessChange> parts = new ArrayList<>();
    for (UserOptionContext option : user.userOption()) {
      if (option.roles() == null) {
        change = with(change, option);
      } else if (!creates) {
        throw Errors.syntax("use GRANT to change the members of a role");
      } else {
        List<String> others = names.roles(option.roles());
        parts.add(
            option.inside == null
                ? new AccessChange.ChangeMembers(true, List.of(name), others)
                : new AccessChange.ChangeMembers(true, others, List.of(name)));
      }
    }
    parts.addFirst(change);
    return Transactions.together(names.binding().catalog(), parts);
  }

  private static AccessChange.ChangeUser with(
      AccessChange.ChangeUser change, UserOptionContext option) {
    String word = option.NAME().getText();
    if (word.equals("password") != (option.STRING() != null)) {
      throw Errors.syntax("PASSWORD, and no other option of a user, takes a string in quotes");
    }
    return switch (word) {
      case "superuser", "nosuperuser" -> change.withAdministrator(!word.startsWith("no"));
      case "login", "nologin" -> change.withLogin(!word.startsWith("no"));
      case "inherit", "noinherit" -> change.withInherit(!word.startsWith("no"));
      case "password" -> change.withPassword(password(option.STRING().getText()));
      case "encrypted", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls" -> change;
      default ->
          // Any other word may be a password, or part of one, that has lost its quotes.
          throw OTHER_OPTIONS.matcher(word).matches()
              ? SqlException.unsupported("the user option " + Ascii.toUpperCase(word))
              : Errors.syntax(
                  "a user's options are SUPERUSER, LOGIN, INHERIT, each also with NO, and PASSWORD '…'");
    };
  }

  Statement bind(SetForUserContext set) {
    if (set.variable() != null
        && !Ascii.equalsIgnoreCase(set.variable().getText(), SessionBinder.SEARCH_PATH)) {
      throw SqlException.unsupported("a role's own value of any setting but search_path");
    }
    String path =
        set.optionValue().isEmpty()
            ? null
            : SessionBinder.valueOf(SessionBinder.SEARCH_PATH, set.optionValue());
    return plain(AccessChange.ChangeUser.Verb.ALTER, names.role(set.role()))
        .withSearchPath(requireNonNullElse(path, ""));
  }

  Statement bind(DropUserContext drop) {
    Actor actor = names.binding().outlook().actor();
    List<String> roles = names.roles(drop.roles());
    names.binding().authorizer().requireAdministrator("manage roles");
    if (!actor.isBuiltIn() && (roles.contains(actor.name()) || roles.contains(actor.role()))) {
      throw Errors.of(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
    }
    return Transactions.together(
        names.binding().catalog(),
        roles.stream()
            .map(name ->
                plain(AccessChange.ChangeUser.Verb.DROP, name)
                    .withIfExists(drop.exists != null)
                    .withKeepsTies(drop.word.getText().equals("role")))
            .toList());
  }

  private static AccessChange.ChangeUser plain(AccessChange.ChangeUser.Verb verb, String name) {
    return new AccessChange.ChangeUser(verb, name, false, null, null, true, 0);
  }

  private static Password password(String text) {
    return Password.parseVerifier(text).orElseGet(() -> Password.hash(text));
  }
}
