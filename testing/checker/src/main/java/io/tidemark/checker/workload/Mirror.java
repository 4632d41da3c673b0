package io.tidemark.checker.workload;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Entry;
import java.sql.SQLException;
import java.util.List;

/** A subscriber's copy of a result. It refuses a stream that breaks the rules of its form. */
final class Mirror {
  private final Multiset<List<Long>> rows = HashMultiset.create();
  private long committed = Entry.NO_EPOCH;
  private long open = Entry.NO_EPOCH;
  private boolean inserting;

  /** Takes one row of the stream. */
  void apply(long epoch, String change, long... values) throws SQLException {
    require(open == Entry.NO_EPOCH || open == epoch, "changes without their commit", epoch);
    switch (change) {
      case "insert", "delete" -> change(epoch, change.equals("insert"), Longs.asList(values));
      case "commit" -> {
        require(epoch >= committed, "a commit that goes back", epoch);
        committed = epoch;
        open = Entry.NO_EPOCH;
        inserting = false;
      }
      case "pin" -> require(epoch == committed, "a pin that is not the last commit's", epoch);
      default -> require(false, "the change " + change, epoch);
    }
  }

  long epoch() {
    return committed;
  }

  List<long[]> rows() {
    return rows.stream().map(Longs::toArray).toList();
  }

  /** Only to be called at a commit. */
  Mirror copy() {
    Mirror copy = new Mirror();
    copy.rows.addAll(rows);
    copy.committed = committed;
    return copy;
  }

  private void change(long epoch, boolean insert, List<Long> row) throws SQLException {
    require(epoch > committed, "a change to an epoch that is over", epoch);
    require(insert || !inserting, "a delete after an insert", epoch);
    require(
        insert ? rows.add(row) : rows.remove(row), "a delete of a row that is not there", epoch);
    open = epoch;
    inserting = insert;
  }

  private static void require(boolean holds, String otherwise, long epoch) throws SQLException {
    if (!holds) {
      throw new SQLException("the stream has " + otherwise + " at epoch " + epoch, Call.MALFORMED);
    }
  }
}
