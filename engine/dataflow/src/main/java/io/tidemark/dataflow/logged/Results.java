package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.plan.WindowCall;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gathers rows with their {@link Finding}s, and turns them into batches of the output. */
final class Results {
  private static final int BATCH_ROWS = 512;
  private static final int[] ALL = IntStream.range(0, BATCH_ROWS).toArray();

  /** No rest lies at the start of its block. */
  private static final long NO_PLACE = 1;

  /** How many words the findings of a row have together. */
  final int width;

  private final Shape shape;
  private final Finding[] findings;
  private final int[] offsets;
  private final Picked[] picks;
  private final @Nullable Picked[] picksByCall;
  private final @Nullable Vector[] defaults;
  private final RowFormat format;
  private final Vector[] computed;
  private final BytesVector rows = new BytesVector();
  private final long[] weights = new long[BATCH_ROWS];
  private final long[] words;
  private boolean retracts;
  private long pendingBytes;
  private long unpaidBytes;
  private int[] scales = {};
  private Consumer<Batch> output = _ -> {};

  /** The rows that one finding has picked. A run of rows that pick the same one has it once. */
  private static final class Picked {
    final int offset;
    final RowFormat format;
    final BitSet wanted = new BitSet();
    final BytesVector rows = new BytesVector();
    final int[] numbers = new int[BATCH_ROWS];
    Vector[] columns = {};
    long lastPlace = NO_PLACE;
    long lastTime;

    Picked(int offset, RowFormat format) {
      this.offset = offset;
      this.format = format;
    }
  }

  Results(Shape shape) {
    this.shape = shape;
    findings = shape.findings.toArray(Finding[]::new);
    offsets = new int[findings.length + 1];
    @Nullable Picked[] byFinding = new Picked[findings.length];
    for (int i = 0; i < findings.length; i++) {
      offsets[i + 1] = offsets[i] + findings[i].words();
      byFinding[i] =
          findings[i] instanceof Finding.Pick ? new Picked(offsets[i], shape.newFormat()) : null;
    }
    width = offsets[findings.length];
    picks = Arrays.stream(byFinding).filter(each -> each != null).toArray(Picked[]::new);
    List<WindowCall> calls = shape.window.calls();
    picksByCall = new Picked[calls.size()];
    defaults = new Vector[calls.size()];
    for (int i = 0; i < calls.size(); i++) {
      Picked picked = byFinding[shape.findingOf[i]];
      picksByCall[i] = picked;
      if (picked != null) {
        picked.wanted.set(Shape.columnOf(calls.get(i)));
      }
      if (defaultOf(calls.get(i)) instanceof Expr.Literal constant) {
        defaults[i] = Evaluator.valueOf(constant);
      }
    }
    format = shape.newFormat();
    computed = Batch.vectorsOf(calls.stream().map(WindowCall::type).toList());
    words = new long[BATCH_ROWS * width];
  }

  /** Returns what a call gives if it finds no row, or null for NULL. */
  private static @Nullable Expr defaultOf(WindowCall call) {
    if (call.function() != WindowCall.Function.LAG && call.function() != WindowCall.Function.LEAD) {
      return null;
    }
    Expr last = call.arguments().getLast();
    return last instanceof Expr.Literal constant && constant.text() == null ? null : last;
  }

  /** Begins on one shard, given the scales of its numerics. */
  void begin(int[] shardScales, Consumer<Batch> to) {
    scales = shardScales;
    output = to;
    clear();
  }

  /** Turns to another list, or to one whose rows have moved. */
  void reset() {
    for (Finding finding : findings) {
      finding.reset();
    }
    for (Picked picked : picks) {
      picked.lastPlace = NO_PLACE;
    }
  }

  void find(RowList list, int row, long[] into, int at) {
    for (int i = 0; i < findings.length; i++) {
      findings[i].find(list, row, into, at + offsets[i]);
    }
  }

  /** Adds a new row to the output. */
  void add(RowList list, int row) {
    find(list, row, words, rows.size * width);
    emit(list, row, 1);
    flushIfFull();
  }

  /** Replaces a row of the output, unless its findings are what they were. */
  void revise(RowList list, int row, long[] before, int at) {
    int old = rows.size * width;
    find(list, row, words, old + width);
    long differing = 0;
    for (int i = 0; i < width; i++) {
      words[old + i] = before[at + i];
      differing |= before[at + i] ^ words[old + width + i];
    }
    if (differing != 0) {
      emit(list, row, -1);
      emit(list, row, 1);
      retracts = true;
      flushIfFull();
    }
  }

