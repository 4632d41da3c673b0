package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.query.Step;
import io.tidemark.storage.format.RadixSort;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input, and keeps the order of rows that tie. If only the leading rows matter, it holds
 * about twice that many and drops the rest as they come. Many rows are sorted in {@link Parts}.
 */
public final class Sorter implements RowSource {
  private static final int SLACK_ROWS = 64;
  private static final long SLACK_BYTES = 1 << 20;
  private static final int MIN_RADIX_ROWS = 1024;

  private enum State {
    READING,
    TRIMMING,
    SORTING,
    EMITTING
  }

  private final OperatorContext execution;
  private final RowSource input;
  private final List<Field> fields;
  private final RowOrder order;
  private final Supplier<RowWindow> window;
  private final Shape shape;
  private final MergeSort sort;
  private final OperatorContext.Reservation memory;
  private RowBuffer held;
  private RowBuffer spare;
  private @Nullable RadixSort radix;
  private int[] sorted = new int[0];
  private int[] chosen = new int[0];
  private State state = State.READING;
  private int keep;

  /** Whether the first {@link #keep} held rows are sorted, so that the last of them is a bar. */
  private boolean trimmed;

  private int emitted;
  private Spool.@Nullable Writer spool;
  private @Nullable Parts parts;

  /**
   * Makes a sorter that yields at least the rows up to the window's end, counting each weighted row
   * once.
   */
  public Sorter(
      OperatorContext execution,
      RowSource input,
      List<Field> order,
      Supplier<RowWindow> window,
      Shape shape) {
    this.execution = execution;
    this.input = input;
    this.fields = order;
    this.order = new RowOrder(order);
    this.window = window;
    this.shape = shape;
    this.sort = new MergeSort(execution, this.order);
    this.memory = execution.newReservation();
    this.held = new RowBuffer(shape);
    this.spare = new RowBuffer(shape);
  }

  /** Returns a sorter that yields all rows. */
  static Sorter ofAll(OperatorContext execution, RowSource input, List<Field> order, Shape shape) {
    return new Sorter(execution, input, order, () -> RowWindow.ALL, shape);
  }

  @Override
  public void open() {
    keep = Math.clamp(window.get().end(), 1, Integer.MAX_VALUE);
    state = State.READING;
    trimmed = false;
    emitted = 0;
    spool = null;
    parts = null;
    held.clear();
    input.open();
  }

  @Override
  public Step next() {
    while (state != State.EMITTING) {
      if (spool != null) {
        return nextOfParts(spool);
      }
      if (state == State.READING) {
        Step step = input.next();
        switch (step) {
          case Step.Wait _ -> {
            return step;
          }
          case Step.Rows(Batch rows) -> take(rows);
          case Step.Done _ -> beginSort(State.SORTING);
        }
      } else if (!advanceSort()) {
        return OperatorContext.YIELD;
      } else if (state == State.TRIMMING) {
        trim();
      } else {
        state = State.EMITTING;
      }
    }
    return emit();
  }

  private Step nextOfParts(Spool.Writer rows) {
    if (parts == null) {
      if (input.drainTo(rows::add) instanceof Step.Wait pause) {
        return pause;
      }
      Parts.Work work = new ByRange(fields, execution.workspace().partBytes());
      parts = new Parts(execution, work, List.of(rows.finish()), shape);
    }
    return parts.next();
  }

  private record ByRange(List<Field> order, long sampleBytes) implements Parts.Work {
    @Override
    public List<Partitioning> divide(Parts.Part whole, int parts) {
      return List.of(new RangePartitioning(whole.held(), order, parts, sampleBytes));
    }

    @Override
    public RowSource over(Parts.Part part, OperatorContext job) {
      RowSource rows = part.held().read(job);
      if (part.hasOneKey()) {
        return rows;
      }
      Sorter sorter = ofAll(job, rows, order, part.held().shape());
      sorter.held.reserve((int) part.held().rows());
      return sorter;
    }
  }

