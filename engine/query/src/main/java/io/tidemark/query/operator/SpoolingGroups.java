package io.tidemark.query.operator;

import io.tidemark.dataflow.aggregate.Aggregation;
import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups of an {@link Aggregation}, however many. Whenever they grow large, their partial
 * results go to a spool, which is merged in {@link Parts} at the end. If the order matters, the
 * groups come in that of their first rows either way.
 */
final class SpoolingGroups {
  /** A partial result's key and state, and its place among all that were spooled. */
  private static final Shape SPOOLED =
      Shape.whole(List.of(SqlType.BYTEA, SqlType.BYTEA, SqlType.BIGINT));

  private static final double MAX_COMBINED_SHARE = 0.85;
  private static final int UNCOMBINED_PAGES = 8;

  private final OperatorContext execution;
  private final Rel.Aggregate plan;
  private final OperatorContext.Reservation memory;
  private final RowBuffer output;
  private Aggregation groups;
  private boolean isUsed;
  private int uncombinedLeft;
  private @Nullable Batch result;
  private int emitted;
  private Spool.@Nullable Writer spool;
  private Numbering places = new Numbering(false);
  private @Nullable RowSource parts;

  SpoolingGroups(OperatorContext execution, Rel.Aggregate plan) {
    this.execution = execution;
    this.plan = plan;
    memory = execution.newReservation();
    output = new RowBuffer(Shape.whole(plan.types()));
    groups = new Aggregation(plan, memory::set);
  }

  /** Starts without groups. */
  void open() {
    if (isUsed) {
      renew();
    }
    groups.setCombining(uncombinedLeft == 0 || execution.context().fixedOrder());
    isUsed = true;
    result = null;
    emitted = 0;
    spool = null;
    parts = null;
  }

  /** Returns the groups that are in memory. */
  Aggregation held() {
    return groups;
  }

  /**
   * Takes the partial result of a worker's page out. If hardly two of its rows had one key, the
   * next few pages do not look for their groups. That moves their ends, which a fixed order
   * forbids.
   */
  Batch takePartial(long rows, boolean isLast) {
    isUsed = !isLast || groups.sizeBytes() > 2L * RowSource.BATCH_BYTES;
    Batch partial = groups.takePartial();
    if (rows >= RowSource.BATCH_ROWS && !execution.context().fixedOrder()) {
      uncombinedLeft =
          uncombinedLeft > 0
              ? uncombinedLeft - 1
              : partial.size() > MAX_COMBINED_SHARE * rows ? UNCOMBINED_PAGES : 0;
      groups.setCombining(uncombinedLeft == 0);
    }
    return partial;
  }

  /** Adds partial results, whose keys and states are the first columns. */
  void merge(Batch partial) {
    long moreBytes =
        ((BytesVector) partial.column(0)).used
            + (long) ((BytesVector) partial.column(1)).used
            + RowBuffer.fixedBytes(SPOOLED) * partial.size();
    if (spool == null && isLarge(moreBytes, partial.size())) {
      spoolHeld();
      renew();
    }
    if (spool == null) {
      groups.merge(partial);
    } else {
      // Most would find no group here.
      write(spool, partial);
    }
  }

  /** Must follow each addition to those that are {@link #held}. */
  void spoolIfLarge() {
    if (isLarge(0, 0)) {
      spoolHeld();
    }
  }

  private boolean isLarge(long moreBytes, int moreGroups) {
    return !plan.keys().isEmpty()
        && execution.shouldSpool(groups.sizeBytes() + moreBytes, groups.size() + moreGroups);
  }

  private void spoolHeld() {
    if (spool == null) {
      spool = Spool.write(execution, SPOOLED);
      places = new Numbering(execution.context().fixedOrder());
    }
    write(spool, groups.takePartial());
  }

  private void write(Spool.Writer to, Batch partial) {
    to.add(places.appendTo(new Batch(Arrays.copyOf(partial.columns(), 2), partial.size())));
  }

  /** Yields the result, once all has been added. */
  Step next() {
    if (spool != null) {
      parts = parts == null ? inParts(spool) : parts;
      return parts.next();
    }
    if (result == null) {
      result = finish();
    }
    if (emitted == result.size()) {
      result = new Batch(new Vector[0], emitted);
      memory.set(0);
      return Step.DONE;
    }
    if (execution.shouldYield()) {
      return OperatorContext.YIELD;
    }
    int first = emitted;
    emitted += output.fitting(result, i -> first + i, result.size() - first);
    execution.spend(emitted - first);
    if (emitted - first == result.size()) {
      return new Step.Rows(result);
    }
    output.clear();
    output.addRange(result, first, emitted);
    return new Step.Rows(output.batch());
  }

  /** Takes the groups out as rows, which from then on are all that is kept. */
  private Batch finish() {
    long groupBytes = groups.sizeBytes();
    Batch rows = groups.finish();
    if (groupBytes > RowSource.BATCH_BYTES) {
      renew();
      memory.set(Math.min(groupBytes, output.sizeBytes(rows.columns(), rows.size())));
    }
    isUsed = false;
    return rows;
  }

  /** Lets go of the groups' memory. */
  private void renew() {
    groups = new Aggregation(plan, memory::set);
    memory.set(0);
  }

  private RowSource inParts(Spool.Writer partials) {
    spoolHeld();
    renew();
    Shape shape = Numbering.widen(Shape.whole(plan.types()));
    RowSource rows = new Parts(execution, new ByKey(plan), List.of(partials.finish()), shape);
    return places.restoreOrder(execution, rows, shape, List.of(plan.types().size()));
  }

  private record ByKey(Rel.Aggregate plan) implements Parts.Work {
    @Override
    public List<Partitioning> divide(Parts.Part whole, int parts) {
      return List.of(
          new HashPartitioning(Field.of(SPOOLED.types(), List.of(0)), parts, whole.depth()));
    }

    @Override
    public RowSource over(Parts.Part part, OperatorContext job) {
      return new MergedPart(part.held().read(job), new SpoolingGroups(job, plan));
    }
  }

  /** The groups of one part, each with the place of its first partial result. */
  private static final class MergedPart implements RowSource {
    private final RowSource partials;
    private final SpoolingGroups merged;
    private final LongVector firstPlaces = new LongVector();
    private final LongVector batchPlaces = new LongVector();

    MergedPart(RowSource partials, SpoolingGroups merged) {
      this.partials = partials;
      this.merged = merged;
    }

    @Override
    public void open() {
      partials.open();
      merged.open();
    }

    @Override
    public Step next() {
      Step step = partials.drainTo(this::merge);
      step = step instanceof Step.Done ? merged.next() : step;
      if (!(step instanceof Step.Rows(Batch rows))) {
        return step;
      }
      batchPlaces.clear();
      batchPlaces.addRange(firstPlaces, merged.emitted - rows.size(), merged.emitted);
      return new Step.Rows(rows.with(batchPlaces));
    }

    private void merge(Batch partial) {
      int[] numbers = merged.groups.merge(partial);
      long[] places = ((LongVector) partial.column(2)).values;
      for (int row = 0; row < partial.size(); row++) {
        if (numbers[row] == firstPlaces.size) {
          firstPlaces.add(places[row]);
        }
      }
    }
  }
}
