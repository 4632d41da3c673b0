package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Does an operator's work on more rows than it should hold. It divides them into parts, again and
 * again until these are small, and has the workspace's threads run the operator on one part each.
 * The results come in the order of the parts. It runs once, and needs no {@link #open}.
 */
final class Parts implements RowSource {
  private static final int MAX_FAN_OUT = 256;

  /** Parts of this size are worked on within a core's cache. */
  private static final long BEST_PART_BYTES = 1 << 20;

  /** How an operator's work divides. Safe from any thread. */
  interface Work {
    /** Chooses how each input is divided into about so many parts. It may read their pages. */
    List<Partitioning> divide(Part whole, int parts);

    /** Makes the operator for one part. */
    RowSource over(Part part, OperatorContext job);
  }

  /**
   * Some of the rows of each input. The operator holds the first input, and streams any other.
   *
   * @param depth how often the rows have been divided
   * @param hasOneKey whether all rows of the first input, or most, are known to have one key
   */
  record Part(List<Spool> inputs, int depth, boolean hasOneKey) {
    Spool held() {
      return inputs.getFirst();
    }

    long bytes() {
      return inputs.stream().mapToLong(Spool::bytes).sum();
    }
  }

  private final OperatorContext execution;
  private final Work work;
  private final Shape shape;
  private final long partBytes;
  private final OperatorContext.Reservation memory;
  private final Deque<Part> waiting = new ArrayDeque<>();
  private final Deque<PartRun> running = new ArrayDeque<>();
  private final Deque<Batch> ready = new ArrayDeque<>();

  // These are set while the first waiting part is being divided.
  private @Nullable CompletableFuture<List<Partitioning>> chosen;
  private List<Scatter> scatters = List.of();

  /** Takes over the spools. The shape is that of the results. */
  Parts(OperatorContext execution, Work work, List<Spool> inputs, Shape shape) {
    this.execution = execution;
    this.work = work;
    this.shape = shape;
    partBytes = execution.workspace().partBytes();
    memory = execution.newReservation();
    waiting.add(new Part(inputs, 0, false));
    execution.atEachEnd(() -> {
      scatters.forEach(Scatter::close);
      running.forEach(PartRun::close);
      running.clear();
    });
  }

  @Override
  public void open() {}

  @Override
  public Step next() {
    while (!execution.shouldYield()) {
      if (!ready.isEmpty()) {
        execution.spend(ready.getFirst().size());
        return new Step.Rows(ready.removeFirst());
      }
      memory.set(0);
      startRuns();
      if (running.isEmpty() && waiting.isEmpty()) {
        return Step.DONE;
      }
      Step pause = running.isEmpty() ? divide(waiting.getFirst()) : take(running.getFirst());
      if (pause != null) {
        return pause;
      }
    }
    return OperatorContext.YIELD;
  }

  private void startRuns() {
    for (Part part = waiting.peek(); part != null && !needsDividing(part); part = waiting.peek()) {
      if (!PartJob.mayStart(execution, running.size(), Math.min(partBytes, part.bytes()))) {
        return;
      }
      running.add(new PartRun(execution, work, waiting.removeFirst(), shape));
    }
  }

  private boolean needsDividing(Part part) {
    return (part.depth == 0 || part.held().bytes() > partBytes)
        && !part.hasOneKey
        && part.held().rows() > 1;
  }

  private @Nullable Step take(PartRun run) {
    if (!run.output().isDone()) {
      return new Step.Wait(run.output());
    }
    PartRun.Output output = Futures.resultOf(run.output());
    if (output.isLast()) {
      running.removeFirst().close();
    } else {
      run.goOn();
    }
    memory.set(output.bytes());
    ready.addAll(output.batches());
    startRuns();
    return null;
  }

  private @Nullable Step divide(Part whole) {
    if (chosen == null) {
      long bytes = Math.clamp(partBytes / 2, 1, BEST_PART_BYTES);
      int count = Math.clamp(whole.bytes() / bytes, 2, MAX_FAN_OUT);
      chosen =
          CompletableFuture.supplyAsync(
              () -> work.divide(whole, count), execution.workspace().threads());
    }
    if (!chosen.isDone()) {
      return new Step.Wait(chosen);
    }
    List<Partitioning> ways = Futures.resultOf(chosen);
    if (scatters.isEmpty()) {
      scatters =
          IntStream.range(0, ways.size())
              .mapToObj(i -> new Scatter(execution, whole.inputs.get(i), ways.get(i)))
              .toList();
    }
    for (Scatter scatter : scatters) {
      Step pause = scatter.advance();
      if (pause != null) {
        return pause;
      }
    }
    waiting.removeFirst();
    Partitioning way = ways.getFirst();
    for (int i = way.partCount() - 1; i >= 0; i--) {
      int number = i;
      List<Spool> inputs = scatters.stream().map(scatter -> scatter.part(number)).toList();
      double share = (double) inputs.getFirst().rows() / whole.held().rows();
      if (inputs.stream().anyMatch(input -> input.rows() > 0)) {
        waiting.addFirst(new Part(inputs, whole.depth + 1, way.hasOneKey(number, share)));
      }
    }
    chosen = null;
    scatters = List.of();
    return null;
  }
}
