package io.tidemark.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.json.PlaceholderTexts;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.JsonWriter;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows as JSON objects that a source reads back exactly. */
final class JsonEncoder extends RecordEncoder {
  private static final int DATE_LENGTH = "2027-01-08".length();

  private final Fields keyFields;
  private final Fields rowFields;
  private final JsonWriter out = new JsonWriter();
  private final BytesVector text = new BytesVector();
  private boolean wroteMisleadingValue;

  /** Each column's type, and all that comes before its value. */
  private record Fields(SqlType[] types, byte[][] leads) {
    static Fields of(List<Column> columns) {
      byte[][] leads = new byte[columns.size()][];
      Arrays.setAll(
          leads,
          i ->
              new JsonWriter()
                  .raw(i == 0 ? "" : ",")
                  .string(columns.get(i).name().getBytes(UTF_8))
                  .raw(':')
                  .take());
      return new Fields(columns.stream().map(Column::type).toArray(SqlType[]::new), leads);
    }
  }

  JsonEncoder(Sink sink) {
    super(sink);
    keyFields = Fields.of(sink.keyColumns());
    rowFields = Fields.of(sink.columns());
  }

  @Override
  byte[] key(Vector[] keys, int row) {
    return object(keyFields, keys, row).take();
  }

  @Override
  byte[] row(Vector[] rows, int row) {
    return object(rowFields, rows, row).take();
  }

  @Override
  byte[] event(Changes changes, int change, String op) {
    out.raw("{\"before\":");
    object(rowFields, changes.rows(), changes.before()[change]).raw(",\"after\":");
    object(rowFields, changes.rows(), changes.after()[change]).raw(",\"op\":\"");
    return out.raw(op).raw("\"}").take();
  }

  @Override
  boolean hasMisleadingValue(byte @Nullable [] value) {
    boolean found = wroteMisleadingValue;
    wroteMisleadingValue = false;
    return found;
  }

  private JsonWriter object(Fields fields, Vector[] columns, int row) {
    if (row == Changes.NONE) {
      return out.raw("null");
    }
    out.raw('{');
    for (int i = 0; i < columns.length; i++) {
      out.raw(fields.leads[i], 0, fields.leads[i].length);
      int start = out.size();
      write(fields.types[i], columns[i], row);
      wroteMisleadingValue |= PlaceholderTexts.matches(out.bytes(), start, out.size());
    }
    return out.raw('}');
  }

  private void write(SqlType type, Vector values, int row) {
    if (values.isNull(row)) {
      out.raw("null");
    } else if (type.element() != null) {
      Vector items = (Vector) ((ObjectVector) values).values[row];
      out.raw('[');
      for (int i = 0; i < items.size; i++) {
        out.raw(i == 0 ? "" : ",");
        write(type.element(), items, i);
      }
      out.raw(']');
    } else if (type.kind() == SqlType.Kind.BOOLEAN) {
      out.raw(((LongVector) values).values[row] == 0 ? "false" : "true");
    } else {
      text.clear();
      TextFormat.format(type, values, row, text);
      var _ =
          switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT -> bare();
            case REAL, DOUBLE ->
                Double.isFinite(((DoubleVector) values).values[row]) ? bare() : quoted();
            case NUMERIC -> ((DecimalVector) values).isFinite(row) ? bare() : quoted();
            case TIMESTAMP, TIMESTAMPTZ -> timestamp();
            // Debezium sends documents as strings.
            case JSON, JSONB -> debezium ? quoted() : document();
            default -> quoted();
          };
    }
  }

  private JsonWriter bare() {
    return out.raw(text.data, text.starts[0], text.starts[0] + text.lengths[0]);
  }

  private JsonWriter quoted() {
    return out.string(text.bytes(0));
  }

  /** A bare null would mean SQL's. */
  private JsonWriter document() {
    String document = text.text(0).strip();
    wroteMisleadingValue |= document.startsWith("\"");
    return document.equals("null") ? out.raw(AvroToJson.JSON_NULL) : bare();
  }

  /** Respells a time of the years 1 to 9999 as ISO 8601 has it. */
  private JsonWriter timestamp() {
    byte[] time = text.bytes(0);
    if (time.length <= DATE_LENGTH || time[DATE_LENGTH] != ' ' || time[time.length - 1] == 'C') {
      return quoted();
    }
    time[DATE_LENGTH] = 'T';
    int zoneAt = time.length - "+00".length();
    out.raw('"');
    return (time[zoneAt] == '+' ? out.raw(time, 0, zoneAt).raw('Z') : out.raw(time, 0, time.length))
        .raw('"');
  }
}
