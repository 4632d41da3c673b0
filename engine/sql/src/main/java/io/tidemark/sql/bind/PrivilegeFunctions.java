package io.tidemark.sql.bind;

import static io.tidemark.sql.bind.Terms.call;
import static io.tidemark.sql.bind.Terms.choose;
import static io.tidemark.sql.bind.Terms.lookUp;
import static io.tidemark.sql.bind.Terms.text;

import com.google.common.collect.Maps;
import io.tidemark.plan.Expr;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Permissions;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.postgres.ClassEntry;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.User;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.CatalogType;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds {@code has_table_privilege} and its kin, as look-ups in the present rights. */
final class PrivilegeFunctions {
  /** Stands among an administrator's roles, and among the holders of everything. */
  private static final String ADMINISTRATORS = "-1";

  private static final Set<String> ON_RELATIONS =
      Set.of("has_table_privilege", "has_any_column_privilege", "has_column_privilege");
  private static final Set<String> ON_OTHERS =
      Set.of(
          "has_schema_privilege",
          "has_database_privilege",
          "has_type_privilege",
          "has_function_privilege",
          "pg_has_role");

  private static final Acl ON_ALL_RELATIONS =
      Acl.of(User.READ_ALL, List.of(Privilege.SELECT))
          .changing(
              true,
              BuiltInRole.PG_WRITE_ALL_DATA.sqlName(),
              List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE));
  private static final Acl ON_ALL_SCHEMAS =
      Acl.of(User.READ_ALL, List.of(Privilege.USAGE))
          .changing(true, BuiltInRole.PG_WRITE_ALL_DATA.sqlName(), List.of(Privilege.USAGE));

  /** One object's owner and privileges. */
  private record Held(String owner, Acl acl) {}

  private final Binding binding;
  private final Typing typing;
  private final Authorizer judge;

  /** Has the rights. Objects have the ids of the statement's own catalog, which may be older. */
  private final Catalog catalog;

  private PrivilegeFunctions(Binding binding) {
    this.binding = binding;
    typing = binding.typing();
    judge = binding.presentRights();
    catalog = judge.now();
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
    Map<String, String> inherited = rolesOf(rights -> rights.held().roles());
    Expr level = orFail(lookUp(user, inherited), user, SqlState.UNDEFINED_OBJECT, "role");
    Expr subject = object;
    Expr held =
        switch (name) {
          case "pg_has_role" -> {
            Map<String, Integer> oids = Maps.toMap(catalog.roles().names(), catalog.roles()::oidOf);
            subject =
                orFail(
                    lookUp(nameOf(object), oids),
                    nameOf(object),
                    SqlState.UNDEFINED_OBJECT,
                    "role");
            Expr groups = lookUp(user, rolesOf(rights -> catalog.roles().groupsOf(rights.role())));
            yield overlap(
                choose(asksFor(privileges, "member"), groups, level),
                List.of(choose(asksFor(privileges, "member|usage"), subject, text(""))));
          }
          case "has_schema_privilege" -> {
            subject =
                binding
                    .catalogTerms()
                    .cast(
                        isText(object) ? call("quote_ident", object) : object,
                        CatalogType.REGNAMESPACE.type());
            Map<Integer, Held> all = new HashMap<>();
            catalog
                .access()
                .schemas()
                .values()
                .forEach(each ->
                    all.put(each.oid(), new Held(each.owner(), each.acl().plus(ON_ALL_SCHEMAS))));
            yield overlap(level, holders(subject, all, Privilege.ON_SCHEMAS, privileges));
          }
          case "has_table_privilege", "has_any_column_privilege", "has_column_privilege" -> {
            subject = binding.catalogTerms().cast(object, CatalogType.REGCLASS.type());
            yield overlap(level, holders(subject, relations(), Privilege.ON_RELATIONS, privileges));
          }
          case "has_database_privilege" ->
              overlap(
                  level,
                  holders(
                      Terms.integer(1),
                      Map.of(1, new Held(User.BUILT_IN, catalog.access().onDatabase())),
                      Privilege.ON_DATABASE,
                      privileges));
          default -> asksFor(privileges, "usage|execute");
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
        held);
  }

  private Map<Integer, Held> relations() {
    Permissions granted = Permissions.of(catalog);
    Map<Integer, Held> all = new HashMap<>();
    for (ClassEntry entry : ClassEntry.allOf(binding.catalog())) {
      Relation present =
          entry.table().id().value() < Catalog.FIRST_USER_ID
              ? entry.table()
              : judge.presentOf(entry.table());
      Acl acl = present == null ? ON_ALL_RELATIONS : granted.aclOf(present).plus(ON_ALL_RELATIONS);
      all.put(
          entry.oid(),
          new Held(
              present == null ? User.BUILT_IN : present.header().owner().name(),
              CatalogSchema.find(entry.table().id()).isPresent()
                  ? acl.changing(true, Acl.EVERYBODY, List.of(Privilege.SELECT))
                  : acl));
    }
    return all;
  }

  /** Returns lists of the roles that hold the privileges which are asked for. */
  private List<Expr> holders(
      Expr object, Map<Integer, Held> all, List<Privilege> possible, Expr asked) {
    List<Expr> lists = new ArrayList<>();
    for (Privilege privilege : possible) {
      Map<Integer, String> holders =
          Maps.transformValues(
              all,
              each ->
                  oids(
                      each.acl().holders().stream()
                          .filter(holder -> holder.privileges().contains(privilege))
                          .map(Acl.Holder::role)));
      lists.add(
          choose(
              asksFor(asked, privilege == Privilege.TEMPORARY ? "temp(orary)?" : privilege.name()),
              lookUp(object, holders),
              text("")));
    }
    lists.add(
        choose(
            asksFor(asked, "[a-z]+ with grant option"),
            lookUp(object, Maps.transformValues(all, each -> oids(Stream.of(each.owner())))),
            text("")));
    return lists;
  }

  private Expr overlap(Expr roles, List<Expr> holders) {
    List<Expr> parts =
        Stream.concat(Stream.of(text(" "), text(ADMINISTRATORS)), holders.stream()).toList();
    return typing.call(
        "&&",
        call("string_to_array", roles, text(" ")),
        call("string_to_array", typing.call("concat_ws", parts), text(" ")));
  }

  /** Returns the ids of some of each role's groups, between spaces. */
  private Map<String, String> rolesOf(Function<Rights, Set<String>> groups) {
    Map<String, String> all = new HashMap<>(Map.of("public", oids(Stream.of(Acl.EVERYBODY))));
    for (String name : catalog.roles().names()) {
      Rights rights = Rights.of(catalog, name);
      all.put(
          name, rights.isAdministrator() ? ADMINISTRATORS : oids(groups.apply(rights).stream()));
    }
    return all;
  }

  private String oids(Stream<String> roles) {
    return roles
        .map(name -> String.valueOf(catalog.roles().oidOf(name)))
        .sorted()
        .collect(Collectors.joining(" "));
  }

  private static boolean isText(Expr value) {
    return value.type().kind() == SqlType.Kind.TEXT || value.type().kind() == SqlType.Kind.VARCHAR;
  }

  /** A role is given by its name or its id. */
  private Expr nameOf(Expr role) {
    return isText(role)
        ? typing.implicit(role, SqlType.TEXT)
        : lookUp(role, Maps.uniqueIndex(catalog.roles().names(), catalog.roles()::oidOf));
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
