package io.tidemark.dataflow.window;

import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** {@code count} and {@code sum}. */
final class FrameSum extends FrameSummary<Total> {
  /** A count of all rows needs only their positions. */
  private static final int NO_MEASURE = -1;

  private final SqlType type;
  private final boolean counts;
  private final int measure;

  FrameSum(RowTree tree, Frames frames, WindowCall call) {
    super(tree, frames, call, Total.class, Total.NULL);
    type = call.type();
    counts = call.function() == WindowCall.Function.COUNT;
    measure =
        call.arguments().getFirst() instanceof Expr.ColumnRef value
            ? tree.measureBy(
                new Measure(
                    new Prefix.Meaning(call.function(), value.index()),
                    row -> termOf(tree.columns.column(row, value.index())),
                    Total::read))
            : NO_MEASURE;
  }

  private Total termOf(Vector value) {
    if (value.isNull(0)) {
      return Total.NULL;
    }
    return counts ? Total.ONE : Total.of(SumTerms.of(value, 0));
  }

  @Override
  @Nullable Summary summary(long from, long to) {
    if (measure != NO_MEASURE) {
      return tree.summary(measure, from, to);
    }
    long rows = Math.min(to, tree.size()) - Math.max(from, 0);
    return rows > 0 ? new Total(BigDecimal.valueOf(rows), true, BigDecimal.ONE) : null;
  }

  @Override
  @Nullable Summary continued(long start, long end) {
    return measure == NO_MEASURE ? summary(start, end) : super.continued(start, end);
  }

  @Override
  void appendResult(Total frame, Vector out) {
    BigDecimal sum = frame.sum();
    if (sum == null && !counts) {
      out.addNull();
    } else {
      SumTerms.append(sum == null ? BigDecimal.ZERO : sum, type, out);
    }
  }

  @Override
  boolean ignores(Effect<Total> effect) {
    // Of two equal terms, only one might be a peer that the frame leaves out.
    boolean cancels =
        (exclusion == WindowCall.Exclusion.NO_OTHERS
                || exclusion == WindowCall.Exclusion.CURRENT_ROW)
            && effect.gained().then(effect.lost()).isUniform();
    return cancels
        || (effect.core().absorbs(effect.gained()) && effect.core().absorbs(effect.lost()));
  }
}
