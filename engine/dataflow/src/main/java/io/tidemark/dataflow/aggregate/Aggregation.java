package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.accumulator.Accumulators;
import io.tidemark.dataflow.exchange.Inbox;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * GROUP BY for one run of a query, in memory. Each shard adds its rows and hands over a partial
 * result, and the gateway merges these and finishes. It belongs to one thread.
 */
public final class Aggregation {
  private static final long BYTES_PER_GROUP_COLUMN = 24;

  private final AggregateSpec spec;
  private final LongConsumer meter;
  private final Groups groups;
  private final AggregateInput feed;
  private final GroupTable table;
  private final Inbox inbox = new Inbox(1);
  private @Nullable GroupDecoder decoder;

  private long valueBytes;

  /**
   * Makes one without groups.
   *
   * @param meter hears how much memory the groups and their result are about to take. It may refuse
   *     by throwing, and the aggregation is then of no more use.
   */
  public Aggregation(Rel.Aggregate aggregate, LongConsumer meter) {
    this.meter = meter;
    spec = AggregateSpec.of(aggregate, false);
    feed = AggregateInput.of(spec, ExprTrees.columnsOf(spec.inputTypes()));
    groups = new Groups(spec, call -> Accumulators.ofQuery(call, spec.inputTypes(), this::grow));
    table = new GroupTable(spec, groups);
  }

  private void grow(long bytes) {
    valueBytes += bytes;
    meter.accept(sizeBytes());
  }

  /** Returns about how much memory the groups and their result take. */
  public long sizeBytes() {
    return table.size() * BYTES_PER_GROUP_COLUMN * (2 + spec.states().size())
        + 2L * table.keys().used
        + valueBytes;
  }

  private void clear() {
    table.clear();
    valueBytes = 0;
  }

  /** Adds rows of the aggregate's input, whose weights must be positive. */
  public void add(Batch rows) {
    Vector[] columns = feed.columns().stream().map(rows::column).toArray(Vector[]::new);
    table.add(new Batch(columns, rows.size(), rows.weights()), feed);
    meter.accept(sizeBytes());
  }

  /** Returns all groups so far as one value for {@link #merge}, and forgets them. */
  public BytesVector takePartial() {
    BytesVector keys = table.keys();
    BytesVector states = table.states();
    BytesVector partial = new BytesVector();
    partial.reserveBytes(Records.room(keys, states));
    int end = 0;
    for (int group = 0; group < keys.size; group++) {
      end = Records.write(partial.data, end, 0, keys, states, group);
    }
    partial.addWritten(end);
    clear();
    return partial;
  }

  public void merge(byte[] partial) {
    inbox.open(List.of(partial));
    Records more = inbox.take(0);
    table.merge(more.keys, more.values);
    inbox.clear();
    meter.accept(sizeBytes());
  }

  /**
   * Returns the result, which is valid until the next call, and starts afresh.
   *
   * @throws SqlException if a result is out of its type's range
   */
  public Batch finish() {
    if (spec.keys().isEmpty()) {
      table.addEmptyKey();
    }
    if (decoder == null) {
      decoder =
          new GroupDecoder(spec, ExprTrees.allColumns(spec.outputs().size()), FailedGroups.FAIL);
    }
    Batch rows = decoder.decode(table.keys(), groups);
    clear();
    if (!decoder.failures().isEmpty()) {
      throw decoder.failures().getFirst().error();
    }
    return rows;
  }
}
