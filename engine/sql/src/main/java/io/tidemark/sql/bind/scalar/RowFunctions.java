package io.tidemark.sql.bind.scalar;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Subscripts;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Binds the functions that return rows. Each of their columns is an expression that gives an array,
 * and the arrays are unnested side by side.
 */
public final class RowFunctions {
  /** Stands for an element of its argument, until a select list's rows are unnested. */
  private static final String PLACEHOLDER = "(element)";

  private static final Pattern OF_JSON =
      Pattern.compile("(jsonb?)_((?:array_elements|each)(?:_text)?|object_keys|to_record(?:set)?)");

  private static final List<String> OF_THE_CATALOG =
      List.of("generate_subscripts", "_pg_expandarray");

  /** The name of a column that is called as its function or its alias is. */
  private static final String UNNAMED = "";

  private RowFunctions() {}

  /** Returns whether a function returns rows. */
  public static boolean returnsRows(String name) {
    return name.equals("unnest")
        || OF_THE_CATALOG.contains(name)
        || name.equals("generate_series")
        || OF_JSON.matcher(name).matches();
  }

  /** Returns whether an expression has a call that {@link Expansion} has yet to finish. */
  public static boolean occurIn(Expr expr) {
    return Expansion.isPlaceholder(expr)
        || expr.children().stream().anyMatch(RowFunctions::occurIn);
  }

  /** Returns the function's columns, each with its array, or none if it returns no rows. */
  private static List<OutputColumn> arraysOf(String name, List<Expr> arguments, Typing typing) {
    if (name.equals("unnest")) {
      if (arguments.isEmpty() || arguments.stream().anyMatch(a -> a.type().element() == null)) {
        throw undefined(name, arguments);
      }
      String column = arguments.size() == 1 ? UNNAMED : name;
      return arguments.stream().map(array -> new OutputColumn(column, array)).toList();
    }
    if (name.equals("generate_series")) {
      return List.of(new OutputColumn(UNNAMED, Series.array(arguments, typing)));
    }
    Matcher function = OF_JSON.matcher(name);
    if (!function.matches()) {
      return List.of();
    }
    Expr json = jsonArgument(name, arguments, typing);
    String form = name.endsWith("_text") ? " as text" : "";
    return switch (function.group(2).replace("_text", "")) {
      case "each" ->
          List.of(
              new OutputColumn("key", typing.call("(json names) as text", json)),
              new OutputColumn("value", typing.call("(json values)" + form, json)));
      case "object_keys" ->
          List.of(new OutputColumn(UNNAMED, typing.call("(json names) as text", json)));
      case "to_record" -> List.of(new OutputColumn(UNNAMED, typing.call("array", json)));
      default -> List.of(new OutputColumn("value", typing.call("(json elements)" + form, json)));
    };
  }

  private static Expr jsonArgument(String name, List<Expr> arguments, Typing typing) {
    SqlType type = name.startsWith("jsonb") ? SqlType.JSONB : SqlType.JSON;
    if (arguments.size() != 1
        || !(Typing.isOpen(arguments.getFirst()) || arguments.getFirst().type().equals(type))) {
      throw undefined(name, arguments);
    }
    return typing.implicit(arguments.getFirst(), type);
  }

  private static boolean makesRecords(String name) {
    return name.contains("_to_record");
  }

  /**
   * Binds a call in FROM, if it is of such a function.
   *
   * @param fields the columns that the alias declares for a function that returns records
   */
  public static Optional<BoundQuery> inFrom(
      String name,
      List<Expr> arguments,
      String alias,
      List<Column> fields,
      boolean numbered,
      Binding binding) {
    List<OutputColumn> arrays = arraysOf(name, arguments, binding.typing());
    if (arrays.isEmpty()) {
      return Optional.empty();
    } else if (makesRecords(name) == fields.isEmpty()) {
      throw Errors.syntax(
          "a column definition list is needed for functions returning \"record\", and only for them");
    }
    Map<ColumnRef, Expr> elements = new LinkedHashMap<>();
    List<OutputColumn> outputs = new ArrayList<>();
    for (OutputColumn array : arrays) {
      ColumnRef element = binding.ids().next(requireNonNull(array.value().type().element()));
      elements.put(element, array.value());
      if (fields.isEmpty()) {
        outputs.add(new OutputColumn(array.name().equals(UNNAMED) ? alias : array.name(), element));
      }
      fields.forEach(field -> outputs.add(fieldOf(element, field, binding.typing())));
    }
    ColumnRef position = binding.ids().next(SqlType.BIGINT);
    if (numbered) {
      outputs.add(new OutputColumn("ordinality", position));
    }
    LogicalNode rows = new LogicalNode.Unnest(LogicalNodes.ONE_ROW, elements, position, false);
    return Optional.of(new BoundQuery(rows, outputs).materialized(binding));
  }

  private static OutputColumn fieldOf(Expr object, Column field, Typing typing) {
    Expr name = new Expr.Literal(field.name(), SqlType.TEXT);
    Expr json = typing.call("(json record field)", object, name);
    Expr value =
        switch (field.type().kind()) {
          case JSON, JSONB -> json;
          case ARRAY ->
              typing.call(
                  isJson(requireNonNull(field.type().element()))
                      ? "(json record elements)"
                      : "(json elements) as text",
                  json);
          default -> typing.call("(json record field)>", object, name);
        };
    boolean limited = field.type().kind() == SqlType.Kind.VARCHAR;
    return new OutputColumn(
        field.name(), limited ? typing.assign(value, field) : typing.cast(value, field.type()));
  }

