package io.tidemark.gateway.planning;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.Statement;
import io.tidemark.query.PreparedQuery;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A call of a function that asks the session or waits for the cluster, which no expression can. The
 * session makes the call, and gives the query its result as a further parameter.
 *
 * @param arguments yields one row
 */
public record SessionCall(Kind kind, PreparedQuery arguments, SqlType resultType) {
  /** The functions, by their names in upper case. */
  public enum Kind {
    PIN_EPOCH,
    RELEASE_EPOCH,
    WAIT_FOR_OFFSET,
    ADD_NODES,
    DRAIN_NODES,
    REMOVE_NODES,
    REPLACE_NODE,
    SET_COORDINATORS,
    BACKUP_ORIGIN,
    BACKUP_PAGE,
    CURRENT_SETTING,
    SET_CONFIG,
    CURRENT_USER,
    VERSION
  }

  /**
   * Takes the calls out of a SELECT without FROM, where each is made exactly once. Anywhere else it
   * takes those that only read the session. The others stay, and are refused when the query is
   * prepared.
   */
  static final class Extractor {
    private final Catalog catalog;
    private final int firstParameter;
    private final List<SessionCall> found = new ArrayList<>();

    Extractor(Catalog catalog, int firstParameter) {
      this.catalog = catalog;
      this.firstParameter = firstParameter;
    }

    List<SessionCall> found() {
      return List.copyOf(found);
    }

    Statement.Query extractFrom(Statement.Query query) {
      Rel rest =
          switch (query.plan()) {
            case Rel.Values(var rows, var types) when rows.size() == 1 ->
                new Rel.Values(List.of(replaceAll(rows.getFirst())), types);
            case Rel.Project(Rel.Values input, var expressions)
                when input.rows().size() == 1 && input.types().isEmpty() ->
                new Rel.Project(input, replaceAll(expressions));
            case Rel other -> other;
          };
      return new Statement.Query(Rels.map(rest, id -> id, this::replaceReading), query.columns());
    }

    private Expr replaceReading(Expr expression) {
      return expression instanceof Expr.Call(var function, var arguments, var type)
              && Set.of("current_setting", "current_user", "version").contains(function)
              && arguments.stream().allMatch(Extractor::isConstant)
          ? replaceCall(function, arguments, type)
          : expression.mapChildren(this::replaceReading);
    }

    private static boolean isConstant(Expr expression) {
      return !(expression instanceof Expr.ColumnRef)
          && expression.children().stream().allMatch(Extractor::isConstant);
    }

    private List<Expr> replaceAll(List<Expr> expressions) {
      return expressions.stream().map(this::replace).toList();
    }

    private Expr replace(Expr expression) {
      return switch (expression) {
        case Expr.Cast(var operand, var type) -> new Expr.Cast(replace(operand), type);
        case Expr.Call(var function, var arguments, var type) ->
            replaceCall(function, replaceAll(arguments), type);
        default -> expression;
      };
    }

    private Expr replaceCall(String function, List<Expr> arguments, SqlType type) {
      for (Kind kind : Kind.values()) {
        if (kind.name().equalsIgnoreCase(function)) {
          found.add(new SessionCall(kind, rowOf(arguments), type));
          return new Expr.Parameter(firstParameter + found.size() - 1, type);
        }
      }
      return new Expr.Call(function, arguments, type);
    }

    private PreparedQuery rowOf(List<Expr> values) {
      List<SqlType> types = values.stream().map(Expr::type).toList();
      List<Column> columns = types.stream().map(type -> new Column("argument", type)).toList();
      Rel row = new Rel.Values(List.of(values), types);
      return PreparedQuery.prepare(new Statement.Query(row, columns), catalog);
    }
  }
}
