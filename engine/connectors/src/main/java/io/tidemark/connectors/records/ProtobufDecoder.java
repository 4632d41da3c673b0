package io.tidemark.connectors.records;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.protobuf.Message;
import io.tidemark.connectors.protobuf.MessageJudge;
import io.tidemark.connectors.protobuf.ProtoSchema;
import io.tidemark.connectors.protobuf.ProtobufToJson;
import io.tidemark.connectors.registry.Framed;
import io.tidemark.connectors.registry.Schemas;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.SqlType;
import org.jspecify.annotations.Nullable;

/** Rewrites Protobuf records as JSON. */
final class ProtobufDecoder extends RewritingDecoder<ProtoSchema> {
  /** A repeated field is never null. */
  private static final ArrayFields NO_ARRAYS = new ArrayFields();

  private final ProtobufToJson text;
  private final MessageJudge judge;
  private final @Nullable String messageName;
  private @Nullable String whyNoRow;

  ProtobufDecoder(
      Schemas<ProtoSchema> schemas,
      ProtobufToJson text,
      MessageJudge judge,
      @Nullable String messageName,
      boolean framedKeys,
      @Nullable SqlType keyType,
      RecordDecoder json) {
    super(schemas, text, framedKeys, keyType, json);
    this.text = text;
    rewritten.arrays = NO_ARRAYS;
    this.judge = judge;
    this.messageName = messageName;
  }

  @Override
  void writeKey(RawRecord record, Framed key) throws UnreadableRecord {
    text.addKey(Message.of(schemas.of(key), record.bytes, key, null), record.bytes);
  }

  /** Upserts are read again only for their keys. */
  @Override
  public @Nullable String reasonToStopReplay(RawRecord record) {
    return judge.isOfEvents() ? reasonToStop(record) : null;
  }

  @Override
  public @Nullable String reasonToStop(RawRecord record) {
    Message message = messageOf(record);
    String doubt = doubtAbout(record, message);
    return doubt != null || message == null
        ? doubt
        : schemas.lossesIn(requireNonNull(valueOf(record))).get(message.typeName());
  }

  private @Nullable String doubtAbout(RawRecord record, @Nullable Message message) {
    String reason = message == null ? null : judge.reasonToStop(message);
    if (message == null
        || reason != null
        || !json.mayStopAtChange(record, NO_ARRAYS, message.hasAddedFields())) {
      return reason;
    }
    try {
      rewritten.valueStart = text.size();
      rewritten.valueLength = rewriteValue(record);
      return json.reasonToStop(standIn(record));
    } catch (UnreadableRecord _) {
      return null;
    } finally {
      text.clear();
    }
  }

  @Override
  public boolean hasDoubtedStrings(RawRecord record) {
    Message message = messageOf(record);
    return message != null && judge.hasDoubtedStrings(message);
  }

  /** Returns null if the record has no value, or is rejected when it is added. */
  private @Nullable Message messageOf(RawRecord record) {
    Framed value = valueOf(record);
    try {
      return value == null ? null : Message.of(schemas.of(value), record.bytes, value, messageName);
    } catch (UnreadableRecord _) {
      return null;
    }
  }

  @Override
  void writeValue(RawRecord record, Framed value) throws UnreadableRecord {
    Message message = Message.of(schemas.of(value), record.bytes, value, messageName);
    int start = text.size();
    text.addValue(message, record.bytes, record.keyLength >= 0);
    schemas.noteRead(value, message.typeName());
    whyNoRow = judge.whyNoRow(message, record.bytes, text, start);
  }

  @Override
  @Nullable String ambiguity() {
    return whyNoRow;
  }

  @Override
  int weigh(RawRecord record, Framed part) throws UnreadableRecord {
    return text.weigh(Message.of(schemas.of(part), record.bytes, part, null), record.bytes);
  }
}
