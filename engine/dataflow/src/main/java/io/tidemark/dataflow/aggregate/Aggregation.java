package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.accumulator.Accumulators;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * GROUP BY for one run of a query, in memory. Each shard adds its rows and hands over a partial
 * result, and the gateway merges these and finishes. A DISTINCT count or sum takes its values from
 * {@link DistinctValues}. It belongs to one thread.
 */
public final class Aggregation {
  private static final long BYTES_PER_GROUP_COLUMN = 24;

  private final AggregateSpec spec;
  private final LongConsumer meter;
  private final Groups groups;
  private final AggregateInput feed;
  private final GroupTable table;
  private final BytesVector partialKeys = new BytesVector();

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
    AggregateInput all = AggregateInput.of(spec, ExprTrees.columnsOf(spec.inputTypes()));
    feed =
        new AggregateInput(
            all.columns(),
            all.bindings().stream()
                .filter(each -> !DistinctValues.areNeededBy(spec.states().get(each.state())))
                .toList());
    groups =
        new Groups(spec, call -> Accumulators.ofQuery(plain(call), spec.inputTypes(), this::grow));
    table = new GroupTable(spec, groups);
  }

  private static AggregateCall plain(AggregateCall call) {
    return DistinctValues.areNeededBy(call)
        ? new AggregateCall(call.function(), call.argument(), false, call.filter(), call.type())
        : call;
  }

  /**
   * Says whether rows look for their group, while there are none. Only a partial result may do
   * without.
   */
  public void setCombining(boolean enabled) {
    table.setCombining(enabled);
  }

  /** Returns the number of groups. */
  public int size() {
    return table.size();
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

  /** Adds rows of the result of a call's {@link DistinctValues#plan}. */
  public void addDistinct(DistinctValues call, Batch values) {
    table.add(call.terms(values), call.feed());
    meter.accept(sizeBytes());
  }

  /**
   * Returns the key and the state of each group so far, for {@link #merge}, and forgets them. They
   * are valid until the next call.
   */
  public Batch takePartial() {
    partialKeys.clear();
    partialKeys.addRange(table.keys(), 0, table.size());
    Batch partial = new Batch(new Vector[] {partialKeys, table.states()}, table.size());
    clear();
    return partial;
  }

  /**
   * Adds a partial result, and returns the number of each row's group until the next call. Groups
   * are numbered as they appear, which is also their order in the result.
   */
  public int[] merge(Batch partial) {
    int[] numbers = table.merge((BytesVector) partial.column(0), (BytesVector) partial.column(1));
    meter.accept(sizeBytes());
    return numbers;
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
