package io.tidemark.dataflow.scratch;

import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Timestamps;
import java.util.function.Consumer;

/**
 * Tells the coordinator that an operator has put off work in a shard. At first that only makes
 * reads of its view wait. If it lasts, the view gets no more input, so that the work stops growing.
 *
 * <p>While there is such work, a table holds twice the time since when, plus one once it has
 * lasted.
 */
public final class Lag {
  private static final long PATIENCE_MICROS = Timestamps.MICROS_PER_SECOND;

  private final TableId table;
  private final Consumer<RelationStatus.Counted> errors;

  public Lag(TableId table, Consumer<RelationStatus.Counted> errors) {
    this.table = table;
    this.errors = errors;
  }

  public static boolean exists(TableId table, ShardReader state) {
    return read(table, state) != 0;
  }

  public boolean exists(ShardReader state) {
    return exists(table, state);
  }

  /** Ends a turn of an operator that has no other record of being behind. */
  public void note(boolean isBehind, long nowMicros, ShardWriter state) {
    note(exists(table, state), isBehind, nowMicros, state);
  }

  /** Ends a turn. */
  public void note(boolean wasBehind, boolean isBehind, long nowMicros, ShardWriter state) {
    if (!wasBehind && !isBehind) {
      return;
    }
    long before = read(table, state);
    long since = Math.max(1, before == 0 ? nowMicros : Math.min(nowMicros, before >> 1));
    long after = isBehind ? 2 * since + (nowMicros - since >= PATIENCE_MICROS ? 1 : 0) : 0;
    change(wasBehind, before, after, state);
  }

  /**
   * Ends a turn whose work waits for something that less input would not hasten. That time does not
   * count, since it would leave the view behind for longer, or hold up its sources.
   */
  public void noteExcused(boolean wasBehind, long nowMicros, ShardWriter state) {
    long before = read(table, state);
    change(wasBehind, before, (before & 1) == 0 ? 2 * Math.max(1, nowMicros) : before, state);
  }

  private void change(boolean wasBehind, long before, long after, ShardWriter state) {
    boolean isBehind = after != 0;
    if (after != before) {
      BytesVector value = new BytesVector();
      Counts.append(value, after);
      state.put(table, key(), value);
    }
    if (wasBehind != isBehind) {
      errors.accept(new WorkLeft.Bursting(table.relation(), 0, isBehind ? 1 : -1));
    }
    if ((after & 1) != (before & 1)) {
      errors.accept(new WorkLeft.Overloaded(table.relation(), 0, (after & 1) - (before & 1)));
    }
  }

  private static long read(TableId table, ShardReader state) {
    BytesVector value = new BytesVector();
    state.get(table, key(), value);
    return Counts.read(value, 0);
  }

  private static BytesVector key() {
    BytesVector key = new BytesVector();
    key.addWritten(0);
    return key;
  }
}
