package io.tidemark.dataflow.time;

import io.tidemark.types.Batch;
import java.util.List;

/** Works out when the rows of a batch come and go. It belongs to one thread. */
public sealed interface Timetable permits Lifetimes, Stretches {
  /** Makes one for batches that have the rule's values from a column on. */
  static Timetable of(TimeRule rule, int firstValueColumn) {
    List<TimeCondition> conditions = rule.conditions();
    return rule.formula() == null
        ? new Lifetimes(conditions, firstValueColumn)
        : new Stretches(conditions, rule.values().size(), rule.formula(), firstValueColumn);
  }

  void measure(Batch batch);

  /**
   * Adds the comings and goings of a row of the measured batch that lie after now, and tells
   * whether it is there now.
   */
  boolean schedule(Batch batch, int row, long nowMicros, TimedChanges later);
}
