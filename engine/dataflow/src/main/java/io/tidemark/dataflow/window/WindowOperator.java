package io.tidemark.dataflow.window;

import com.google.common.collect.Lists;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The functions of one window, kept up to date.
 *
 * <p>Each partition is a {@link RowTree}, in which every row has the results that the output has
 * for it. A change goes into the tree at once, and marks the rows that it affects as stale. Those
 * are computed again for as long as the budget lasts, so many changes share one rewrite.
 */
public final class WindowOperator {
  /** How many partitions' roots are read together, and how much put-off work. */
  private static final int PAGE_ROWS = 64;

  /** One lane does all of a partition's work, so only this many of its changes need no budget. */
  private static final int FREE_CHANGES = 4096;

  private final Tables tables;
  private final TurnBudget budget;
  private final KeyCodec partitions;
  private final NodeTable store;
  private final RowTree tree;
  private final List<Call> calls;
  private final WindowOutput results;
  private final @Nullable Sweeper sweeper;
  private final Records roots = new Records();

  /**
   * Where the state lies.
   *
   * @param nodes is hashed, and has the trees
   * @param stale is ordered, and has the partitions with stale rows
   * @param copies is ordered, and has how many copies of a row have yet to come or go
   * @param visits is ordered, and has the partitions that wait for a watermark
   */
  public record Tables(TableId nodes, TableId stale, TableId copies, TableId visits) {}

  /**
   * Makes an operator for one lane.
   *
   * @param key how the input is encoded: by the partition, the window's order, and all the rest
   * @param limitsRise as for {@link RangeFrames}
   * @param frees whether the order starts with a rising time that a watermark bounds
   * @param failures hears of the rows whose results are out of range
   */
  public WindowOperator(
      Rel.Window plan,
      List<SortKey> key,
      boolean limitsRise,
      boolean frees,
      Tables tables,
      TurnBudget budget,
      JoinOperator.FailedPairs failures) {
    this.tables = tables;
    this.budget = budget;
    List<SqlType> types = plan.input().types();
    List<Field> order = SortKey.fields(plan.order(), types);
    partitions = KeyCodec.of(types, plan.partition());
    store = new NodeTable(tables.nodes);
    tree = new RowTree(store, new RowColumns(types, key, plan.partition().size(), plan.peerKeys()));
    calls = new Calls(tree, order, limitsRise).of(plan.calls());
    results = new WindowOutput(plan, key, failures);
    sweeper = frees ? new Sweeper(tree, calls, order.getFirst().column()) : null;
  }

  /**
   * Takes some changes, and returns whether work is left for later.
   *
   * @param wasBehind what the last call for this shard returned
   * @param watermark before which no row changes now or later, or the least long if none is known
   */
  public boolean process(
      Records input, boolean wasBehind, long watermark, ShardWriter state, Consumer<Batch> output) {
    budget.beginTurn();
    List<List<Change>> changes = changesOf(input.keys, row -> Counts.read(input.values, row));
    long freeBytes = 0;
    for (List<Change> partition : changes) {
      for (int i = 0; i < Math.min(partition.size(), FREE_CHANGES); i++) {
        freeBytes += partition.get(i).bytes() + TurnBudget.ROW_OVERHEAD_BYTES;
      }
    }
    budget.countInput(freeBytes);
    Turn turn = new Turn(state, output, wasBehind, watermark);
    turn.apply(changes, Origin.INPUT);
    boolean isBehind =
        turn.mayBeBehind && !(turn.workOff(tables.copies) && turn.workOff(tables.stale));
    turn.visitDue();
    tree.release();
    results.flush(output);
    return isBehind;
  }

  /** Returns how much of the trees has been written since the last call. */
  public long takeWrittenBytes() {
    return store.takeWrittenBytes();
  }

  public TreeContents contents() {
    return new TreeContents(tables, store, tree, partitions);
  }