  private void take(Batch rows) {
    if (trimmed) {
      int candidates = preselect(rows);
      int count = 0;
      for (int i = 0; i < candidates; i++) {
        if (order.compare(rows.columns(), chosen[i], held.columns(), keep - 1) < 0) {
          chosen[count++] = chosen[i];
        }
      }
      held.gather(rows, chosen, count);
    } else {
      held.addAll(rows);
    }
    long bytes = held.sizeBytes();
    // A spool takes all rows, so a sort that can drop most of them stays here while it can.
    if (keep == Integer.MAX_VALUE
        ? execution.shouldSpool(bytes, held.size())
        : execution.mustSpool(bytes, held.size())) {
      spool = Spool.write(execution, shape);
      spool.add(held.batch());
      release();
      return;
    }
    memory.set(bytes);
    if (held.size() > 2L * keep + (bytes > SLACK_BYTES ? 0 : SLACK_ROWS)) {
      beginSort(State.TRIMMING);
    }
  }

  private void release() {
    held = new RowBuffer(shape);
    spare = new RowBuffer(shape);
    sort.begin(held.columns(), 0);
    sorted = new int[0];
    emitted = 0;
    memory.set(0);
  }

  /** Puts into {@link #chosen} the rows that their leading key does not rule out at a glance. */
  private int preselect(Batch rows) {
    chosen = Scratch.atLeast(chosen, rows.size());
    if (!fields.isEmpty() && !held.columns()[fields.getFirst().column()].nulls[keep - 1]) {
      Vector bars = held.columns()[fields.getFirst().column()];
      Vector keys = rows.column(fields.getFirst().column());
      if (bars instanceof LongVector bar) {
        return preselect(((LongVector) keys).values, keys.nulls, rows.size(), bar.values[keep - 1]);
      }
      if (bars instanceof DecimalVector bar
          && keys instanceof DecimalVector numbers
          && haveScale(numbers, rows.size(), bar.scales[keep - 1])) {
        return preselect(numbers.unscaled, keys.nulls, rows.size(), bar.unscaled[keep - 1]);
      }
    }
    Arrays.setAll(chosen, row -> row);
    return rows.size();
  }

  private int preselect(long[] keys, boolean[] nulls, int size, long bar) {
    long least = fields.getFirst().descending() ? bar : Long.MIN_VALUE;
    long most = fields.getFirst().descending() ? Long.MAX_VALUE : bar;
    int count = 0;
    for (int row = 0; row < size; row++) {
      if (nulls[row] || (keys[row] >= least && keys[row] <= most)) {
        chosen[count++] = row;
      }
    }
    return count;
  }

  private static boolean haveScale(DecimalVector numbers, int size, byte scale) {
    int differences = 0;
    for (int row = 0; row < size; row++) {
      differences |= numbers.scales[row] ^ scale;
    }
    return differences == 0 && scale != DecimalVector.WIDE;
  }

  /** The faster sort takes more memory, so it is for when there is room. */
  private void beginSort(State next) {
    radix = null;
    if (held.size() >= MIN_RADIX_ROWS
        && memory.trySet(3 * held.sizeBytes() + (long) RadixSort.BYTES_PER_ROW * held.size())) {
      BytesVector keys = new BytesVector();
      new KeyCodec(fields).encode(held.batch(), keys);
      radix = new RadixSort(keys);
    } else {
      sort.begin(held.columns(), held.size());
    }
    state = next;
  }

  private boolean advance(RadixSort byBytes) {
    while (!byBytes.isDone() && !execution.shouldYield()) {
      execution.spend(2L * byBytes.step());
    }
    return byBytes.isDone();
  }

  private boolean advanceSort() {
    if (!(radix == null ? sort.advance() : advance(radix))) {
      return false;
    }
    sorted = radix == null ? sort.sorted() : radix.sorted();
    radix = null;
    memory.set(held.sizeBytes());
    return true;
  }

  private void trim() {
    RowBuffer all = held;
    held = spare;
    spare = all;
    held.clear();
    held.gather(all.batch(), sorted, keep);
    trimmed = true;
    state = State.READING;
  }

  private Step emit() {
    int count =
        spare.fitting(
            held.batch(), i -> sorted[emitted + i], Math.min(keep, held.size()) - emitted);
    if (count == 0) {
      if (held.sizeBytes() > SLACK_BYTES) {
        release();
      }
      return Step.DONE;
    }
    if (execution.shouldYield()) {
      return OperatorContext.YIELD;
    }
    chosen = Scratch.atLeast(chosen, count);
    System.arraycopy(sorted, emitted, chosen, 0, count);
    spare.clear();
    spare.gather(held.batch(), chosen, count);
    emitted += count;
    execution.spend(count);
    return new Step.Rows(spare.batch());
  }
}
