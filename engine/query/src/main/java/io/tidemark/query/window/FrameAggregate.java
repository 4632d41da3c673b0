package io.tidemark.query.window;

import io.tidemark.dataflow.window.SumTerms;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.NonFinite;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A count, sum, minimum or maximum over a moving frame. It combines each row at most three times,
 * however wide the frame is, and never subtracts one, which extremes would not allow.
 *
 * @param <T> a partial result
 */
final class FrameAggregate<T> implements WindowFunction {
  private static final int BYTES_PER_PARTIAL = 48;

  /** Of a wider frame, only one block of this many rows has a partial result for each row. */
  private static final int BLOCK_ROWS = 1 << 14;

  private final WindowOperand argument;
  private final FrameCursor frame;
  private final LongConsumer meter;
  private final IntFunction<T> ofRow;
  private final BinaryOperator<T> combine;
  private final BiConsumer<T, Vector> finish;
  private final @Nullable T ofNoRows;
  private final List<Run> runs;

  private FrameAggregate(
      WindowOperand argument,
      FrameCursor frame,
      LongConsumer meter,
      IntFunction<T> ofRow,
      BinaryOperator<T> combine,
      BiConsumer<T, Vector> finish,
      @Nullable T ofNoRows) {
    this.argument = argument;
    this.frame = frame;
    this.meter = meter;
    this.ofRow = ofRow;
    this.combine = combine;
    this.finish = finish;
    this.ofNoRows = ofNoRows;
    runs = Stream.generate(() -> new Run()).limit(frame.from.length).toList();
  }

  static WindowFunction of(
      WindowCall call, WindowOperand value, FrameCursor frame, LongConsumer meter) {
    BiConsumer<Long, Vector> asLong = (total, out) -> ((LongVector) out).add(total);
    if (call.function() == WindowCall.Function.COUNT) {
      return new FrameAggregate<>(value, frame, meter, _ -> 1L, Long::sum, asLong, 0L);
    }
    if (call.function() != WindowCall.Function.SUM) {
      int sign = call.function() == WindowCall.Function.MAX ? 1 : -1;
      return new FrameAggregate<Integer>(
          value,
          frame,
          meter,
          position -> position,
          (a, b) -> sign * value.compare(a, value, b) > 0 ? a : b,
          value::copy,
          null);
    }
    if (call.type().kind() == SqlType.Kind.BIGINT) {
      return new FrameAggregate<>(value, frame, meter, value::integer, Long::sum, asLong, null);
    }
    return new FrameAggregate<BigDecimal>(
        value,
        frame,
        meter,
        position -> SumTerms.of(value.vector(position), value.row(position)),
        NonFinite::add,
        (total, out) -> SumTerms.append(total, call.type(), out),
        null);
  }

  @Override
  public void append(Vector out) {
    frame.advance();
    T total = ofNoRows;
    for (int run = 0; run < runs.size(); run++) {
      total = both(total, runs.get(run).moveTo(frame.from[run], frame.to[run]));
    }
    if (total == null) {
      out.addNull();
    } else {
      finish.accept(total, out);
    }
  }

  private static long bytesOf(@Nullable Object partial) {
    return partial instanceof BigDecimal sum && sum.unscaledValue().bitLength() >= Long.SIZE
        ? DecimalVector.bytesOf(sum)
        : BYTES_PER_PARTIAL;
  }

  private @Nullable T both(@Nullable T first, @Nullable T second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return combine.apply(first, second);
  }

  private @Nullable T valueAt(int position) {
    return argument.isNull(position) ? null : ofRow.apply(position);
  }

  /** A queue of rows, as two stacks. Rows enter the back, which is turned over when one leaves. */
  private final class Run {
    /** The results from each row of the first block up to {@link #middle}, the last row's first. */
    private final List<@Nullable T> front = new ArrayList<>();

    /** The results of the last none, one, two and more whole blocks before {@link #middle}. */
    private final List<@Nullable T> blocks = new ArrayList<>();

    private int frontEnd;
    private long frontBytes;
    private @Nullable T back;
    private int middle;
    private int end;

    @Nullable T moveTo(int from, int to) {
      if (from > middle) {
        end = Math.max(end, from);
        middle = end;
        back = null;
        blocks.clear();
        blocks.add(null);
        frontEnd = from;
      }
      if (from >= frontEnd && from < middle) {
        int block = (middle - 1 - from) / BLOCK_ROWS;
        while (blocks.size() <= block) {
          blocks.add(fillFront(blocks.size() - 1, from));
        }
        fillFront(block, from);
      }
      for (; end < to; end++) {
        back = both(back, valueAt(end));
      }
      return from == middle ? back : both(front.get(frontEnd - 1 - from), back);
    }

    /** Makes a block the first, as far as the queue has its rows, and returns the widest result. */
    private @Nullable T fillFront(int block, int from) {
      front.clear();
      meter.accept(-frontBytes);
      frontBytes = 0;
      frontEnd = middle - block * BLOCK_ROWS;
      T total = blocks.get(block);
      for (int position = frontEnd - 1;
          position >= Math.max(from, frontEnd - BLOCK_ROWS);
          position--) {
        total = both(valueAt(position), total);
        long bytes = bytesOf(total);
        frontBytes += bytes;
        meter.accept(bytes);
        front.add(total);
      }
      return total;
    }
  }
}
