package io.tidemark.connectors.parquet;

import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group of rows in slices, and holds a page of each column at a time. Its calls block,
 * and throw an {@link ObjectStoreFailure} that names the file, or {@link PagesTooLarge}. It is then
 * of no further use.
 */
public final class GroupRows {
  /** A slice ends once one column's strings take so much. */
  private static final int SLICE_BYTES = 512 << 10;

  private final FileColumns columns;
  private final BitSet wanted;
  private final List<ColumnChunkMetaData> chunks;
  private final List<ColumnDescriptor> descriptors;
  private final LongConsumer memory;
  private final SortedMap<Integer, Field> fields = new TreeMap<>();
  private int rowsLeft;

  /** The values of one column. */
  private interface Field {
    void skip(int rows) throws IOException;

    /** Returns how many of so many rows it can give at once, which is at least one. */
    int prepare(int rows) throws IOException;

    Vector take(int rows, Misfits misfits);
  }

  /**
   * Begins at one of a group's rows.
   *
   * @param checksAll whether it also reads the other columns, as far as they could have misfits
   * @param memory is told of each change in the bytes that it holds, before they are allocated
   */
  public static GroupRows open(
      FileColumns columns,
      int group,
      int firstRow,
      BitSet wanted,
      boolean checksAll,
      LongConsumer memory) {
    return ParquetInput.naming(
        columns.file.url,
        () -> {
          GroupRows rows = new GroupRows(columns, group, wanted, memory);
          rows.rowsLeft -= firstRow;
          for (int column = 0; column < columns.fields.length; column++) {
            if (wanted.get(column) || (checksAll && rows.mayHaveMisfits(column))) {
              Field field = rows.open(column);
              field.skip(firstRow);
              rows.fields.put(column, field);
            }
          }
          return rows;
        });
  }

  private GroupRows(FileColumns columns, int group, BitSet wanted, LongConsumer memory) {
    this.columns = columns;
    this.wanted = wanted;
    this.memory = memory;
    chunks = columns.file.groups().get(group).getColumns();
    descriptors = columns.file.schema().getColumns();
    rowsLeft = (int) columns.file.groups().get(group).getRowCount();
  }

  public boolean hasNext() {
    return rowsLeft > 0;
  }

  public DecodedRows next() {
    return ParquetInput.naming(columns.file.url, this::read);
  }

  private DecodedRows read() throws IOException {
    int size = Math.min(rowsLeft, LeafReader.BLOCK_ENTRIES);
    for (Field field : fields.values()) {
      size = field.prepare(size);
    }
    @Nullable Vector[] vectors = new Vector[columns.fields.length];
    NavigableMap<Integer, List<DecodedRows.Misfit>> misfits = new TreeMap<>();
    long bytes = 0;
    for (Map.Entry<Integer, Field> each : fields.entrySet()) {
      int column = each.getKey();
      Vector values =
          each.getValue()
              .take(
                  size,
                  (row, e, text) ->
                      misfits
                          .computeIfAbsent(row, _ -> new ArrayList<>())
                          .add(misfit(column, e, text)));
      if (wanted.get(column)) {
        vectors[column] = values;
        for (int row = values instanceof BytesVector || values instanceof ObjectVector ? 0 : size;
            row < size;
            row++) {
          bytes += values.variableBytes(row);
        }
      }
    }
    rowsLeft -= size;
    return new DecodedRows(size, vectors, misfits, bytes);
  }

  private DecodedRows.Misfit misfit(int column, SqlException e, byte[] text) {
    String name = columns.shape.columns().get(column).name();
    return new DecodedRows.Misfit(
        column, e.state(), "column \"%s\": %s".formatted(name, e.getMessage()), text);
  }

  private boolean mayHaveMisfits(int column) {
    AtomicBoolean found = new AtomicBoolean();
    Misfits misfits = (_, _, _) -> found.set(true);
    if (columns.fields[column] < 0) {
      var _ = columns.constant(column, misfits);
      return found.get();
    } else if (!columns.isFlat(column)) {
      return true;
    }
    LeafType type = columns.leafType(column);
    Fitting fitting = columns.fitting(type.type, false, column);
    if (fitting.takesAll()) {
      return false;
    }
    Statistics<?> known = chunks.get(columns.leavesOf(column)[0]).getStatistics();
    Vector decoded = fitting.takesRanges() ? type.boundsIn(known, misfits) : null;
    if (decoded == null) {
      return true;
    }
    // Not all numbers between the infinities are times.
    boolean isEndless =
        decoded instanceof LongVector times
            && !(Timestamps.isFinite(times.values[0]) && Timestamps.isFinite(times.values[1]));
    var _ = fitting.apply(decoded, misfits);
    return found.get() || isEndless;
  }

