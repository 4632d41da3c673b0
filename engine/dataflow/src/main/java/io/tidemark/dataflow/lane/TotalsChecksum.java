package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.state.Evidence;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Adds up an aggregate's counts and sums, each times a hash of its group, and subtracts those of
 * its input. Rows and their groups lie in different shards, but over all shards a right aggregate
 * gives zero.
 */
final class TotalsChecksum {
  private static final BigInteger MODULUS = BigInteger.valueOf(Evidence.MODULUS);
  private static final Set<SqlType.Kind> EXACT = Set.of(SqlType.Kind.BIGINT, SqlType.Kind.NUMERIC);

  private final AggregateSpec spec;
  private final RowFormat inputFormat;
  private final RowFormat groupFormat;
  private final Map<Integer, BigInteger> unitByScale = new HashMap<>();
  private long sum;
  private boolean isFinite = true;

  /** Takes a spec that is {@linkplain AggregateSpec#unrounded unrounded}. */
  TotalsChecksum(AggregateSpec spec) {
    this.spec = spec;
    inputFormat = new RowFormat(spec.inputTypes(), spec.keys());
    groupFormat =
        new RowFormat(spec.outputTypes(), IntStream.range(0, spec.keys().size()).boxed().toList());
  }

  /** Returns nothing if it has met NaN or an infinity, which hides the other values of a sum. */
  OptionalLong result() {
    return isFinite ? OptionalLong.of(sum) : OptionalLong.empty();
  }

  void addGroups(Batch groups) {
    BytesVector keys = groupFormat.encodeKeys(groups.columns(), null, groups.size());
    for (int column : totals()) {
      for (int row = 0; row < groups.size(); row++) {
        add(keys, row, column, residue(callOf(column).type(), groups.column(column), row));
      }
    }
  }

  void subtractInput(Batch rows) {
    BytesVector keys = inputFormat.encodeKeys(rows.columns(), null, rows.size());
    for (int column : totals()) {
      for (int row = 0; row < rows.size(); row++) {
        long copies = -rows.weight(row) % Evidence.MODULUS;
        add(keys, row, column, shareOf(callOf(column), rows, row) * copies % Evidence.MODULUS);
      }
    }
  }

  /** Returns the output columns that are checked. */
  private int[] totals() {
    return IntStream.range(spec.keys().size(), spec.outputs().size())
        .filter(column -> spec.sumsFloats(callOf(column)) || isExactTotal(callOf(column)))
        .toArray();
  }

  private static boolean isExactTotal(AggregateCall call) {
    return !call.distinct()
        && EXACT.contains(call.type().kind())
        && (call.function() == AggregateCall.Function.COUNT
            || call.function() == AggregateCall.Function.SUM);
  }

  private AggregateCall callOf(int column) {
    return spec.states().get(spec.outputs().get(column));
  }

  private long shareOf(AggregateCall call, Batch rows, int row) {
    if (call.filter() != AggregateCall.NONE
        && !"t".equals(TextFormat.format(SqlType.BOOLEAN, rows.column(call.filter()), row))) {
      return 0;
    }
    if (call.function() == AggregateCall.Function.SUM) {
      return residue(spec.inputTypes().get(call.argument()), rows.column(call.argument()), row);
    }
    return call.argument() != AggregateCall.NONE && rows.column(call.argument()).isNull(row)
        ? 0
        : 1;
  }

  private long residue(SqlType type, Vector values, int row) {
    if (values instanceof DoubleVector floats) {
      // Their sum counts NaN and the infinities apart.
      boolean counts = !floats.isNull(row) && Double.isFinite(floats.values[row]);
      return counts ? residue(new BigDecimal(floats.values[row])) : 0;
    }
    String text = Objects.requireNonNullElse(TextFormat.format(type, values, row), "0");
    if (!Character.isDigit(text.charAt(text.length() - 1))) {
      isFinite = false;
      return 0;
    }
    return residue(new BigDecimal(text));
  }

  private long residue(BigDecimal value) {
    BigInteger unit =
        unitByScale.computeIfAbsent(
            value.scale(), scale -> BigInteger.TEN.modPow(BigInteger.valueOf(-scale), MODULUS));
    return value.unscaledValue().multiply(unit).mod(MODULUS).longValue();
  }

  private void add(BytesVector keys, int row, int column, long amount) {
    long factor =
        1 + Math.floorMod(31L * Arrays.hashCode(keys.bytes(row)) + column, Evidence.MODULUS - 1);
    sum = Math.floorMod(sum + factor * amount, Evidence.MODULUS);
  }
}
