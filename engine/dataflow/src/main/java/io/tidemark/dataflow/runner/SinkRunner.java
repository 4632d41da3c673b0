package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.sink.OutboxWriter;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.state.ViewError;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Stores a sink's changes with their epoch. While the sink is being built, it adds them up to its
 * snapshot, or to its difference from the version before.
 */
public final class SinkRunner implements NodeRunner {
  private final Relation.View view;
  private final OperatorNode.Sinking node;
  private final List<RelationId> versions;
  private final ErrorLog errors;
  private final LongPredicate mayDelete;
  private final boolean appends;
  private final boolean addsUp;
  private final BitSet shards = new BitSet();
  private final OutboxWriter outbox;
  private final BytesVector lostKey = new BytesVector();

  public SinkRunner(
      Relation.View view,
      OperatorNode.Sinking node,
      List<RelationId> versions,
      ErrorLog errors,
      LongPredicate mayDelete,
      int shardCount) {
    this.mayDelete = mayDelete;
    this.view = view;
    this.node = node;
    this.versions = versions;
    this.errors = errors;
    Sink sink = Sink.of(view);
    appends = sink.envelope() == Sink.Envelope.APPEND;
    addsUp = view.building() && (sink.hasSnapshot() || node.replaced() != null);
    outbox = new OutboxWriter(sink);
    IntStream.range(0, sink.slices(shardCount))
        .forEach(slice -> shards.set(sink.shardOf(slice, shardCount)));
    lostKey.add("lost rows");
  }

  /** Returns what keeps the rows of one key together. */
  public static Partitioner byKey(NodeInput input, int parts) {
    return input.key().isEmpty()
        ? Partitioner.byWholeKey(parts)
        : Partitioner.byPrefix(
            input.key().stream().map(key -> input.types().get(key.column())).toList(), parts);
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    if (!shards.get(turn.shard())) {
      return;
    }
    if (addsUp) {
      for (int input = 0; input < inputs.size(); input++) {
        long negative =
            outbox.addUp(inputs.get(input), input == 0 ? 1 : -1, node.table(), turn.state());
        countLostRows(lost -> lost + negative, turn.state());
      }
      return;
    }
    countLostRows(_ -> 0, turn.state());
    SinkProgress progress =
        turn.epoch().sinks().stream()
            .filter(each -> versions.contains(each.version()))
            .findAny()
            .orElse(null);
    if (progress != null && progress.hasLostChanges()) {
      return;
    }
    RelationId origin = progress == null ? view.id() : progress.origin();
    outbox.append(origin, turn.epoch().number(), inputs.getFirst(), turn.state());
    activeRoutes.countWritten(inputs.getFirst().size());
    if (progress != null && turn.isLast()) {
      outbox.tidy(progress, mayDelete, turn.state());
    }
  }

  /** Counts the rows that an appending sink would have to take back, which fail its replacement. */
  private void countLostRows(LongUnaryOperator change, ShardWriter state) {
    if (!appends) {
      return;
    }
    TableId notes = new TableId(view.id(), ViewGraph.LOAD_PROGRESS_PART, false);
    BytesVector count = new BytesVector();
    state.get(notes, lostKey, count);
    long before = Counts.read(count, 0);
    long after = change.applyAsLong(before);
    if (after != before) {
      count.clear();
      Counts.append(count, after);
      state.put(notes, lostKey, count);
      errors.addCondition(
          new ViewError(
              view.id(),
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the new version lacks rows that have been appended",
              "",
              after - before));
    }
  }
}
