package io.tidemark.connectors.avro;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.decoding.TimestampCounts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.io.IOException;
import java.math.RoundingMode;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.Encoder;

/** Writes rows as Avro records that a source reads back exactly. Every value may be null. */
public final class AvroRows {
  private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w*");

  private final List<Column> columns;
  private final Schema schema;

  /** Throws a {@link SqlException} if Avro has no such names as the columns. */
  public AvroRows(String name, List<Column> columns) {
    this.columns = columns;
    schema =
        record(
            name,
            columns.stream()
                .map(column -> optional(column.name(), schemaOf(column.type())))
                .toList());
  }

  public Schema schema() {
    return schema;
  }

  public static Schema record(String name, List<Schema.Field> fields) {
    return Schema.createRecord(name, null, "io.tidemark", false, fields);
  }

  public static Schema.Field optional(String name, Schema type) {
    if (!NAME.matcher(name).matches()) {
      throw SourceOptions.error(
          "column \"%s\" has no name in Avro, which takes only letters, digits and underscores"
              .formatted(name));
    }
    return new Schema.Field(name, orNull(type), null, JsonProperties.NULL_VALUE);
  }

  private static Schema orNull(Schema type) {
    return Schema.createUnion(Schema.create(Schema.Type.NULL), type);
  }

  private static Schema schemaOf(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
      case SMALLINT, INTEGER -> Schema.create(Schema.Type.INT);
      case BIGINT -> Schema.create(Schema.Type.LONG);
      case REAL -> Schema.create(Schema.Type.FLOAT);
      case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
      case BYTEA -> Schema.create(Schema.Type.BYTES);
      case NUMERIC ->
          isDecimal(type)
              ? LogicalTypes.decimal(type.precision(), type.scale())
                  .addToSchema(Schema.create(Schema.Type.BYTES))
              : Schema.create(Schema.Type.STRING);
      case UUID -> LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
      case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
      case TIME -> LogicalTypes.timeMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case TIMESTAMP ->
          LogicalTypes.localTimestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case TIMESTAMPTZ ->
          LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case ARRAY -> Schema.createArray(orNull(schemaOf(requireNonNull(type.element()))));
      case JSON, JSONB -> {
        Schema text = Schema.create(Schema.Type.STRING);
        text.addProp("connect.name", AvroToJson.JSON_TYPE);
        yield text;
      }
      case TEXT, VARCHAR, INTERVAL, UNKNOWN -> Schema.create(Schema.Type.STRING);
    };
  }

  /** Avro's decimals have one scale. Other numerics go as text, so that nothing is rounded. */
  private static boolean isDecimal(SqlType type) {
    return type.scale() >= 0 && type.scale() <= type.precision();
  }

  public void write(Vector[] values, int row, Encoder out) throws IOException {
    for (int i = 0; i < values.length; i++) {
      write(columns.get(i).type(), values[i], row, out);
    }
  }

  private static void write(SqlType type, Vector values, int row, Encoder out) throws IOException {
    out.writeIndex(values.isNull(row) ? 0 : 1);
    if (values.isNull(row)) {
      return;
    }
    switch (values) {
      case LongVector longs -> writeInteger(type, longs.values[row], out);
      case DoubleVector floats when type.kind() == SqlType.Kind.REAL ->
          out.writeFloat((float) floats.values[row]);
      case DoubleVector floats -> out.writeDouble(floats.values[row]);
      case DecimalVector numbers when isDecimal(type) -> {
        if (!numbers.isFinite(row)) {
          throw new SinkFailure(
              SinkFailure.Kind.LASTING,
              "Avro's decimals have no NaN; send a view that casts the column to numeric without a scale");
        }
        out.writeBytes(
            numbers
                .get(row)
                .setScale(type.scale(), RoundingMode.UNNECESSARY)
                .unscaledValue()
                .toByteArray());
      }
      // Avro writes strings as it does bytes.
      case BytesVector bytes when type.kind() != SqlType.Kind.UUID && !type.isPadded() ->
          out.writeBytes(bytes.data, bytes.starts[row], bytes.lengths[row]);
      case ObjectVector arrays when type.kind() == SqlType.Kind.ARRAY -> {
        Vector items = (Vector) arrays.values[row];
        out.writeArrayStart();
        out.setItemCount(items.size);
        for (int i = 0; i < items.size; i++) {
          out.startItem();
          write(requireNonNull(type.element()), items, i, out);
        }
        out.writeArrayEnd();
      }
      default -> out.writeString(TextFormat.format(type, values, row));
    }
  }

  /** Infinite times get the values that Debezium gives them. */
  private static void writeInteger(SqlType type, long value, Encoder out) throws IOException {
    switch (type.kind()) {
      case BOOLEAN -> out.writeBoolean(value != 0);
      case DATE ->
          out.writeLong(finite(value, LogicalType.Date.INFINITY, LogicalType.Date.MINUS_INFINITY));
      case TIMESTAMP, TIMESTAMPTZ ->
          out.writeLong(finite(value, TimestampCounts.INFINITY, TimestampCounts.MINUS_INFINITY));
      default -> out.writeLong(value);
    }
  }

  private static long finite(long time, long infinity, long minusInfinity) {
    if (Timestamps.isFinite(time)) {
      return time;
    }
    return time > 0 ? infinity : minusInfinity;
  }
}
