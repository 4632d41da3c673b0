package io.tidemark.query.read;

import io.tidemark.plan.Expr;
import java.util.List;

/** Where the wanted values of one key column come from. */
public sealed interface KeyPart {
  /** Expressions that read no columns. */
  record Constants(List<Expr> values) implements KeyPart {}

  /** NULL, as {@code IS NULL} asks for. Any other part's NULL matches nothing. */
  record Null() implements KeyPart {}

  /** The elements of an array that reads no columns. */
  record Elements(Expr array) implements KeyPart {}

  /** All whole numbers or dates from one value to another. Both read no columns. */
  record Between(Expr least, Expr greatest) implements KeyPart {}

  /** A column of the rows that a join is looking up. */
  record Outer(int column) implements KeyPart {}
}
