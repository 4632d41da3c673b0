package io.tidemark.sql.bind;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.Revisions;
import io.tidemark.expression.function.Signature;
import io.tidemark.expression.function.Zoning;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.CatalogType;
import io.tidemark.types.Column;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.Zone;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules of {@link Functions}, in the statement's time zone, and infers the types of
 * parameters on the way.
 */
public final class Typing {
  private final Parameters parameters;
  private final Inputs inputs;

  /** A set, because the text of a WITH query is bound more than once. */
  private final Set<Expr.Call> effects = new LinkedHashSet<>();

  private long addedCharacters;
  private @Nullable WrittenTimes times;

  Typing(Parameters parameters, Inputs inputs) {
    this.inputs = inputs;
    this.parameters = parameters;
  }

  /** Returns whether a value is a quoted literal, NULL or a parameter that has no type yet. */
  public static boolean isOpen(Expr value) {
    return value.type().equals(SqlType.UNKNOWN);
  }

  /** Reads a constant, and writes it in its type's one form so that equal constants are equal. */
  public static Expr literal(String text, SqlType type) {
    return Functions.cast(new Expr.Literal(text, SqlType.UNKNOWN), type, CastContext.IMPLICIT);
  }

  /** Starts to note what the text that is bound from now on takes from its session. */
  public WrittenTimes watchTimes() {
    times = new WrittenTimes(inputs.zoneOfLiterals());
    return times;
  }

  /** Returns where to note the calls of the text that is being bound, if that is watched. */
  public Optional<WrittenCalls> watchedCalls() {
    return times == null || inputs.isInsideView() ? Optional.empty() : Optional.of(times.calls);
  }

  /** Returns the value of a string in the text, which is all of a term or follows a type's name. */
  public Expr string(Token string, ParserRuleContext term) {
    Expr value = new Expr.Literal(string.getText(), SqlType.UNKNOWN);
    if (times != null && !inputs.isInsideView()) {
      times.noteString(value, string, term);
    }
    return value;
  }

  /** Notes that the operand of BETWEEN or IN has just been compared with some of the others. */
  public void noteComparison(Expr operand, List<? extends ParserRuleContext> others) {
    if (times != null && !inputs.isInsideView()) {
      times.noteComparison(operand, others);
    }
  }

  public Expr parameter(String token) {
    return parameters.reference(token);
  }

  /** Returns a parameter with the type that it has by now, and any other value as it is. */
  public Expr current(Expr value) {
    return value instanceof Expr.Parameter parameter && isOpen(value)
        ? parameters.get(parameter.index())
        : value;
  }

  /** Finds the built-in function that takes some arguments. */
  private static Signature signatureOf(String name, List<Expr> arguments) {
    List<SqlType> types = Exprs.types(arguments);
    return SessionFunctions.resolve(name, types).orElseGet(() -> Functions.resolve(name, types));
  }

  public Expr.Call call(String name, Expr... arguments) {
    return call(name, List.of(arguments));
  }

  public Expr.Call call(String name, List<Expr> given) {
    List<Expr> arguments =
        PaddedText.occursIn(given) ? new PaddedText(this).arguments(name, given) : given;
    Signature signature = signatureOf(name, arguments);

    // Not only implicit casts: || takes any value as text.
    List<Expr> converted =
        Streams.zip(
                arguments.stream(),
                signature.parameters().stream(),
                (value, type) -> convert(value, type, CastContext.ASSIGNMENT))
            .toList();
    Expr.Call call = asPossibleKey(new Expr.Call(name, converted, signature.result()));
    if (SessionFunctions.hasEffect(name)) {
      effects.add(call);
    }
    if (times != null && !Zoning.call(call, Zone.OPEN).equals(call)) {
      times.noteZoneUse();
    }
    return Revisions.latest(Zoning.call(call, inputs.zone()));
  }