  private void emit(RowList list, int row, long weight) {
    int number = rows.size;
    weights[number] = weight;
    list.appendTo(rows, list.time(row), list.place(row));
    long bytes = rows.lengths[number] + (long) TurnBudget.ROW_OVERHEAD_BYTES;
    for (Picked picked : picks) {
      int at = number * width + picked.offset;
      long place = words[at + 1];
      if (place == 0 && picked.lastPlace != 0) {
        picked.rows.addNull();
      } else if (place != 0 && (place != picked.lastPlace || words[at] != picked.lastTime)) {
        list.appendTo(picked.rows, words[at], place);
      }
      picked.lastPlace = place;
      picked.lastTime = words[at];
      picked.numbers[number] = picked.rows.size - 1;
      bytes += RowList.lengthAt(place);
    }
    pendingBytes += bytes;
    unpaidBytes += bytes;
  }

  /** Returns what the output has cost since {@link #markPaid}. */
  long unpaidBytes() {
    return unpaidBytes;
  }

  void markPaid() {
    unpaidBytes = 0;
  }

  private void flushIfFull() {
    if (rows.size + 2 > BATCH_ROWS || pendingBytes > ShardReader.PAGE_BYTES) {
      flush();
    }
  }

  void flush() {
    int count = rows.size;
    if (count == 0) {
      return;
    }
    Vector[] inputs = format.decodeWhole(rows, null, count);
    for (Picked picked : picks) {
      picked.columns = picked.format.decodeWhole(picked.rows, ALL, picked.rows.size, picked.wanted);
    }
    Vector[] columns = Arrays.copyOf(inputs, inputs.length + computed.length);
    for (int call = 0; call < computed.length; call++) {
      columns[inputs.length + call] = resultsOf(call, inputs, count);
    }
    output.accept(new Batch(columns, count, retracts ? weights : null));
    clear();
  }

  private void clear() {
    rows.clear();
    for (Picked picked : picks) {
      picked.rows.clear();
      picked.lastPlace = NO_PLACE;
    }
    retracts = false;
    pendingBytes = 0;
  }

  private Vector resultsOf(int number, Vector[] inputs, int count) {
    WindowCall call = shape.window.calls().get(number);
    Vector out = computed[number];
    Picked picked = picksByCall[number];
    if (picked != null) {
      return pickedValues(number, picked, inputs, count);
    }
    out.reset(count);
    int at = offsets[shape.findingOf[number]];
    if (call.function() == WindowCall.Function.SUM) {
      writeSums(at, scales[Shape.columnOf(call)], out);
    } else {
      for (int row = 0; row < count; row++) {
        ((LongVector) out).values[row] = words[row * width + at];
      }
    }
    return out;
  }

  private Vector pickedValues(int number, Picked picked, Vector[] inputs, int count) {
    WindowCall call = shape.window.calls().get(number);
    Vector values = picked.columns[Shape.columnOf(call)];
    Expr otherwise = picked.rows.hasNulls ? defaultOf(call) : null;
    if (otherwise == null && picked.rows.size == count) {
      return values;
    }
    Vector out = computed[number];
    out.clear();
    if (otherwise == null) {
      out.gather(values, picked.numbers, count);
      return out;
    }
    Vector constant = defaults[number];
    for (int row = 0; row < count; row++) {
      if (!picked.rows.isNull(picked.numbers[row])) {
        out.addFrom(values, picked.numbers[row]);
      } else if (constant != null) {
        out.addFrom(constant, 0);
      } else {
        out.addFrom(inputs[((Expr.ColumnRef) otherwise).index()], row);
      }
    }
    return out;
  }

  /** A sum that is a bigint is one of integers, and leaves the log before it would overflow. */
  private void writeSums(int first, int scale, Vector out) {
    for (int row = 0, at = first; row < out.size; row++, at += width) {
      if (words[at] == 0) {
        out.setNull(row);
      } else if (out instanceof LongVector longs) {
        longs.values[row] = Measures.sumOf(words[at + 1], words[at + 2]);
      } else {
        Measures.setSum((DecimalVector) out, row, words[at + 1], words[at + 2], scale);
      }
    }
  }
}
