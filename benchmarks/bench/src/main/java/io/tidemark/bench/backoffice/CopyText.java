package io.tidemark.bench.backoffice;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes values as PostgreSQL's COPY does. */
final class CopyText {
  private static final int QUOTIENT_DIGITS = 16;
  private static final int DIGITS_PER_GROUP = 4;

  private CopyText() {}

  static String line(@Nullable Object... values) {
    return Stream.of(values)
        .map(value -> Objects.toString(value, "\\N"))
        .collect(Collectors.joining("\t"));
  }

  static BigDecimal money(long cents) {
    return BigDecimal.valueOf(cents, 2);
  }

  /** PostgreSQL guesses a quotient's size from the leading groups of four digits, to give it 16. */
  static String meanMoney(long cents, long count) {
    BigDecimal sum = money(cents);
    BigDecimal divisor = BigDecimal.valueOf(count);
    int groups = groupsOf(sum) - groupsOf(divisor) - (lead(sum) <= lead(divisor) ? 1 : 0);
    int scale = Math.max(QUOTIENT_DIGITS - groups * DIGITS_PER_GROUP, sum.scale());
    return sum.divide(divisor, scale, RoundingMode.HALF_UP).toPlainString();
  }

  private static int groupsOf(BigDecimal value) {
    return Math.floorDiv(value.precision() - value.scale() - 1, DIGITS_PER_GROUP);
  }

  private static int lead(BigDecimal value) {
    return value.movePointLeft(groupsOf(value) * DIGITS_PER_GROUP).intValue();
  }
}
