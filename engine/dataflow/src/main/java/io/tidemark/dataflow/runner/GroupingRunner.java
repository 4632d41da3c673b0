package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.aggregate.GroupTable;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.ValueEditor;
import io.tidemark.types.BytesVector;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Updates an aggregate's table. Rows that come in blocks are added to their stored groups in place.
 * Combined records, and whatever does not fit there, take one get and one put for each group.
 */
public final class GroupingRunner implements NodeRunner {
  private final OperatorNode.Grouping node;
  private final GroupTable table;
  private final Supplier<RowReader> newReader;
  private final @Nullable OpenGroups open;
  private final BytesVector before = new BytesVector();

  /** What has been changed in place, if anyone listens. */
  private final ValueChanges edited =
      new ValueChanges(new BytesVector(), new BytesVector(), new BytesVector());

  /** How many groups have been changed in place, if nobody listens. */
  private int unlistedEdits;

  private @Nullable RowReader reader;
  private @Nullable Consumer<BlockReceiver.Receiver> blocks;

  /** Whether the store allowed the last edit. If not, packing groups would only cost space. */
  private boolean isEditable;

  /** Where most rows do not fit, looking for their cells is wasted, and is only tried at times. */
  private int runsToBypass;

  /**
   * Makes a runner that publishes its groups as a reader decodes them.
   *
   * @param open null if it publishes every change
   */
  public GroupingRunner(
      OperatorNode.Grouping node, Supplier<RowReader> newReader, @Nullable OpenGroups open) {
    this.open = open;
    this.node = node;
    table = new GroupTable(node.spec());
    this.newReader = newReader;
  }

  /**
   * Returns the reader, which is made at first use. It costs more than all the rest, and under many
   * views a runner is made again for each shard and epoch.
   */
  public RowReader reader() {
    if (reader == null) {
      reader = newReader.get();
    }
    return reader;
  }

  /** Has the next run also take the rows that this hands over. */
  public void expect(Consumer<BlockReceiver.Receiver> rows) {
    blocks = rows;
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    ShardWriter state = turn.state();
    Consumer<BlockReceiver.Receiver> rows = blocks;
    blocks = null;
    edited.clear();
    unlistedEdits = 0;
    if (rows != null && !addInPlace(rows, state, open != null || activeRoutes.isListening())) {
      rows.accept(table::add);
    }

    Records records = inputs.getFirst();
    if (records.size() > 0) {
      table.merge(records.keys, records.values);
    }
    if (node.runsWithoutInput(turn.shard())) {
      table.addEmptyKey();
    }
    ValueChanges changes = table.size() == 0 ? edited : fold(state, rows != null && isEditable);
    activeRoutes.countWritten(changes.keys().size + unlistedEdits);
    if (open != null) {
      open.run(turn, changes, reader(), activeRoutes);
    } else if (activeRoutes.isListening()) {
      changes.publish(reader(), activeRoutes);
    }
    table.clear();
  }

  /** Returns false if it has taken no rows. Otherwise the table has all that did not fit. */
  private boolean addInPlace(
      Consumer<BlockReceiver.Receiver> rows, ShardWriter state, boolean listsChanges) {
    ValueEditor.Format format = table.packedFormat();
    if (format == null) {
      return false;
    }
    if (runsToBypass > 0) {
      runsToBypass--;
      return false;
    }
    isEditable =
        state.edit(
            node.table(),
            format,
            editor -> {
              rows.accept((keys, batch, feed) -> table.addInPlace(editor, keys, batch, feed));
              if (listsChanges) {
                editor.listOpened(edited.keys(), edited.before(), edited.after());
              } else {
                unlistedEdits = editor.size();
              }
            });
    runsToBypass = table.mostRowsMisfit() ? Combiner.FILLS_BETWEEN_TRIALS : 0;
    return isEditable;
  }

  /**
   * Stores the table's groups, and returns their changes with those made in place. A group that has
   * both gets one, since its state between them may be one that no set of rows gives.
   */
  private ValueChanges fold(ShardWriter state, boolean packs) {
    BytesVector after = table.foldInto(state, node.table(), node.firstSidePart(), packs, before);
    state.put(node.table(), table.keys(), after);
    for (int row = 0; row < edited.keys().size; row++) {
      int group = table.numberOf(edited.keys(), row);
      if (group < before.size) {
        before.setFrom(group, edited.before(), row);
      } else {
        before.addFrom(edited.before(), row);
        after.addFrom(edited.after(), row);
      }
    }
    return new ValueChanges(table.keys(), before, after);
  }
}
