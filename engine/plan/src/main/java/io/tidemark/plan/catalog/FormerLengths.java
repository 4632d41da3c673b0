package io.tidemark.plan.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Widenings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The lengths that a source's {@code varchar} columns had before they were widened. Those types cut
 * excess spaces off. A value that fitted them so must read the same ever after, since rows and
 * groups are stored under it.
 */
public record FormerLengths(List<Length> all) {
  /** Lists a column's position, from 1, and a length, as in {@code 1:6, 1:8}. */
  public static final String OPTION = "former_lengths";

  public record Length(int column, int characters) {}

  /** Reads the option. */
  public static FormerLengths of(String option, List<Column> columns) {
    List<Length> all = new ArrayList<>();
    for (String entry : option.isEmpty() ? new String[0] : option.split(", *", -1)) {
      String[] sides = entry.split(":", -1);
      int column = entry.matches("\\d{1,9}:\\d{1,9}") ? Integer.parseInt(sides[0]) - 1 : -1;
      if (column < 0
          || column >= columns.size()
          || !Widenings.holds(SqlType.TEXT, columns.get(column).type())) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "option \"%s\" must list the positions of text columns with lengths, as in 1:6, 3:8"
                .formatted(OPTION));
      }
      all.add(new Length(column, Integer.parseInt(sides[1])));
    }
    return new FormerLengths(all);
  }

  /** Returns a source that also lists the lengths which it is about to lose. */
  public static Relation.Source keptIn(Relation.Source source, List<Column> wider) {
    Map<String, String> options = new LinkedHashMap<>(source.options());
    for (int column = 0; column < wider.size(); column++) {
      SqlType type = source.columns().get(column).type();
      if (type.kind() == SqlType.Kind.VARCHAR
          && type.precision() != SqlType.ANY
          && !type.equals(wider.get(column).type())
          && ("kafka".equals(options.get("connector")) || FilePlace.isReadBy(source))) {
        options.merge(
            OPTION, (column + 1) + ":" + type.precision(), (some, more) -> some + ", " + more);
      }
    }
    return source.with(options, source.paused());
  }

  /** Cuts the spaces off the wanted columns of some events, in place. */
  public Batch cut(Batch events, BitSet wanted) {
    for (Length length : all) {
      if (wanted.get(length.column) && events.column(length.column) instanceof BytesVector texts) {
        for (int row = 0; row < events.size(); row++) {
          if (!texts.isNull(row)) {
            texts.lengths[row] =
                bytesKept(texts.data, texts.starts[row], texts.lengths[row], length.characters);
          }
        }
      }
    }
    return events;
  }

  private static int bytesKept(byte[] text, int start, int bytes, int most) {
    int unpadded = bytes;
    while (unpadded > 0 && text[start + unpadded - 1] == ' ') {
      unpadded--;
    }
    if (unpadded == bytes) {
      return bytes;
    }
    String value = new String(text, start, unpadded, UTF_8);
    int spaces = most - value.codePointCount(0, value.length());
    return spaces < 0 ? bytes : Math.min(bytes, unpadded + spaces);
  }
}
