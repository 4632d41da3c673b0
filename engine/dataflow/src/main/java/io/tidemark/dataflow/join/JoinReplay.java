package io.tidemark.dataflow.join;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.Rel;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Pairs the rows that a join has stored in a shard once more, and changes nothing. */
public final class JoinReplay {
  private static final int KEYS_PER_PAGE = 256;

  private final boolean omitsPairs;
  private final Side side;
  private final Side other;
  private final TableId keysTable;
  private final JoinOutput output;
  private final Pairing pairing;
  private final JoinChanges asked;
  private final Records rows = new Records();

  /**
   * Takes an operator that nothing else uses, and that {@link JoinOperator#keepsAllRows}.
   *
   * @param onlyRightAlone whether it gives just the unmatched right rows, which a FULL JOIN adds
   */
  public JoinReplay(
      Rel.Join join,
      JoinOperator operator,
      List<TableId> tables,
      JoinOperator.FailedPairs failures,
      boolean onlyRightAlone) {
    omitsPairs = onlyRightAlone;
    int number = onlyRightAlone || operator.sides().getFirst().table instanceof SharedTable ? 1 : 0;
    side = operator.sides().get(number);
    other = operator.sides().get(1 - number);
    keysTable = tables.get(number);
    output = new JoinOutput(join.types());
    pairing = new Pairing(join, output, failures);
    asked = new JoinChanges(List.of(), List.of(), false, false);
  }

  /**
   * Hands over the pairs, and the left rows that are emitted alone. Rows with a NULL in their key
   * are not stored, and so are not among them.
   *
   * @param goesOn hears how many rows or pairs have been looked at since its last call
   */
  public void run(ShardWriter state, LongPredicate goesOn, Consumer<Batch> consumer) {
    Records heads = new Records();
    byte[] after = null;
    do {
      after =
          state
              .stride(keysTable, KeyRange.ALL, after, KEYS_PER_PAGE, heads.keys, heads.values)
              .lastKey();
      asked.loadKeys(heads.keys);
      side.table.open(asked.keys(), state);
      var _ =
          side.table.read(asked, null, null, state, page -> pair(page, state, goesOn, consumer));
    } while (after != null && goesOn.test(0));
  }

  private boolean pair(
      JoinPage page, ShardWriter state, LongPredicate goesOn, Consumer<Batch> consumer) {
    if (!goesOn.test(page.size())) {
      return false;
    }
    rows.clear();
    for (int row = 0; row < page.size(); row++) {
      rows.keys.addFrom(page.rows, row);
      Counts.append(rows.values, page.counts[row]);
    }
    output.sendTo(omitsPairs ? _ -> {} : consumer);
    side.changes.load(rows);
    other.table.open(side.changes.keys(), state);
    var _ =
        other.table.read(
            side.changes,
            null,
            null,
            state,
            partners -> {
              Vector[] columns = other.format.decodeWhole(partners.rows, null, partners.size());
              pairing.match(side, other, partners, columns);
              return goesOn.test(
                  Arrays.stream(partners.keys, 0, partners.size())
                      .map(side.changes::countOf)
                      .sum());
            });
    output.sendTo(consumer);
    output.sendAlone(side);
    return goesOn.test(0);
  }
}
