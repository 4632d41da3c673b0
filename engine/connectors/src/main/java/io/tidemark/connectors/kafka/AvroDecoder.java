package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.avro.Schemas;
import io.tidemark.connectors.avro.UnreadableAvro;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites Avro records as JSON for another decoder, so that both formats follow one set of rules.
 */
final class AvroDecoder implements RecordDecoder {
  private static final int SETTLE_AT_BYTES = 256 << 10;

  private final Schemas schemas;
  private final boolean keysHaveLengths;
  private final boolean avroKeys;
  private final boolean stopsAtTruncate;
  private final RecordDecoder json;
  private final AvroToJson text;

  /** The type of the column that a key of one value feeds. */
  private final @Nullable SqlType keyType;

  private final RecordCursor rewritten = new RecordCursor();

  AvroDecoder(
      Schemas schemas,
      List<Column> columns,
      boolean avroKeys,
      boolean keysHaveLengths,
      boolean stopsAtTruncate,
      @Nullable SqlType keyType,
      RecordDecoder json) {
    text = new AvroToJson(columns);
    this.keyType = keyType;
    this.keysHaveLengths = keysHaveLengths;
    this.schemas = schemas;
    this.avroKeys = avroKeys;
    this.stopsAtTruncate = stopsAtTruncate;
    this.json = json;
  }

  @Override
  public boolean isReadyFor(RecordCursor record) {
    return schemas.isSettled(record.bytes, record.valueStart, record.valueLength)
        && (!avroKeys || schemas.isSettled(record.bytes, record.keyStart, record.keyLength));
  }

  @Override
  public Optional<String> obstacle() {
    return schemas.obstacle();
  }

  @Override
  public int spelledBytes(RecordCursor record) {
    return measure(record.bytes, record.valueStart, record.valueLength)
        + (avroKeys ? measure(record.bytes, record.keyStart, record.keyLength) : 0);
  }

  private int measure(byte[] bytes, int start, int length) {
    try {
      return length < Schemas.HEADER_BYTES
          ? 0
          : text.weigh(
              schemas.of(bytes, start, length),
              bytes,
              start + Schemas.HEADER_BYTES,
              start + length);
    } catch (UnreadableAvro e) {
      return 0;
    }
  }

  @Override
  public void addUnread(int partition, RecordCursor record) {
    rewritten.keyLength = -1;
    rewritten.valueLength = -1;
    try {
      rewritten.keyStart = text.size();
      rewritten.keyLength = rewriteKey(record);
    } catch (UnreadableAvro badKey) {
      try {
        rewritten.valueStart = text.size();
        rewritten.valueLength =
            rewrite(true, null, record.bytes, record.valueStart, record.valueLength);
      } catch (UnreadableAvro badValue) {
        return;
      }
    }
    json.addUnread(partition, standIn(record));
  }

  private RecordCursor standIn(RecordCursor record) {
    rewritten.bytes = text.bytes();
    rewritten.offset = record.offset;
    rewritten.timeMillis = record.timeMillis;
    rewritten.wasCounted = record.wasCounted;
    rewritten.wholeSinceMillis = record.wholeSinceMillis;
    rewritten.writtenAfterMillis = record.writtenAfterMillis;
    return rewritten;
  }

  @Override
  public boolean isTruncate(RecordCursor record) {
    // Avro writes the operation as its doubled length and a letter.
    if (!stopsAtTruncate || !record.valueHas(2, 't')) {
      return false;
    }
    try {
      rewritten.valueStart = text.size();
      rewritten.valueLength =
          rewrite(true, null, record.bytes, record.valueStart, record.valueLength);
      rewritten.bytes = text.bytes();
      return json.isTruncate(rewritten);
    } catch (UnreadableAvro e) {
      return false;
    } finally {
      text.clear();
    }
  }

  @Override
  public void add(int partition, RecordCursor record, SourceReader.Sink sink) {
    String part = "the record's key, which is Avro unless key_format = 'text': ";
    try {
      rewritten.keyStart = text.size();
      rewritten.keyLength = rewriteKey(record);
      part = "";
      rewritten.valueStart = text.size();
      rewritten.valueLength =
          rewrite(true, null, record.bytes, record.valueStart, record.valueLength);
    } catch (UnreadableAvro e) {
      settle(partition, record, sink);
      String hex = "\\x" + HexFormat.of().formatHex(record.copyOfValue());
      sink.rejected(partition, record.offset, part + e.getMessage(), hex.getBytes(US_ASCII));
      addUnread(partition, record);
      return;
    }
    json.add(partition, standIn(record), sink);
    if (text.size() > SETTLE_AT_BYTES) {
      settle(partition, record, sink);
    }
  }

  @Override
  public void settle(int partition, RecordCursor record, SourceReader.Sink sink) {
    json.settle(partition, rewritten, sink);
    text.takeDurations(sink::readDuration);
    text.clear();
  }

  @Override
  public void flush(Consumer<Batch> receiver) {
    schemas.forgetProblems();
    json.flush(receiver);
  }

  /** A key with no header is text, unless it may be any bytes. Avro's null is no key. */
  private int rewriteKey(RecordCursor record) throws UnreadableAvro {
    boolean avro =
        avroKeys
            && (SqlType.BYTEA.equals(keyType)
                || (record.keyLength > 0 && record.bytes[record.keyStart] == 0));
    int start = text.size();
    if (avro && record.keyLength >= 0) {
      Schema schema = schemas.of(record.bytes, record.keyStart, record.keyLength);
      int from = record.keyStart + Schemas.HEADER_BYTES;
      int end = record.keyStart + record.keyLength;
      if (schema.getType() == Schema.Type.BYTES
          && !(keysHaveLengths && AvroToJson.startsWithLength(record.bytes, from, end))) {
        text.addBareBytes(schema, record.bytes, from, end, keyType);
        return text.size() - start;
      }
    }
    int length = rewrite(avro, keyType, record.bytes, record.keyStart, record.keyLength);
    return avro && length > 0 && text.bytes()[start] == 'n' ? -1 : length;
  }

  /** Returns the new length, which stays negative for a part that the record lacks. */
  private int rewrite(boolean avro, @Nullable SqlType whole, byte[] bytes, int start, int length)
      throws UnreadableAvro {
    if (length < 0) {
      return length;
    }
    int before = text.size();
    if (avro) {
      text.add(
          schemas.of(bytes, start, length),
          bytes,
          start + Schemas.HEADER_BYTES,
          start + length,
          whole);
    } else {
      text.addAsItIs(bytes, start, length);
    }
    return text.size() - before;
  }
}
