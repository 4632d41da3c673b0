package io.tidemark.dataflow.window;

import io.tidemark.plan.WindowCall;
import java.math.BigDecimal;
import java.util.Map;

/**
 * What is left of a partition's freed rows, for its running counts and sums.
 *
 * @param totals lacks those of nothing but NULLs
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Prefix(byte[] partition, long rows, Map<Meaning, BigDecimal> totals) {
  /** A count or a sum of one column. */
  public record Meaning(WindowCall.Function function, int column) {}
}
