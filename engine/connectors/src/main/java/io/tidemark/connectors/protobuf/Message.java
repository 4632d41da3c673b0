package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.registry.Framed;
import io.tidemark.connectors.registry.UnreadableRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Where a record's key or value has its message, and which type of its schema that has. */
public final class Message {
  final MessageType type;
  public final int from;
  final int end;

  private Message(MessageType type, int from, int end) {
    this.type = type;
    this.from = from;
    this.end = end;
  }

  /**
   * Reads the indexes that follow the schema's name. They lead to the type, level by level.
   *
   * @param expected the name that the type must have, in full or without its scope
   */
  public static Message of(ProtoSchema schema, byte[] bytes, Framed part, @Nullable String expected)
      throws UnreadableRecord {
    ByteBuffer header = part.restOfHeader;
    WireReader in =
        header == null
            ? new WireReader(bytes, part.from, part.end)
            : new WireReader(Utils.toArray(header), 0, header.remaining());
    MessageType type;
    try {
      long count = WireReader.signed(in.varint());
      WireReader.check(count >= 0, "their number is negative");
      type = pick(schema.outermost, count == 0 ? 0 : WireReader.signed(in.varint()));
      for (long level = 1; level < count; level++) {
        type = pick(type.nested, WireReader.signed(in.varint()));
      }
    } catch (IllegalArgumentException e) {
      throw new UnreadableRecord("its message indexes cannot be read: " + e.getMessage());
    }
    if (!type.isCalled(expected)) {
      throw new UnreadableRecord(
          "it is a message of the type %s, and the source reads %s".formatted(type.name, expected));
    }
    return new Message(type, header == null ? in.at : part.from, part.end);
  }

  private static MessageType pick(List<MessageType> types, long index) {
    WireReader.check(index >= 0 && index < types.size(), "the schema has no such message");
    return types.get((int) index);
  }

  public String typeName() {
    return type.name;
  }

  /** Returns whether its type has a field named as those are that Debezium adds to a row. */
  public boolean hasAddedFields() {
    return Arrays.stream(type.fields).anyMatch(field -> field.name().startsWith("__"));
  }

  /** Returns whether {@link MessageRows#addedAll} takes messages of its type. */
  public boolean suitsRuns() {
    return type.suitsRuns;
  }

  /** Returns another message of the same type. */
  public Message at(int otherFrom, int otherEnd) {
    return new Message(type, otherFrom, otherEnd);
  }
}
