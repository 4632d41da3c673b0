package io.tidemark.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.SlotState.CopiedTable;
import io.tidemark.plan.progress.SlotState.UpstreamCommit;
import io.tidemark.types.InvariantViolation;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns pgoutput's changes of one table into events. It belongs to the stream's thread. */
final class FollowedTable {
  private static final int NULL = -1;
  private static final int UNCHANGED = -2;
  private static final int ABSENT = -1;

  final Relation.SourceTable table;
  final TableReview review;
  CopiedTable copied;
  private final Lender lender;
  private final int[] key;
  private final long[] typeOids;
  private @Nullable ChangeRows rows;
  private @Nullable RowLayout layout;

  /** For each of our columns, its position in that layout, or {@link #ABSENT}. */
  private int[] positions = {};

  private Tuple before = new Tuple(0);
  private Tuple after = new Tuple(0);

  /** Finds the large values that a change of key has left out. */
  interface Lender {
    /** Adds them to the next row, given the text of each column of its key, by name. */
    void lend(FollowedTable table, Map<String, String> key, int[] columns, UpstreamCommit commit)
        throws SQLException, InterruptedException;
  }

  /** Where the values of a row lie in its message. */
  private static final class Tuple {
    final int[] starts;
    final int[] lengths;

    Tuple(int width) {
      starts = new int[width];
      lengths = new int[width];
    }

    void read(ByteBuffer message) {
      if (message.getShort() != starts.length) {
        throw new InvariantViolation("a row does not have the columns that were announced");
      }
      for (int i = 0; i < starts.length; i++) {
        byte kind = message.get();
        lengths[i] = kind == 'n' ? NULL : kind == 'u' ? UNCHANGED : message.getInt();
        starts[i] = message.arrayOffset() + message.position();
        message.position(message.position() + Math.max(0, lengths[i]));
      }
    }
  }

  FollowedTable(Relation.SourceTable table, CopiedTable copied, Lender lender) {
    this.table = table;
    this.copied = copied;
    this.lender = lender;
    review = new TableReview(table);
    typeOids = copied.marks().types().stream().mapToLong(type -> type >>> Integer.SIZE).toArray();
    key = table.primaryKey().stream().mapToInt(Integer::intValue).toArray();
  }

  ChangeRows rows() {
    if (rows == null) {
      rows = new ChangeRows(table);
    }
    return rows;
  }

  @Nullable ChangeRows takeRows() {
    ChangeRows taken = rows;
    rows = null;
    return taken;
  }

  /** Takes an Insert, Update, Delete or Truncate message, unless the copy has its transaction. */
  @SuppressWarnings("ByteBufferBackingArray") // The tuples add the offset.
  void apply(ByteBuffer message, @Nullable RowLayout current, UpstreamCommit commit)
      throws SQLException, InterruptedException {
    if (commit.lsn() < copied.since()) {
      return;
    }
    byte kind = message.get(0);
    if (kind == 'T') {
      rows().addTruncation();
      return;
    }
    Wire.requireWhole(message.limit() > Wire.CUT_CHANGE_BYTES, table);
    follow(requireNonNull(current));
    byte[] text = message.array();
    byte first = message.position(1 + Integer.BYTES).get();
    if (first != 'N') {
      before.read(message);
      if (kind == 'D') {
        delete(text);
        return;
      }
      message.get();
    }
    after.read(message);
    boolean moves = false;
    if (first != 'N') {
      takeUnchangedFromBefore();
      moves = changesKey(text);
      if (moves) {
        delete(text);
      }
    }
    put(text, moves, commit);
  }

  @SuppressWarnings("ReferenceEquality") // It spares each row a comparison.
  private void follow(RowLayout current) {
    if (current == layout) {
      return;
    }
    positions = new int[table.columns().size()];
    for (int i = 0; i < positions.length; i++) {
      String name = table.columns().get(i).name();
      boolean isCopied = copied.marks().numbers().get(i) != 0;
      positions[i] = isCopied ? current.names().indexOf(name) : ABSENT;
      if (isCopied
          && (positions[i] == ABSENT
              || !current.types().get(positions[i]).equals(copied.marks().types().get(i)))) {
        throw Queries.refusal(
            "column \"%s\" of table \"%s\" was renamed or altered in PostgreSQL"
                .formatted(name, table.name()));
      }
    }
    requireSamePlaces();
    if (current.identity() != 'f'
        && !(current.identifying().cardinality() == key.length
            && IntStream.of(key).allMatch(i -> current.identifying().get(positions[i])))) {
      throw Queries.refusal(
          "table \"%s\" has had another replica identity than its primary key in PostgreSQL"
              .formatted(table.name()));
    }
    layout = current;
    before = new Tuple(current.names().size());
    after = new Tuple(current.names().size());
  }

  /** The stream has only names. Columns keep their order, and only a drop moves them up. */
  private void requireSamePlaces() {
    List<Integer> numbers = copied.marks().numbers();
    int[] byNumber =
        IntStream.range(0, positions.length)
            .filter(i -> positions[i] != ABSENT)
            .boxed()
            .sorted(Comparator.comparing(numbers::get))
            .mapToInt(Integer::intValue)
            .toArray();
    int last = ABSENT;
    for (int column : byNumber) {
      if (positions[column] <= last || positions[column] >= numbers.get(column)) {
        throw Queries.refusal(
            "columns of table \"%s\" have swapped their names in PostgreSQL"
                .formatted(table.name()));
      }
      last = positions[column];
    }
  }

  private void takeUnchangedFromBefore() {
    for (int i = 0; i < after.lengths.length; i++) {
      if (after.lengths[i] == UNCHANGED && before.lengths[i] >= 0) {
        after.starts[i] = before.starts[i];
        after.lengths[i] = before.lengths[i];
      }
    }
  }

  private boolean changesKey(byte[] text) {
    for (int column : key) {
      int at = positions[column];
      int old = before.starts[at];
      int now = after.starts[at];
      if (!Arrays.equals(text, old, old + before.lengths[at], text, now, now + after.lengths[at])) {
        return true;
      }
    }
    return false;
  }

  private void delete(byte[] text) {
    for (int column : key) {
      int at = positions[column];
      addValue(column, text, before.starts[at], before.lengths[at]);
    }
    rows().endDeletion();
  }

  private void put(byte[] text, boolean moves, UpstreamCommit commit)
      throws SQLException, InterruptedException {
    ChangeRows into = rows();
    BitSet kept = null;
    for (int column = 0; column < positions.length; column++) {
      int length = positions[column] == ABSENT ? NULL : after.lengths[positions[column]];
      if (length >= 0) {
        addValue(column, text, after.starts[positions[column]], length);
      } else if (length == UNCHANGED) {
        kept = kept == null ? new BitSet() : kept;
        kept.set(column);
      }
    }
    if (kept != null && moves) {
      // The old row lies in another shard.
      lender.lend(this, textOfKey(text), kept.stream().toArray(), commit);
    }
    into.endRow(moves ? null : kept);
  }

  private void addValue(int column, byte[] text, int start, int length) {
    if (typeOids[column] >= UpstreamTypes.FIRST_USER_OID) {
      review.note(typeOids[column], text, start, length);
    }
    rows().addValue(column, text, start, length);
  }

  private Map<String, String> textOfKey(byte[] text) {
    Map<String, String> values = new HashMap<>();
    for (int column : key) {
      int at = positions[column];
      values.put(
          table.columns().get(column).name(),
          new String(text, after.starts[at], after.lengths[at], UTF_8));
    }
    return values;
  }
}
