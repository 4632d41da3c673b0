package io.tidemark.sql.bind;

import static io.tidemark.sql.bind.Terms.call;
import static io.tidemark.sql.bind.Terms.choose;
import static io.tidemark.sql.bind.Terms.failure;
import static io.tidemark.sql.bind.Terms.integer;
import static io.tidemark.sql.bind.Terms.lookUp;
import static io.tidemark.sql.bind.Terms.text;
import static io.tidemark.sql.bind.Terms.texts;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.grammar.SqlParser.NamedTableContext;
import io.tidemark.sql.grammar.SqlParser.TypeContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.CatalogType;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.WireType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Binds the catalog's functions, and the casts between its objects' ids and their names. */
public final class CatalogTerms {
  private static final SqlType TEXTS = SqlType.arrayOf(SqlType.TEXT);
  private static final Set<String> TEXT_TYPES = Set.of("name", "char");
  private static final Set<String> WRITE_TEXT =
      Set.of("concat", "concat_ws", "format", "quote_literal", "quote_nullable");
  private static final Pattern WRITE_ELEMENTS =
      Pattern.compile("array_to_(string|json)|to_jsonb?|jsonb?_build_(array|object)");

  private final Binding binding;
  private final ParserRuleContext statement;
  private final Supplier<Descriptions> descriptions;
  private final Supplier<Boolean> namesCatalog;
  private final Set<Expr> nameColumns = new HashSet<>();
  private final Set<Expr> systemColumns = new HashSet<>();
  private boolean readsCatalog;

  /** A text that is only bound to be examined may ask for its own text. */
  private Descriptions.Times storedTimes = _ -> Optional.empty();

  public CatalogTerms(Binding binding, Catalog catalog, ParserRuleContext statement) {
    this.binding = binding;
    this.statement = statement;
    descriptions =
        Suppliers.memoize(() -> new Descriptions(catalog, binding.outlook().path(), storedTimes));
    namesCatalog = Suppliers.memoize(() -> names(name -> CatalogSchema.find(name).isPresent()));
  }

  /** Lets the texts of definitions be shown with their times. */
  public void findTimesWith(Descriptions.Times finder) {
    storedTimes = finder;
  }

  /** Finds a relation of the catalog for the statement to read. */
  public Optional<Relation> relation(QualifiedName name) {
    Optional<Relation> found = CatalogSchema.find(name);
    readsCatalog |= found.isPresent();
    return found;
  }

  /** Notes which of a relation's columns have the type {@code name} in PostgreSQL. */
  public void noteNames(Relation relation, List<? extends Expr> columns) {
    if (relation.qualifiedName().schema().equals(QualifiedName.PG_CATALOG)) {
      for (int i = 0; i < columns.size(); i++) {
        if (relation.columns().get(i).name().matches(".*name|enumlabel")) {
          nameColumns.add(columns.get(i));
        }
      }
      CatalogSchema.fixedOidOf(relation).ifPresent(_ -> systemColumns.add(columns.getLast()));
    }
  }

  /** Returns the columns that {@code *} stands for. */
  public List<OutputColumn> ordinary(List<OutputColumn> columns) {
    return columns.stream().filter(column -> !systemColumns.contains(column.value())).toList();
  }

  /** Binds a subscript of a name, which gives one character and starts at 0. */
  public Optional<Expr> character(Expr value, Expr index) {
    Typing typing = binding.typing();
    return Optional.of(value)
        .filter(nameColumns::contains)
        .map(name -> typing.call("substr", name, typing.call("+", index, integer(1)), integer(1)));
  }

  /** Returns how many steps lead to the end of the longest chain that the statement can follow. */
  public int longestChain() {
    return names(name -> name.name().equals("pg_depend"))
        ? Math.max(1, descriptions.get().longestChain() - 1)
        : 1;
  }

  /** Returns the type of an array that collects a value. */
  public SqlType arrayOf(Expr value) {
    return nameColumns.contains(value) ? CatalogType.NAMES.type() : SqlType.arrayOf(value.type());
  }

