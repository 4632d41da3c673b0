package io.tidemark.dataflow.window;

import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;

/**
 * Where the outer marked rows of a run lie. Without any, both counts are the run's size.
 *
 * @param leading how many rows come before the first
 * @param trailing how many come after the last
 * @param last the key of the last, so that it can be read once it is freed, or empty without one
 */
record Marks(long leading, long trailing, byte[] last) implements Summary {
  static final Marks NO_ROWS = new Marks(0, 0, new byte[0]);
  private static final Marks UNMARKED = new Marks(1, 1, NO_ROWS.last);

  /** Takes the field of the mark, which is the last that tells peers apart and takes one byte. */
  static Measure of(Field mark, RowColumns rows) {
    LongVector truth = new LongVector();
    truth.add(1);
    BytesVector key = new BytesVector();
    new KeyCodec(List.of(new Field(0, mark.type(), mark.descending(), false)))
        .encode(new Vector[] {truth}, null, 1, key);
    byte marked = key.bytes(0)[0];
    return new Measure(
        List.of(Marks.class, mark),
        row -> row.key[rows.peerLength(row) - 1] == marked ? new Marks(0, 0, row.key) : UNMARKED,
        in -> new Marks(in.number(), in.number(), in.bytes()));
  }

  boolean exist() {
    return last.length > 0;
  }

  @Override
  public void write(NodeWriter out) {
    out.number(leading);
    out.number(trailing);
    out.bytes(last);
  }

  @Override
  public Marks then(Summary later) {
    Marks other = (Marks) later;
    long before = exist() ? leading : leading + other.leading;
    return other.exist()
        ? new Marks(before, other.trailing, other.last)
        : new Marks(before, trailing + other.trailing, last);
  }
}
