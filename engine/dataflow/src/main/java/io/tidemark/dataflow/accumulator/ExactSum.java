package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums integers or numerics. A group is a long and a scale for as long as that is exact, and then a
 * {@link WideSum}, so only a final result can overflow.
 *
 * <p>A state is {@link #EMPTY}, or {@link #WIDE} and a wide sum, or the zigzagged sum plus {@link
 * #FIRST_SUM}, then the scale unless the terms are integers, then their number if they can be
 * retracted.
 */
final class ExactSum extends NumberAccumulator {
  private static final int EMPTY = 0;
  private static final int WIDE = 1;
  private static final int FIRST_SUM = 2;

  /** Narrow sums stay below 2^61 in size, so adding two cannot wrap and their codes fit. */
  private static final long NARROW_LIMIT = 1L << 61;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10)
          .limit(DecimalVector.MAX_COMPACT_SCALE + 1)
          .toArray();

  private final boolean scaled;
  private final boolean retractable;
  private final Map<Integer, WideSum> wideSums = new HashMap<>();
  private long[] sums = {};
  private long[] terms = {};
  private byte[] scales = {};

  /** Empty groups start with the scale last seen, so their first term takes the common path. */
  private byte usualScale;

  ExactSum(boolean scaled, boolean retractable) {
    this.scaled = scaled;
    this.retractable = retractable;
  }

  @Override
  public void reserve(int groupCount) {
    sums = Scratch.atLeast(sums, groupCount);
    terms = Scratch.atLeast(terms, groupCount);
    scales = Scratch.atLeast(scales, groupCount);
  }

  @Override
  public void clear(int groupCount) {
    Arrays.fill(sums, 0, groupCount, 0);
    Arrays.fill(terms, 0, groupCount, 0);
    Arrays.fill(scales, 0, groupCount, usualScale);
    wideSums.clear();
  }

  @Override
  public void add(Selection rows, Vector argument) {
    if (argument instanceof DecimalVector decimals) {
      addDecimals(rows, decimals);
    } else {
      addIntegers(rows, ((LongVector) argument).values);
    }
  }

  private void addIntegers(Selection rows, long[] values) {
    for (int i = addUsual(rows, 0, values, null);
        i < rows.count;
        i = addUsual(rows, i + 1, values, null)) {
      int row = rows.rows[i];
      addTerm(rows.groups[row], values[row], 0, rows.weights[row]);
    }
  }

  /**
   * Adds rows for as long as they and their sums are narrow and have one scale, and returns the
   * place of the first other one. Such loops call nothing, so their arrays stay in registers.
   */
  private int addUsual(Selection rows, int from, long[] values, byte @Nullable [] valueScales) {
    if (rows.weighted) {
      return from;
    }
    int[] selected = rows.rows;
    int[] groups = rows.groups;
    long[] sums = this.sums;
    long[] terms = this.terms;
    byte[] scales = this.scales;
    int i = from;
    for (int end = rows.count; i < end; i++) {
      int row = selected[i];
      int group = groups[row];
      int scale = valueScales == null ? 0 : valueScales[row];
      // A narrow sum is too small to wrap around into the narrow range, whatever is added.
      long total = sums[group] + values[row];
      if (scale == DecimalVector.WIDE || scales[group] != scale || !isNarrow(total)) {
        break;
      }
      sums[group] = total;
      terms[group]++;
    }
    return i;
  }

  private void addDecimals(Selection rows, DecimalVector values) {
    for (int i = addUsual(rows, 0, values.unscaled, values.scales);
        i < rows.count;
        i = addUsual(rows, i + 1, values.unscaled, values.scales)) {
      int row = rows.rows[i];
      if (!values.isFinite(row)) {
        widen(rows.groups[row]).add(values.nonFinite(row), rows.weights[row]);
      } else if (values.scales[row] == DecimalVector.WIDE) {
        addWideTerm(rows.groups[row], values.get(row), rows.weights[row]);
      } else {
        addTerm(rows.groups[row], values.unscaled[row], values.scales[row], rows.weights[row]);
      }
    }
  }

  private void addTerm(int group, long unscaled, int scale, long weight) {
    if (isNarrowProduct(unscaled, weight)) {
      addNumber(group, unscaled * weight, scale, weight);
    } else {
      addWideTerm(group, BigDecimal.valueOf(unscaled, scale), weight);
    }
  }

  private void addWideTerm(int group, BigDecimal value, long weight) {
    addWideSum(group, value.multiply(BigDecimal.valueOf(weight)), weight);
  }

  private void addWideSum(int group, BigDecimal sum, long termCount) {
    WideSum wide = widen(group);
    wide.add(sum, termCount);
    wide.charge(meter);
  }

  @Override
  int scaleOf(int group) {
    if (scales[group] == DecimalVector.WIDE) {
      return WIDE_NUMBER;
    }
    return isEmpty(group) ? NO_NUMBER : scales[group];
  }

  @Override
  long digitsOf(int group) {
    return sums[group];
  }

  long termsOf(int group) {
    return terms[group];
  }

  @Override
  void addNumber(int group, long sum, int scale, long termCount) {
    long total = sums[group] + sum;
    if (scales[group] == scale && isNarrow(total)) {
      sums[group] = total;
      terms[group] = Math.addExact(terms[group], termCount);
    } else {
      addUnusualSum(group, sum, scale, termCount);
    }
  }

  /** Gives empty groups the sums in fields of a {@link PackedSum}. */
  void loadPacked(int[] groups, long[] codes, int count, int tagBits) {
    long[] sums = this.sums;
    long[] terms = this.terms;
    byte[] scales = this.scales;
    for (int i = 0; i < count; i++) {
      int group = groups[i];
      long code = codes[i];
      long tag = code & ~(-1L << tagBits);
      long present = -tag >>> (Long.SIZE - 1);
      sums[group] = code >> tagBits;
      terms[group] = present;
      scales[group] = (byte) (tag - present);
    }
  }

  private void addUnusualSum(int group, long sum, int scale, long termCount) {
    int oldScale = scales[group];
    if (oldScale != DecimalVector.WIDE && (isEmpty(group) || !retractable)) {
      int common = isEmpty(group) ? scale : Math.max(scale, oldScale);
      long oldFactor = isEmpty(group) ? 0 : POWERS_OF_TEN[common - oldScale];
      long newFactor = POWERS_OF_TEN[common - scale];
      long total = sums[group] * oldFactor + sum * newFactor;
      if (isNarrowProduct(sums[group], oldFactor)
          && isNarrowProduct(sum, newFactor)
          && isNarrow(total)) {
        sums[group] = total;
        terms[group] = Math.addExact(terms[group], termCount);
        scales[group] = (byte) common;
        usualScale = (byte) common;
        return;
      }
    }
    addWideSum(group, BigDecimal.valueOf(sum, scale), termCount);
  }

  private WideSum widen(int group) {
    WideSum wide = wideSums.computeIfAbsent(group, _ -> new WideSum());
    if (scales[group] != DecimalVector.WIDE && !isEmpty(group)) {
      wide.add(BigDecimal.valueOf(sums[group], scales[group]), terms[group]);
    }
    scales[group] = DecimalVector.WIDE;
    return wide;
  }

  private boolean isEmpty(int group) {
    return (terms[group] | sums[group]) == 0;
  }

  private static boolean isNarrow(long value) {
    return (value + NARROW_LIMIT) >>> 62 == 0;
  }

  private static boolean isNarrowProduct(long left, long right) {
    long product = left * right;
    return Math.multiplyHigh(left, right) == product >> 63 && isNarrow(product);
  }

  @Override
  public void merge(StateReader in) {
    for (int i = mergeUsual(in, 0); i < in.count; i = mergeUsual(in, i + 1)) {
      long code = in.unsigned(i);
      if (code >= FIRST_SUM) {
        int scale = scaled ? (int) in.unsigned(i) : 0;
        long termCount = retractable ? in.signed(i) : 1;
        addNumber(in.groups[i], Varint.unzigzag(code - FIRST_SUM), scale, termCount);
      } else if (code == WIDE) {
        WideSum wide = widen(in.groups[i]);
        wide.merge(in, i);
        wide.charge(meter);
      }
    }
  }

  /** As {@link #addUsual}, for states. Whether one is empty is hard to predict, so it is masked. */
  private int mergeUsual(StateReader in, int from) {
    if (retractable) {
      return from;
    }
    byte[] data = in.data;
    int[] positions = in.positions;
    int[] groups = in.groups;
    long[] sums = this.sums;
    long[] terms = this.terms;
    byte[] scales = this.scales;
    int scaleBytes = scaled ? 1 : 0;
    int i = from;
    for (int end = in.count; i < end; i++) {
      int at = positions[i];
      int group = groups[i];
      long word = Words.loadWithin(data, at);
      int length = Varint.lengthIn(word);
      long code = Varint.read(data, at, word, length);
      long present = -code >> (Long.SIZE - 1);
      int scale = (data[at + length] >> 1) & -scaleBytes;
      long total = sums[group] + (Varint.unzigzag(code - FIRST_SUM) & present);
      if (code == WIDE || ((scales[group] ^ scale) & present) != 0 || !isNarrow(total)) {
        break;
      }
      positions[i] = at + length + (scaleBytes & (int) present);
      sums[group] = total;
      terms[group] -= present;
    }
    return i;
  }

  @Override
  public void skip(StateReader in) {
    for (int i = skipUsual(in, 0); i < in.count; i = skipUsual(in, i + 1)) {
      long code = in.unsigned(i);
      if (code == WIDE) {
        widen(in.groups[i]).merge(in, i);
      } else if ((scaled || retractable) && code != EMPTY) {
        in.skipNumber(i);
        if (scaled && retractable) {
          in.skipNumber(i);
        }
      }
    }
  }

  private int skipUsual(StateReader in, int from) {
    if (retractable) {
      return from;
    }
    byte[] data = in.data;
    int[] positions = in.positions;
    int scaleBytes = scaled ? 1 : 0;
    int i = from;
    for (int end = in.count; i < end; i++) {
      int at = positions[i];
      int first = data[at];
      if (first == Varint.single(WIDE)) {
        break;
      }
      positions[i] = at + Varint.lengthIn(first) + (first == Varint.single(EMPTY) ? 0 : scaleBytes);
    }
    return i;
  }

  @Override
  public void measure(StateWriter out) {
    out.needNumbers(1 + (scaled ? 1 : 0) + (retractable ? 1 : 0));
    wideSums.forEach((group, wide) -> wide.measure(out, group));
  }

  @Override
  public void write(StateWriter out) {
    if (!retractable && wideSums.isEmpty()) {
      writeUsual(out);
      return;
    }
    for (int group = 0; group < out.groupCount; group++) {
      if (scales[group] == DecimalVector.WIDE) {
        out.unsigned(group, WIDE);
        widen(group).write(out, group);
      } else if (isEmpty(group)) {
        out.unsigned(group, EMPTY);
      } else {
        out.unsigned(group, Varint.zigzag(sums[group]) + FIRST_SUM);
        if (scaled) {
          out.unsigned(group, scales[group]);
        }
        if (retractable) {
          out.signed(group, terms[group]);
        }
      }
    }
  }

  private void writeUsual(StateWriter out) {
    byte[] data = out.data;
    int[] positions = out.positions;
    long[] sums = this.sums;
    long[] terms = this.terms;
    byte[] scales = this.scales;
    boolean scaled = this.scaled;
    for (int group = 0, end = out.groupCount; group < end; group++) {
      long any = terms[group] | sums[group];
      long present = (any | -any) >> (Long.SIZE - 1);
      int at =
          Varint.write(data, positions[group], (Varint.zigzag(sums[group]) + FIRST_SUM) & present);
      if (scaled) {
        data[at] = Varint.single(scales[group]);
        at -= (int) present;
      }
      positions[group] = at;
    }
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    out.reset(groupCount);
    if (out instanceof DecimalVector decimals) {
      System.arraycopy(sums, 0, decimals.unscaled, 0, groupCount);
      System.arraycopy(scales, 0, decimals.scales, 0, groupCount);
    } else {
      System.arraycopy(sums, 0, ((LongVector) out).values, 0, groupCount);
    }
    boolean[] nulls = out.nulls;
    long[] terms = this.terms;
    boolean hasNulls = false;
    for (int group = 0; group < groupCount; group++) {
      nulls[group] = terms[group] == 0;
      hasNulls |= terms[group] == 0;
    }
    out.hasNulls = hasNulls;
    for (int group = 0; !wideSums.isEmpty() && group < groupCount; group++) {
      if (scales[group] == DecimalVector.WIDE) {
        nulls[group] = false;
        wideResult(group, out, failures);
      }
    }
  }

  private void wideResult(int group, Vector out, FailureSink failures) {
    BigDecimal value = widen(group).value();
    if (out instanceof DecimalVector decimals) {
      decimals.set(group, value == null ? BigDecimal.ZERO : value);
    } else if (value != null && value.toBigInteger().bitLength() < Long.SIZE) {
      ((LongVector) out).values[group] = value.longValue();
    } else if (value != null) {
      failures.fail(
          group, new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range"));
    }
    if (value == null) {
      out.setNull(group);
    }
  }
}
