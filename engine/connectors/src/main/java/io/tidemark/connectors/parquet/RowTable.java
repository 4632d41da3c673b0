package io.tidemark.connectors.parquet;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** How SQL's rows are written to Parquet, in the encodings that all readers have. */
public final class RowTable {
  private static final int MOST_DIGITS = 38;
  private static final int WIDE_BYTES = 16;

  // The levels of definition in a list.
  private static final int EMPTY = 1;
  private static final int NULL_ELEMENT = 2;
  private static final int ELEMENT = 3;

  private final List<Column> columns;

  /** Of each column, or of its elements. */
  private final List<SqlType> leafTypes = new ArrayList<>();

  private final MessageType schema;
  private final BytesVector text = new BytesVector();

  /**
   * Chooses the types.
   *
   * @param first the first rows, which give a numeric its scale unless it declares one
   */
  public RowTable(List<Column> columns, Batch first) {
    this.columns = columns;
    List<Type> fields = new ArrayList<>();
    for (Column column : columns) {
      SqlType element = column.type().element();
      SqlType leaf = element == null ? column.type() : element;
      if (leaf.kind() == SqlType.Kind.NUMERIC
          && (leaf.precision() == SqlType.ANY
              || leaf.precision() > MOST_DIGITS
              || leaf.scale() > leaf.precision())) {
        int scale = greatestScale(first.column(fields.size()));
        leaf = SqlType.numeric(MOST_DIGITS, Math.min(scale, MOST_DIGITS));
      }
      leafTypes.add(leaf);
      fields.add(
          element == null
              ? leafOf(leaf, column.name())
              : Types.optionalList().element(leafOf(leaf, "element")).named(column.name()));
    }
    schema = new MessageType("row", fields);
  }

  private static int greatestScale(Vector values) {
    return IntStream.range(0, values.size)
        .filter(row -> !values.isNull(row))
        .map(row ->
            values instanceof DecimalVector numbers
                ? numbers.getOrStandIn(row).scale()
                : greatestScale((Vector) ((ObjectVector) values).values[row]))
        .reduce(0, Math::max);
  }