  private Field open(int column) throws IOException {
    if (columns.fields[column] < 0) {
      return new Constant(columns, column);
    }
    Type type = columns.typeOf(column);
    List<LeafReader> readers = new ArrayList<>();
    for (int leaf : columns.leavesOf(column)) {
      ColumnChunkMetaData chunk = chunks.get(leaf);
      readers.add(
          new LeafReader(
              descriptors.get(leaf), chunk, new ChunkPages(columns.file, chunk, memory), memory));
    }
    if (!columns.isFlat(column)) {
      memory.accept(2L * SLICE_BYTES);
      return new Nested(
          new NestedValues(type, readers, columns.file.julianDates()),
          columns.fitting(SqlType.JSON, true, column));
    } else if (readers.size() > 1) {
      throw new IOException("it has two columns of the name " + type.getName());
    }
    LeafType leaf = columns.leafType(column);
    return new Flat(readers.getFirst(), leaf, columns.fitting(leaf.type, false, column));
  }

  /** Returns how many of some strings make a slice. */
  private static int withinSlice(Vector values, int from, int most) {
    if (!(values instanceof BytesVector strings)) {
      return most;
    }
    int count = 0;
    for (long bytes = 0; count < most && bytes < SLICE_BYTES; count++) {
      bytes += strings.lengths[from + count];
    }
    return count;
  }

  private static final class Flat implements Field {
    private final LeafReader reader;
    private final LeafType type;
    private final Fitting fitting;

    /**
     * Whether all words of its one dictionary fit, once that is known. It spares each row a check.
     */
    private @Nullable Boolean takesWords;

    Flat(LeafReader reader, LeafType type, Fitting fitting) {
      this.reader = reader;
      this.type = type;
      this.fitting = fitting;
    }

    @Override
    public void skip(int rows) throws IOException {
      reader.skip(rows);
    }

    @Override
    public int prepare(int rows) throws IOException {
      int count = Math.min(rows, reader.fill());
      return withinSlice(reader.values, reader.at, count);
    }

    @Override
    public Vector take(int rows, Misfits misfits) {
      reader.at += rows;
      Vector values = type.decode(reader.values, reader.at - rows, rows, misfits);
      Vector dictionary = reader.dictionaryOfBlock();
      if (dictionary != null) {
        takesWords = takesWords == null ? fitting.takesWords(dictionary) : takesWords;
        if (takesWords) {
          return values;
        }
      }
      return fitting.apply(values, misfits);
    }
  }

  private static final class Nested implements Field {
    private final NestedValues values;
    private final Fitting fitting;
    private final BytesVector block = new BytesVector();
    private final Map<Integer, SqlException> blockMisfits = new HashMap<>();
    private int at;

    Nested(NestedValues values, Fitting fitting) {
      this.values = values;
      this.fitting = fitting;
    }

    @Override
    public void skip(int rows) throws IOException {
      for (int left = rows; left > 0; ) {
        int count = prepare(Math.min(left, LeafReader.BLOCK_ENTRIES));
        at += count;
        left -= count;
      }
    }

    @Override
    public int prepare(int rows) throws IOException {
      if (at == block.size) {
        at = 0;
        block.clear();
        blockMisfits.clear();
        while (block.size < rows && block.used < SLICE_BYTES) {
          SqlException misfit = values.addNext(block);
          if (misfit != null) {
            blockMisfits.put(block.size - 1, misfit);
          }
        }
      }
      return Math.min(rows, block.size - at);
    }

    @Override
    public Vector take(int rows, Misfits misfits) {
      BytesVector json = new BytesVector();
      json.addRange(block, at, at + rows);
      blockMisfits.forEach((row, reason) -> {
        if (row >= at && row < at + rows) {
          misfits.add(row - at, reason, new byte[0]);
        }
      });
      at += rows;
      return fitting.apply(json, misfits);
    }
  }

  private record Constant(FileColumns columns, int column) implements Field {
    @Override
    public void skip(int rows) {}

    @Override
    public int prepare(int rows) {
      long bytes = columns.shape.defaults().get(column).memoryBytes(0);
      return Math.clamp(SLICE_BYTES / Math.max(1, bytes), 1, rows);
    }

    @Override
    public Vector take(int rows, Misfits misfits) {
      Vector value =
          columns.constant(
              column,
              (_, reason, text) ->
                  IntStream.range(0, rows).forEach(row -> misfits.add(row, reason, text)));
      Vector values = Vector.of(columns.shape.columns().get(column).type());
      values.gather(value, new int[rows], rows);
      return values;
    }
  }
}
