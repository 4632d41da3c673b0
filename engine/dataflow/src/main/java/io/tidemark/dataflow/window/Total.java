package io.tidemark.dataflow.window;

import io.tidemark.types.NonFinite;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sum of some {@linkplain SumTerms terms}.
 *
 * @param sum null if all terms are
 * @param isUniform whether all rows have the same term
 * @param term that term
 */
@SuppressWarnings("BigDecimalEquals") // A sum shows its scale, so 1.0 and 1.00 differ.
record Total(@Nullable BigDecimal sum, boolean isUniform, @Nullable BigDecimal term)
    implements Summary {
  static final Total NULL = of(null);
  static final Total ONE = of(BigDecimal.ONE);

  static Total of(@Nullable BigDecimal term) {
    return new Total(term, true, term);
  }

  static Total read(NodeReader in) {
    return new Total(in.decimal(), in.flag(), in.decimal());
  }

  @Override
  public void write(NodeWriter out) {
    out.decimal(sum);
    out.flag(isUniform);
    out.decimal(term);
  }

  @Override
  public Total then(Summary later) {
    Total other = (Total) later;
    boolean staysUniform = isUniform && other.isUniform && Objects.equals(term, other.term);
    return new Total(plus(other.sum), staysUniform, staysUniform ? term : null);
  }

  /** Returns whether none of some other rows would change this sum, or its scale. */
  boolean absorbs(Total rows) {
    return rows.isUniform && Objects.equals(plus(rows.term), sum);
  }

  private @Nullable BigDecimal plus(@Nullable BigDecimal more) {
    if (sum == null || more == null) {
      return sum == null ? more : sum;
    }
    return NonFinite.add(sum, more);
  }
}
