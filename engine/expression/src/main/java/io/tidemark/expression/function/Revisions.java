package io.tidemark.expression.function;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.text.AsciiCase;
import io.tidemark.expression.function.text.RegularExpressions;
import io.tidemark.expression.function.time.TimeReader;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Knows the functions whose results have changed since a release. A stored plan must take back each
 * row as it got it, so the plain name keeps its old meaning, and the new one has another name. A
 * call that means the same either way keeps the plain name, so that a replacement keeps its state.
 */
public final class Revisions {
  private static final Pattern ERA_WITH_POINTS = Pattern.compile(TimeReader.ERAS_WITH_POINTS);

  private Revisions() {}

  /** Returns a resolved call as new plans have it. */
  public static Expr.Call latest(Expr.Call call) {
    return mayDiffer(call.function(), call.arguments())
        ? new Expr.Call(
            FunctionRegistry.revision(call.function(), true), call.arguments(), call.type())
        : call;
  }

  /** Returns a function's name as SQL has it. */
  public static String plainName(String function) {
    return function.startsWith(FunctionRegistry.REVISED)
        ? function.substring(FunctionRegistry.REVISED.length())
        : function;
  }

  private static boolean mayDiffer(String function, List<Expr> arguments) {
    return switch (function) {
      case "#-" -> true;
      case "~*", "!~*" -> mayBe(arguments.get(1), AsciiCase::mayFoldFurther);
      case "~", "!~" -> asksToFoldFurther(arguments.get(1));
      case "substring" ->
          arguments.size() == 2
              && arguments.get(1).type().equals(SqlType.TEXT)
              && asksToFoldFurther(arguments.get(1));
      case "regexp_replace" ->
          asksToFoldFurther(arguments.get(1))
              || (arguments.size() > 3 && mayReplaceOtherwise(arguments.get(1), arguments.get(3)));
      case "jsonb_set" -> arguments.size() > 3 && mayBe(arguments.get(3), "f"::equals);
      case "to_date", "to_timestamp", "to_timestamp" + Zoning.IN_ZONE ->
          arguments.size() > 1 && mayBe(arguments.get(1), ERA_WITH_POINTS.asPredicate());
      default -> false;
    };
  }

  private static boolean asksToFoldFurther(Expr pattern) {
    return mayBe(pattern, AsciiCase::isAskedFor) && mayBe(pattern, AsciiCase::mayFoldFurther);
  }

  private static boolean mayReplaceOtherwise(Expr pattern, Expr flags) {
    return (mayBe(flags, text -> text.contains("i")) && mayBe(pattern, AsciiCase::mayFoldFurther))
        || (mayBe(flags, text -> text.contains("g"))
            && mayBe(pattern, RegularExpressions::mayMatchNothing));
  }

  private static boolean mayBe(Expr argument, Predicate<String> test) {
    return !(argument instanceof Expr.Literal(String text, _)) || (text != null && test.test(text));
  }
}
