package io.tidemark.gateway.planning;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A call of a function that asks the session or waits for the cluster, which no expression can. The
 * session makes the call, and gives the query its result as a further parameter.
 *
 * @param written the call as the statement has it
 * @param arguments yields one row, which ends with whether the statement reaches the call
 * @param column is set for a call that is made for each row of the result instead. That column has
 *     the argument, which the session replaces by the call's result.
 */
public record SessionCall(
    Kind kind, Expr.Call written, PreparedQuery arguments, OptionalInt column) {
  public static final String UNKNOWN_SETTING = "unrecognized configuration parameter \"%s\"";

  /** The functions, by their names in upper case. */
  public enum Kind {
    PIN_EPOCH,
    RELEASE_EPOCH,
    WAIT_FOR_OFFSET,
    WAIT_FOR_LSN,
    ADD_NODES,
    DRAIN_NODES,
    REMOVE_NODES,
    REPLACE_NODE,
    SET_COORDINATORS,
    BACKUP_ORIGIN,
    BACKUP_PAGE,
    CURRENT_SETTING,
    SET_CONFIG,
    SESSION_USER,
    CURRENT_USER,
    VERSION,
    PG_BACKEND_PID,
    PG_ADVISORY_LOCK,
    PG_ADVISORY_XACT_LOCK,
    PG_TRY_ADVISORY_LOCK,
    PG_TRY_ADVISORY_XACT_LOCK,
    PG_ADVISORY_UNLOCK,
    PG_ADVISORY_UNLOCK_ALL,
    PG_CANCEL_BACKEND,
    PG_TERMINATE_BACKEND;

    /** Returns whether it needs nothing of an epoch. */
    public boolean staysInSession() {
      return switch (this) {
        case CURRENT_SETTING, SET_CONFIG, SESSION_USER, CURRENT_USER, VERSION, PG_BACKEND_PID ->
            true;
        default -> isAboutLock();
      };
    }

    private boolean isAboutLock() {
      return name().contains("_ADVISORY_");
    }

    /** Returns whether it is a command in the form of a function, as {@code set_config} is SET. */
    boolean isCommand() {
      return switch (this) {
        case SET_CONFIG, WAIT_FOR_OFFSET, WAIT_FOR_LSN, RELEASE_EPOCH -> true;
        case ADD_NODES, DRAIN_NODES, REMOVE_NODES, REPLACE_NODE, SET_COORDINATORS -> true;
        default -> isAboutLock();
      };
    }

    private static Optional<Kind> of(Expr.Call call) {
      return Stream.of(values())
          .filter(kind -> kind.name().equalsIgnoreCase(call.function()))
          .findFirst();
    }
  }

  public SqlType resultType() {
    return written.type();
  }

  /**
   * Takes the calls out of a SELECT without FROM, where each is made exactly once. Anywhere else it
   * takes those that only read the session. The others are refused.
   */
  public static final class Extractor {
    private static final Set<String> READINGS =
        Set.of("current_setting", "session_user", "current_user", "version", "pg_backend_pid");

    private final Catalog catalog;
    private final int firstParameter;
    private final List<SessionCall> found = new ArrayList<>();
    private final List<SessionCall> byRow = new ArrayList<>();

    public Extractor(Catalog catalog, int firstParameter) {
      this.catalog = catalog;
      this.firstParameter = firstParameter;
    }

    public List<SessionCall> found() {
      return Stream.concat(found.stream(), byRow.stream()).toList();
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
      return withoutCalls(replaceSignals(replaceReadings(rest)), query.columns());
    }

    /** Takes out of the query of a COPY or SUBSCRIBE the calls that only read the session. */
    public Statement.Query extractReadingsFrom(Statement.Query query) {
      return withoutCalls(replaceReadings(query.plan()), query.columns());
    }

    private static Statement.Query withoutCalls(Rel plan, List<Column> columns) {
      Rels.expressions(plan).forEach(Extractor::refuseCalls);
      return new Statement.Query(plan, columns);
    }

    private static void refuseCalls(Expr expression) {
      if (expression instanceof Expr.Call call && Kind.of(call).isPresent()) {
        throw SqlException.unsupported("a call of %s() for each row".formatted(call.function()));
      }
      expression.children().forEach(Extractor::refuseCalls);
    }

    /** Takes out of a write the calls that only read the session. */
    Statement.Write extractFrom(Statement.Write write) {
      Statement.Write rest =
          switch (write) {
            case Statement.Insert(var table, Rel rows, var onConflict) -> {
              if (onConflict != null) {
                refuseCalls(onConflict.condition());
                onConflict.newRow().forEach(Extractor::refuseCalls);
              }
              yield new Statement.Insert(
                  table, Rels.map(rows, id -> id, this::inWrite), onConflict);
            }
            case Statement.Update(var table, Expr condition, var newRow) ->
                new Statement.Update(table, inWrite(condition), Expr.map(newRow, this::inWrite));
            case Statement.Delete(var table, Expr condition) ->
                new Statement.Delete(table, inWrite(condition));
            case Statement.Truncate _ -> write;
          };
      return found.isEmpty() ? write : rest;
    }

    Returning extractFrom(Returning returning) {
      return new Returning(Expr.map(returning.values(), this::inWrite), returning.columns());
    }

    private Expr inWrite(Expr expression) {
      Expr rest = replaceReading(expression);
      refuseCalls(rest);
      return rest;
    }

    /**
     * Takes signals out of the select list, as in {@code SELECT pg_terminate_backend(pid) FROM …}.
     */
    private Rel replaceSignals(Rel plan) {
      if (!(plan instanceof Rel.Project(Rel input, var expressions))) {
        return plan;
      }
      List<Expr> rest = new ArrayList<>(expressions);
      for (int column = 0; column < rest.size(); column++) {
        for (Kind kind : List.of(Kind.PG_CANCEL_BACKEND, Kind.PG_TERMINATE_BACKEND)) {
          if (rest.get(column) instanceof Expr.Call call
              && kind.name().equalsIgnoreCase(call.function())) {
            rest.set(column, call.arguments().getFirst());
            byRow.add(new SessionCall(kind, call, rowOf(List.of()), OptionalInt.of(column)));
          }
        }
      }
      return new Rel.Project(input, rest);
    }

    private Rel replaceReadings(Rel plan) {
      return Rels.map(plan, id -> id, this::replaceReading);
    }

    private Expr replaceReading(Expr expression) {
      return expression instanceof Expr.Call call
              && READINGS.contains(call.function())
              && isConstant(call)
          ? replaceCall(call, Expr.map(call.arguments(), this::replaceReading), Exprs.TRUE)
          : expression.mapChildren(this::replaceReading);
    }

    private static boolean isConstant(Expr expression) {
      return !(expression instanceof Expr.ColumnRef)
          && expression.children().stream().allMatch(Extractor::isConstant);
    }

    private List<Expr> replaceAll(List<Expr> expressions) {
      return Expr.map(expressions, expression -> replace(expression, Exprs.TRUE));
    }

    private Expr replace(Expr expression, Expr reached) {
      return switch (expression) {
        case Expr.Cast(var operand, var type) -> new Expr.Cast(replace(operand, reached), type);
        case Expr.Call call -> replaceCall(call, replaceOperands(call, reached), reached);
        default -> replaceReading(expression);
      };
    }

    private List<Expr> replaceOperands(Expr.Call call, Expr reached) {
      String test = Exprs.GOES_ON_IF.get(call.function());
      List<Expr> operands = new ArrayList<>();
      List<Expr> conditions = new ArrayList<>(List.of(reached));
      for (Expr operand : call.arguments()) {
        operands.add(
            replace(
                operand,
                conditions.size() == 1 || !asksSession(operand)
                    ? reached
                    : Functions.call("and", conditions)));
        if (test != null) {
          conditions.add(Functions.call(test, List.of(operands.getLast())));
        }
      }
      return List.copyOf(operands);
    }

    private static boolean asksSession(Expr expression) {
      return (expression instanceof Expr.Call call
              && !SessionFunctions.isImmutable(call.function()))
          || expression.children().stream().anyMatch(Extractor::asksSession);
    }

    private Expr replaceCall(Expr.Call call, List<Expr> arguments, Expr reached) {
      Optional<Kind> kind = Kind.of(call);
      if (kind.isEmpty()) {
        return new Expr.Call(call.function(), arguments, call.type());
      }
      List<Expr> row = new ArrayList<>(Expr.map(arguments, value -> Exprs.when(reached, value)));
      row.add(reached);
      found.add(new SessionCall(kind.get(), call, rowOf(List.copyOf(row)), OptionalInt.empty()));
      Expr result = new Expr.Parameter(firstParameter + found.size() - 1, call.type());
      // The session gives NULL for an unknown setting, which fails only where a row reaches it.
      return kind.get() == Kind.CURRENT_SETTING
          ? Terms.orUndefined(result, arguments.getFirst(), UNKNOWN_SETTING)
          : result;
    }

    private PreparedQuery rowOf(List<Expr> values) {
      List<SqlType> types = values.stream().map(Expr::type).toList();
      List<Column> columns = types.stream().map(type -> new Column("argument", type)).toList();
      Rel row = new Rel.Values(List.of(values), types);
      return PreparedQuery.prepare(new Statement.Query(row, columns), catalog);
    }
  }
}