  private List<List<Change>> changesOf(BytesVector rows, IntToLongFunction weights) {
    return Change.byPartition(rows, weights, partitions);
  }

  /** Where changes come from. Only those of the input have weights. */
  private enum Origin {
    INPUT,
    WAITING_ROWS,
    VISIT
  }

  /** One call for one shard. */
  private final class Turn {
    private final ShardWriter state;
    private final Consumer<Batch> output;
    private final long watermark;
    private final Records owed = new Records();
    private final Records later = new Records();
    private final @Nullable Visits visits;

    /** While this is false, the tables of put-off work are known to be empty. */
    private boolean mayBeBehind;

    private boolean hasBudget = budget.isLeft();
    private long unpaidBytes;

    Turn(ShardWriter state, Consumer<Batch> output, boolean wasBehind, long watermark) {
      this.state = state;
      this.output = output;
      this.watermark = watermark;
      mayBeBehind = wasBehind;
      visits = sweeper == null ? null : new Visits(tables.visits, state);
      if (sweeper != null) {
        sweeper.setWatermark(watermark);
      }
    }

    /** No result waits for this, so what the budget leaves undone is no backlog. */
    void visitDue() {
      if (visits == null) {
        return;
      }
      for (boolean mayBeMore = true; mayBeMore && hasBudget; ) {
        BytesVector due = visits.take(watermark);
        apply(changesOf(due, _ -> 0), Origin.VISIT);
        mayBeMore = due.size > 0;
        hasBudget &= mayBeMore && budget.pay(TurnBudget.bytesOf(due));
      }
      visits.flush();
    }

    /**
     * A partition that will get a visit is swept only every few rows, since it costs as much for
     * one.
     */
    private boolean sweepCanWait(long oldSize) {
      int period = tree.isOneLeaf() ? RowTree.MAX_ITEMS / 4 : RowTree.MAX_ITEMS;
      return tree.due() > watermark
          && tree.due() != Sweeper.NEVER
          && tree.size() / period == oldSize / period;
    }

    private void sweep(byte[] partition) {
      if (sweeper == null || visits == null) {
        return;
      }
      if (tree.due() <= watermark) {
        tree.setDue(Sweeper.NEVER);
      }
      // A partition with stale rows gets another visit anyway.
      long wanted = tree.staleRows() > 0 ? Sweeper.NEVER : sweeper.sweep(this::pay);
      if (wanted < tree.due()) {
        tree.setDue(visits.add(partition, wanted));
      }
    }

    /** Visits what a table of put-off work lists, and returns whether it is empty now. */
    boolean workOff(TableId table) {
      Records page = new Records();
      for (byte[] after = null; ; after = page.keys.bytes(page.size() - 1)) {
        // A page is left unfinished only when the budget ends.
        state.scanPage(
            table, KeyRange.ALL, hasBudget ? after : null, PAGE_ROWS, page.keys, page.values);
        if (page.size() == 0 || !hasBudget) {
          return page.size() == 0;
        }
        apply(
            changesOf(page.keys, _ -> 0),
            table.equals(tables.copies) ? Origin.WAITING_ROWS : Origin.VISIT);
      }
    }

    void apply(List<List<Change>> partitions, Origin origin) {
      Lists.partition(partitions, PAGE_ROWS).forEach(page -> applyPage(page, origin));
    }

