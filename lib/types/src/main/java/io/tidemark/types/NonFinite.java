package io.tidemark.types;

import java.math.BigDecimal;

/**
 * The numerics that are no numbers, in their order. Each is held as a stand-in beyond all real
 * numerics, so comparing needs no special case. Computing with a stand-in would be wrong, and so
 * {@link DecimalVector#get} refuses them.
 */
public enum NonFinite {
  MINUS_INFINITY(-1, Double.NEGATIVE_INFINITY),
  INFINITY(1, Double.POSITIVE_INFINITY),
  NAN(2, Double.NaN);

  /** The scale of the stand-ins, which no real numeric has. It is part of the stored format. */
  public static final int SCALE = -200_000;

  private final int digit;
  private final double value;

  NonFinite(int digit, double value) {
    this.digit = digit;
    this.value = value;
  }

  /** Returns what a numeric of the {@link #SCALE} stands for. */
  public static NonFinite of(BigDecimal standIn) {
    return ofDigit(standIn.unscaledValue().longValue());
  }

  /** Takes a double that is not finite. */
  public static NonFinite of(double value) {
    return Double.isNaN(value) ? NAN : value > 0 ? INFINITY : MINUS_INFINITY;
  }

  public static NonFinite ofDigit(long digit) {
    return digit < 0 ? MINUS_INFINITY : digit == 1 ? INFINITY : NAN;
  }

  /** Adds two numerics, of which any may be a stand-in. */
  public static BigDecimal add(BigDecimal a, BigDecimal b) {
    if (a.scale() != SCALE && b.scale() != SCALE) {
      return a.add(b);
    }
    return of((a.scale() == SCALE ? of(a).value : 0) + (b.scale() == SCALE ? of(b).value : 0))
        .standIn();
  }

  /** Returns the unscaled value of its stand-in. */
  public int digit() {
    return digit;
  }

  public BigDecimal standIn() {
    return BigDecimal.valueOf(digit, SCALE);
  }

  public double toDouble() {
    return value;
  }

  /** Returns PostgreSQL's spelling. */
  @Override
  public String toString() {
    return Double.toString(value);
  }
}
