package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.format.Varint;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.NonFinite;
import java.math.BigDecimal;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An exact sum of any size. PostgreSQL gives a sum the largest scale among its terms, so the terms
 * of each scale are counted, and the scale falls again when they are retracted.
 */
final class WideSum {
  /** Terms that are not finite are counted under this scale plus their digit. */
  private static final int NON_FINITE = 1 << 20;

  /** The sum, its map, and its entry in the map of all sums. */
  private static final int OBJECT_BYTES = 160;

  /** Each further entry of its map. */
  private static final int SCALE_BYTES = 80;

  private long chargedBytes;
  private BigDecimal total = BigDecimal.ZERO;
  private final NavigableMap<Integer, Long> termsByScale = new TreeMap<>();

  /** Adds the sum of some terms that all have its scale. */
  void add(BigDecimal sum, long terms) {
    total = total.add(sum);
    count(sum.scale(), terms);
  }

  void add(NonFinite term, long terms) {
    count(NON_FINITE + term.digit(), terms);
  }

  private void count(int scale, long terms) {
    if (termsByScale.merge(scale, terms, Math::addExact) == 0) {
      termsByScale.remove(scale);
    }
  }

  /** Tells a meter how much more memory the sum takes than when it last did. */
  void charge(LongConsumer meter) {
    long bytes =
        OBJECT_BYTES
            + DecimalVector.bytesOf(total)
            + (long) SCALE_BYTES * Math.max(0, termsByScale.size() - 1);
    meter.accept(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  /** Returns the sum, or null if there are no terms. */
  @Nullable BigDecimal value() {
    NavigableMap<Integer, Long> special = termsByScale.tailMap(NON_FINITE / 2, true);
    if (!special.isEmpty()) {
      return (special.size() > 1
              ? NonFinite.NAN
              : NonFinite.ofDigit(special.firstKey() - NON_FINITE))
          .standIn();
    }
    return termsByScale.isEmpty()
        ? null
        : total.setScale(termsByScale.lastKey(), java.math.RoundingMode.UNNECESSARY);
  }

  void measure(StateWriter out, int group) {
    out.needDecimal(group, total);
    out.needBytes(group, 2 * Varint.MAX_BYTES * termsByScale.size());
  }

  void write(StateWriter out, int group) {
    out.decimal(group, total);
    out.unsigned(group, termsByScale.size());
    termsByScale.forEach((scale, terms) -> {
      out.unsigned(group, scale);
      out.signed(group, terms);
    });
  }

  void merge(StateReader in, int cursor) {
    total = total.add(in.decimal(cursor));
    for (long left = in.unsigned(cursor); left > 0; left--) {
      count((int) in.unsigned(cursor), in.signed(cursor));
    }
  }
}
