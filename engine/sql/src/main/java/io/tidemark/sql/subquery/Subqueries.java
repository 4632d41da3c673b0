package io.tidemark.sql.subquery;

import com.google.common.collect.Streams;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.grammar.SqlParser;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/**
 * The subqueries of a statement's expressions. Until the rows that one belongs to are known, a
 * placeholder stands for it. Its name ends with its number. Its arguments are the operand of ANY if
 * it has one, and its outer columns, so that rules about columns see those like any others.
 */
public final class Subqueries {
  private static final String PLACEHOLDER = "(subquery)";

  private final ColumnIds ids;
  private final List<Subquery> all = new ArrayList<>();

  /** For a placeholder's name, that of the first one which asks the same of the same text. */
  private final Map<String, String> firstAlike = new HashMap<>();

  private final Map<List<Object>, String> firstByText = new HashMap<>();
  private final Map<String, List<Object>> shapes = new HashMap<>();

  /** A subquery, and what its expression asks of it. */
  sealed interface Subquery {
    LogicalNode rows();
  }

  record Scalar(LogicalNode rows, Expr value) implements Subquery {}

  record Exists(LogicalNode rows) implements Subquery {}

  /** Whether the operator holds between the operand and the value of any row. */
  record Any(LogicalNode rows, String operator, Expr value) implements Subquery {}

  public Subqueries(ColumnIds ids) {
    this.ids = ids;
  }

  public Expr scalar(LogicalNode rows, ColumnRef value) {
    return placeholder(new Scalar(InputOrder.withoutNotes(rows), value), List.of(), value.type());
  }

  public Expr exists(LogicalNode rows) {
    return placeholder(new Exists(InputOrder.withoutNotes(rows)), List.of(), SqlType.BOOLEAN);
  }

  /** The comparison is between an outer operand and a value of the rows, in that order. */
  public Expr any(LogicalNode rows, Expr.Call comparison) {
    return placeholder(
        new Any(
            InputOrder.withoutNotes(rows), comparison.function(), comparison.arguments().getLast()),
        List.of(comparison.arguments().getFirst()),
        SqlType.BOOLEAN);
  }

  /** Notes the text of the placeholder that has just been made, and returns that. */
  public Expr written(ParseTree query, Expr placeholder) {
    String name = ((Expr.Call) placeholder).function();
    Object question = all.getLast() instanceof Any any ? any.operator() : all.getLast().getClass();
    firstAlike.put(
        name,
        firstByText.computeIfAbsent(
            List.of(question, Trees.toStringTree(query, List.of(SqlParser.ruleNames))), _ -> name));
    return placeholder;
  }

  /**
   * Returns the first of some expressions of one SELECT that differs from another only in having
   * its own copies of subqueries.
   */
  public Optional<Expr> copyOf(Expr expr, List<Expr> candidates) {
    return candidates.stream().filter(each -> areWrittenAlike(expr, each)).findFirst();
  }

  private boolean areWrittenAlike(Expr one, Expr other) {
    boolean beginAlike =
        (isPlaceholder(one) && isPlaceholder(other))
            ? areCopies(((Expr.Call) one).function(), ((Expr.Call) other).function())
            : one.mapChildren(_ -> Exprs.TRUE).equals(other.mapChildren(_ -> Exprs.TRUE));
    return beginAlike
        && one.children().size() == other.children().size()
        && Streams.zip(one.children().stream(), other.children().stream(), this::areWrittenAlike)
            .allMatch(alike -> alike);
  }

  private boolean areCopies(String one, String other) {
    return firstAlike.getOrDefault(one, one).equals(firstAlike.getOrDefault(other, other))
        || shapeOf(one).equals(shapeOf(other));
  }

  private List<Object> shapeOf(String name) {
    return shapes.computeIfAbsent(name, _ -> SubqueryShapes.of(named(name)));
  }

  private Subquery named(String name) {
    return all.get(Integer.parseInt(name.substring(PLACEHOLDER.length())));
  }

  /** Starts to compute subqueries for the rows of a plan. */
  public SubqueryJoins over(LogicalNode rows) {
    return new SubqueryJoins(rows, this, ids);
  }

  public static boolean occurIn(Expr expr) {
    return Exprs.anyMatch(expr, Subqueries::isPlaceholder);
  }

  /** Returns whether a subquery in the expression, or its operand, reads one of the columns. */
  public static boolean occurInWith(Expr expr, Collection<ColumnRef> columns) {
    return Exprs.anyMatch(
        expr, e -> isPlaceholder(e) && !Collections.disjoint(Exprs.columnUses(e), columns));
  }

  /** Replaces each outermost subquery, with any operand that it has. */
  public static Expr replaced(Expr expr, UnaryOperator<Expr> replacement) {
    return isPlaceholder(expr)
        ? replacement.apply(expr)
        : expr.mapChildren(child -> replaced(child, replacement));
  }

  static boolean isPlaceholder(Expr expr) {
    return expr instanceof Expr.Call call && call.function().startsWith(PLACEHOLDER);
  }

  /** Returns a subquery over the placeholder's arguments, which a grouping may have replaced. */
  Subquery get(Expr placeholder) {
    Subquery bound = named(((Expr.Call) placeholder).function());
    List<ColumnRef> outer = List.copyOf(LogicalNodes.correlations(bound.rows()));
    List<Expr> given = placeholder.children().stream().skip(bound instanceof Any ? 1 : 0).toList();
    Map<ColumnRef, Expr> moved = Exprs.zip(outer, given);
    LogicalNode rows =
        LogicalNodes.mapExpressions(bound.rows(), value -> Exprs.substitute(value, moved));
    return switch (bound) {
      case Scalar scalar -> new Scalar(rows, scalar.value());
      case Exists _ -> new Exists(rows);
      case Any any -> new Any(rows, any.operator(), any.value());
    };
  }

  static Expr operandOf(Expr placeholder) {
    return placeholder.children().getFirst();
  }

  private Expr placeholder(Subquery subquery, List<Expr> operands, SqlType type) {
    List<Expr> arguments = new ArrayList<>(operands);
    arguments.addAll(LogicalNodes.correlations(subquery.rows()));
    all.add(subquery);
    return new Expr.Call(PLACEHOLDER + (all.size() - 1), arguments, type);
  }
}
