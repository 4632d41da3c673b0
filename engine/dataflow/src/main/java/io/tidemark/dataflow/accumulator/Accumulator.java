package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.function.LongConsumer;

/**
 * The state of one aggregate for many groups, which are numbered from 0. Partial and stored states
 * have the same bytes, so combining, updating a table and reading it are all {@link #merge}.
 */
public abstract class Accumulator {
  /** Hears of the memory that groups are about to take beyond a few numbers each. */
  LongConsumer meter = _ -> {};

  /**
   * Has a query pay for what the groups keep and for their results. The meter may refuse by
   * throwing, and the accumulator is then of no more use.
   */
  void chargeTo(LongConsumer queryMeter) {
    meter = queryMeter;
  }

  /** Makes room for this many groups. New ones are empty. */
  public abstract void reserve(int groupCount);

  /** Empties the groups that were in use. */
  public abstract void clear(int groupCount);

  /** Adds the selected rows, whose arguments are not NULL. */
  public abstract void add(Selection rows, Vector argument);

  /** Reads one state at each cursor and adds it to the cursor's group. */
  public abstract void merge(StateReader in);

  /**
   * As {@link #merge}, for at most one state of each group, after which the groups are only spilled
   * and written. The states' bytes last until then.
   */
  public void mergeStored(StateReader in) {
    merge(in);
  }

  /** Reads each empty group's only state. After this the groups can only give their results. */
  public void load(StateReader in) {
    merge(in);
  }

  /** Moves each cursor past one state. It may leave anything in the groups. */
  public void skip(StateReader in) {
    merge(in);
  }

  /** Tells the writer the most that {@link #write} will need. */
  public abstract void measure(StateWriter out);

  /** Appends each group's state to that group's row. */
  public abstract void write(StateWriter out);

  /** Fills a vector with each group's result. After this the groups can only be cleared. */
  public abstract void results(int groupCount, Vector out, FailureSink failures);

  /**
   * Moves to a table of its own what has grown too large for a group's row. It is called once the
   * groups hold their stored state and all of an epoch's changes.
   */
  public void spill(BytesVector groupKeys, ShardWriter state, TableId table) {}

  /** Returns false only if a group is sure to be empty. */
  public boolean mayHoldRows(int group) {
    return true;
  }

  /** Returns whether the table for {@link #spill} must be ordered. */
  public boolean spillsInOrder() {
    return false;
  }

  /** Hears of groups that have no valid result. */
  public interface FailureSink {
    void fail(int group, SqlException error);
  }
}
