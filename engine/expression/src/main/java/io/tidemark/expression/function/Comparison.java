package io.tidemark.expression.function;

/** A comparison operator. */
enum Comparison {
  LESS("<", 0b001),
  EQUAL("=", 0b010),
  AT_MOST("<=", 0b011),
  GREATER(">", 0b100),
  DIFFERENT("<>", 0b101),
  AT_LEAST(">=", 0b110);

  final String symbol;

  /** One bit each, from the lowest, for whether less, equal and greater satisfy the operator. */
  private final int outcomes;

  Comparison(String symbol, int outcomes) {
    this.symbol = symbol;
    this.outcomes = outcomes;
  }

  /** Returns 1 or 0 for a comparator's result, without a jump. */
  int truth(int order) {
    return (outcomes >> (Integer.signum(order) + 1)) & 1;
  }
}
