package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.exchange.Inbox;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * GROUP BY for one run of a query, in memory. Each shard adds its rows and hands over a partial
 * result, and the gateway merges these and finishes. It belongs to one thread.
 */
public final class Aggregation {
  private final AggregateSpec spec;
  private final AggregateInput feed;
  private final GroupTable table;
  private final Inbox inbox = new Inbox(1);
  private @Nullable GroupDecoder decoder;

  public Aggregation(Rel.Aggregate aggregate) {
    spec = AggregateSpec.of(aggregate, false);
    feed = AggregateInput.of(spec, ExprTrees.columnsOf(spec.inputTypes()));
    table = new GroupTable(spec);
  }

  /** Adds rows of the aggregate's input, whose weights must be positive. */
  public void add(Batch rows) {
    Vector[] columns = feed.columns().stream().map(rows::column).toArray(Vector[]::new);
    table.add(new Batch(columns, rows.size(), rows.weights()), feed);
  }

  public int groupCount() {
    return table.size();
  }

  /** Returns all groups so far in a form for {@link #merge}, and forgets them. */
  public byte[] takePartial() {
    BytesVector keys = table.keys();
    BytesVector states = table.states();
    byte[] partial = new byte[Records.room(keys, states)];
    int end = 0;
    for (int group = 0; group < keys.size; group++) {

      end = Records.write(partial, end, 0, keys, states, group);
    }
    table.clear();
    return Arrays.copyOf(partial, end);
  }

  public void merge(byte[] partial) {
    inbox.open(List.of(partial));
    Records groups = inbox.take(0);
    table.merge(groups.keys, groups.values);
    inbox.clear();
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
    Batch rows = decoder.decode(table.keys(), table.states());
    table.clear();
    if (!decoder.failures().isEmpty()) {
      throw decoder.failures().getFirst().error();
    }
    return rows;
  }
}
