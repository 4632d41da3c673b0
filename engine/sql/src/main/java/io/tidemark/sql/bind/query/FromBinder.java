package io.tidemark.sql.bind.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.bind.catalog.SetFunctions;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.bind.scalar.FunctionCalls;
import io.tidemark.sql.bind.scalar.RowFunctions;
import io.tidemark.sql.bind.scalar.Series;
import io.tidemark.sql.grammar.SqlParser.AliasContext;
import io.tidemark.sql.grammar.SqlParser.CreatePlainViewContext;
import io.tidemark.sql.grammar.SqlParser.DerivedTableContext;
import io.tidemark.sql.grammar.SqlParser.FromContext;
import io.tidemark.sql.grammar.SqlParser.FromPrimaryContext;
import io.tidemark.sql.grammar.SqlParser.JoinContext;
import io.tidemark.sql.grammar.SqlParser.NameContext;
import io.tidemark.sql.grammar.SqlParser.NamedTableContext;
import io.tidemark.sql.grammar.SqlParser.NestedJoinContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.SelectContext;
import io.tidemark.sql.grammar.SqlParser.TableFunctionContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.sql.subquery.LateralJoins;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.sql.subquery.SubqueryJoins;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
  private final QueryBinder queries;
  private final Binding binding;
  private final Scope scope;

  /** The items to the left of the one being bound, which a function or a LATERAL query may read. */
  private final List<Namespace> preceding = new ArrayList<>();

  private boolean hasLateral;

  /** Rows, and the names of their columns. */
  record Bound(LogicalNode node, Namespace names) {}

  FromBinder(QueryBinder queries, Scope scope) {
    this.queries = queries;
    this.binding = queries.binding();
    this.scope = scope;
  }

  Bound bind(SelectContext select) {
    return bind(select.from());
  }

  private Bound bind(List<FromContext> items) {
    Bound all =
        items.isEmpty() ? new Bound(LogicalNodes.ONE_ROW, Namespace.EMPTY) : bind(items.getFirst());
    for (int i = 1; i < items.size(); i++) {
      preceding.add(all.names());
      all = cross(all, bind(items.get(i)));
      preceding.removeLast();
    }
    return all;
  }

  private Scope lateralScope() {
    hasLateral = true;
    return scope.nest(preceding.stream().reduce(Namespace.EMPTY, Namespace::plus));
  }

  private Bound bind(FromContext from) {
    Bound bound = bind(from.fromPrimary());
    for (JoinContext join : from.join()) {
      preceding.add(bound.names());
      bound = join(bound, join.from() != null ? bind(join.from()) : bind(join.fromPrimary()), join);
      preceding.removeLast();
      LogicalNodes.checkSize(bound.node());
    }
    return bound;
  }

  private Bound bind(FromPrimaryContext primary) {
    Bound item = item(primary);
    return binding.inputs().hasGroupingSets() ? withOwnColumns(item) : item;
  }

  /** Gives each output of a subquery or view a column that no other output shares. */
  private Bound withOwnColumns(Bound item) {
    if (item.names().tables().size() != 1) {
      return item;
    }
    Namespace.Table table = item.names().tables().getFirst();
    Set<Expr> seen = new HashSet<>();
    Map<ColumnRef, Expr> copies = new LinkedHashMap<>();
    List<Expr> values = new ArrayList<>(OutputColumn.values(table.columns()));
    for (int i = 0; i < values.size(); i++) {
      if (!seen.add(values.get(i))) {
        ColumnRef copy = binding.ids().next(values.get(i).type());
        copies.put(copy, values.set(i, copy));
      }
    }
    return copies.isEmpty()
        ? item
        : new Bound(
            LogicalNodes.extend(item.node(), copies),
            Namespace.of(
                    table.name(),
                    OutputColumn.withValues(table.columns(), values),
                    table.primaryKey())
                .inSchema(table.schema()));
  }

  private Bound item(FromPrimaryContext primary) {
    return switch (primary) {
      case NamedTableContext table -> named(table.qualifiedName(), table.alias());
      case DerivedTableContext derived -> {
        if (derived.alias() == null) {
          throw Errors.syntax("subquery in FROM must have an alias");
        }
        BoundQuery query =
            queries
                .bind(derived.query(), derived.lateral == null ? scope : lateralScope())
                .materialized(binding);
        yield aliased(query.node(), query.outputs(), derived.alias());
      }
      case NestedJoinContext nested -> {
        Bound join = bind(nested.from());
        if (nested.alias() == null) {
          yield join;
        }
        BoundQuery rows = new BoundQuery(join.node(), join.names().columns()).materialized(binding);
        yield aliased(rows.node(), rows.outputs(), nested.alias());
      }
      case TableFunctionContext call ->
          TimeWindows.of(call)
              .map(windows -> windowed(windows, call.alias()))
              .orElseGet(() -> function(call));
      default -> throw Errors.unknownRule(primary);
    };
  }

  private Bound windowed(TimeWindows windows, @Nullable AliasContext alias) {
    Bound input = named(windows.table(), null);
    Namespace.Table table = input.names().tables().getFirst();
    BoundQuery rows = windows.over(input, queries);
    return new Bound(
        rows.node(),
        namespace(table.name(), alias, rows.outputs(), List.of())
            .inSchema(alias == null ? table.schema() : null));
  }

  private Bound function(TableFunctionContext call) {
    String function = call.functionName().getText().replaceFirst("^pg_catalog\\.", "");
    NameContext written = call.alias() == null ? call.name() : call.alias().name();
    QualifiedNameContext full = call.functionName().qualifiedName();
    String name =
        written != null ? written.getText() : full == null ? function : Names.parts(full).getLast();
    List<Expr> arguments =
        queries
            .expressions(lateralScope(), Clause.plain("functions in FROM"))
            .bind(call.expressions());
    SubqueryJoins joins = binding.subqueries().over(LogicalNodes.ONE_ROW);
    List<Expr> resolved = Expr.map(arguments, joins::resolve);
    List<Column> fields =
        call.columnDefinition().stream()
            .map(field -> new Column(field.name().getText(), TypeBinder.bind(field.type())))
            .toList();
    boolean numbered = call.ordinality != null;
    BoundQuery rows =
        Optional.of(function)
            .filter(_ -> function.equals("generate_series") && !numbered && fields.isEmpty())
            .flatMap(_ -> Series.bind(resolved, name, binding))
            .or(() -> RowFunctions.inFrom(function, resolved, name, fields, numbered, binding))
            .map(own ->
                new BoundQuery(
                    joins.node().equals(LogicalNodes.ONE_ROW)
                        ? own.node()
                        : LateralJoins.of(
                            JoinKind.INNER, joins.node(), own.node(), List.of(), binding.ids()),
                    own.outputs()))
            .or(() -> {
              if (numbered || !fields.isEmpty()) {
                throw SqlException.unsupported(function + " WITH ORDINALITY or with column types");
              }
              return SetFunctions.inFrom(function, arguments, name, binding);
            })
            .orElseGet(() -> oneRow(call, function, resolved, joins.node(), name));
    Namespace names = namespace(name, call.alias(), rows.outputs(), List.of());
    boolean scalar = rows.outputs().size() == 1 && fields.isEmpty();
    return new Bound(rows.node(), scalar ? names.asScalar() : names);
  }

  /** Any other function gives one row with its value. */
  private BoundQuery oneRow(
      TableFunctionContext call,
      String function,
      List<Expr> arguments,
      LogicalNode row,
      String name) {
    Expr value =
        new FunctionCalls(binding, call.functionName(), arguments)
            .bind(() -> builtIn(function, arguments));
    return new BoundQuery(row, List.of(new OutputColumn(name, value))).materialized(binding);
  }

  private Expr builtIn(String function, List<Expr> arguments) {
    Expr value;
    try {
      value =
          binding
              .catalogTerms()
              .function(function, arguments)
              .orElseGet(() -> binding.typing().call(function, arguments));
    } catch (SqlException _) {
      throw SqlException.unsupported("the function " + function + " in FROM");
    }
    if (!SessionFunctions.isImmutable(function) && binding.definesView()) {
      throw SqlException.unsupported(function + "() in the FROM of a materialized view");
    }
    return value;
  }

  private static Bound aliased(LogicalNode node, List<OutputColumn> columns, AliasContext alias) {
    return new Bound(node, namespace("", alias, columns, List.of()));
  }

  private static Namespace namespace(
      String ownName,
      @Nullable AliasContext alias,
      List<OutputColumn> columns,
      List<Expr> primaryKey) {
    String name = alias == null ? ownName : alias.name().getText();
    List<String> columnNames = Names.of(alias == null ? null : alias.nameList());
    return Namespace.of(name, OutputColumn.renamed(columns, columnNames, name), primaryKey);
  }

  Bound named(QualifiedNameContext written, @Nullable AliasContext alias) {
    binding.countTable();
    String name = Names.parts(written).getLast();
    Optional<Scope> defining = scope.defining(name).filter(_ -> written.label().isEmpty());
    if (defining.isPresent()) {
      BoundQuery query =
          queries.commonTable(
              requireNonNull(defining.get().commonTables().get(name)),
              requireNonNull(defining.get().outer()));
      return new Bound(query.node(), namespace(name, alias, query.outputs(), List.of()));
    }
    Relation relation = binding.readable(written);
    Bound rows = rowsOf(relation, name, alias);
    return alias != null
        ? rows
        : new Bound(rows.node(), rows.names().inSchema(binding.inputs().nameOf(relation).schema()));
  }

  private Bound rowsOf(Relation relation, String name, @Nullable AliasContext alias) {
    if (relation instanceof Relation.PlainView view) {
      BoundQuery query = binding.inputs().inside(view, () -> queryOf(view));
      List<OutputColumn> visible =
          binding.inputs().visible(view, OutputColumn.of(view, query.columns()));

      return new Bound(
          binding.mustGuard(view) ? new LogicalNode.Barrier(query.node()) : query.node(),
          namespace(name, alias, visible, List.of()));
    }

    List<ColumnRef> columns = binding.ids().next(relation.types());
    binding.catalogTerms().noteNames(relation, columns);
    List<Expr> primaryKey =
        relation instanceof Relation.Table table
            ? table.primaryKey().stream().<Expr>map(columns::get).toList()
            : List.of();
    List<OutputColumn> visible =
        binding.inputs().visible(relation, OutputColumn.of(relation, columns));
    return new Bound(rowsOf(relation, columns), namespace(name, alias, visible, primaryKey));
  }

  private LogicalNode rowsOf(Relation relation, List<ColumnRef> columns) {
    if (relation.equals(SkippedRows.OF_ALL_VIEWS)) {
      return SkippedRowsUnion.of(columns, binding);
    }
    if (relation.equals(LateEvents.OF_ALL_SOURCES)) {
      return LateEventsUnion.of(columns, binding);
    }
    return new LogicalNode.Scan(
        relation.id(), columns, relation instanceof Relation.Source && !Upserts.feed(relation));
  }

  private BoundQuery queryOf(Relation.PlainView view) {
    CreatePlainViewContext create =
        (CreatePlainViewContext)
            ScriptParser.parse(view.definition().sql()).getFirst().definition();
    return queries.bind(create.query(), Scope.ROOT).materialized(binding);
  }

  private Bound cross(Bound left, Bound right) {
    LogicalNode product = join("inner", left, right, List.of());
    LogicalNodes.checkSize(product);
    return new Bound(product, left.names().plus(right.names()));
  }

  private Bound join(Bound left, Bound right, JoinContext join) {
    if (join.cross != null) {
      return cross(left, right);
    }
    String side = join.joinKind() == null ? "inner" : join.joinKind().side.getText();
    if (join.usingAlias != null) {
      throw SqlException.unsupported("an alias for the columns of USING");
    }
    if (join.expression() == null) {
      List<String> names =
          join.natural != null ? commonNames(left, right) : Names.of(join.nameList());
      return using(side, left, right, names, join.asof != null);
    }
    Namespace names = left.names().plus(right.names());
    Expr on =
        queries
            .expressions(scope.nest(names), Clause.plain("JOIN/ON"))
            .condition(join.expression());
    if (join.asof != null) {
      return new Bound(asOf(side, left, right, List.of(on)), names);
    }
    if (!Subqueries.occurIn(on)) {
      return new Bound(join(side, left, right, List.of(on)), names);
    }
    if (!side.equals("inner")) {
      return new Bound(outerWithSubqueries(side, left, right, on), names);
    }
    return new Bound(binding.subqueries().over(cross(left, right).node()).where(on), names);
  }

  /** Computes each subquery for the rows of the one side that it reads. */
  private LogicalNode outerWithSubqueries(String side, Bound left, Bound right, Expr on) {
    SubqueryJoins lefts = binding.subqueries().over(left.node());
    SubqueryJoins rights = binding.subqueries().over(right.node());
    Expr resolved =
        Subqueries.replaced(
            on,
            subquery -> {
              if (!Subqueries.occurInWith(subquery, LogicalNodes.columns(right.node()))) {
                return lefts.resolve(subquery);
              }
              if (Subqueries.occurInWith(subquery, LogicalNodes.columns(left.node()))
                  || isLateral(left, right)) {
                throw SqlException.unsupported(
                    "a subquery that reads both sides, in the ON clause of an outer join,");
              }
              return rights.resolve(subquery);
            });
    return join(
        side,
        new Bound(lefts.node(), left.names()),
        new Bound(rights.node(), right.names()),
        List.of(resolved));
  }

  private LogicalNode asOf(String side, Bound left, Bound right, List<Expr> on) {
    if (side.equals("right") || side.equals("full") || isLateral(left, right)) {
      throw SqlException.unsupported("an ASOF JOIN that is RIGHT, FULL or LATERAL");
    }
    return new AsOfJoin(left.node(), right.node(), side.equals("left"), binding).on(on);
  }

  private boolean isLateral(Bound left, Bound right) {
    return hasLateral
        && !Collections.disjoint(
            LogicalNodes.correlations(right.node()), LogicalNodes.columns(left.node()));
  }

  private LogicalNode join(String side, Bound left, Bound right, List<Expr> on) {
    if (isLateral(left, right)) {
      if (side.equals("right") || side.equals("full")) {
        throw Errors.of(
            SqlState.INVALID_COLUMN_REFERENCE,
            "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
      }
      JoinKind kind = side.equals("left") ? JoinKind.LEFT : JoinKind.INNER;
      return LateralJoins.of(kind, left.node(), right.node(), on, binding.ids());
    }
    return switch (side) {
      case "left" -> new LogicalNode.Join(JoinKind.LEFT, left.node(), right.node(), on);
      case "right" -> new LogicalNode.Join(JoinKind.LEFT, right.node(), left.node(), on);
      case "full" -> new LogicalNode.Join(JoinKind.FULL, left.node(), right.node(), on);
      default -> new LogicalNode.Join(JoinKind.INNER, left.node(), right.node(), on);
    };
  }

  private List<String> commonNames(Bound left, Bound right) {
    List<String> rightNames = right.names().columns().stream().map(OutputColumn::name).toList();
    return binding.catalogTerms().ordinary(left.names().columns()).stream()
        .map(OutputColumn::name)
        .filter(rightNames::contains)
        .toList();
  }

  /**
   * Each named pair of columns becomes one column, and those come first. In an as-of join, the last
   * is the time.
   */
  private Bound using(String side, Bound left, Bound right, List<String> names, boolean isAsOf) {
    boolean hasSets = binding.inputs().hasGroupingSets();
    List<Expr> on = new ArrayList<>();
    List<OutputColumn> merged = new ArrayList<>();
    for (String name : names) {
      List<Expr> pair = List.of(usingColumn(left, name, "left"), usingColumn(right, name, "right"));
      List<Expr> unified = binding.typing().unify(pair, "JOIN/USING");
      on.add(binding.typing().call(isAsOf && on.size() == names.size() - 1 ? ">=" : "=", pair));
      Expr value =
          switch (side) {
            case "right" -> unified.getLast();
            case "full" -> Exprs.coalesce(unified.getFirst(), unified.getLast());
            // As in PostgreSQL, it is the same key as the side that needs no conversion.
            case "inner" ->
                (hasSets
                        && !isAsOf
                        && !pair.contains(unified.getFirst())
                        && pair.contains(unified.getLast()))
                    ? unified.getLast()
                    : unified.getFirst();
            default -> unified.getFirst();
          };
      merged.add(new OutputColumn(name, value));
    }
    Names.requireDistinct(names);
    LogicalNode pairs = isAsOf ? asOf(side, left, right, on) : join(side, left, right, on);
    // Grouping sets must see what a merged column is made of, since they can have just its parts.
    BoundQuery computed = new BoundQuery(pairs, merged);
    BoundQuery joined = hasSets ? computed : computed.materialized(binding);
    Namespace both = left.names().plus(right.names());
    Stream<OutputColumn> others = both.columns().stream().filter(c -> !names.contains(c.name()));
    return new Bound(
        joined.node(),
        new Namespace(both.tables(), Stream.concat(joined.outputs().stream(), others).toList()));
  }

  private static Expr usingColumn(Bound table, String name, String side) {
    return Namespace.find(table.names().columns(), name)
        .orElseThrow(() ->
            Errors.of(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" specified in USING clause does not exist in %s table",
                name,
                side))
        .value();
  }
}
