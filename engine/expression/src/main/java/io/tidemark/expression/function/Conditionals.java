package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BOOLEAN;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.kernel.Category;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** Logic, tests for NULL, and the forms that choose one of their arguments. */
final class Conditionals {
  /** The compiler turns these forms into steps of their own, so that they can skip operands. */
  private static final Kernel COMPILED_ELSEWHERE =
      (_, _, _, _) -> {
        throw new InvariantViolation("a special form was run as a function");
      };

  private Conditionals() {}

  static void register(FunctionRegistry registry) {
    for (String name : List.of("and", "or")) {
      registry.addGeneric(
          name, arguments -> Overload.of(booleans(name, arguments), BOOLEAN, COMPILED_ELSEWHERE));
    }
    registry.addGeneric(
        "not",
        arguments ->
            Overload.of(
                booleans("not", arguments), BOOLEAN, Arguments.longKernel(a -> 1 - a.integer(0))));
    addTest(registry, "null", a -> a.isNull(0));
    addTest(registry, "unknown", a -> a.isNull(0));
    addTest(registry, "true", a -> !a.isNull(0) && a.integer(0) == 1);
    addTest(registry, "false", a -> !a.isNull(0) && a.integer(0) == 0);
    addTest(registry, "needed", a -> a.isNull(0) || a.integer(0) == 1);
    registry.addGeneric("in", Conditionals::in);
    registry.add(
        "at most one row",
        Overload.byRow(List.of(SqlType.BIGINT), BOOLEAN, a -> atMostOneRow(a.integer(0))));
    registry.addGeneric(
        Functions.VALUE_OR_NULL,
        arguments -> Overload.of(arguments, arguments.getFirst(), COMPILED_ELSEWHERE));
    registry.addGeneric(
        Functions.ERROR_OF, arguments -> Overload.of(arguments, SqlType.TEXT, COMPILED_ELSEWHERE));
    registry.add(
        Functions.RAISE,
        Overload.of(List.of(SqlType.TEXT), BOOLEAN, Arguments.longKernel(Conditionals::raise))
            .seeingNulls());
    addChoice(registry, "coalesce", COMPILED_ELSEWHERE);
    addChoice(registry, "least", extreme(-1));
    addChoice(registry, "greatest", extreme(1));
    registry.addGeneric("nullif", arguments -> arguments.size() == 2 ? nullIf(arguments) : null);
  }

  private static long raise(Arguments error) {
    if (!error.isNull(0)) {
      throw SqlException.fromText(error.text(0));
    }
    return 1;
  }

  /** Guards the value of a scalar subquery, given its number of rows. */
  private static boolean atMostOneRow(long rows) {
    if (rows > 1) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "more than one row returned by a subquery used as an expression");
    }
    return true;
  }

  private static List<SqlType> booleans(String name, List<SqlType> arguments) {
    for (SqlType type : arguments) {
      if (!Coercions.allows(type, BOOLEAN, CastContext.IMPLICIT)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "argument of %s must be type boolean, not type %s"
                .formatted(name.toUpperCase(Locale.ROOT), TypeNames.of(type)));
      }
    }
    return Collections.nCopies(arguments.size(), BOOLEAN);
  }

  private static void addTest(FunctionRegistry registry, String state, Predicate<Arguments> test) {
    for (boolean wanted : new boolean[] {true, false}) {
      String name = (wanted ? "is " : "is not ") + state;
      Kernel kernel = Arguments.longKernel(a -> test.test(a) == wanted ? 1 : 0);
      registry.addGeneric(
          name,
          arguments ->
              Overload.of(
                      state.equals("null")
                          ? List.of(Coercions.commonType(name, arguments))
                          : booleans(name, arguments),
                      BOOLEAN,
                      kernel)
                  .seeingNulls());
    }
  }

  private static Overload in(List<SqlType> arguments) {
    // Items that cannot be compared with the value give the error of "=", as in PostgreSQL.
    arguments.stream()
        .distinct()
        .forEach(item -> Library.resolve("=", List.of(arguments.getFirst(), item)));
    SqlType common = Coercions.unconstrained(Coercions.commonType("IN", arguments));
    return Overload.of(Collections.nCopies(arguments.size(), common), BOOLEAN, COMPILED_ELSEWHERE);
  }

  private static void addChoice(FunctionRegistry registry, String name, Kernel kernel) {
    registry.addGeneric(
        name,
        arguments -> {
          SqlType common = Coercions.commonType(name.toUpperCase(Locale.ROOT), arguments);
          return arguments.isEmpty()
              ? null
              : Overload.of(Collections.nCopies(arguments.size(), common), common, kernel)
                  .seeingNulls();
        });
  }

  private static Kernel extreme(int sign) {
    return (arguments, rows, count, result) -> {
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        Vector best = arguments[0];
        for (int a = 1; a < arguments.length; a++) {
          Vector next = arguments[a];
          if (best.nulls[row]
              || (!next.nulls[row] && sign * RowOrder.compareValues(next, row, best, row) > 0)) {
            best = next;
          }
        }
        result.setFrom(row, best, row);
      }
    };
  }

  private static Overload nullIf(List<SqlType> arguments) {
    List<SqlType> operands = Comparisons.operands(arguments);
    // PostgreSQL compares integers of different widths without a cast, so the first keeps its type.
    boolean keepsType =
        Category.of(arguments.getFirst().kind()) == Category.NUMBER
            && Casts.changesNothing(arguments.getFirst(), operands.getFirst());
    SqlType type = keepsType ? arguments.getFirst() : operands.getFirst();
    Kernel kernel =
        (values, rows, count, result) -> {
          for (int i = 0; i < count; i++) {
            if (RowOrder.compareNullsLast(values[0], rows[i], values[1], rows[i]) == 0) {
              result.setNull(rows[i]);
            } else {
              result.setFrom(rows[i], values[0], rows[i]);
            }
          }
        };
    return Overload.of(List.of(type, operands.getLast()), type, kernel).seeingNulls();
  }
}
