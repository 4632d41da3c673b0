package io.tidemark.expression.function;

import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's typing rules for calls, casts and aggregates.
 *
 * <p>Operators are named by their symbols; {@code -} and {@code +} may have one argument. SQL's
 * special forms are named {@code and} and {@code or} (of any number of arguments), {@code not},
 * {@code is [not] null|true|false|unknown}, {@code is [not] distinct from}, {@code in} (the value,
 * then the list), {@code = any} and any other comparison with {@code any} or {@code all}, {@code
 * [not] like|ilike} (with an optional third argument, the escape), {@code array} (the constructor),
 * {@code []} (a subscript), {@code extract} (the field as text, then the value) and {@code
 * position} (the needle, then the text).
 */
public final class Functions {
  /** Yields its argument, or NULL where that fails. */
  public static final String VALUE_OR_NULL = "value or null";

  /**
   * True unless its argument is false. As a condition it leaves out only rows that the query drops
   * further up, so a plan without it gives the same result.
   */
  public static final String IS_NEEDED = "is needed";

  /** Yields as text the error with which its argument fails, or NULL. */
  public static final String ERROR_OF = "error of";

  /** Raises the error that {@link #ERROR_OF} has caught, and is true for NULL. */
  public static final String RAISE = "raise if any";

  private static final Map<String, SqlType> OF_THE_EPOCH =
      Map.of("now", SqlType.TIMESTAMPTZ, "current_epoch", SqlType.BIGINT);

  private Functions() {}

  /**
   * Chooses an overload.
   *
   * @throws SqlException 42883 if none fits, 42725 if several do, and 0A000 for a function of
   *     PostgreSQL's that is not implemented
   */
  public static Signature resolve(String name, List<SqlType> arguments) {
    if (OF_THE_EPOCH.containsKey(name) && arguments.isEmpty()) {
      return new Signature(arguments, OF_THE_EPOCH.get(name));
    }
    Overload overload = Library.resolve(name, arguments);
    return new Signature(overload.parametersFor(arguments), overload.result());
  }

  /** Returns the parameters of each built-in function that a {@link Resolution} has to consider. */
  public static List<List<SqlType>> declarations(String name, List<SqlType> arguments) {
    return OF_THE_EPOCH.containsKey(name)
        ? List.of(List.of())
        : Library.declarations(name, arguments);
  }

  /** As {@link #declarations}, for the forms of a built-in function that only PostgreSQL has. */
  public static List<List<SqlType>> absentDeclarations(String name) {
    return Library.ABSENT_FORMS.getOrDefault(name, List.of());
  }

  /** Returns a resolved call, with its arguments cast as needed. */
  public static Expr call(String name, List<Expr> arguments) {
    Signature signature = resolve(name, arguments.stream().map(Expr::type).toList());
    return new Expr.Call(
        name, Coercions.convert(arguments, signature.parameters()), signature.result());
  }

  /** Tells whether equal arguments may give different results. Such calls cannot be evaluated. */
  public static boolean isVolatile(String name) {
    return OF_THE_EPOCH.containsKey(name);
  }

  /** Tells whether NULL literals among a call's arguments make it NULL, whatever the others are. */
  public static boolean isAlwaysNull(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    if (arguments.stream().noneMatch(Functions::isNull)) {
      return false;
    }
    if (call.function().equals("in")) {
      return isNull(arguments.getFirst()) || arguments.stream().skip(1).allMatch(Functions::isNull);
    }
    return Library.resolve(call.function(), arguments.stream().map(Expr::type).toList()).strict();
  }

  private static boolean isNull(Expr expr) {
    return expr instanceof Expr.Literal literal && literal.text() == null;
  }

  public static boolean canCast(SqlType from, SqlType to, CastContext context) {
    return Coercions.allows(from, to, context);
  }

  /**
   * Returns the operand as the type. An explicit cast to {@code varchar(n)} cuts the text, whereas
   * any other cast, and a bare {@link Expr.Cast}, fails on text that is too long.
   */
  public static Expr cast(Expr operand, SqlType to, CastContext context) {
    if (!canCast(operand.type(), to, context)) {
      throw Coercions.cannotCast(operand.type(), to);
    }
    SqlType each = to.element() == null ? to : to.element();
    if (context == CastContext.EXPLICIT
        && each.kind() == Kind.VARCHAR
        && each.precision() != SqlType.ANY) {
      Expr length = new Expr.Literal(Integer.toString(each.precision()), SqlType.INTEGER);
      Expr cut =
          to.element() == null
              ? call("left", List.of(Coercions.convert(operand, SqlType.TEXT), length))
              : call(
                  "left of each",
                  List.of(Coercions.convert(operand, SqlType.arrayOf(SqlType.TEXT)), length));
      return Coercions.convert(cut, to);
    }
    return Coercions.convert(operand, to);
  }

  /**
   * Returns the one type for the branches of a CASE, a UNION or the like.
   *
   * @param construct its name, for the error 42804
   */
  public static SqlType commonType(String construct, List<SqlType> types) {
    return Coercions.commonType(construct, types);
  }

  /** Returns the types of {@code count}, {@code sum}, {@code avg}, {@code min} or {@code max}. */
  public static Signature aggregate(String name, SqlType argument) {
    Kind kind = argument.kind();
    SqlType result =
        switch (name) {
          case "count" -> SqlType.BIGINT;
          case "sum", "avg" -> totalType(name, kind);
          case "min", "max" ->
              switch (kind) {
                case BOOLEAN, BYTEA, UUID, JSON, JSONB -> null;
                case UNKNOWN, VARCHAR ->
                    argument.isPadded() ? argument.withPrecision(SqlType.ANY) : SqlType.TEXT;
                default -> Coercions.unconstrained(argument);
              };
          default -> null;
        };
    if (result == null) {
      throw Library.noMatch(name, List.of(argument), kind == Kind.UNKNOWN);
    }
    if (kind == Kind.TIME && result.equals(SqlType.INTERVAL)) {
      return new Signature(List.of(result), result);
    }
    return new Signature(List.of(kind == Kind.UNKNOWN ? SqlType.TEXT : argument), result);
  }

  private static @Nullable SqlType totalType(String name, Kind kind) {
    boolean sum = name.equals("sum");
    return switch (kind) {
      case SMALLINT, INTEGER -> sum ? SqlType.BIGINT : SqlType.NUMERIC;
      case BIGINT, NUMERIC -> SqlType.NUMERIC;
      case REAL -> sum ? SqlType.REAL : SqlType.DOUBLE;
      case DOUBLE -> SqlType.DOUBLE;
      case TIME, INTERVAL -> SqlType.INTERVAL;
      default -> null;
    };
  }
}
