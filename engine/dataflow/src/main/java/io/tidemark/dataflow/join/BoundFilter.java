package io.tidemark.dataflow.join;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Passes on the rows whose value lies beyond their key's bound, as in {@code price > (SELECT
 * avg(price) …)}. The rows are stored in the order of their values, so a bound that moves reads
 * only those that it passes.
 */
public final class BoundFilter {
  private static final int PAGE_ROWS = 1024;

  private final Tables tables;
  private final boolean inclusive;
  private final TurnBudget budget;
  private final CountedRows rows;
  private final CountedRows bounds;
  private final KeyCodec keyCodec;
  private final KeyCodec boundCodec;
  private final KeyTable keys = new KeyTable();
  private final BytesVector prefixes = new BytesVector();
  private final BytesVector page = new BytesVector();
  private final BytesVector counts = new BytesVector();

  /**
   * Where the state is.
   *
   * @param rows ordered
   * @param cuts each key's {@link BoundCuts}
   * @param unfinished the keys whose output is out of date
   */
  public record Tables(TableId rows, TableId cuts, TableId unfinished) {}

  /**
   * Creates a filter of rows that start with their key and their value. A bound is a key and a
   * value too, and between bursts each key has one at most. Neither value is NULL.
   *
   * @param order the columns of the key and of the value, in which the rows that pass come last
   * @param inclusive whether a value that equals its bound passes
   */
  public BoundFilter(
      List<SqlType> rowTypes,
      List<SortKey> order,
      boolean inclusive,
      Tables tables,
      TurnBudget budget) {
    this.tables = tables;
    this.inclusive = inclusive;
    this.budget = budget;
    rows = new CountedRows(rowTypes, order);
    bounds = new CountedRows(rowTypes.subList(0, order.size()), order);
    keyCodec = KeyCodec.of(rowTypes.subList(0, order.size() - 1));
    boundCodec = new KeyCodec(SortKey.fields(order, rowTypes));
  }

  /** Takes an epoch's changes of some keys, and returns whether work is left for later. */
  public boolean process(
      Records newRows, Records newBounds, ShardWriter state, Consumer<Batch> output) {
    budget.beginTurn();
    budget.countInput(TurnBudget.bytesOf(newRows.keys) + TurnBudget.bytesOf(newBounds.keys));
    rows.sum(newRows.keys, newRows.values);
    bounds.sum(newBounds.keys, newBounds.values);
    keys.clear();
    int[] keyOfBound = intern(bounds.summedRows());
    page.clear();
    counts.clear();
    int resumed = state.scan(tables.unfinished, KeyRange.ALL, null, PAGE_ROWS, page, counts);
    BitSet wasUnfinished = new BitSet();
    Arrays.stream(intern(page)).forEach(wasUnfinished::set);
    int movingKeys = keys.size();
    int[] keyOfRow = intern(rows.summedRows());
    counts.clear();
    state.get(tables.cuts, keys.keys(), counts);
    BoundCuts[] cuts = new BoundCuts[keys.size()];
    Arrays.setAll(cuts, key -> BoundCuts.decode(counts, key));

    store(keyOfRow, cuts, state, output);
    setBounds(keyOfBound, cuts);

    Records moved = new Records();
    Records marks = new Records();
    boolean behind = resumed == PAGE_ROWS;
    for (int key = 0; key < movingKeys; key++) {
      boolean level = move(keys.keys().bytes(key), cuts[key], state, output);
      behind |= !level;
      moved.keys.addFrom(keys.keys(), key);
      cuts[key].appendTo(moved.values);
      if (level == wasUnfinished.get(key)) {
        marks.keys.addFrom(keys.keys(), key);
        Counts.append(marks.values, level ? 0 : 1);
      }
    }
    state.put(tables.cuts, moved.keys, moved.values);
    state.put(tables.unfinished, marks.keys, marks.values);
    return behind;
  }

  /** Returns the number of the key that each string starts with. */
  private int[] intern(BytesVector strings) {
    int[] numbers = new int[strings.size];
    keys.intern(prefixes(strings, keyCodec), numbers);
    return numbers;
  }

  private BytesVector prefixes(BytesVector strings, KeyCodec codec) {
    prefixes.select(strings, IntStream.range(0, strings.size).toArray(), strings.size);
    codec.measure(strings, prefixes.lengths);
    return prefixes;
  }

  private void store(int[] keyOfRow, BoundCuts[] cuts, ShardWriter state, Consumer<Batch> output) {
    rows.addSumsTo(state, tables.rows);
    BytesVector changed = rows.summedRows();
    for (int row = 0; row < changed.size; row++) {
      if (!cuts[keyOfRow[row]].hasPassed(changed.bytes(row))) {
        rows.summedCounts().setNull(row);
      }
    }
    output.accept(rows.decode(changed, rows.summedCounts()));
  }

  private void setBounds(int[] keyOfBound, BoundCuts[] cuts) {

    BytesVector values = prefixes(bounds.summedRows(), boundCodec);
    for (int bound = 0; bound < values.size; bound++) {
      byte[] value = values.bytes(bound);
      byte[] cut = inclusive ? value : KeyRange.prefixed(value).to();
      if (cut != null) {
        cuts[keyOfBound[bound]].want(cut, Counts.read(bounds.summedCounts(), bound));
      }
    }
  }

  /** Passes on or takes back the rows that a key's bound has passed, and tells whether all. */
  private boolean move(byte[] key, BoundCuts cuts, ShardWriter state, Consumer<Batch> output) {
    for (KeyRange next; (next = cuts.firstDifference()) != null; ) {
      if (!budget.isLeft()) {
        return false;
      }
      int sign = cuts.hasPassed(next.from()) ? -1 : 1;
      byte[] end = next.to() == null ? KeyRange.prefixed(key).to() : next.to();
      boolean more =
          state.scanPage(
              tables.rows, new KeyRange(next.from(), end), null, PAGE_ROWS, page, counts);
      int found = page.size;
      if (found > 0) {
        Batch passed = rows.decode(page, counts);
        long[] weights = new long[found];
        Arrays.setAll(weights, row -> sign * passed.weight(row));
        output.accept(new Batch(passed.columns(), found, weights));
        budget.pay(2 * TurnBudget.bytesOf(page));
      }
      cuts.flip(
          next.from(),
          !more ? next.to() : Arrays.copyOf(page.bytes(found - 1), page.lengths[found - 1] + 1));
    }
    return true;
  }
}
