package io.tidemark.sql.bind;

import static io.tidemark.sql.bind.Terms.call;
import static io.tidemark.sql.bind.Terms.lookUp;
import static io.tidemark.sql.bind.Terms.text;

import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.postgres.CatalogRows;
import io.tidemark.plan.postgres.ClassEntry;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.User;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.CatalogType;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds {@code has_table_privilege} and its kin, as look-ups in the statement's catalog. */
final class PrivilegeFunctions {
  /** What an administrator, a user who reads everything and any other user may do. */
  private static final String ALL = "all";

  private static final String READ = "read";
  private static final String GRANTED = "granted";

  private static final Set<String> ON_RELATIONS =
      Set.of("has_table_privilege", "has_any_column_privilege", "has_column_privilege");
  private static final Set<String> ON_OTHERS =
      Set.of(
          "has_schema_privilege",
          "has_database_privilege",
          "has_type_privilege",
          "has_function_privilege",
          "pg_has_role");

  private final Binding binding;
  private final Typing typing;
  private final Catalog catalog;

  private PrivilegeFunctions(Binding binding) {
    this.binding = binding;
    typing = binding.typing();
    catalog = binding.catalog();
  }

  /** Returns null if the call is of no such function. */
  static @Nullable Expr bind(String name, List<Expr> arguments, Binding binding) {
    int own = name.equals("has_column_privilege") ? 3 : 2;
    if (!(ON_RELATIONS.contains(name) || ON_OTHERS.contains(name))
        || arguments.size() < own
        || arguments.size() > own + 1) {
      return null;
    }
    List<Expr> given = Expr.map(arguments, binding.typing()::settle);
    return new PrivilegeFunctions(binding)
        .bind(
            name,
            given.size() > own ? given.getFirst() : binding.typing().call("current_user"),
            given.get(given.size() - own),
            given.getLast());
  }

  private Expr bind(String name, Expr role, Expr object, Expr privileges) {
    Expr user = nameOf(role);
    Expr level = orFail(lookUp(user, levels()), user, SqlState.UNDEFINED_OBJECT, "role");
    Expr isAdministrator = call("=", level, text(ALL));
    Expr subject = object;
    Expr held =
        switch (name) {
          case "pg_has_role" ->
              Exprs.or(
                  List.of(
                      call("=", user, nameOf(object)),
                      Exprs.and(
                          List.of(
                              call("=", nameOf(object), text(User.READ_ALL)),
                              call("=", level, text(READ))))));
          case "has_schema_privilege" -> {
            subject = binding.catalogTerms().cast(object, CatalogType.REGNAMESPACE.type());
            yield asksFor(privileges, "usage");
          }
          case "has_table_privilege", "has_any_column_privilege", "has_column_privilege" -> {
            subject = binding.catalogTerms().cast(object, CatalogType.REGCLASS.type());
            yield Exprs.and(List.of(asksFor(privileges, "select"), reads(user, level, subject)));
          }
          default -> asksFor(privileges, "connect|usage|execute");
        };
    Expr known =
        orFail(
            Exprs.when(
                typing.call(
                    "~*",
                    privileges,
                    text(
                        "^( *(select|insert|update|delete|truncate|references|trigger|usage|create"
                            + "|connect|temp|temporary|execute|member)( with (grant|admin) option)? *(,|$))+$")),
                text("")),
            privileges,
            SqlState.INVALID_PARAMETER_VALUE,
            "privilege type");
    return Exprs.when(
        Exprs.and(
            List.of(Exprs.isNotNull(subject), Exprs.isNotNull(level), Exprs.isNotNull(known))),
        Exprs.or(List.of(isAdministrator, held)));
  }

  private Expr reads(Expr user, Expr level, Expr relation) {
    Map<String, Boolean> granted = new LinkedHashMap<>();
    for (ClassEntry entry : ClassEntry.allOf(catalog)) {
      Relation table = entry.table();
      if (CatalogSchema.find(table.id()).isPresent()) {
        granted.put(entry.oid() + " " + Grants.PUBLIC.user(), true);
      }
      catalog
          .grants()
          .grantees()
          .filter(grantee -> catalog.grants().has(grantee, table.id()))
          .forEach(grantee -> granted.put(entry.oid() + " " + grantee.user(), true));
    }
    Expr prefix = call("||", Terms.cast(relation, SqlType.TEXT), text(" "));
    return Exprs.or(
        List.of(
            call("=", level, text(READ)),
            Exprs.isNotNull(lookUp(prefix, granted)),
            Exprs.isNotNull(lookUp(call("||", prefix, user), granted))));
  }

  private Map<String, String> levels() {
    Map<String, String> levels = new LinkedHashMap<>();
    levels.put(User.BUILT_IN, ALL);
    for (User user : catalog.users()) {
      levels.put(user.name(), user.administrator() ? ALL : user.restricted() ? GRANTED : READ);
    }
    levels.putIfAbsent("public", GRANTED);
    return levels;
  }

  /** A role is given by its name or its id. */
  private Expr nameOf(Expr role) {
    return role.type().kind() == SqlType.Kind.TEXT || role.type().kind() == SqlType.Kind.VARCHAR
        ? typing.implicit(role, SqlType.TEXT)
        : lookUp(role, CatalogRows.roles(catalog));
  }

  private Expr asksFor(Expr privileges, String words) {
    return typing.call("~*", privileges, text("(^|,) *(" + words + ") *(,|$)"));
  }

  /** Returns a text that was found for a key, and fails if there is a key and none was. */
  private static Expr orFail(Expr found, Expr key, SqlState state, String kind) {
    Expr message = call("||", call("||", text(kind + " \""), key), text("\" does not exist"));
    return call("coalesce", found, Terms.cast(Terms.failure(state, message), SqlType.TEXT));
  }
}
