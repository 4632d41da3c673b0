package io.tidemark.plan;

import io.tidemark.types.SqlType;
import io.tidemark.types.Widenings;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Which formulas give the same over wider types, unless they have overflowed. */
public final class Widths {
  /** These give the same for all widths. Others may not, as {@code to_hex(-1)} shows. */
  public static final Set<String> BY_VALUE =
      Set.of(
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "= any",
          "<> all",
          "array",
          "concat",
          "(sort key)",
          "to_json",
          "json_build_object",
          "jsonb_build_object",
          "is null",
          "is not null",
          "is distinct from",
          "is not distinct from",
          "coalesce",
          "nullif",
          "greatest",
          "least");

  public static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/", "%", "mod", "abs");

  private Widths() {}

  /** Takes the plans of one query, before and after a widening. */
  public static boolean keepValues(Rel narrow, Rel wide) {
    return overloadsIn(narrow).equals(overloadsIn(wide));
  }

  private static List<String> overloadsIn(Rel plan) {
    return Rels.expressions(plan).stream().flatMap(Widths::overloadsIn).sorted().toList();
  }

  private static Stream<String> overloadsIn(Expr expr) {
    Stream<String> inner = expr.children().stream().flatMap(Widths::overloadsIn);
    if (!(expr instanceof Expr.Call(String function, var arguments, SqlType type))
        || BY_VALUE.contains(function)) {
      return inner;
    } else if (ARITHMETIC.contains(function)) {
      // A sum of integers can turn into a numeric, whose quotients are not cut off.
      return function.equals("/")
          ? Stream.concat(inner, Stream.of(function + Widenings.widest(type).kind()))
          : inner;
    }
    return Stream.concat(
        inner, Stream.of(function + arguments.stream().map(each -> kindOf(each.type())).toList()));
  }

  private static SqlType.Kind kindOf(SqlType type) {
    return type.kind() == SqlType.Kind.VARCHAR ? SqlType.Kind.TEXT : type.kind();
  }
}
