package io.tidemark.expression.function.kernel;

/** Where a cast may happen. Each context also allows the casts of those before it. */
public enum CastContext {
  /** In any expression. */
  IMPLICIT,
  /** When a value is stored in a column. */
  ASSIGNMENT,
  /** With CAST or {@code ::}. */
  EXPLICIT
}
