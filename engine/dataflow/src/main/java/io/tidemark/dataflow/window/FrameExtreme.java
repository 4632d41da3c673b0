package io.tidemark.dataflow.window;

import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.RowCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code min} and {@code max}. */
final class FrameExtreme extends FrameSummary<Extreme> {
  private final int measure;
  private final RowCodec codec;

  FrameExtreme(RowTree tree, Frames frames, WindowCall call) {
    super(tree, frames, call, Extreme.class, Extreme.NULL);
    Expr value = call.arguments().getFirst();
    boolean isLeast = call.function() == WindowCall.Function.MIN;
    Field field = new Field(Calls.columnOf(value), value.type(), isLeast, false);
    measure = tree.measureBy(Extreme.of(field, tree.columns));
    codec = new RowCodec(List.of(field));
  }

  @Override
  @Nullable Summary summary(long from, long to) {
    return tree.summary(measure, from, to);
  }

  @Override
  void appendResult(Extreme frame, Vector out) {
    if (frame.isNull()) {
      out.addNull();
    } else {
      codec.decodeAt(frame.value(), new int[1], 1, new Vector[] {out});
    }
  }

  @Override
  boolean ignores(Effect<Extreme> effect) {
    Extreme moved = effect.gained().then(effect.lost());
    return moved.isNull()
        || effect.core().beats(moved)
        || !(effect.hull().beats(effect.core()) || effect.hull().isMixed());
  }
}
