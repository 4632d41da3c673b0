package io.tidemark.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression over the columns of one input row. All casts are explicit. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expr {
  SqlType type();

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