  private static boolean isJson(SqlType type) {
    return type.equals(SqlType.JSON) || type.equals(SqlType.JSONB);
  }

  /** Binds a call in an expression, if it is of such a function. {@link Expansion} finishes it. */
  public static Optional<Expr> inSelectList(
      String name, List<Expr> arguments, Clause clause, Binding binding) {
    if (OF_THE_CATALOG.contains(name) && binding.catalogTerms().isCatalogQuery()) {
      return ofTheCatalog(name, arguments, clause, binding);
    }
    List<OutputColumn> arrays = arraysOf(name, arguments, binding.typing());
    if (arrays.isEmpty()) {
      return Optional.empty();
    } else if (!List.of("SELECT", "GROUP BY").contains(clause.name())) {
      throw SqlException.unsupported("a function that returns rows in " + clause.name());
    } else if (arrays.size() > 1 || makesRecords(name)) {
      throw SqlException.unsupported(name + " with several columns outside FROM");
    }
    Expr array = arrays.getFirst().value();
    return Optional.of(
        new Expr.Call(PLACEHOLDER, List.of(array), requireNonNull(array.type().element())));
  }

  /**
   * An element and its position, as {@code _pg_expandarray} gives them, are an array of the two.
   */
  private static Optional<Expr> ofTheCatalog(
      String name, List<Expr> arguments, Clause clause, Binding binding) {
    Typing typing = binding.typing();
    boolean expands = name.equals("_pg_expandarray");
    if (!expands && arguments.size() == 3 && arguments.getFirst().type().element() != null) {
      List<Expr> dimension = arguments.subList(0, 2);
      Expr lower = Subscripts.bound("array_lower", dimension, typing);
      Expr upper = Subscripts.bound("array_upper", dimension, typing);
      Expr reverse = typing.condition(arguments.getLast(), name);
      return inSelectList(
          "generate_series",
          List.of(
              Terms.choose(reverse, upper, lower),
              Terms.choose(reverse, lower, upper),
              Terms.choose(reverse, Terms.integer(-1), Terms.integer(1))),
          clause,
          binding);
    }
    if (arguments.size() != (expands ? 1 : 2) || arguments.getFirst().type().element() == null) {
      throw undefined(name, arguments);
    }
    List<Expr> bounds =
        expands
            ? List.of(Terms.integer(1), typing.call("cardinality", arguments))
            : List.of(
                Subscripts.bound("array_lower", arguments, typing),
                Subscripts.bound("array_upper", arguments, typing));
    Optional<Expr> position = inSelectList("generate_series", bounds, clause, binding);
    return expands
        ? inSelectList("unnest", arguments, clause, binding)
            .map(element -> typing.call("array", element, position.orElseThrow()))
        : position;
  }

  private static SqlException undefined(String name, List<Expr> arguments) {
    return Errors.of(
        SqlState.UNDEFINED_FUNCTION,
        "function %s(%s) does not exist",
        name,
        Exprs.types(arguments).stream().map(TypeNames::of).collect(Collectors.joining(", ")));
  }

  /** Rows that are unnested for the calls in some expressions, the innermost calls first. */
  public static final class Expansion implements UnaryOperator<Expr> {
    private final Map<Expr, ColumnRef> columns = new LinkedHashMap<>();
    private LogicalNode node;

    public Expansion(LogicalNode rows, Collection<Expr> values, ColumnIds ids) {
      node = rows;
      while (true) {
        Map<ColumnRef, Expr> elements = new LinkedHashMap<>();
        values.stream().map(this).toList().forEach(value -> addInnermost(value, elements, ids));
        if (elements.isEmpty()) {
          return;
        }
        node = new LogicalNode.Unnest(node, elements, ids.next(SqlType.BIGINT), false);
      }
    }

    public LogicalNode node() {
      return node;
    }

    /** Rewrites an expression to read the unnested rows. */
    @Override
    public Expr apply(Expr expr) {
      if (columns.isEmpty()) {
        return expr;
      }
      Expr rewritten = expr.mapChildren(this);
      ColumnRef column = isPlaceholder(rewritten) ? columns.get(rewritten) : null;
      return column == null ? rewritten : column;
    }

    /** Returns whether the expression has a call. */
    private boolean addInnermost(Expr expr, Map<ColumnRef, Expr> elements, ColumnIds ids) {
      boolean inside = false;
      for (Expr child : expr.children()) {
        inside |= addInnermost(child, elements, ids);
      }
      if (inside
          && (expr instanceof Expr.Case
              || (expr instanceof Expr.Call call && call.function().equals("coalesce")))) {
        throw SqlException.unsupported("a function that returns rows in CASE or COALESCE");
      }
      if (!inside && isPlaceholder(expr)) {
        elements.put(
            columns.computeIfAbsent(expr, _ -> ids.next(expr.type())), expr.children().getFirst());
      }
      return inside || isPlaceholder(expr);
    }

    private static boolean isPlaceholder(Expr expr) {
      return expr instanceof Expr.Call call && call.function().equals(PLACEHOLDER);
    }
  }
}
