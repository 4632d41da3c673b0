package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An operator at work on one part, on another thread. It stops whenever it has made a part's worth
 * of rows, since a join can make any number.
 */
final class PartRun implements AutoCloseable {
  private final PartJob job;
  private final Parts.Work work;
  private final Parts.Part part;
  private final Shape shape;
  private final long maxBytes;
  private CompletableFuture<Output> output;

  // Only the job uses these.
  private final OperatorContext.Reservation memory;
  private final List<Batch> batches = new ArrayList<>();
  private @Nullable RowSource operator;
  private long bytes;

  /** The next of the operator's rows, and about how much memory they take. */
  record Output(List<Batch> batches, long bytes, boolean isLast) {}

  PartRun(OperatorContext query, Parts.Work work, Parts.Part part, Shape shape) {
    this.work = work;
    this.part = part;
    this.shape = shape;
    maxBytes = query.workspace().partBytes();
    job = new PartJob(query);
    memory = job.execution().newReservation();
    output = job.start(this::turn);
  }

  CompletableFuture<Output> output() {
    return output;
  }

  /** Asks for what follows an output that was not the last. */
  void goOn() {
    output = job.start(this::turn);
  }

  @Override
  public void close() {
    job.close();
  }

  private Optional<Output> turn() {
    if (operator == null) {
      operator = work.over(part, job.execution());
      operator.open();
    }
    Step step = operator.next();
    for (; step instanceof Step.Rows(Batch rows); step = operator.next()) {
      RowBuffer copy = new RowBuffer(shape);
      copy.addAll(rows);
      batches.add(copy.batch());
      bytes += copy.sizeBytes() + RowBuffer.emptyBytes(shape);
      memory.set(bytes);
      if (bytes > maxBytes) {
        break;
      }
    }
    if (step instanceof Step.Wait) {
      return Optional.empty();
    }
    if (step instanceof Step.Done) {
      part.inputs().forEach(Spool::free);
    }
    Output made = new Output(List.copyOf(batches), bytes, step instanceof Step.Done);
    batches.clear();
    bytes = 0;
    return Optional.of(made);
  }
}