  /** Returns whether the constructs are allowed whose limits only suit the catalog's small rows. */
  public boolean isCatalogQuery() {
    return !binding.definesView() && (readsCatalog || namesCatalog.get());
  }

  private boolean names(Predicate<QualifiedName> wanted) {
    return Trees.getDescendants(statement).stream()
        .anyMatch(node ->
            node instanceof NamedTableContext table
                && wanted.test(Names.relation(table.qualifiedName())));
  }

  /** Returns the type, if it is one that only casts may name. */
  public Optional<SqlType> type(TypeContext written) {
    String name =
        written.typeName() != null ? written.typeName().getText() : written.name().getText();
    Optional<SqlType> type =
        TEXT_TYPES.contains(name) && isCatalogQuery()
            ? Optional.of(SqlType.TEXT)
            : CatalogType.named(name).filter(_ -> !binding.definesView()).map(CatalogType::type);
    return written.dimensions.isEmpty() ? type : type.map(SqlType::arrayOf);
  }

  /** Binds an explicit cast. */
  public Expr cast(Expr value, SqlType type) {
    if (isText(type)) {
      // A name that is cast must become another value, or it would still be collected as a name.
      Expr text = nameColumns.contains(value) ? call("||", value, text("")) : shown(value);
      return binding.typing().cast(text, type);
    }
    if (type.element() != null && isText(type.element())) {
      return binding.typing().cast(named(value), type);
    }
    Optional<CatalogType> named = withNames(type);
    if (named.isEmpty() || !isText(value.type())) {
      return binding.typing().cast(value, type);
    }
    Expr name = binding.typing().settle(value);
    boolean relation = named.get() == CatalogType.REGCLASS;
    Expr message =
        call(
            "||",
            call("||", text(relation ? "relation \"" : "object \""), name),
            text("\" does not exist"));
    Expr missing =
        failure(
            switch (named.get()) {
              case REGCLASS -> SqlState.UNDEFINED_TABLE;
              case REGNAMESPACE -> SqlState.INVALID_SCHEMA_NAME;
              default -> SqlState.UNDEFINED_OBJECT;
            },
            message);
    Expr number = Terms.cast(name, SqlType.INTEGER);
    Expr otherwise = choose(call("~", name, text("^[0-9]+$")), number, missing);
    return Terms.cast(call("coalesce", idOf(name, named.get()), otherwise), type);
  }

  /** Returns a value as clients see it: an object's id as its name, and an int2vector as text. */
  public Expr shown(Expr value) {
    return value.type().equals(CatalogType.INT2VECTOR.type())
        ? call("array_to_string", value, text(" "))
        : named(value);
  }

  /** Returns a value for a column, with names in place of ids if that holds text. */
  public Expr storedAs(Expr value, SqlType type) {
    return isText(requireNonNullElse(type.element(), type)) ? named(value) : value;
  }

  /** Returns an object's id as its name, also in an array. */
  public Expr named(Expr value) {
    SqlType element = value.type().element();
    if (element != null) {
      return withNames(element)
          .map(type -> descriptions.get().names(type))
          .map(names ->
              call(
                  "(look up each)",
                  Terms.cast(value, TEXTS),
                  texts(names.keySet()),
                  texts(names.values())))
          .orElse(value);
    }
    return withNames(value.type())
        .map(type ->
            call(
                "coalesce",
                lookUp(value, descriptions.get().names(type)),
                Terms.cast(call("nullif", value, integer(0)), SqlType.TEXT),
                choose(Exprs.isNotNull(value), text("-"), Exprs.nullOf(SqlType.TEXT))))
        .orElse(value);
  }

  /** Binds an operator between two values. */
  public Expr infix(String operator, Expr left, Expr right) {
    Typing typing = binding.typing();
    return switch (operator) {
      case "~~" -> typing.call("like", left, right);
      case "!~~" -> Exprs.not(typing.call("like", left, right));
      case "||" ->
          isArrayOfIds(left) || isArrayOfIds(right)
              ? typing.call(operator, left, right)
              : typing.call(operator, shown(left), shown(right));
      default -> typing.call(operator, left, right);
    };
  }

