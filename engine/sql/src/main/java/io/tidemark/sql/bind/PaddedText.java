package io.tidemark.sql.bind;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * PostgreSQL's typing rules for {@code char(n)}. A value is held without its padding, which is just
 * what most functions take. This class has the exceptions.
 */
public final class PaddedText {
  private static final Pattern COMPARISON =
      Pattern.compile("(=|<>|!=|[<>]=?)( any| all)?|is (not )?distinct from");

  /** The functions that see the padding of their first argument. */
  private static final Pattern SEES_PADDING =
      Pattern.compile("(not )?i?like|!?~~?\\*?|octet_length");

  /** The functions that would mix an array's elements with text of another length. */
  private static final Pattern MIXES_ELEMENTS =
      Pattern.compile("array_(cat|append|prepend|position|remove)|@>|<@|&&");

  private static final String UNPADDED = "(unpadded)";

  private final Typing typing;

  PaddedText(Typing typing) {
    this.typing = typing;
  }

  static boolean occursIn(List<Expr> values) {
    return values.stream().anyMatch(value -> scalarType(value).isPadded());
  }

  /**
   * Guards a further use of a parameter whose type came from a {@code char(n)}. It is a varchar
   * here and a bpchar in PostgreSQL, which differ only for a value that ends with a space.
   */
  static Expr usedAgain(Expr.Parameter parameter) {
    if (parameter.type().element() != null) {
      throw refusal("another use of an array parameter that is compared with a char(n)");
    }
    return new Expr.Call(UNPADDED, List.of(parameter), parameter.type());
  }

  /** Takes {@linkplain #usedAgain that guard} off a value whose spaces make no difference. */
  public static Expr withAnyPadding(Expr value) {
    return value instanceof Expr.Call call && call.function().equals(UNPADDED)
        ? call.arguments().getFirst()
        : value;
  }

  /** Converts a call's arguments so that the function for text gives the right result. */
  List<Expr> arguments(String name, List<Expr> given) {
    Expr first = given.getFirst();
    if (COMPARISON.matcher(name).matches()) {
      // Only beside text does a char(n) become text, whose trailing spaces count.
      return Expr.map(
          given,
          value ->
              scalarType(value).equals(SqlType.TEXT)
                  ? value
                  : trimmed(value, isArrayOperand(name, value, given)));
    } else if (SEES_PADDING.matcher(name).matches() && first.type().isPadded()) {
      return Exprs.concat(List.of(typing.call("(padded)", first)), given.subList(1, given.size()));
    } else if (MIXES_ELEMENTS.matcher(name).matches()
        || (name.equals("||") && given.stream().anyMatch(value -> value.type().element() != null))
        || (name.equals("nullif") && !Exprs.types(given).contains(SqlType.TEXT))) {
      throw refusal(name + " with a char(n)");
    }
    return switch (name) {
      case "in" ->
          Expr.map(
              leadingType(given).isPresent()
                  ? Expr.map(given, value -> trimmed(value, isArrayOperand(name, value, given)))
                  : given,
              value -> value.type().isPadded() ? typing.implicit(value, SqlType.TEXT) : value);
      case "coalesce", "least", "greatest", "array" -> typing.unify(given, name);
      default -> given;
    };
  }

  /**
   * Returns the one type of some branches, if PostgreSQL makes that a {@code bpchar}. There each
   * value keeps its own padding, so this refuses branches for which no one width is right.
   */
  static Optional<SqlType> commonType(List<Expr> values, String construct) {
    return leadingType(values)
        .map(leading -> {
          // This fails for types that cannot be matched at all.
          Functions.commonType(construct, Exprs.types(values));
          if (!values.stream().allMatch(value -> keepsItsPadding(value, leading))) {
            throw refusal(construct + " of a char(n) and text of another length");
          }
          return values.stream().allMatch(value -> value.type().equals(leading))
              ? leading
              : leading.withPrecision(SqlType.ANY);
        });
  }

  /** Returns the first known type, which wins among the string types, if it is padded. */
  private static Optional<SqlType> leadingType(List<Expr> values) {
    return values.stream()
        .filter(value -> !Typing.isOpen(value))
        .findFirst()
        .filter(value -> scalarType(value).isPadded())
        .map(Expr::type);
  }

  private static boolean keepsItsPadding(Expr value, SqlType type) {
    if (value instanceof Expr.Literal(String text, SqlType own) && !own.isPadded()) {
      return text == null
          || (type.isPadded()
              && !text.endsWith(" ")
              && text.codePointCount(0, text.length()) >= type.scale());
    }
    return value.type().withPrecision(type.precision()).equals(type);
  }

  /** Returns whether an operand of a comparison is an array, or is open and must become one. */
  private static boolean isArrayOperand(String name, Expr value, List<Expr> operands) {
    if (!Typing.isOpen(value)) {
      return value.type().element() != null;
    }
    return (name.endsWith(" any") || name.endsWith(" all"))
        ? value.equals(operands.getLast())
        : operands.stream().anyMatch(other -> other.type().element() != null);
  }

  private Expr trimmed(Expr value, boolean isArray) {
    SqlType type = scalarType(value);
    return switch (type.kind()) {
      case TEXT, VARCHAR, UNKNOWN ->
          type.isPadded()
              ? value
              : typing.implicit(
                  value, isArray ? SqlType.arrayOf(SqlType.TRIMMED) : SqlType.TRIMMED);
      default -> value;
    };
  }

  private static SqlType scalarType(Expr value) {
    return requireNonNullElse(value.type().element(), value.type());
  }

  private static SqlException refusal(String what) {
    return SqlException.unsupported(what + " (cast it to text)");
  }
}
