package io.tidemark.bench.check;

import java.util.Locale;

/** Something that a scenario is meant to show, and what was measured. */
public record Target(String claim, boolean met, String measured) {
  public static Target atMost(String claim, double value, long limit, String unit) {
    return new Target(claim, value <= (double) limit, figures(value, "at most", limit, unit));
  }

  public static Target atLeast(String claim, double value, long limit, String unit) {
    return new Target(claim, value >= (double) limit, figures(value, "at least", limit, unit));
  }

  /** Adds what must be read with the figure, but is not judged. */
  public Target noting(String remark) {
    return new Target(claim, met, measured + "; " + remark);
  }

  public String line() {
    return "%-7s %s: %s".formatted(met ? "met" : "MISSED", claim, measured);
  }

  private static String figures(double value, String bound, long limit, String unit) {
    String number = value < 100 ? "%.2f" : "%,.0f";
    return String.format(Locale.ROOT, number + " %s (%s %,d)", value, unit, bound, limit);
  }
}
