package io.tidemark.connectors.records;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.registry.Framed;
import io.tidemark.connectors.registry.JsonTexts;
import io.tidemark.connectors.registry.Schemas;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites records that name their schemas as JSON for another decoder, so that all formats follow
 * one set of rules.
 */
public abstract class RewritingDecoder<S> implements RecordDecoder {
  private static final int SETTLE_AT_BYTES = 256 << 10;
  public static final ByteBuffer KEY_HEADER = US_ASCII.encode("__key_schema_id");
  static final ByteBuffer VALUE_HEADER = US_ASCII.encode("__value_schema_id");

  final Schemas<S> schemas;
  final RecordDecoder json;
  final RawRecord rewritten = new RawRecord();

  /** The type of the column that a key of one value feeds. */
  final @Nullable SqlType keyType;

  private final JsonTexts text;
  private final boolean framedKeys;

  RewritingDecoder(
      Schemas<S> schemas,
      JsonTexts text,
      boolean framedKeys,
      @Nullable SqlType keyType,
      RecordDecoder json) {
    this.schemas = schemas;
    this.text = text;
    this.framedKeys = framedKeys;
    this.keyType = keyType;
    this.json = json;
  }

  abstract void writeKey(RawRecord record, Framed key) throws UnreadableRecord;

  abstract void writeValue(RawRecord record, Framed value) throws UnreadableRecord;

  /** Returns about how many bytes a key or a value has as JSON. */
  abstract int weigh(RawRecord record, Framed part) throws UnreadableRecord;

  /** Returns why the value that was written last is rejected although it can be read, or null. */
  @Nullable String ambiguity() {
    return null;
  }

  /** Returns a binary value as the list of rejected events shows it. */
  static byte[] payloadOf(byte[] value) {
    return ("\\x" + HexFormat.of().formatHex(value)).getBytes(US_ASCII);
  }

  @Override
  public boolean isReadyFor(RawRecord record) {
    Framed value = valueOf(record);
    Framed key = keyOf(record);
    return (value == null || schemas.isSettled(value)) && (key == null || schemas.isSettled(key));
  }

  @Override
  public Optional<String> obstacle() {
    return schemas.obstacle();
  }

  @Override
  public int spelledBytes(RawRecord record) {
    return measure(record, valueOf(record)) + measure(record, keyOf(record));
  }

  private int measure(RawRecord record, @Nullable Framed part) {
    try {
      return part == null ? 0 : weigh(record, part);
    } catch (UnreadableRecord e) {
      return 0;
    }
  }

  @Override
  public void addUnread(int partition, RawRecord record) {
    rewritten.keyLength = -1;
    rewritten.valueLength = -1;
    try {
      rewritten.keyStart = text.size();
      rewritten.keyLength = rewriteKey(record);
    } catch (UnreadableRecord badKey) {
      // The value may name the key too.
    }
    try {
      rewritten.valueStart = text.size();
      rewritten.valueLength = isReadyFor(record) ? rewriteValue(record) : -1;
    } catch (UnreadableRecord badValue) {
      // The change then has no position.
    }
    json.addUnread(partition, standIn(record));
  }

  final RawRecord standIn(RawRecord record) {
    rewritten.bytes = text.bytes();
    rewritten.original = record;
    rewritten.offset = record.offset;
    rewritten.timeMillis = record.timeMillis;
    rewritten.wasCounted = record.wasCounted;
    rewritten.wholeSinceMillis = record.wholeSinceMillis;
    return rewritten;
  }

  @Override
  public void add(int partition, RawRecord record, SourceReader.Sink sink) {
    boolean isInKey = true;
    try {
      rewritten.keyStart = text.size();
      rewritten.keyLength = rewriteKey(record);
      isInKey = false;
      rewritten.valueStart = text.size();
      rewritten.valueLength = rewriteValue(record);
    } catch (UnreadableRecord e) {
      String part =
          isInKey
              ? "the record's key, which is %s unless key_format = 'text': "
                  .formatted(schemas.format())
              : "";
      reject(partition, record, part + e.getMessage(), payloadOf(record.copyOfValue()), sink);
      return;
    }
    String ambiguity = rewritten.valueLength < 0 || record.wasCounted ? null : ambiguity();
    if (ambiguity == null) {
      json.add(partition, standIn(record), sink);
    } else {
      reject(partition, record, ambiguity, standIn(record).copyOfValue(), sink);
    }
    if (text.size() > SETTLE_AT_BYTES) {
      settle(partition, record, sink);
    }
  }

  private void reject(
      int partition, RawRecord record, String reason, byte[] payload, SourceReader.Sink sink) {
    settle(partition, record, sink);
    sink.rejected(partition, record.offset, reason, payload);
    addUnread(partition, record);
  }

  @Override
  public void settle(int partition, RawRecord record, SourceReader.Sink sink) {
    json.settle(partition, rewritten, sink);
    text.clear();
  }

  @Override
  public int size() {
    return json.size();
  }

  @Override
  public void flush(Consumer<Batch> receiver) {
    var _ = schemas.forgetProblems();
    json.flush(receiver);
  }

  static @Nullable Framed valueOf(RawRecord record) {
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
   * Returns the key if it has the source's format. One that names no schema is text, unless it may
   * be any bytes.
   */
  private @Nullable Framed keyOf(RawRecord record) {
    if (!framedKeys || record.keyLength < 0) {
      return null;
    }
    ByteBuffer header = record.header(KEY_HEADER);
    Framed key = Framed.of(record.bytes, record.keyStart, record.keyLength, header, true);
    boolean isFramed =
        header != null
            || key.namesSchema()
            || SqlType.BYTEA.equals(keyType)
            || (record.keyLength > 0 && record.bytes[record.keyStart] == 0);
    return isFramed ? key : null;
  }

  /** Returns the new length, which is negative if the record has no key, or a null. */
  private int rewriteKey(RawRecord record) throws UnreadableRecord {
    Framed key = keyOf(record);
    if (key == null) {
      text.addAsItIs(record.bytes, record.keyStart, Math.max(0, record.keyLength));
      return record.keyLength;
    }
    int start = text.size();
    writeKey(record, key);
    return text.bytes()[start] == 'n' ? -1 : text.size() - start;
  }

  /** Returns the new length, which stays negative if the record has no value. */
  final int rewriteValue(RawRecord record) throws UnreadableRecord {
    Framed value = valueOf(record);
    if (value == null) {
      return record.valueLength;
    }
    int start = text.size();
    writeValue(record, value);
    return text.size() - start;
  }
}
