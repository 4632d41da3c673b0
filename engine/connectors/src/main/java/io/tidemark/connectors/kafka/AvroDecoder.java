package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.avro.Framed;
import io.tidemark.connectors.avro.LateRenames;
import io.tidemark.connectors.avro.SchemaDoubts;
import io.tidemark.connectors.avro.Schemas;
import io.tidemark.connectors.avro.UnreadableAvro;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites Avro records as JSON for another decoder, so that both formats follow one set of rules.
 */
final class AvroDecoder implements RecordDecoder {
  private static final int SETTLE_AT_BYTES = 256 << 10;
  static final ByteBuffer KEY_HEADER = US_ASCII.encode("__key_schema_id");
  private static final ByteBuffer VALUE_HEADER = US_ASCII.encode("__value_schema_id");

  private final Schemas schemas;
  private final boolean keysHaveLengths;
  private final boolean avroKeys;
  private final boolean stopsAtTruncate;
  private final OnDoubt onDefault;
  private final RecordDecoder json;
  private final AvroToJson text;

  /** Null if the source stores no rows. */
  private final @Nullable LateRenames renames;

  /** The type of the column that a key of one value feeds. */
  private final @Nullable SqlType keyType;

  private final RecordCursor rewritten = new RecordCursor();

  AvroDecoder(
      Schemas schemas,
      AvroToJson text,
      @Nullable LateRenames renames,
      boolean avroKeys,
      boolean keysHaveLengths,
      boolean stopsAtTruncate,
      OnDoubt onDefault,
      @Nullable SqlType keyType,
      RecordDecoder json) {
    this.text = text;
    this.renames = renames;
    this.keyType = keyType;
    this.keysHaveLengths = keysHaveLengths;
    this.schemas = schemas;
    this.avroKeys = avroKeys;
    this.stopsAtTruncate = stopsAtTruncate;
    this.onDefault = onDefault;
    this.json = json;
  }

  @Override
  public boolean isReadyFor(RecordCursor record) {
    Framed value = valueOf(record);
    Framed key = keyOf(record);
    return (value == null || schemas.isSettled(value)) && (key == null || schemas.isSettled(key));
  }

  @Override
  public Optional<String> obstacle() {
    return schemas.obstacle();
  }

  @Override
  public int spelledBytes(RecordCursor record) {
    return measure(record, valueOf(record)) + measure(record, keyOf(record));
  }

