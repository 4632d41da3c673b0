package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.TEXT;
import static io.tidemark.types.SqlType.TIMESTAMP;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes a time zone into the casts and calls that depend on one.
 *
 * <p>A plan means the same wherever it runs: its casts, calls and literals are in UTC unless they
 * name another zone. In UTC nothing is rewritten.
 */
public final class Zoning {
  /** Ends the name of a function that takes a zone after its usual arguments. */
  public static final String IN_ZONE = " in zone";

  /** Adds an interval to an instant, with its days and months counted in a zone. */
  public static final String ADD = "add" + IN_ZONE;

  private Zoning() {}

  /** Returns the name of the function that casts its first argument in the zone of its second. */
  public static String castName(SqlType to) {
    return "cast to " + TypeNames.of(to) + IN_ZONE;
  }

  /** Reads a quoted literal as the type, if a zone matters to that. Returns others as they are. */
  public static Expr literal(Expr value, SqlType type, Zone zone) {
    return !zone.isUtc()
            && hasInstants(type)
            && value instanceof Expr.Literal(String text, SqlType written)
            && written.kind() == Kind.UNKNOWN
        ? new Expr.Literal(TextFormat.format(type, TextFormat.parse(type, text, zone), 0), type)
        : value;
  }

  /** Does the part of an allowed cast that depends on the zone. The caller casts the result. */
  public static Expr cast(Expr value, SqlType to, Zone zone) {
    SqlType from = value.type();
    if (zone.isUtc() || hasInstants(from) == hasInstants(to) || from.kind() == Kind.UNKNOWN) {
      return value;
    }
    if (isLocalTime(to) && from.kind() == Kind.TIMESTAMPTZ) {
      return call("timezone", argument(zone), value);
    }
    if (isLocalTime(from)) {
      return call("timezone", argument(zone), Coercions.convert(value, TIMESTAMP));
    }
    return call(castName(withTextForVarchar(to)), value, argument(zone));
  }

  /** Returns a resolved call as it is meant in the zone. */
  public static Expr.Call call(Expr.Call call, Zone zone) {
    List<Expr> arguments = call.arguments();
    if (!zone.isUtc() && call.function().equals("to_timestamp") && arguments.size() == 2) {
      return withZone(call.function() + IN_ZONE, call, zone);
    }
    if (zone.isUtc() || arguments.stream().noneMatch(value -> hasInstants(value.type()))) {
      return call;
    }
    String name = call.function();
    return switch (name) {
      case "date_trunc" -> arguments.size() == 2 ? withZone(name, call, zone) : call;
      case "age", "extract", "date_part", "to_char", "(series)" ->
          withZone(name + IN_ZONE, call, zone);
      case "+", "-" -> call.type().equals(TIMESTAMPTZ) ? shift(call, zone) : call;
      case "concat", "concat_ws", "format" ->
          call(name, Expr.map(arguments, value -> cast(value, TEXT, zone)));
      case "to_json",
          "to_jsonb",
          "json_build_array",
          "jsonb_build_array",
          "json_build_object",
          "jsonb_build_object" ->
          call(name, Expr.map(arguments, value -> asJson(value, zone)));
      case "array_to_json" -> call("to_json", asJson(arguments.getFirst(), zone));
      case "array_to_string" ->
          call(name, cast(arguments.getFirst(), SqlType.arrayOf(TEXT), zone), arguments.getLast());
      default -> call;
    };
  }

  private static Expr asJson(Expr value, Zone zone) {
    return hasInstants(value.type()) ? call("to_json" + IN_ZONE, value, argument(zone)) : value;
  }

  private static Expr.Call shift(Expr.Call call, Zone zone) {
    int timeAt = call.arguments().getFirst().type().kind() == Kind.TIMESTAMPTZ ? 0 : 1;
    Expr by = call.arguments().get(1 - timeAt);
    if (by instanceof Expr.Literal(String text, _)
        && text != null
        && ((ObjectVector) TextFormat.parse(INTERVAL, text)).values[0] instanceof Interval span
        && span.months() == 0
        && span.days() == 0) {
      return call;
    }
    return call(
        ADD,
        call.arguments().get(timeAt),
        call.function().equals("-") ? call("-", by) : by,
        argument(zone));
  }

  private static Expr.Call withZone(String name, Expr.Call call, Zone zone) {
    return call(name, Stream.concat(call.arguments().stream(), Stream.of(argument(zone))).toList());
  }

  private static Expr.Call call(String name, Expr... arguments) {
    return call(name, List.of(arguments));
  }

  private static Expr.Call call(String name, List<Expr> arguments) {
    List<SqlType> types = arguments.stream().map(Expr::type).toList();
    return new Expr.Call(name, arguments, Functions.resolve(name, types).result());
  }

  private static Expr argument(Zone zone) {
    return zone.equals(Zone.OPEN) ? ColumnDefault.ZONE : new Expr.Literal(zone.asArgument(), TEXT);
  }

  private static SqlType withTextForVarchar(SqlType type) {
    if (type.element() != null) {
      return SqlType.arrayOf(withTextForVarchar(type.element()));
    }
    return type.kind() == Kind.VARCHAR ? TEXT : SqlType.of(type.kind());
  }

  private static boolean hasInstants(SqlType type) {
    return requireNonNullElse(type.element(), type).kind() == Kind.TIMESTAMPTZ;
  }

  private static boolean isLocalTime(SqlType type) {
    return type.kind() == Kind.DATE || type.kind() == Kind.TIME || type.kind() == Kind.TIMESTAMP;
  }
}