  /** Parquet's intervals have no sign and no microseconds, so they are written as text. */
  private static PrimitiveType leafOf(SqlType type, String name) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN).named(name);
      case SMALLINT ->
          leaf(PrimitiveTypeName.INT32, LogicalTypeAnnotation.intType(Short.SIZE), name);
      case INTEGER -> Types.optional(PrimitiveTypeName.INT32).named(name);
      case BIGINT -> Types.optional(PrimitiveTypeName.INT64).named(name);
      case REAL -> Types.optional(PrimitiveTypeName.FLOAT).named(name);
      case DOUBLE -> Types.optional(PrimitiveTypeName.DOUBLE).named(name);
      case NUMERIC ->
          leaf(
              isCompact(type) ? PrimitiveTypeName.INT64 : PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY,
              LogicalTypeAnnotation.decimalType(scaleOf(type), type.precision()),
              name);
      case DATE -> leaf(PrimitiveTypeName.INT32, LogicalTypeAnnotation.dateType(), name);
      case TIME ->
          leaf(
              PrimitiveTypeName.INT64,
              LogicalTypeAnnotation.timeType(false, TimeUnit.MICROS),
              name);
      case TIMESTAMP, TIMESTAMPTZ ->
          leaf(
              PrimitiveTypeName.INT64,
              LogicalTypeAnnotation.timestampType(
                  type.kind() == SqlType.Kind.TIMESTAMPTZ, TimeUnit.MICROS),
              name);
      case BYTEA -> Types.optional(PrimitiveTypeName.BINARY).named(name);
      case UUID ->
          leaf(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY, LogicalTypeAnnotation.uuidType(), name);
      case JSON, JSONB -> leaf(PrimitiveTypeName.BINARY, LogicalTypeAnnotation.jsonType(), name);
      case TEXT, VARCHAR, UNKNOWN, INTERVAL, ARRAY ->
          leaf(PrimitiveTypeName.BINARY, LogicalTypeAnnotation.stringType(), name);
    };
  }

  private static PrimitiveType leaf(
      PrimitiveTypeName stored, LogicalTypeAnnotation meaning, String name) {
    int length = stored == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY ? WIDE_BYTES : 0;
    return Types.optional(stored).length(length).as(meaning).named(name);
  }

  private static boolean isCompact(SqlType numeric) {
    return numeric.precision() <= DecimalVector.MAX_COMPACT_SCALE;
  }

  private static int scaleOf(SqlType numeric) {
    return Math.max(0, numeric.scale());
  }

  public ParquetOutput newFile() {
    ParquetOutput file = new ParquetOutput(schema);
    file.compressWith(PageCompression.ZSTD);
    return file;
  }

  /** Adds a group, unless there are no rows. It fails at a value that the type would change. */
  public void write(Batch rows, ParquetOutput file) {
    if (rows.size() == 0) {
      return;
    }
    try (ColumnWriteStore store =
        ParquetProperties.builder()
            .withStatisticsTruncateLength(ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH)
            .build()
            .newColumnWriteStore(schema, file.pages())) {
      List<ColumnWriter> writers =
          schema.getColumns().stream().map(store::getColumnWriter).toList();
      for (int row = 0; row < rows.size(); row++) {
        for (int column = 0; column < writers.size(); column++) {
          writeField(column, rows.column(column), row, writers.get(column));
        }
        store.endRecord();
      }
      store.flush();
    }
    file.endGroup(rows.size());
  }

  private void writeField(int column, Vector values, int row, ColumnWriter out) {
    if (values.isNull(row)) {
      out.writeNull(0, 0);
    } else if (columns.get(column).type().element() == null) {
      writeValue(column, values, row, out, 0, 1);
    } else {
      Vector array = (Vector) ((ObjectVector) values).values[row];
      if (array.size == 0) {
        out.writeNull(0, EMPTY);
      }
      for (int i = 0; i < array.size; i++) {
        if (array.isNull(i)) {
          out.writeNull(Math.min(i, 1), NULL_ELEMENT);
        } else {
          writeValue(column, array, i, out, Math.min(i, 1), ELEMENT);
        }
      }
    }
  }

  private void writeValue(
      int column, Vector values, int row, ColumnWriter out, int repetition, int definition) {
    SqlType type = leafTypes.get(column);
    long number = values instanceof LongVector numbers ? numbers.values[row] : 0;
    switch (type.kind()) {
      case BOOLEAN -> out.write(number != 0, repetition, definition);
      case SMALLINT, INTEGER -> out.write((int) number, repetition, definition);
      case BIGINT, TIME -> out.write(number, repetition, definition);
      // The infinities are the greatest number and its negation, as in DuckDB.
      case DATE ->
          out.write(
              Math.clamp(number, -Integer.MAX_VALUE, Integer.MAX_VALUE), repetition, definition);
      case TIMESTAMP, TIMESTAMPTZ ->
          out.write(
              Timestamps.isFinite(number) ? number : Long.signum(number) * Long.MAX_VALUE,
              repetition,
              definition);
      case REAL -> out.write((float) ((DoubleVector) values).values[row], repetition, definition);
      case DOUBLE -> out.write(((DoubleVector) values).values[row], repetition, definition);
      case NUMERIC -> {
        BigInteger digits = digitsOf(column, (DecimalVector) values, row);
        if (isCompact(type)) {
          out.write(digits.longValue(), repetition, definition);
        } else {
          ByteBuffer bytes = ByteBuffer.allocate(WIDE_BYTES);
          bytes.putLong(digits.shiftRight(Long.SIZE).longValue()).putLong(digits.longValue());
          out.write(Binary.fromConstantByteArray(bytes.array()), repetition, definition);
        }
      }
      case BYTEA, UUID -> out.write(binaryOf((BytesVector) values, row), repetition, definition);
      case TEXT, VARCHAR, UNKNOWN, INTERVAL, ARRAY, JSON, JSONB -> {
        text.clear();
        TextFormat.format(type, values, row, text);
        out.write(binaryOf(text, 0), repetition, definition);
      }
    }
  }

  private static Binary binaryOf(BytesVector strings, int row) {
    return Binary.fromReusedByteArray(strings.data, strings.starts[row], strings.lengths[row]);
  }

  private BigInteger digitsOf(int column, DecimalVector values, int row) {
    SqlType type = leafTypes.get(column);
    if (values.isFinite(row)) {
      BigDecimal value = values.get(row);
      BigDecimal scaled = value.setScale(scaleOf(type), RoundingMode.DOWN);
      if (scaled.compareTo(value) == 0 && scaled.precision() <= type.precision()) {
        return scaled.unscaledValue();
      }
    }
    throw new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "column \"%s\" has a value that its Parquet type, DECIMAL(%d, %d), cannot hold; cast it to a numeric of at most %d digits with a scale, or to text"
            .formatted(columns.get(column).name(), type.precision(), scaleOf(type), MOST_DIGITS));
  }
}
