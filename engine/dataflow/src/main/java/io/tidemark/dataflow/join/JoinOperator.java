package io.tidemark.dataflow.join;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An equi-join of two changing inputs. The left's changes meet the right's old rows, and then the
 * right's changes meet the left's new rows. If the right is a {@link SharedTable}, it goes first.
 *
 * <p>A side whose rows are emitted by whether they have a match stores each row's number of
 * matches. A change therefore costs work in proportion to the rows that it pairs with, whatever the
 * condition and however many rows share its key on its own side.
 */
public final class JoinOperator {
  /** Hears of pairs for which the condition fails. They count as no match. */
  public interface FailedPairs {
    /** The row has the left's columns, then the right's. Its weight is negative when it goes. */
    void report(Batch pairs, int row, SqlException error);
  }

  /** Finds a side's rows in a table that another operator keeps. */
  public interface Lookup {
    /** Returns the one row of each join key that has any, in the order of the keys. */
    Batch find(BytesVector keys, ShardReader state);
  }

  private final Side left;
  private final Side right;
  private final Pairing pairing;
  private final JoinOutput output;
  private final boolean canUnpair;
  private final boolean forgetsMatched;

  /**
   * Creates a join that keeps each side's rows in its table, which needs no order, and in the table
   * with the next part number.
   *
   * @param retracts for each side, whether its rows may have negative weights
   * @param shared by its number, a side that need not be stored
   */
  public JoinOperator(
      Rel.Join join,
      TableId leftTable,
      TableId rightTable,
      List<Boolean> retracts,
      Map<Integer, Lookup> shared,
      FailedPairs failures) {
    // A match that cannot go away settles a left row of EXISTS or NOT EXISTS for good.
    forgetsMatched =
        !retracts.getLast()
            && join.condition() == null
            && (join.kind() == Rel.JoinKind.SEMI || join.kind() == Rel.JoinKind.ANTI);
    canUnpair = retracts.contains(true) && !forgetsMatched;
    List<SqlType> leftTypes = join.left().types();
    Side.Alone leftAlone =
        switch (join.kind()) {
          case INNER -> Side.Alone.NEVER;
          case LEFT, FULL, ANTI -> Side.Alone.IF_UNMATCHED;
          case SEMI -> Side.Alone.IF_MATCHED;
        };
    Side.Alone rightAlone =
        join.kind() == Rel.JoinKind.FULL ? Side.Alone.IF_UNMATCHED : Side.Alone.NEVER;
    left =
        new Side(
            leftTypes,
            join.leftKeys(),
            join.nullsMatch(),
            tableOf(
                leftTable,
                leftTypes,
                join.leftKeys(),
                retracts.getFirst(),
                forgetsMatched,
                shared.get(0)),
            0,
            leftAlone);
    right =
        new Side(
            join.right().types(),
            join.rightKeys(),
            join.nullsMatch(),
            tableOf(
                rightTable,
                join.right().types(),
                join.rightKeys(),
                retracts.getLast(),
                false,
                shared.get(1)),
            leftTypes.size(),
            rightAlone);
    output = new JoinOutput(join.types());
    pairing = new Pairing(join, output, failures);
  }

  /** A side that has only key columns has one row for each key, which needs no log. */
  private static SideTable tableOf(
      TableId table,
      List<SqlType> types,
      List<Integer> key,
      boolean retracts,
      boolean forgetsMatched,
      @Nullable Lookup lookup) {
    if (lookup != null) {
      return new SharedTable(table, lookup, new RowFormat(types, key));
    }
    return retracts || Set.copyOf(key).size() == types.size()
        ? new BucketTable(table, forgetsMatched)
        : new AppendOnlySide(table, forgetsMatched);
  }

  /** Returns whether it stores every row that can match. */
  public boolean keepsAllRows() {
    return !forgetsMatched;
  }

  List<Side> sides() {
    return List.of(left, right);
  }

  /** Returns the side whose changes must be paired first. */
  int firstSide() {
    return right.table instanceof SharedTable ? 1 : 0;
  }

  boolean sharesASide() {
    return left.table instanceof SharedTable || right.table instanceof SharedTable;
  }

  void sendTo(Consumer<Batch> consumer) {
    output.sendTo(consumer);
  }

  /** Starts on changes of side 0 or 1, and returns roughly how many bytes they take. */
  long load(int number, Records input, ShardWriter state) {
    JoinChanges changes = sides().get(number).changes;
    changes.load(input);
    sides().get(1 - number).table.open(changes.keys(), state);
    return changes.bytes() + (long) TurnBudget.ROW_OVERHEAD_BYTES * changes.size();
  }

  FanOut measure(int number, long maxBytes, ShardWriter state) {
    return sides().get(1 - number).table.measure(sides().get(number).changes, maxBytes, state);
  }

  /**
   * Pairs the loaded changes with the other side's rows, and then stores them.
   *
   * @param goesOn hears how many bytes of pairs each page made, and may ask for a pause
   * @return where it has paused, or null if it has finished
   */
  Backlog.@Nullable Progress pair(
      int number, Backlog.@Nullable Progress from, LongPredicate goesOn, ShardWriter state) {
    Side side = sides().get(number);
    Side other = sides().get(1 - number);
    JoinChanges changes = side.changes;
    if (from != null) {
      System.arraycopy(from.matches(), 0, changes.matches, 0, changes.size());
    }
    SideTable.Position pause =
        other.table.read(
            changes,
            from == null ? null : from.position(),
            null,
            state,
            page -> goesOn.test(meet(side, other, page, state)));
    if (pause != null) {
      return new Backlog.Progress(pause, Arrays.copyOf(changes.matches, changes.size()));
    }
    output.sendAlone(side);
    side.table.write(changes, state);
    return null;
  }

  /** Returns whether the output takes retractions, and pairing destroys no stored row. */
  boolean canUnpair() {
    return canUnpair;
  }

  /**
   * Takes back what {@link #pair} has done for the loaded changes, up to where it has paused.
   *
   * @return where this has paused in turn, or null if it has finished
   */
  SideTable.@Nullable Position unpair(
      int number,
      SideTable.@Nullable Position from,
      SideTable.Position end,
      LongPredicate goesOn,
      ShardWriter state) {
    Side side = sides().get(number);
    Side other = sides().get(1 - number);
    JoinChanges changes = side.changes;
    for (int change = 0; change < changes.size(); change++) {
      changes.weights[change] = -changes.weights[change];
    }
    return other.table.read(
        changes, from, end, state, page -> goesOn.test(meet(side, other, page, state)));
  }

  /** Pairs the changes with one page, and returns roughly how many bytes that made. */
  private long meet(Side side, Side other, JoinPage page, ShardWriter state) {
    Vector[] columns = other.format.decodeWhole(page.rows, null, page.size());
    pairing.match(side, other, page, columns);
    FanOut made = new FanOut();
    for (int row = 0; row < page.size(); row++) {
      made.add(side.changes, page.keys[row], 1, page.rows.lengths[row]);
    }
    if (other.alone != Side.Alone.NEVER) {
      for (int row = 0; row < page.size(); row++) {
        int flip =
            other.alone.copies(page.matches[row]) - other.alone.copies(page.storedMatches[row]);
        output.addAlone(other, columns, row, flip * page.counts[row]);
      }
      output.flushAlone(other, columns);
      if (!Arrays.equals(page.matches, 0, page.size(), page.storedMatches, 0, page.size())) {
        other.table.writeMatches(page, state);
      }
    }
    return made.bytes();
  }
}
