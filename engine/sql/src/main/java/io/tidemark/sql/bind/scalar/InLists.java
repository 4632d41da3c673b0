package io.tidemark.sql.bind.scalar;

import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Binds {@code x IN (a, b, …)} by PostgreSQL's rule. The items that read no column of their own
 * query are converted to one type, if they have one. Each other item is compared as {@code x =
 * item} would be, so an untyped {@code x} may be read as another type for each.
 */
final class InLists {
  private static final Set<Kind> ROUNDED_BY_REAL = Set.of(Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC);
  private static final Set<Kind> EXACT_NUMBERS =
      Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC);
  private static final Set<Kind> STRINGS = Set.of(Kind.TEXT, Kind.VARCHAR);

  /** Within each of these sets, no conversion changes the result of a comparison. */
  private static final List<Set<Kind>> LOSSLESS =
      List.of(
          EXACT_NUMBERS,
          Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.DOUBLE),
          Set.of(Kind.DATE, Kind.TIMESTAMP));

  private final ExpressionBinder expressions;
  private final Binding binding;
  private final Typing typing;

  InLists(ExpressionBinder expressions) {
    this.expressions = expressions;
    this.binding = expressions.binding();
    this.typing = binding.typing();
  }

  Expr bind(Expr operand, List<ExpressionContext> written) {
    List<Expr> items = new ArrayList<>();
    List<Expr> together = new ArrayList<>();
    BitSet apart = new BitSet();
    for (ExpressionContext item : written) {
      int earlier = binding.namedColumns().size();
      items.add(expressions.bind(item));
      List<Expr> named = binding.namedColumns().subList(earlier, binding.namedColumns().size());
      boolean readsOwnQuery =
          Exprs.columns(named).stream().anyMatch(expressions.scope().names()::contains);
      if (readsOwnQuery) {
        apart.set(items.size() - 1);
      } else {
        together.add(items.getLast());
      }
    }
    boolean haveCommonType = haveCommonType(Exprs.concat(List.of(operand), together));
    if (haveCommonType && (apart.isEmpty() || oneTypeChangesNothing(operand, items))) {
      Expr test = among(operand, items);
      typing.noteComparison(operand, written);
      return test;
    }
    if (!haveCommonType || together.size() == 1) {
      together = List.of();
    }
    binding.countCopies(operand, items.size() - together.size());
    List<Expr> tests = new ArrayList<>();
    if (!together.isEmpty()) {
      tests.add(among(operand, together));
      typing.noteComparison(operand, written);
    }
    for (int i = 0; i < items.size(); i++) {
      if (together.isEmpty() || apart.get(i)) {
        tests.add(typing.call("=", operand, items.get(i)));
        typing.noteComparison(operand, written.subList(i, i + 1));
      }
    }
    return Exprs.or(tests);
  }

  private static boolean haveCommonType(List<Expr> values) {
    List<SqlType> types = Exprs.types(values).stream().distinct().toList();
    return types.stream()
        .anyMatch(common ->
            types.stream()
                .allMatch(type ->
                    type.equals(common) || Functions.canCast(type, common, CastContext.IMPLICIT)));
  }

  /** If so, the list stays one test, which computes its operand once. */
  private static boolean oneTypeChangesNothing(Expr operand, List<Expr> items) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    List<Expr> untyped = new ArrayList<>();
    for (Expr value : Exprs.concat(List.of(operand), items)) {
      if (value.type().isPadded()) {
        return false;
      } else if (!Typing.isOpen(value)) {
        kinds.add(value.type().kind());
      } else if (!value.equals(Exprs.nullOf(SqlType.UNKNOWN))) {
        untyped.add(value);
      }
    }
    // Two untyped literals are compared as text, whatever stands beside them.
    boolean comparesText =
        Typing.isOpen(operand) && !(operand instanceof Expr.Parameter) && untyped.size() > 1;
    if ((kinds.size() == 1 && !comparesText) || STRINGS.containsAll(kinds)) {
      return true;
    }
    if (!untyped.isEmpty()) {
      // PostgreSQL refuses a parameter that would need two types. The wider one does for both.
      return operand instanceof Expr.Parameter
          && Typing.isOpen(operand)
          && EXACT_NUMBERS.containsAll(kinds);
    }
    // Each comparison would convert its item to the type of such an operand anyway.
    return operand.type().kind() == Kind.DOUBLE
        || operand.type().kind() == Kind.TIMESTAMPTZ
        || LOSSLESS.stream().anyMatch(set -> set.containsAll(kinds));
  }

  private Expr among(Expr operand, List<Expr> items) {
    if (items.size() == 1) {
      return typing.call("=", operand, items.getFirst());
    }
    Expr.Call membership = typing.call("in", Exprs.concat(List.of(operand), items));
    Expr value = membership.arguments().getFirst();
    List<Expr> list = membership.arguments().subList(1, items.size() + 1);
    if (value.type().equals(SqlType.REAL) && ROUNDED_BY_REAL.contains(operand.type().kind())) {
      // Only the items become reals. They are compared with the operand as = would do it.
      return among(
          typing.cast(operand, SqlType.DOUBLE),
          Expr.map(list, item -> typing.cast(item, SqlType.DOUBLE)));
    }
    if (value.type().element() == null && list.stream().allMatch(Exprs::isConstant)) {
      // In this form the list can drive a look-up by key.
      return typing.call(Exprs.EQUALS_ANY, value, typing.call("array", list));
    }
    binding.countCopies(operand, items.size() - 1);
    return membership;
  }
}
