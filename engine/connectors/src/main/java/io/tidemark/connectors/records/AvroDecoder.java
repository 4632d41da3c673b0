package io.tidemark.connectors.records;

import io.tidemark.connectors.avro.AvroSchema;
import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.avro.SchemaDoubts;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.registry.Framed;
import io.tidemark.connectors.registry.Schemas;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.SqlType;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Rewrites Avro records as JSON. */
final class AvroDecoder extends RewritingDecoder<AvroSchema> {
  private final boolean isOfEvents;
  private final boolean keysHaveLengths;
  private final boolean stopsAtTruncate;
  private final OnDoubt onDefault;
  private final AvroToJson text;

  AvroDecoder(
      Schemas<AvroSchema> schemas,
      AvroToJson text,
      boolean isOfEvents,
      boolean avroKeys,
      boolean keysHaveLengths,
      boolean stopsAtTruncate,
      OnDoubt onDefault,
      @Nullable SqlType keyType,
      RecordDecoder json) {
    super(schemas, text, avroKeys, keyType, json);
    this.text = text;
    this.isOfEvents = isOfEvents;
    this.keysHaveLengths = keysHaveLengths;
    this.stopsAtTruncate = stopsAtTruncate;
    this.onDefault = onDefault;
  }

  @Override
  int weigh(RawRecord record, Framed part) throws UnreadableRecord {
    return text.weigh(schemas.of(part).root(), record.bytes, part.from, part.end);
  }

  @Override
  public @Nullable String reasonToStop(RawRecord record) {
    Framed value = valueOf(record);
    if (value == null) {
      return null;
    }
    try {
      AvroSchema schema = schemas.of(value);
      SchemaDoubts doubts = text.doubtsAbout(schema.root());
      if (schema.reasonToStop() != null) {
        return schema.reasonToStop();
      }
      String loss = lossIn(record, value);
      if (loss != null) {
        return loss;
      }
      // Avro writes a truncate's operation as its doubled length and a letter.
      boolean mayStop =
          (onDefault == OnDoubt.STOP && doubts.hasDefaults())
              || json.mayStopAtChange(record, doubts.arrays(), doubts.hasAddedFields())
              || (stopsAtTruncate && record.valueHas(2, 't'));
      return mayStop ? readReasonToStop(record) : null;
    } catch (UnreadableRecord | IllegalArgumentException _) {
      // It is rejected when it is added, as is one whose schema has clashing aliases.
      return null;
    }
  }

  private @Nullable String lossIn(RawRecord record, Framed value) throws UnreadableRecord {
    Map<String, String> losses = schemas.lossesIn(value);
    return losses.isEmpty() ? null : losses.get(schemas.of(value).typeOf(record.bytes, value));
  }

  /** Upserts are read again only for their keys. */
  @Override
  public @Nullable String reasonToStopReplay(RawRecord record) {
    Framed value = isOfEvents ? valueOf(record) : null;
    if (value == null) {
      return null;
    }
    try {
      AvroSchema schema = schemas.of(value);
      return schema.isInDoubt() ? schema.reasonToStop() : lossIn(record, value);
    } catch (UnreadableRecord | IllegalArgumentException _) {
      return null;
    }
  }

  @Override
  public boolean hasDoubtedStrings(RawRecord record) {
    Framed value = valueOf(record);
    try {
      return value != null && text.doubtsAbout(schemas.of(value).root()).hasDoubtedStrings();
    } catch (UnreadableRecord | IllegalArgumentException _) {
      return false;
    }
  }

  private @Nullable String readReasonToStop(RawRecord record) throws UnreadableRecord {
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
  @Nullable String ambiguity() {
    String ambiguity =
        text.ambiguity() == null && onDefault == OnDoubt.REJECT
            ? text.doubtedDefault()
            : text.ambiguity();
    return ambiguity == null || isMarkedAsDelete() ? null : ambiguity;
  }

  private boolean isMarkedAsDelete() {
    return JsonDecoder.isMarkedAsDelete(text.bytes(), rewritten.valueStart, text.size());
  }

  @Override
  void writeKey(RawRecord record, Framed key) throws UnreadableRecord {
    Schema schema = schemas.of(key).root();
    if (schema.getType() == Schema.Type.BYTES
        && !(keysHaveLengths && AvroToJson.startsWithLength(record.bytes, key.from, key.end))) {
      text.addBareBytes(schema, record.bytes, key.from, key.end, keyType);
    } else {
      text.addKey(schema, record.bytes, key.from, key.end, keyType);
    }
    String ambiguity = text.ambiguity();
    if (ambiguity != null) {
      throw new UnreadableRecord(ambiguity);
    }
  }

  @Override
  void writeValue(RawRecord record, Framed value) throws UnreadableRecord {
    Schema schema = schemas.of(value).root();
    text.add(schema, record.bytes, value.from, value.end, null);
    schemas.noteRead(value, schemas.of(value).typeOf(record.bytes, value));
    rewritten.arrays = text.doubtsAbout(schema).arrays();
  }
}
