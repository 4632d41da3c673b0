package io.tidemark.dataflow.window;

import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowCodec;
import java.util.Arrays;
import java.util.List;

/**
 * The value with the greatest key. Of equal ones it is the last, as in PostgreSQL.
 *
 * @param isMixed whether equal ones are written differently, as 1.0 and 1.00 are
 */
record Extreme(byte[] key, byte[] value, boolean isMixed) implements Summary {
  static final Extreme NULL = new Extreme(new byte[0], new byte[0], false);

  /** Returns the measure of the value that comes last in a field's order, apart from NULLs. */
  static Measure of(Field field, RowColumns rows) {
    KeyCodec keys = new KeyCodec(List.of(field));
    RowCodec values = new RowCodec(List.of(field));
    return new Measure(
        List.of(Extreme.class, field),
        row ->
            rows.column(row, field.column()).isNull(0)
                ? NULL
                : new Extreme(
                    rows.encode(row, field.column(), keys),
                    rows.encode(row, field.column(), values),
                    false),
        in -> new Extreme(in.bytes(), in.bytes(), in.flag()));
  }

  @Override
  public void write(NodeWriter out) {
    out.bytes(key);
    out.bytes(value);
    out.flag(isMixed);
  }

  @Override
  public Extreme then(Summary later) {
    Extreme other = (Extreme) later;
    int order = Arrays.compareUnsigned(key, other.key);
    if (order != 0) {
      return order > 0 ? this : other;
    }
    return isMixed || !Arrays.equals(value, other.value)
        ? new Extreme(key, other.value, true)
        : other;
  }

  boolean isNull() {
    return key.length == 0;
  }

  boolean beats(Extreme other) {
    return Arrays.compareUnsigned(key, other.key) > 0;
  }
}
