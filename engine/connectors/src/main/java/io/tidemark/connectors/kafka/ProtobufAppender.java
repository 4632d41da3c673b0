package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.protobuf.Message;
import io.tidemark.connectors.protobuf.MessageRows;
import io.tidemark.connectors.protobuf.ProtoSchema;
import io.tidemark.connectors.registry.Framed;
import io.tidemark.connectors.registry.Schemas;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.types.Batch;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import static java.util.Objects.requireNonNull;
/** Makes a row of each record's Protobuf value, without rewriting it as JSON. */
final class ProtobufAppender implements RecordDecoder {
  private final Schemas<ProtoSchema> schemas;
  private final MessageRows rows;
  private final @Nullable String messageName;

  /** The last message that named its type before its bytes, and the bytes that did so. */
  private @Nullable Message last;

  private byte[] lastPrefix = {};

  ProtobufAppender(Schemas<ProtoSchema> schemas, MessageRows rows, @Nullable String messageName) {
    this.schemas = schemas;
    this.rows = rows;
    this.messageName = messageName;
  }

  @Override
  public boolean isReadyFor(RecordCursor record) {
    Framed value = isLikeLast(record) ? null : RewritingDecoder.valueOf(record);
    return value == null || schemas.isSettled(value);
  }

  @Override
  public Optional<String> obstacle() {
    return schemas.obstacle();
  }

  @Override
  public int spelledBytes(RecordCursor record) {
    try {
      return rows.weigh(messageOf(record), record.bytes);
    } catch (UnreadableRecord _) {
      return 0;
    }
  }

  @Override
  public void add(int partition, RecordCursor record, SourceReader.Sink sink) {
    try {
      rows.add(messageOf(record), record.bytes, record.wasCounted);
    } catch (UnreadableRecord e) {
      byte[] payload = record.valueLength < 0 ? new byte[0] : RewritingDecoder.payloadOf(record);
      sink.rejected(partition, record.offset, requireNonNull(e.getMessage()), payload);
    }
  }

  @Override
  public void flush(Consumer<Batch> receiver) {
    // Its schema may be forgotten too.
    last = null;
    schemas.forgetProblems();
    rows.flush(receiver);
  }

  private boolean isLikeLast(RecordCursor record) {
    int length = lastPrefix.length;
    return last != null && record.valueLength >= length && Arrays.equals(lastPrefix, 0, length, record.bytes, record.valueStart, record.valueStart + length) && !record.hasHeaders();
  }

  private Message messageOf(RecordCursor record) throws UnreadableRecord {
    if (isLikeLast(record)) {
      return requireNonNull(last).at(record.valueStart + lastPrefix.length, record.valueStart + record.valueLength);
    }
    Framed value = RewritingDecoder.valueOf(record);
    if (value == null) {
      throw new UnreadableRecord("the record has no value");
    }
    Message message = Message.of(schemas.of(value), record.bytes, value, messageName);
    if (!record.hasHeaders()) {
      last = message;
      lastPrefix = Arrays.copyOfRange(record.bytes, record.valueStart, message.from);
    }
    return message;
  }
}
