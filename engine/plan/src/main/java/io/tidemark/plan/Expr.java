package io.tidemark.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.Shareable;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression over the columns of one input row. All casts are explicit. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expr extends Shareable {
  /** Substituting through a chain of projections can multiply at each, so it stops at this size. */
  int MAX_SUBSTITUTED_NODES = 10_000;

  SqlType type();

  /** Returns the expressions that this one is directly made of. */
  default List<Expr> children() {
    return switch (this) {
      case ColumnRef _, Literal _, Parameter _ -> List.of();
      case Call call -> call.arguments();
      case Cast cast -> List.of(cast.operand());
      case Case choice ->
          Stream.of(choice.conditions(), choice.results(), List.of(choice.otherwise()))
              .flatMap(List::stream)
              .toList();
    };
  }

  /** Returns this expression with each of its children replaced. */
  default Expr mapChildren(UnaryOperator<Expr> change) {
    return switch (this) {
      case ColumnRef _, Literal _, Parameter _ -> this;
      case Call(var function, var arguments, var type) ->
          new Call(function, map(arguments, change), type);
      case Cast(var operand, var type) -> new Cast(change.apply(operand), type);
      case Case(var conditions, var results, var otherwise, var type) ->
          new Case(map(conditions, change), map(results, change), change.apply(otherwise), type);
    };
  }

  /** Returns this expression with another type for its result, and no conversion. */
  default Expr withType(SqlType other) {
    return switch (this) {
      case ColumnRef(int index, _) -> new ColumnRef(index, other);
      case Literal(var text, _) -> new Literal(text, other);
      case Parameter(int index, _) -> new Parameter(index, other);
      case Call(var function, var arguments, _) -> new Call(function, arguments, other);
      case Cast(var operand, _) -> new Cast(operand, other);
      case Case(var conditions, var results, var otherwise, _) ->
          new Case(conditions, results, otherwise, other);
    };
  }

  /** Replaces each reference to a column with the expression at its index. */
  default Expr substitute(List<Expr> columns) {
    return this instanceof ColumnRef column
        ? columns.get(column.index())
        : mapChildren(child -> child.substitute(columns));
  }

  /** Returns whether it has more than so many nodes, and visits hardly more than that. */
  default boolean exceeds(int nodes) {
    return exceed(List.of(this), nodes);
  }

  /** Does the same for several expressions together. */
  static boolean exceed(List<Expr> exprs, int nodes) {
    return nodesLeft(exprs, nodes) < 0;
  }

  private static int nodesLeft(List<Expr> exprs, int nodes) {
    int left = nodes;
    for (Expr expr : exprs) {
      left = left < 0 ? left : nodesLeft(expr.children(), left - 1);
    }
    return left;
  }

  default boolean usesNow() {
    boolean uses = this instanceof Call call && call.function().equals("now");
    for (Expr child : children()) {
      uses = uses || child.usesNow();
    }
    return uses;
  }

  /** Returns the operands of nested calls of {@code and} or of {@code or}, from left to right. */
  default Stream<Expr> operands(String connective) {
    return this instanceof Call call && call.function().equals(connective)
        ? call.arguments().stream().flatMap(argument -> argument.operands(connective))
        : Stream.of(this);
  }

  /** A loop rather than a stream, because recursion passes through here and needs the stack. */
  static List<Expr> map(List<Expr> exprs, UnaryOperator<Expr> change) {
    List<Expr> changed = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      changed.add(change.apply(expr));
    }
    return List.copyOf(changed);
  }

  /** A column of the input. */
  record ColumnRef(int index, SqlType type) implements Expr {}

  /** A constant in PostgreSQL's text format, or NULL. */
  record Literal(@Nullable String text, SqlType type) implements Expr {}

  /** A statement's parameter, counted from 0. */
  record Parameter(int index, SqlType type) implements Expr {}

  /**
   * A function or operator by its SQL name in lower case, such as {@code +}, {@code and}, {@code is
   * null} or {@code date_trunc}. The arguments' types select the overload.
   */
  record Call(String function, List<Expr> arguments, SqlType type) implements Expr {}

  /** Converts to a type and enforces its precision, scale or length. */
  record Cast(Expr operand, SqlType type) implements Expr {}

  /** The result of the first condition that holds. Other results are not evaluated. */
  record Case(List<Expr> conditions, List<Expr> results, Expr otherwise, SqlType type)
      implements Expr {}
}