  /**
   * Only an equality of two values of one kind can be a join's key. A real and a double are the one
   * mixed pair that has an operator. Beside a constant, a real stays as it is for its index.
   */
  private Expr.Call asPossibleKey(Expr.Call call) {
    boolean equates = call.function().equals("=") || call.function().equals(Exprs.NOT_DISTINCT);
    return (equates
            && !Exprs.isEquality(call)
            && call.arguments().stream().noneMatch(Exprs::isConstant))
        ? new Expr.Call(call.function(), unify(call.arguments(), call.function()), call.type())
        : call;
  }

  /** Takes a call out of the {@link #effects}. */
  public void dropEffect(Expr.Call call) {
    effects.remove(call);
  }

  /** Returns the function of each call so far that {@linkplain SessionFunctions#hasEffect acts}. */
  public List<String> effects() {
    return effects.stream().map(Expr.Call::function).toList();
  }

  /** Gives a value of an open type the type text. */
  public Expr settle(Expr value) {
    return isOpen(value) ? implicit(value, SqlType.TEXT) : value;
  }

  /** Converts the branches of a construct such as CASE or UNION to one type. */
  public List<Expr> unify(List<Expr> values, String construct) {
    SqlType common =
        PaddedText.commonType(values, construct)
            .orElseGet(() -> Functions.commonType(construct, Exprs.types(values)));
    return Expr.map(values, value -> implicit(value, common));
  }

  public Expr cast(Expr value, SqlType type) {
    return convert(value, type, CastContext.EXPLICIT);
  }

  public Expr condition(Expr value, String construct) {
    return argument(value, SqlType.BOOLEAN, construct);
  }

  /** Converts the argument of a construct such as WHERE or LIMIT. */
  public Expr argument(Expr value, SqlType type, String construct) {
    if (!Functions.canCast(value.type(), type, CastContext.ASSIGNMENT)) {
      throw Errors.of(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s",
          construct,
          TypeNames.of(type),
          TypeNames.of(value.type()));
    }
    return convert(value, type, CastContext.ASSIGNMENT);
  }

  public Expr assign(Expr value, Column column) {
    if (!Functions.canCast(value.type(), column.type(), CastContext.ASSIGNMENT)) {
      throw Errors.of(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s but expression is of type %s",
          column.name(),
          TypeNames.of(column.type()),
          TypeNames.of(value.type()));
    }
    return convert(value, column.type(), CastContext.ASSIGNMENT);
  }

  public Expr implicit(Expr value, SqlType type) {
    return convert(value, type, CastContext.IMPLICIT);
  }

  private Expr convert(Expr value, SqlType type, CastContext context) {
    Expr typed = type.isPadded() ? PaddedText.withAnyPadding(value) : value;
    if (value instanceof Expr.Parameter parameter && isOpen(parameter)) {
      typed = parameters.infer(parameter.index(), withoutModifiers(type));
      if (requireNonNullElse(type.element(), type).isPadded()) {
        parameters.markPadded(parameter.index());
      }
    }
    if (typed instanceof Expr.Literal && isOpen(typed)) {
      if (times != null) {
        times.noteReading(value, type);
      }
      typed = Zoning.literal(typed, type, inputs.zoneOfLiterals());
    } else if (Functions.canCast(typed.type(), type, context)) {
      if (times != null && !Zoning.cast(typed, type, Zone.OPEN).equals(typed)) {
        times.noteZoneUse();
      }
      typed = Zoning.cast(typed, type, inputs.zone());
    }
    Expr converted = Functions.cast(typed, type, context);
    // The 8 characters of 1e131071 are written out.
    addedCharacters += Math.max(0, literalLength(converted) - literalLength(value));
    if (addedCharacters > StatementLimits.CHARACTERS) {
      throw StatementLimits.tooLarge(
          StatementLimits.CHARACTERS, "characters with its constants written out");
    }
    return converted;
  }

  private static int literalLength(Expr value) {
    return value instanceof Expr.Literal literal && literal.text() != null
        ? literal.text().length()
        : 0;
  }

  public static SqlType withoutModifiers(SqlType type) {
    if (CatalogType.occursIn(type)) {
      return type;
    }
    return type.element() == null
        ? SqlType.of(type.kind())
        : SqlType.arrayOf(withoutModifiers(type.element()));
  }
}
