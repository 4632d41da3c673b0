package io.tidemark.dataflow.waiting;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of rows that wait before one edge in one shard, first in, first out. They commit with
 * their epoch's offsets, so a view that is behind needs no history to catch up.
 *
 * <p>A key is the edge's position and the chunk's number. Number 0 has the numbers of the first and
 * the next chunk, and how many rows of the first have been taken. An object lasts for one turn.
 */
public final class InputLog {
  private static final long HEADER = 0;

  private final Route route;
  private final TableId table;
  private final ShardWriter state;
  private long first = 1;
  private long next = 1;
  private int takenRows;
  private long addedBytes;
  private boolean changed;

  public InputLog(Route route, ShardWriter state) {
    this.route = route;
    this.state = state;
    table = ViewGraph.inputLogTable(route.task().node().ownTable());
    BytesVector stored = read(HEADER);
    if (!stored.isNull(0)) {
      ByteBuffer header = ByteBuffer.wrap(stored.bytes(0));
      first = header.getLong();
      next = header.getLong();
      takenRows = header.getInt();
    }
  }

  public boolean isEmpty() {
    return first == next;
  }

  public void add(byte[] chunk) {
    write(next++, chunk);
    addedBytes += chunk.length + TurnBudget.ROW_OVERHEAD_BYTES;
    changed = true;
  }

  /** Returns the first chunk. */
  public BytesVector peek() {
    return read(first);
  }

  public int takenRows() {
    return takenRows;
  }

  /** Notes that only so many rows of the first chunk have been taken. */
  public void pause(int rows) {
    changed |= rows != takenRows;
    takenRows = rows;
  }

  /** Removes the chunk that {@link #peek} has returned. */
  public void remove(BytesVector chunk) {
    write(first++, null);
    takenRows = 0;
    addedBytes -= chunk.lengths[0] + TurnBudget.ROW_OVERHEAD_BYTES;
    changed = true;
  }

  /** Ends the turn. */
  public void save(ErrorLog errors) {
    if (changed) {
      ByteBuffer header = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES);
      write(
          HEADER, isEmpty() ? null : header.putLong(first).putLong(next).putInt(takenRows).array());
      errors.at(route.task()).addCondition(new WorkLeft.Behind(route.view(), 0, addedBytes));
    }
  }

  private BytesVector read(long number) {
    BytesVector value = new BytesVector();
    state.get(table, keyOf(number), value);
    return value;
  }

  private void write(long number, byte @Nullable [] bytes) {
    BytesVector value = new BytesVector();
    if (bytes == null) {
      value.addNull();
    } else {
      value.add(bytes);
    }
    state.put(table, keyOf(number), value);
  }

  private BytesVector keyOf(long number) {
    BytesVector key = new BytesVector();
    key.add(
        ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
            .putInt(route.position())
            .putLong(number)
            .array());
    return key;
  }
}