  /** Binds a call, if the function is one of the catalog's. */
  public Optional<Expr> function(String name, List<Expr> arguments) {
    if (binding.definesView()) {
      return Optional.empty();
    }
    Expr privilege = PrivilegeFunctions.bind(name, arguments, binding);
    if (privilege != null) {
      return Optional.of(privilege);
    }
    if (WRITE_TEXT.contains(name)) {
      return Optional.of(binding.typing().call(name, Expr.map(arguments, this::shown)));
    }
    if (WRITE_ELEMENTS.matcher(name).matches()) {
      return Optional.of(binding.typing().call(name, Expr.map(arguments, this::named)));
    }
    if (name.equals("array_lower") || name.equals("array_upper")) {
      return Optional.of(Subscripts.bound(name, arguments, binding.typing()));
    }
    Expr result = arguments.isEmpty() ? constant(name) : describing(name, arguments);
    if (result != null) {
      // A parameter needs a type even if the result does not depend on it.
      arguments.stream()
          .filter(argument -> !Exprs.anyMatch(result, part -> isSameParameter(part, argument)))
          .forEach(binding.typing()::settle);
    }
    return Optional.ofNullable(result);
  }

  private static boolean isSameParameter(Expr one, Expr other) {
    return one instanceof Expr.Parameter a
        && other instanceof Expr.Parameter b
        && a.index() == b.index();
  }

  private @Nullable Expr constant(String name) {
    List<String> path = binding.outlook().path();
    return switch (name) {
      case "current_database" -> text("tidemark");
      case "current_schema" -> path.isEmpty() ? Exprs.nullOf(SqlType.TEXT) : text(path.getFirst());
      case "pg_is_in_recovery" -> Exprs.FALSE;
      default -> null;
    };
  }

