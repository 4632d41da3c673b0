package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.Priority;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Deadlines;
import io.tidemark.dataflow.graph.Freeing;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the state of a node's final keys, without a trace in its output. It scans the node's
 * tables, so an event costs no timer. A scan begins when half of the rows that the last one left
 * are final, so each row is looked at about twice. It belongs to one lane.
 */
public final class StateSweep {
  private static final int PAGE_ROWS = 512;

  /**
   * A scan outruns the node's writes by this factor, and begins early after as many for each row.
   */
  private static final int PACE = 4;

  private final RelationId view;
  private final TableId notes;
  private final List<TableId> tables;
  private final Deadlines deadlines;
  private final KeyCodec codec;
  private final EpochScheduler scheduler;

  public StateSweep(StageSchedule.Task task, Freeing freeing, EpochScheduler scheduler) {
    this.scheduler = scheduler;
    view = task.view();
    notes = ViewGraph.sweepTable(task.node().ownTable());
    tables = freeing.tablesOf(task.node());
    deadlines = new Deadlines(freeing.keys());
    codec = KeyCodec.of(Freeing.keyTypesOf(task.node()));
  }

  /** Runs the node, and then as much of a scan as its writes call for, or time allows. */
  public void around(NodeRunner.Turn turn, Consumer<NodeRunner.Turn> node) {
    ShardWriter state = turn.state();
    WriteCounter counter = new WriteCounter(state);
    node.accept(turn.with(counter, turn.isLast()));
    long watermark = Long.MAX_VALUE;
    for (RelationId source : deadlines.sources()) {
      watermark = Math.min(watermark, turn.epoch().watermarks().of(view, source));
    }
    Records note = new Records();
    note.keys.addWritten(0);
    state.get(notes, note.keys, note.values);
    SweepProgress progress = new SweepProgress(note.values);
    progress.writes += counter.rows;
    // The rows that were left may all be from the far future.
    if (!progress.isScanning()
        && watermark > progress.watermark
        && (watermark > progress.dueMicros || progress.writes > PACE * progress.leftRows)) {
      progress.begin(watermark);
    }
    if (counter.rows == 0 && !progress.isScanning()) {
      return;
    }
    long rows = PAGE_ROWS + PACE * counter.rows;
    while (progress.isScanning() && (rows > 0 || scheduler.hasTime(Priority.PACED_LAST))) {
      rows -= scanPage(progress, watermark, state);
    }
    note.values.clear();
    note.values.add(progress.toBytes());
    state.put(notes, note.keys, note.values);
  }

  private int scanPage(SweepProgress progress, long watermark, ShardWriter state) {
    TableId table = tables.get(progress.table);
    Records page = new Records();
    boolean more =
        state.scanPage(
            table,
            KeyRange.ALL,
            progress.lastKey.length == 0 ? null : progress.lastKey,
            PAGE_ROWS,
            page.keys,
            page.values);
    Vector[] columns = Batch.vectorsOf(codec.types());
    codec.decode(page.keys, columns);
    Records gone = new Records();
    for (int row = 0; row < page.size(); row++) {
      long deadline = deadlines.of(columns, row);
      if (deadline < watermark) {
        gone.keys.addFrom(page.keys, row);
        gone.values.addNull();
      } else {
        progress.leave(deadline);
      }
    }
    if (gone.size() > 0) {
      state.put(table, gone.keys, gone.values);
    }
    progress.lastKey = more ? page.keys.bytes(page.size() - 1) : new byte[0];
    if (!more && ++progress.table == tables.size()) {
      progress.end();
    }
    // A page of wide rows is short, and as much work as a full one.
    return more ? PAGE_ROWS : page.size();
  }

  /** Counts the rows that the node puts into the tables that are swept. */
  private final class WriteCounter implements ShardWriter {
    private final ShardWriter state;
    long rows;

    WriteCounter(ShardWriter state) {
      this.state = state;
    }

    @Override
    public void put(TableId table, BytesVector keys, BytesVector values) {
      rows += tables.contains(table) ? keys.size : 0;
      state.put(table, keys, values);
    }

    @Override
    public boolean edit(TableId table, ValueEditor.Format format, Consumer<ValueEditor> work) {
      return state.edit(
          table,
          format,
          work.andThen(editor -> rows += tables.contains(table) ? editor.size() : 0));
    }

    @Override
    public LeaderMemory openLeaderMemory(TableId table) {
      return state.openLeaderMemory(table);
    }

    @Override
    public void get(TableId table, BytesVector keys, BytesVector values) {
      state.get(table, keys, values);
    }

    @Override
    public int scan(
        TableId table,
        KeyRange range,
        byte @Nullable [] after,
        int limit,
        BytesVector keys,
        BytesVector values) {
      return state.scan(table, range, after, limit, keys, values);
    }

    @Override
    public int scanBackward(
        TableId table, KeyRange range, int limit, BytesVector keys, BytesVector values) {
      return state.scanBackward(table, range, limit, keys, values);
    }
  }
}
