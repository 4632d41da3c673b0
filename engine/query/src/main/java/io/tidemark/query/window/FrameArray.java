package io.tidemark.query.window;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.BytesVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.LongConsumer;

/** An array of the values in each row's frame, or NULL if there are none. */
final class FrameArray implements WindowFunction {
  private static final int BYTES_PER_ELEMENT = 16;

  private final SqlType element;
  private final WindowOperand value;
  private final WindowOperand counts;
  private final FrameCursor frame;
  private final LongConsumer meter;
  private long batchBytes;

  FrameArray(SqlType type, List<WindowOperand> arguments, FrameCursor frame, LongConsumer meter) {
    element = requireNonNull(type.element());
    value = arguments.getFirst();
    counts = arguments.getLast();
    this.frame = frame;
    this.meter = meter;
  }

  @Override
  public void append(Vector out) {
    frame.advance();
    charge((out.size == 0 ? -batchBytes : 0) + (long) BYTES_PER_ELEMENT * frame.size());
    Vector array = Vector.of(element);
    for (int run = 0; run < frame.from.length; run++) {
      for (int position = frame.from[run]; position < frame.to[run]; position++) {
        if (!counts.isNull(position) && counts.integer(position) != 0) {
          charge(
              array instanceof BytesVector
                  ? value.vector(position).variableBytes(value.row(position))
                  : 0);
          value.copy(position, array);
        }
      }
    }
    if (array.size == 0) {
      out.addNull();
    } else {
      ((ObjectVector) out).add(array);
    }
  }

  @Override
  public long resultBytes(Vector out) {
    return batchBytes;
  }

  private void charge(long bytes) {
    batchBytes += bytes;
    meter.accept(bytes);
  }
}
