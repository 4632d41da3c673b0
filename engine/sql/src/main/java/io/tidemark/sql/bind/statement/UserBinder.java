package io.tidemark.sql.bind.statement;

import com.google.common.base.Ascii;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Statement.ChangeUser.Verb;
import io.tidemark.plan.rights.Password;
import io.tidemark.plan.rights.User;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.DefineUserContext;
import io.tidemark.sql.grammar.SqlParser.DropUserContext;
import io.tidemark.sql.grammar.SqlParser.UserOptionContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.regex.Pattern;

/** Binds the statements about users. A password goes no further than this: only its hash does. */
final class UserBinder {
  private static final Pattern OTHER_OPTIONS =
      Pattern.compile("(no)?(createdb|createrole|inherit|login|replication|bypassrls)");

  private UserBinder() {}

  static Statement bind(DefineUserContext user) {
    Boolean administrator = null;
    Password password = null;
    for (UserOptionContext option : user.userOption()) {
      String word = option.NAME().getText();
      if (word.equals("password") != (option.STRING() != null)) {
        throw Errors.syntax("PASSWORD, and no other option of a user, takes a string in quotes");
      }
      switch (word) {
        case "superuser" -> administrator = true;
        case "nosuperuser" -> administrator = false;
        case "password" -> password = password(option.STRING().getText());
        case "login", "encrypted" -> {}
        default ->
            // Any other word may be a password, or part of one, that has lost its quotes.
            throw OTHER_OPTIONS.matcher(word).matches()
                ? SqlException.unsupported("the user option " + Ascii.toUpperCase(word))
                : Errors.syntax("a user's options are SUPERUSER, NOSUPERUSER and PASSWORD '…'");
      }
    }
    Verb verb = user.verb.getText().equals("create") ? Verb.CREATE : Verb.ALTER;
    String name = user.name().getText();
    if (verb == Verb.CREATE && (name.equals("public") || name.equals(User.READ_ALL))) {
      throw Errors.of(SqlState.DUPLICATE_OBJECT, "role name \"%s\" is reserved", name);
    }
    return new Statement.ChangeUser(verb, name, false, administrator, password, true, 0);
  }

  static Statement bind(DropUserContext user) {
    return new Statement.ChangeUser(
        Verb.DROP, user.name().getText(), user.exists != null, null, null, false, 0);
  }

  private static Password password(String text) {
    return Password.parseVerifier(text).orElseGet(() -> Password.hash(text));
  }
}
