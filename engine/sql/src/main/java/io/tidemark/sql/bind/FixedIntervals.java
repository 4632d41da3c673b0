package io.tidemark.sql.bind;

import io.tidemark.plan.Expr;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.text.TextFormat;

/** Reads the intervals of event time, which are constant and have a fixed length. */
public final class FixedIntervals {
  private FixedIntervals() {}

  /** Returns an interval's length, as {@link Timestamps#fixedMicros} has it. */
  public static long microsOf(Expr value, String what, Typing typing) {
    if (ConstantFolding.fold(typing.argument(value, SqlType.INTERVAL, what))
            instanceof Expr.Literal(String text, _)
        && text != null) {
      return Timestamps.fixedMicros(
          (Interval) ((ObjectVector) TextFormat.parse(SqlType.INTERVAL, text)).values[0], what);
    }
    throw SqlException.unsupported("anything but a constant interval as " + what);
  }

  /** Returns an interval that has no days, and so means the same in every time zone. */
  public static Expr of(long micros) {
    return Typing.literal(micros + " microseconds", SqlType.INTERVAL);
  }
}