    private void applyPage(List<List<Change>> page, Origin origin) {
      roots.clear();
      page.forEach(changes -> roots.keys.add(changes.getFirst().partition()));
      state.get(tables.nodes, roots.keys, roots.values);
      for (int i = 0; i < page.size(); i++) {
        byte[] partition = page.get(i).getFirst().partition();
        tree.open(partition, roots.values, i, state);
        long oldSize = tree.size();
        boolean wasStale = tree.staleRows() > 0;
        // Results that were computed while rows still wait would soon be stale again.
        boolean rowsWait =
            origin == Origin.WAITING_ROWS
                || (origin == Origin.INPUT && mayBeBehind && hasWaitingRows(partition));
        List<Change> changes = page.get(i);
        for (int from = 0; from < changes.size(); from += FREE_CHANGES) {
          applyRows(
              changes,
              from,
              Math.min(changes.size(), from + FREE_CHANGES),
              origin == Origin.INPUT && from == 0);
        }
        if (!rowsWait) {
          refresh(partition);
        }
        if (!sweepCanWait(oldSize)) {
          sweep(partition);
        }
        tree.close();
        if (wasStale != (tree.staleRows() > 0)) {
          later.keys.add(partition);
          Counts.append(later.values, wasStale ? 0 : 1);
          putOff(tables.stale);
        }
      }
      store.flush(state);
    }

    private boolean hasWaitingRows(byte[] partition) {
      owed.clear();
      return state.scan(
              tables.copies, KeyRange.prefixed(partition), null, 1, owed.keys, owed.values)
          > 0;
    }

    private void applyRows(List<Change> changes, int from, int to, boolean isFree) {
      owed.clear();
      if (mayBeBehind) {
        changes
            .subList(from, to)
            .forEach(change -> RowColumns.appendWhole(owed.keys, change.partition(), change.key()));
        state.get(tables.copies, owed.keys, owed.values);
      }
      for (int i = from; i < to; i++) {
        Change change = changes.get(i);
        long before = owed.size() == 0 ? 0 : Counts.read(owed.values, i - from);
        long due = Math.addExact(change.weight(), before);
        long left = applyCopies(change, due, isFree);
        if (left != before) {
          RowColumns.appendWhole(later.keys, change.partition(), change.key());
          Counts.append(later.values, left);
        }
      }
      putOff(tables.copies);
    }

    /** Each copy has its own results, so only the first can be free. Returns how many are left. */
    private long applyCopies(Change change, long copies, boolean isFree) {
      long left = copies;
      for (boolean pays = !isFree; left != 0 && (!pays || hasBudget); pays = true) {
        if (left > 0) {
          invalidate(tree.insert(change.key()));
        } else {
          remove(change);
        }
        left -= Long.signum(left);
        tree.trim(change.key().length);
        if (pays) {
          pay(change.bytes());
        }
      }
      return left;
    }

    private void remove(Change change) {
      long position = tree.positionOf(change.key());
      results.add(change.partition(), tree.rowAt(position), -1, output);
      invalidate(position);
      tree.remove(position);
    }

    private void invalidate(long position) {
      for (int i = 0; i < calls.size() && tree.staleRows() < tree.size(); i++) {
        calls.get(i).invalidate(position);
      }
    }

    private void refresh(byte[] partition) {
      while (tree.staleRows() > 0 && hasBudget) {
        long position = tree.takeStale();
        Item.Row row = tree.rowAt(position);
        byte[] current = results.compute(calls, position);
        int bytes = partition.length + row.key.length;
        if (!Arrays.equals(current, row.shown)) {
          if (row.shown.length > 0) {
            results.add(partition, row, -1, output);
            pay(bytes + row.shown.length);
          }
          row.shown = current;
          results.add(partition, row, 1, output);
          tree.widened(position, current.length);
        }
        pay(bytes + current.length);
        tree.trim(current.length);
      }
    }

    /**
     * Pays for a row, and returns whether budget is left. That reads the clock, so small amounts
     * add up first.
     */
    private boolean pay(int rowBytes) {
      unpaidBytes += rowBytes + TurnBudget.ROW_OVERHEAD_BYTES;
      if (unpaidBytes >= PAGE_ROWS * TurnBudget.ROW_OVERHEAD_BYTES) {
        hasBudget &= budget.pay(unpaidBytes);
        unpaidBytes = 0;
      }
      return hasBudget;
    }

    private void putOff(TableId table) {
      if (later.size() > 0) {
        state.put(table, later.keys, later.values);
        later.clear();
        mayBeBehind = true;
      }
    }
  }
}
