package io.tidemark.query.worker;

import io.tidemark.query.QueryContext;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.PageCodec;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.operator.Spares;
import io.tidemark.query.planning.FragmentPlan;
import io.tidemark.query.read.Fragment;
import io.tidemark.query.read.PageRequest;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.WorkLimit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs a fragment on one page at a time. It belongs to one thread at a time. */
final class PageRunner {
  private static final long MAX_OUTPUT_BYTES = 256 << 10;

  private final OperatorContext execution = new OperatorContext();
  private final OperatorContext.Reservation outputMemory = execution.newReservation();

  private final QueryMemory memory;
  private final Fragment fragment;
  private final PageCodec codec;
  private final RowBuffer output;
  private final PageReader reader;
  private final RowSource root;

  PageRunner(Fragment fragment, FragmentPlan plan, QueryMemory memory) {
    this.memory = memory;
    Shape shape = fragment.shape();
    this.fragment = fragment;
    this.codec = new PageCodec(shape);
    this.output = new RowBuffer(shape);
    this.reader = new PageReader(execution, plan);
    this.root = plan.over(reader).create(execution);
  }

  /** Answers a request as {@link PageReader#seek} says, and offers itself for the next. */
  byte[] run(
      PageRequest request,
      ShardReader shard,
      IntFunction<@Nullable ShardReader> others,
      @Nullable WorkLimit time,
      Spares<PageRunner> spares) {
    QueryContext context =
        Bindings.decode(fragment.parameters(), request.bindings()).contextOn(new OneShard(reader));
    execution.begin(request.fixedSize() ? context.inFixedOrder() : context, memory);
    byte[] answer;
    try {
      reader.seek(request, shard, others, time);
      answer = execution.counting(this::readPage);
    } finally {
      reader.close();
      execution.end();
    }
    spares.giveBack(this);
    return answer;
  }

  private byte[] readPage() {
    root.open();
    output.clear();
    for (Step step = OperatorContext.YIELD; !(step instanceof Step.Done); step = root.next()) {
      execution.beginTurn();
      if (step instanceof Step.Rows(Batch rows)) {
        output.addAll(rows);
        outputMemory.set(output.sizeBytes());
        if (output.sizeBytes() > MAX_OUTPUT_BYTES) {
          reader.stop();
        }
      }
    }
    // The rows are copied twice more on their way into the answer.
    execution
        .buffers()
        .resize(0, output.sizeBytes() > MAX_OUTPUT_BYTES ? 2 * output.sizeBytes() : 0);
    return PageRequest.answer(reader.finished(), reader.lastKey(), codec.encode(output.batch()));
  }
}
