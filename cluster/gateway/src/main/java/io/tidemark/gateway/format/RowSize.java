package io.tidemark.gateway.format;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.QueryMemory;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/** Bounds a row as it is sent. Padding and digits can make that far more than a query has held. */
public final class RowSize {
  /** As much as one query may take. */
  public static final int MAX_BYTES = (int) QueryMemory.DETACHED.queryLimitBytes();

  /** A value's length, quotes and delimiter. */
  private static final int FRAME_BYTES = 4;

  private RowSize() {}

  /** Returns about how long a row's message is, without encoding it, and at most the limit. */
  public static int estimate(List<Column> columns, Batch rows, int row) {
    long bytes = 2 * FRAME_BYTES;
    for (int i = 0; i < columns.size(); i++) {
      bytes += estimate(columns.get(i).type(), rows.column(i), row);
    }
    return (int) Math.min(bytes, MAX_BYTES);
  }

  private static long estimate(SqlType type, Vector values, int row) {
    if (values.isNull(row)) {
      return FRAME_BYTES;
    }
    return FRAME_BYTES
        + switch (type.kind()) {
          case BOOLEAN -> 1;
          case SMALLINT, INTEGER, DATE -> 11;
          case BIGINT, REAL, DOUBLE, TIME -> 21;
          case TIMESTAMP, TIMESTAMPTZ, UUID, INTERVAL -> 36;
          case NUMERIC -> digitsOf((DecimalVector) values, row);
          case BYTEA -> 2 * values.variableBytes(row);
          case TEXT, UNKNOWN, JSON, JSONB -> values.variableBytes(row);
          case VARCHAR -> values.variableBytes(row) + (type.isPadded() ? type.scale() : 0);
          case ARRAY ->
              estimate(
                  requireNonNull(type.element()), (Vector) ((ObjectVector) values).values[row]);
        };
  }

  private static long estimate(SqlType element, Vector array) {
    return 5 * FRAME_BYTES
        + IntStream.range(0, array.size).mapToLong(i -> estimate(element, array, i)).sum();
  }

  private static long digitsOf(DecimalVector numbers, int row) {
    if (numbers.scales[row] != DecimalVector.WIDE) {
      return 21L + Math.abs(numbers.scales[row]);
    }
    BigDecimal number = numbers.getOrStandIn(row);
    return number.unscaledValue().bitLength() / 3 + Math.abs((long) number.scale());
  }

  public static void check(int bytesSoFar) {
    if (bytesSoFar > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of the result takes more than %d MB".formatted(MAX_BYTES >> 20));
    }
  }
}