  private int measure(RecordCursor record, @Nullable Framed part) {
    try {
      return part == null ? 0 : text.weigh(schemas.of(part), record.bytes, part.from, part.end);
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
        rewritten.valueLength = rewriteValue(record);
      } catch (UnreadableAvro badValue) {
        return;
      }
    }
    json.addUnread(partition, standIn(record));
  }

  private RecordCursor standIn(RecordCursor record) {
    rewritten.bytes = text.bytes();
    rewritten.original = record;
    rewritten.offset = record.offset;
    rewritten.timeMillis = record.timeMillis;
    rewritten.wasCounted = record.wasCounted;
    rewritten.wholeSinceMillis = record.wholeSinceMillis;
    rewritten.writtenAfterMillis = record.writtenAfterMillis;
    return rewritten;
  }

  @Override
  public @Nullable String reasonToStop(RecordCursor record) {
    Framed value = valueOf(record);
    if (value == null) {
      return null;
    }
    try {
      Schema schema = schemas.of(value);
      SchemaDoubts doubts = text.doubtsAbout(schema);
      String rename = renames == null ? null : renames.reasonToStop(schema);
      if (rename != null) {
        return rename;
      }
      // Avro writes a truncate's operation as its doubled length and a letter.
      boolean mayStop =
          (onDefault == OnDoubt.STOP && doubts.hasDefaults())
              || json.mayStopAtNull(doubts.arrays())
              || (stopsAtTruncate && record.valueHas(2, 't'));
      return mayStop ? readReasonToStop(record) : null;
    } catch (UnreadableAvro | IllegalArgumentException _) {
      // It is rejected when it is added, as is one whose schema has clashing aliases.
      return null;
    }
  }

  private @Nullable String readReasonToStop(RecordCursor record) throws UnreadableAvro {
    try {
      rewritten.valueStart = text.size();
      rewritten.valueLength = rewriteValue(record);
      String doubt = onDefault == OnDoubt.STOP ? text.doubtedDefault() : null;
      return doubt == null || isMarkedAsDelete()
          ? json.reasonToStop(standIn(record))
          : OnDoubt.reasonToStop(doubt);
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
      rewritten.valueLength = rewriteValue(record);
    } catch (UnreadableAvro e) {
      String hex = "\\x" + HexFormat.of().formatHex(record.copyOfValue());
      reject(partition, record, part + e.getMessage(), hex.getBytes(US_ASCII), sink);
      return;
    }
    String ambiguity =
        text.ambiguity() == null && onDefault == OnDoubt.REJECT
            ? text.doubtedDefault()
            : text.ambiguity();
    if (ambiguity == null || rewritten.valueLength < 0 || record.wasCounted || isMarkedAsDelete()) {
      json.add(partition, standIn(record), sink);
    } else {
      reject(partition, record, ambiguity, standIn(record).copyOfValue(), sink);
    }
    if (text.size() > SETTLE_AT_BYTES) {
      settle(partition, record, sink);
    }
  }

  private boolean isMarkedAsDelete() {
    return JsonDecoder.isMarkedAsDelete(text.bytes(), rewritten.valueStart, text.size());
  }

  private void reject(
      int partition, RecordCursor record, String reason, byte[] payload, SourceReader.Sink sink) {
    settle(partition, record, sink);
    sink.rejected(partition, record.offset, reason, payload);
    addUnread(partition, record);
  }

  @Override
  public void settle(int partition, RecordCursor record, SourceReader.Sink sink) {
    json.settle(partition, rewritten, sink);
    text.clear();
  }

  @Override
  public void flush(Consumer<Batch> receiver) {
    schemas.forgetProblems();
    json.flush(receiver);
  }

  private static @Nullable Framed valueOf(RecordCursor record) {
    return record.valueLength < 0
        ? null
        : Framed.of(
            record.bytes,
            record.valueStart,
            record.valueLength,
            record.header(VALUE_HEADER),
            false);
  }

  /**
   * Returns the key if it is Avro. One that names no schema is text, unless it may be any bytes.
   */
  private @Nullable Framed keyOf(RecordCursor record) {
    if (!avroKeys || record.keyLength < 0) {
      return null;
    }
    ByteBuffer header = record.header(KEY_HEADER);
    Framed key = Framed.of(record.bytes, record.keyStart, record.keyLength, header, true);
    boolean isAvro =
        header != null
            || key.namesSchema()
            || SqlType.BYTEA.equals(keyType)
            || (record.keyLength > 0 && record.bytes[record.keyStart] == 0);
    return isAvro ? key : null;
  }

  /** Returns the new length, which is negative if the record has no key, or Avro's null. */
  private int rewriteKey(RecordCursor record) throws UnreadableAvro {
    Framed key = keyOf(record);
    if (key == null) {
      text.addAsItIs(record.bytes, record.keyStart, Math.max(0, record.keyLength));
      return record.keyLength;
    }
    int start = text.size();
    Schema schema = schemas.of(key);
    if (schema.getType() == Schema.Type.BYTES
        && !(keysHaveLengths && AvroToJson.startsWithLength(record.bytes, key.from, key.end))) {
      text.addBareBytes(schema, record.bytes, key.from, key.end, keyType);
    } else {
      text.addKey(schema, record.bytes, key.from, key.end, keyType);
    }
    String ambiguity = text.ambiguity();
    if (ambiguity != null) {
      throw new UnreadableAvro(ambiguity);
    }
    return text.bytes()[start] == 'n' ? -1 : text.size() - start;
  }

  /** Returns the new length, which stays negative if the record has no value. */
  private int rewriteValue(RecordCursor record) throws UnreadableAvro {
    Framed value = valueOf(record);
    if (value == null) {
      return record.valueLength;
    }
    int start = text.size();
    Schema schema = schemas.of(value);
    text.add(schema, record.bytes, value.from, value.end, null);
    rewritten.arrays = text.doubtsAbout(schema).arrays();
    return text.size() - start;
  }
}
