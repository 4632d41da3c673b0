package io.tidemark.expression.function;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.plan.Expr;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.HexFormat;
import java.util.List;

/**
 * A sort key that tells equal values apart, such as 1.0 and 1.00. It puts them in the order of
 * their {@link RowCodec} bytes, which is how views store them. For numbers it is an integer, which
 * sorts faster.
 */
public final class WrittenForm {
  private static final String NAME = "(written form)";

  private WrittenForm() {}

  public static Expr of(Expr value) {
    return new Expr.Call(NAME, List.of(value), overload(List.of(value.type())).result());
  }

  static void register(FunctionRegistry registry) {
    registry.addGeneric(NAME, WrittenForm::overload);
  }

  private static Overload overload(List<SqlType> types) {
    return switch (types.getFirst().kind()) {
      case NUMERIC -> new Overload(types, SqlType.BIGINT, true, () -> WrittenForm::scales);
      case REAL, DOUBLE ->
          Overload.byRow(
              types,
              SqlType.BIGINT,
              a -> Double.doubleToLongBits(((DoubleVector) a.vector(0)).values[a.row()]) >>> 63);
      default ->
          Overload.byRow(
              types,
              SqlType.TEXT,
              a -> {
                BytesVector bytes = new BytesVector();
                RowCodec.of(types)
                    .encode(new Vector[] {a.vector(0)}, new int[] {a.row()}, 1, bytes);
                return HexFormat.of().formatHex(bytes.bytes(0));
              });
    };
  }

  private static void scales(Vector[] arguments, int[] rows, int count, Vector result) {
    for (int i = 0; i < count; i++) {
      ((LongVector) result).values[rows[i]] = scaleOf((DecimalVector) arguments[0], rows[i]);
    }
  }

  private static long scaleOf(DecimalVector numbers, int row) {
    return numbers.scales[row] == DecimalVector.WIDE
        ? ~numbers.getOrStandIn(row).scale()
        : numbers.scales[row];
  }
}
