package io.tidemark.expression.function.kernel;

import static java.util.function.Predicate.not;

import io.tidemark.plan.Expr;
import io.tidemark.types.CatalogType;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which types convert to which, and when. */
public final class Coercions {
  /** Within a category, a kind casts implicitly to those after it and by assignment to the rest. */
  private static final List<Kind> WIDENING =
      List.of(
          Kind.SMALLINT,
          Kind.INTEGER,
          Kind.BIGINT,
          Kind.NUMERIC,
          Kind.REAL,
          Kind.DOUBLE,
          Kind.DATE,
          Kind.TIMESTAMP,
          Kind.TIMESTAMPTZ);

  private Coercions() {}

  public static boolean allows(SqlType from, SqlType to, CastContext context) {
    CastContext needed = contextNeeded(from, to);
    return needed != null && needed.compareTo(context) <= 0;
  }

  private static @Nullable CastContext contextNeeded(SqlType from, SqlType to) {
    if (from.element() != null && to.element() != null) {
      return contextNeeded(from.element(), to.element());
    }
    Category source = Category.of(from.kind());
    Category target = Category.of(to.kind());
    if (from.kind() == to.kind() || source == Category.UNKNOWN) {
      return CastContext.IMPLICIT;
    }
    if (isJson(from) && isJson(to)) {
      return CastContext.ASSIGNMENT;
    }
    if (from.kind() == Kind.JSONB && (target == Category.NUMBER || target == Category.BOOLEAN)) {
      return CastContext.EXPLICIT;
    }
    if (from.kind() == Kind.TIME && target != Category.STRING) {
      return to.kind() == Kind.INTERVAL ? CastContext.IMPLICIT : null;
    }
    if (to.kind() == Kind.TIME && source != Category.STRING) {
      return EnumSet.of(Kind.TIMESTAMP, Kind.TIMESTAMPTZ, Kind.INTERVAL).contains(from.kind())
          ? CastContext.ASSIGNMENT
          : null;
    }
    if (source == target && source != Category.OTHER) {
      return WIDENING.indexOf(from.kind()) <= WIDENING.indexOf(to.kind())
          ? CastContext.IMPLICIT
          : CastContext.ASSIGNMENT;
    }
    if (target == Category.STRING) {
      return CastContext.ASSIGNMENT;
    }
    boolean booleanAndInteger =
        EnumSet.of(from.kind(), to.kind()).equals(EnumSet.of(Kind.BOOLEAN, Kind.INTEGER));
    return (source == Category.STRING || booleanAndInteger) ? CastContext.EXPLICIT : null;
  }

  /** Keeps a precision only if all types have it, so that casting to the result never rounds. */
  public static SqlType commonType(String construct, List<SqlType> types) {
    SqlType common = SqlType.UNKNOWN;
    for (SqlType type : types) {
      if (allows(type, common, CastContext.IMPLICIT) && common.kind() != Kind.UNKNOWN) {
        continue;
      }
      if (!allows(common, type, CastContext.IMPLICIT)) {
        if (Category.of(common.kind()) == Category.DATETIME
            && Category.of(type.kind()) == Category.DATETIME) {
          throw cannotCast(type, common);
        }
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "%s types %s and %s cannot be matched"
                .formatted(construct, TypeNames.of(common), TypeNames.of(type)));
      }
      common = type;
    }
    if (common.kind() == Kind.UNKNOWN) {
      return SqlType.TEXT;
    }
    if (CatalogType.occursIn(common)) {
      return types.stream().filter(not(SqlType.UNKNOWN::equals)).allMatch(common::equals)
          ? common
          : unconstrained(common);
    }
    return types.stream().allMatch(common::equals) ? common : unconstrained(common);
  }

  /** Returns the type without its precision, scale or length. */
  public static SqlType unconstrained(SqlType type) {
    return type.element() == null
        ? SqlType.of(type.kind())
        : SqlType.arrayOf(unconstrained(type.element()));
  }

  /** Casts each expression to its type, unless it only has a precision that the type lacks. */
  public static List<Expr> convert(List<Expr> expressions, List<SqlType> types) {
    List<Expr> converted = new ArrayList<>(expressions.size());
    for (int i = 0; i < expressions.size(); i++) {
      Expr expression = expressions.get(i);
      converted.add(
          unconstrained(expression.type()).equals(types.get(i))
              ? expression
              : convert(expression, types.get(i)));
    }
    return converted;
  }

  /** Casts an expression, without asking whether that is allowed. */
  public static Expr convert(Expr expression, SqlType type) {
    if (expression.type().equals(type)) {
      return expression;
    }
    if (expression instanceof Expr.Literal literal
        && (literal.text() == null || literal.type().kind() == Kind.UNKNOWN)) {
      return new Expr.Literal(
          TextFormat.format(type, TextFormat.parse(type, literal.text()), 0), type);
    }
    return new Expr.Cast(expression, type);
  }

  public static SqlException cannotCast(SqlType from, SqlType to) {
    return new SqlException(
        SqlState.CANNOT_COERCE,
        "cannot cast type %s to %s".formatted(TypeNames.of(from), TypeNames.of(to)));
  }

  public static boolean isJson(SqlType type) {
    return type.kind() == Kind.JSON || type.kind() == Kind.JSONB;
  }
}