  private @Nullable Expr describing(String name, List<Expr> arguments) {
    Expr first = arguments.getFirst();
    Typing typing = binding.typing();
    return switch (name) {
      case "current_schemas" ->
          choose(
              typing.condition(first, name),
              texts(descriptions.get().wholePath()),
              texts(binding.outlook().path()));
      case "to_regclass" ->
          Terms.cast(idOf(typing.settle(first), CatalogType.REGCLASS), CatalogType.REGCLASS.type());
      case "to_regnamespace", "to_regrole" -> {
        CatalogType type = CatalogType.named(name.substring("to_".length())).orElseThrow();
        yield Terms.cast(idOf(typing.settle(first), type), type.type());
      }
      case "to_regtype" ->
          Terms.cast(idOf(typing.settle(first), CatalogType.REGTYPE), CatalogType.REGTYPE.type());
      case "pg_table_is_visible" ->
          Terms.cast(lookUp(id(first), descriptions.get().visibility()), SqlType.BOOLEAN);
      case "pg_get_viewdef" ->
          lookUp(cast(first, CatalogType.REGCLASS.type()), descriptions.get().queries());
      case "pg_get_constraintdef" -> lookUp(id(first), descriptions.get().constraints());
      case "pg_get_indexdef" -> {
        Expr column = arguments.size() > 1 ? id(arguments.get(1)) : integer(0);
        yield lookUp(
            typing.call("concat_ws", text(" "), id(first), column), descriptions.get().indexes());
      }
      case "pg_table_size",
          "pg_relation_size",
          "pg_total_relation_size",
          "pg_indexes_size",
          "pg_database_size" ->
          Exprs.nullOf(SqlType.BIGINT);
      case "pg_typeof" ->
          Terms.cast(
              integer(WireType.oidOf(typing.settle(first).type())), CatalogType.REGTYPE.type());
      case "pg_get_userbyid" ->
          call(
              "coalesce",
              lookUp(id(first), descriptions.get().roles()),
              call(
                  "||",
                  call("||", text("unknown (OID="), Terms.cast(id(first), SqlType.TEXT)),
                  text(")")));
      case "pg_encoding_to_char" -> text("UTF8");
      case "pg_type_is_visible", "pg_collation_is_visible" -> Exprs.TRUE;
      case "pg_function_is_visible" ->
          Exprs.not(Exprs.isNotNull(lookUp(id(first), descriptions.get().hiddenFunctions())));
      case "pg_is_other_temp_schema", "pg_relation_is_publishable" -> Exprs.FALSE;
      case "pg_get_function_result" -> lookUp(id(first), descriptions.get().results());
      case "pg_get_function_sqlbody" -> lookUp(id(first), descriptions.get().bodies());
      // The catalog holds expressions as their texts.
      case "pg_get_expr" -> typing.cast(first, SqlType.TEXT);
      case "acldefault" -> defaultPrivileges(typing.settle(first), id(arguments.getLast()));
      // A command that runs for each row is refused only if there is one.
      case "set_config" ->
          nameColumns.contains(first)
              ? Terms.cast(
                  failure(
                      SqlState.FEATURE_NOT_SUPPORTED,
                      text("a call of set_config() for each row is not supported")),
                  SqlType.TEXT)
              : null;
      case "pg_get_function_arguments", "pg_get_function_identity_arguments" ->
          lookUp(id(first), descriptions.get().parameters());
      case "obj_description", "col_description" -> {
        Expr key = Terms.cast(id(first), SqlType.TEXT);
        for (Expr part : arguments.subList(1, arguments.size())) {
          Expr word =
              Terms.cast(name.startsWith("col") ? id(part) : typing.settle(part), SqlType.TEXT);
          key = call("||", call("||", key, text(" ")), word);
        }
        yield lookUp(key, descriptions.get().comments());
      }
      // There are no sequences, triggers or rules of users to describe, nor comments on roles.
      case "shobj_description",
          "pg_get_triggerdef",
          "pg_get_serial_sequence",
          "pg_get_statisticsobjdef_columns",
          "pg_get_ruledef" ->
          Exprs.nullOf(SqlType.TEXT);
      default -> null;
    };
  }

  private Expr defaultPrivileges(Expr kind, Expr owner) {
    Expr role = lookUp(owner, descriptions.get().rolesInLists());
    Expr grantor = call("||", text("/"), role);
    Expr everybody = lookUp(kind, ImmutableMap.of("f", "=X", "l", "=U", "T", "=U", "d", "=Tc"));
    Expr own =
        lookUp(
            kind,
            ImmutableMap.of(
                "r",
                "=arwdDxt",
                "n",
                "=UC",
                "f",
                "=X",
                "l",
                "=U",
                "T",
                "=U",
                "d",
                "=CTc",
                "F",
                "=U",
                "S",
                "=U"));
    return call(
        "array_remove",
        call("array", call("||", everybody, grantor), call("||", call("||", role, own), grantor)),
        Exprs.nullOf(SqlType.TEXT));
  }

  private Expr id(Expr value) {
    return binding.typing().argument(value, SqlType.BIGINT, "a catalog function");
  }

  private Expr idOf(Expr name, CatalogType type) {
    Map<String, Integer> ids = descriptions.get().ids(type);
    Expr usual = call(type == CatalogType.REGTYPE ? "(type name)" : "(object name)", name);
    return Terms.cast(lookUp(usual, ids), SqlType.INTEGER);
  }

  private static Optional<CatalogType> withNames(SqlType type) {
    return CatalogType.of(type).filter(found -> found.sqlName().startsWith("reg"));
  }

  private static boolean isArrayOfIds(Expr value) {
    SqlType element = value.type().element();
    return element != null && withNames(element).isPresent();
  }

  private static boolean isText(SqlType type) {
    return Set.of(SqlType.Kind.TEXT, SqlType.Kind.VARCHAR, SqlType.Kind.UNKNOWN)
        .contains(type.kind());
  }
}
