package io.tidemark.connectors.parquet;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Varints;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.parquet.column.statistics.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Where a file's values lie, as far as its footer and its folders tell. Two files whose ranges do
 * not meet in some column cannot have a row in common.
 */
public final class ValueRanges {
  /** A source's list has them for each file. */
  private static final int MOST_FIELDS = 6;

  /** Each column, its least value and the distance to its greatest, as {@link Varints}. */
  private final byte[] packed;

  /** Takes what {@link #triples} returns. */
  public ValueRanges(ImmutableLongArray triples) {
    byte[] bytes = new byte[triples.length() * Varints.MAX_BYTES];
    int at = 0;
    for (int i = 0; i < triples.length(); i++) {
      at = Varints.write(bytes, at, triples.get(i) - (i % 3 == 2 ? triples.get(i - 1) : 0));
    }
    packed = Arrays.copyOf(bytes, at);
  }

  /**
   * Returns each column, its least value and its greatest, in the order of the columns. It is a
   * stored format.
   */
  public ImmutableLongArray triples() {
    ImmutableLongArray.Builder triples = ImmutableLongArray.builder();
    for (int at = 0; at < packed.length; at = after(at)) {
      triples.add(columnAt(at)).add(leastAt(at)).add(greatestAt(at));
    }
    return triples.build();
  }

  private long columnAt(int at) {
    return Varints.read(packed, at);
  }

  private long leastAt(int at) {
    return Varints.read(packed, Varints.skip(packed, at));
  }

  private long greatestAt(int at) {
    return leastAt(at) + Varints.read(packed, Varints.skip(packed, Varints.skip(packed, at)));
  }

  private int after(int at) {
    return Varints.skip(packed, Varints.skip(packed, Varints.skip(packed, at)));
  }

  /** Takes the folders' values, and the first fields of whole numbers or times without a NULL. */
  public static ValueRanges of(FileColumns columns) {
    return ParquetInput.naming(
        columns.file.url,
        () -> {
          ImmutableLongArray.Builder triples = ImmutableLongArray.builder();
          int fields = 0;
          for (int column = 0; column < columns.fields.length; column++) {
            boolean isField = columns.fields[column] >= 0;
            LongSummaryStatistics range =
                !isField
                    ? ofFolder(columns, column)
                    : fields < MOST_FIELDS ? ofField(columns, column) : null;
            if (range != null) {
              triples.add(column).add(range.getMin()).add(range.getMax());
              fields += isField ? 1 : 0;
            }
          }
          return new ValueRanges(triples.build());
        });
  }

  private static @Nullable LongSummaryStatistics ofFolder(FileColumns columns, int column) {
    if (!columns.isFromFolder(column)) {
      return null;
    }
    Vector value = columns.constant(column, (_, _, _) -> {});
    SqlType.Kind kind = columns.shape.columns().get(column).type().kind();
    LongSummaryStatistics range = new LongSummaryStatistics();
    if (value.isNull(0)) {
      // It equals no value, and a field has a range only if it has no NULL.
      range.accept(Long.MIN_VALUE);
    } else if (value instanceof LongVector number) {
      range.accept(number.values[0]);
    } else if (kind == SqlType.Kind.TEXT
        || kind == SqlType.Kind.VARCHAR
        || kind == SqlType.Kind.UUID) {
      // No field of these types has a range, so this only meets other folders'.
      BytesVector text = new BytesVector();
      TextFormat.format(columns.shape.columns().get(column).type(), value, 0, text);
      range.accept(Hashing.farmHashFingerprint64().hashBytes(text.bytes(0)).asLong());
    }
    return range.getCount() == 0 ? null : range;
  }

  private static @Nullable LongSummaryStatistics ofField(FileColumns columns, int column) {
    if (!columns.isFlat(column)) {
      return null;
    }
    LeafType type = columns.leafType(column);
    Fitting fitting = columns.fitting(type.type, false, column);
    int leaf = columns.leavesOf(column)[0];
    AtomicBoolean hasMisfit = new AtomicBoolean();
    Misfits misfits = (_, _, _) -> hasMisfit.set(true);
    LongSummaryStatistics range = new LongSummaryStatistics();
    for (var group : columns.file.groups()) {
      if (group.getRowCount() == 0) {
        continue;
      }
      Statistics<?> stated = group.getColumns().get(leaf).getStatistics();
      Vector bounds = fitting.takesRanges() ? type.boundsIn(stated, misfits) : null;
      if (bounds == null
          || stated.getNumNulls() != 0
          || !(fitting.apply(bounds, misfits) instanceof LongVector fitted)
          || hasMisfit.get()) {
        return null;
      }
      range.accept(fitted.values[0]);
      range.accept(fitted.values[1]);
    }
    return range.getCount() == 0 ? null : range;
  }

  /** One end of a column's range. */
  public record End(long column, boolean isUpper, long value) {}

  public List<End> ends() {
    ImmutableLongArray triples = triples();
    return IntStream.range(0, triples.length())
        .filter(i -> i % 3 > 0)
        .mapToObj(i -> new End(triples.get(i - i % 3), i % 3 == 2, triples.get(i)))
        .toList();
  }

  /** Returns the ends of the ranges with room for so many values, as an id's or a time's has. */
  public List<End> endsSpanning(long values) {
    List<End> ends = ends();
    return IntStream.range(0, ends.size())
        .filter(i -> (double) ends.get(i | 1).value - ends.get(i & ~1).value + 1 >= values)
        .mapToObj(ends::get)
        .toList();
  }

  public boolean has(int column) {
    return ends().stream().anyMatch(end -> end.column == column);
  }

  /** Returns false if it is certain that no value of the file lies at or beyond an end. */
  public boolean reaches(End end) {
    for (int at = 0; at < packed.length; at = after(at)) {
      if (columnAt(at) == end.column) {
        return end.isUpper ? greatestAt(at) >= end.value : leastAt(at) <= end.value;
      }
    }
    return true;
  }

  /** Returns false if it is certain that no row of the one file equals a row of the other. */
  public boolean meet(ValueRanges other) {
    for (int i = 0, j = 0; i < packed.length && j < other.packed.length; ) {
      int order = Long.compare(columnAt(i), other.columnAt(j));
      if (order == 0 && (greatestAt(i) < other.leastAt(j) || other.greatestAt(j) < leastAt(i))) {
        return false;
      }
      i = order <= 0 ? after(i) : i;
      j = order >= 0 ? other.after(j) : j;
    }
    return true;
  }
}
