package io.tidemark.connectors.kafka;

import io.tidemark.connectors.protobuf.Message;
import io.tidemark.connectors.protobuf.ProtoSchema;
import io.tidemark.connectors.protobuf.ProtobufToJson;
import io.tidemark.connectors.registry.Framed;
import io.tidemark.connectors.registry.Schemas;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.SqlType;
import org.jspecify.annotations.Nullable;

/** Rewrites Protobuf records as JSON. */
final class ProtobufDecoder extends RewritingDecoder<ProtoSchema> {
  private final ProtobufToJson text;
  private final @Nullable String messageName;

  ProtobufDecoder(
      Schemas<ProtoSchema> schemas,
      ProtobufToJson text,
      @Nullable String messageName,
      boolean framedKeys,
      @Nullable SqlType keyType,
      RecordDecoder json) {
    super(schemas, text, framedKeys, keyType, json);
    this.text = text;
    this.messageName = messageName;
  }

  @Override
  void writeKey(RecordCursor record, Framed key) throws UnreadableRecord {
    text.add(Message.of(schemas.of(key), record.bytes, key, null), record.bytes, false);
  }

  @Override
  void writeValue(RecordCursor record, Framed value) throws UnreadableRecord {
    text.add(
        Message.of(schemas.of(value), record.bytes, value, messageName),
        record.bytes,
        record.keyLength >= 0);
  }

  @Override
  int weigh(RecordCursor record, Framed part) throws UnreadableRecord {
    return text.weigh(Message.of(schemas.of(part), record.bytes, part, null), record.bytes);
  }
}
