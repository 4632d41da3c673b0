package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.connectors.avro.AvroRows;
import io.tidemark.connectors.decoding.BytePairs;
import io.tidemark.connectors.json.PlaceholderTexts;
import io.tidemark.connectors.registry.SchemaRegistry;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.types.Column;
import io.tidemark.types.Vector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** Writes Avro in Confluent's framing, with schemas under the subjects of the topic's name. */
final class AvroEncoder extends RecordEncoder {
  private final List<Column> columns;
  private final AvroRows keyFormat;
  private final AvroRows rowFormat;
  private final @Nullable Integer keySchemaId;
  private final byte[] keyHeader;
  private final byte[] valueHeader;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final BinaryEncoder out = EncoderFactory.get().binaryEncoder(bytes, null);
  private boolean wrotePlaceholder;

  private interface Body {
    void write() throws IOException;
  }

  private AvroEncoder(Sink sink, AvroRows keyFormat, AvroRows rowFormat, int keyId, int valueId) {
    super(sink);
    columns = sink.columns();
    this.keyFormat = keyFormat;
    this.rowFormat = rowFormat;
    keySchemaId = sink.envelope() == Sink.Envelope.APPEND ? null : keyId;
    keyHeader = headerOf(keyId);
    valueHeader = headerOf(valueId);
  }

  /** Checks the columns at once, and registers their schemas for each encoder that is made. */
  static Supplier<RecordEncoder> makers(Sink sink, String topic, SchemaRegistry registry) {
    AvroRows keys = new AvroRows("Key", sink.keyColumns());
    AvroRows rows = new AvroRows("Value", sink.columns());
    Schema value =
        sink.envelope() == Sink.Envelope.DEBEZIUM
            ? AvroRows.record(
                "Envelope",
                List.of(
                    AvroRows.optional("before", rows.schema()),
                    AvroRows.optional("after", rows.schema()),
                    new Schema.Field("op", Schema.create(Schema.Type.STRING))))
            : rows.schema();
    return () ->
        new AvroEncoder(
            sink,
            keys,
            rows,
            sink.key().isEmpty() ? 0 : registry.register(topic + "-key", keys.schema()),
            registry.register(topic + "-value", value));
  }

  private static byte[] headerOf(int schemaId) {
    return ByteBuffer.allocate(1 + Integer.BYTES).putInt(1, schemaId).array();
  }

  @Override
  byte[] key(Vector[] keys, int row) {
    return framed(keyHeader, () -> keyFormat.write(keys, row, out));
  }

  @Override
  @Nullable Integer keySchemaId() {
    return keySchemaId;
  }

  @Override
  byte[] row(Vector[] rows, int row) {
    return framed(valueHeader, () -> write(rows, row));
  }

  @Override
  byte[] event(Changes changes, int change, String op) {
    return framed(
        valueHeader,
        () -> {
          writeOptional(changes.rows(), changes.before()[change]);
          writeOptional(changes.rows(), changes.after()[change]);
          out.writeString(op);
        });
  }

  @Override
  boolean hasMisleadingValue(byte @Nullable [] value) {
    boolean found = wrotePlaceholder;
    wrotePlaceholder = false;
    return found || (value != null && BytePairs.occurs(value, 0, value.length, '_', '_'));
  }

  private void writeOptional(Vector[] rows, int row) throws IOException {
    out.writeIndex(row == Changes.NONE ? 0 : 1);
    if (row != Changes.NONE) {
      write(rows, row);
    }
  }

  private void write(Vector[] rows, int row) throws IOException {
    rowFormat.write(rows, row, out);
    for (int i = 0; i < rows.length; i++) {
      wrotePlaceholder |= PlaceholderTexts.mayMatch(columns.get(i).type(), rows[i], row);
    }
  }

  private byte[] framed(byte[] header, Body body) {
    try {
      bytes.reset();
      out.writeFixed(header);
      body.write();
      out.flush();
      return bytes.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
