package io.tidemark.query.read;

import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowWindow;
import io.tidemark.storage.KeyRange;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link KeySpan} for each run. */
final class SpanValues {
  private final @Nullable End first;
  private final @Nullable End last;
  private final Supplier<RowWindow> window;

  SpanValues(OperatorContext execution, KeySpan span) {
    KeySpan.Bounds bounds = span.bounds();
    End least = bounds == null ? null : End.of(execution, bounds.column(), bounds.least());
    End greatest = bounds == null ? null : End.of(execution, bounds.column(), bounds.greatest());
    boolean descending = bounds != null && bounds.column().descending();
    first = descending ? greatest : least;
    last = descending ? least : greatest;
    window = span.cut() == null ? () -> RowWindow.ALL : RowWindow.of(execution, span.cut());
  }

  /** Returns the wanted keys, as they go on after the prefix and the skipped columns. */
  KeyRange range() {
    if (first == null && last == null) {
      return KeyRange.ALL;
    }
    byte[] from = first == null ? null : first.key(!first.inclusive, -1);
    byte[] to = last == null ? null : last.key(last.inclusive, 1);
    from = from == null ? KeyRange.ALL.from() : from;
    return new KeyRange(from, to != null && Arrays.compareUnsigned(to, from) < 0 ? from : to);
  }

  /** Returns how many leading rows matter. */
  long rows() {
    return window.get().end();
  }

  private record End(KeyValues value, KeyCodec codec, boolean inclusive) {
    static @Nullable End of(
        OperatorContext execution, Field column, KeySpan.@Nullable Bound bound) {
      return bound == null
          ? null
          : new End(
              new KeyValues(execution, new KeyPart.Constants(bound.values()), column.type()),
              new KeyCodec(List.of(column.at(0))),
              bound.inclusive());
    }

    /**
     * Returns the place before or after all keys with a value, or null if the column cannot hold
     * it, as an integer cannot hold 2.5.
     *
     * @param sign -1 to take the value that comes first, and 1 for the last
     */
    byte @Nullable [] key(boolean after, int sign) {
      value.evaluate();
      BytesVector keys = new BytesVector();
      codec.encode(new Vector[] {value.values()}, null, value.count(), keys);
      int chosen = 0;
      for (int row = 0; row < keys.size; row++) {
        if (value.values().isNull(row)) {
          return null;
        }
        chosen =
            sign * Integer.signum(RowOrder.compareBytes(keys, row, keys, chosen)) > 0
                ? row
                : chosen;
      }
      return after ? KeyRange.prefixed(keys.bytes(chosen)).to() : keys.bytes(chosen);
    }
  }
}
