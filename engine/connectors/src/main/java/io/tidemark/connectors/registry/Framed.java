package io.tidemark.connectors.registry;

import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The bytes of a record's key or value, and the schema that the record names for them. */
public final class Framed {
  /** The size of the usual name of a schema: a zero, and an id of four bytes. */
  public static final int ID_PREFIX_BYTES = 1 + Integer.BYTES;

  /** The size of the other: a one, and a GUID. */
  private static final int GUID_PREFIX_BYTES = 1 + 2 * Long.BYTES;

  /**
   * A schema's name in a registry. A number is only unique within one of the registry's contexts,
   * and the subjects of keys and values may lie in different ones.
   */
  record SchemaId(int number, @Nullable UUID guid, boolean ofKey) {
    /** Reads the text of a value's id. */
    static SchemaId parse(String text) {
      return text.lastIndexOf('-') > 0
          ? new SchemaId(0, UUID.fromString(text), false)
          : new SchemaId(Integer.parseInt(text), null, false);
    }

    String toName() {
      return (ofKey ? "key-" : "value-") + this;
    }

    @Override
    public String toString() {
      return guid == null ? Integer.toString(number) : guid.toString();
    }
  }

  /** Null if the record names no schema where it should. */
  final @Nullable SchemaId id;

  public final int from;
  public final int end;

  /** What follows the schema's name in its header, if that is where the record has it. */
  public final @Nullable ByteBuffer restOfHeader;

  private Framed(@Nullable SchemaId id, int from, int end, @Nullable ByteBuffer restOfHeader) {
    this.restOfHeader = restOfHeader;
    this.id = id;
    this.from = from;
    this.end = end;
  }

  /**
   * Reads the schema's name from a Kafka header, if the record has one for this part, and otherwise
   * from the part's start. Confluent's consumers do the same.
   */
  public static Framed of(
      byte[] bytes, int start, int length, @Nullable ByteBuffer header, boolean isKey) {
    ByteBuffer in = header != null ? header : ByteBuffer.wrap(bytes, start, length);
    int size = in.remaining();
    int form = size == 0 ? -1 : in.get();
    SchemaId id = null;
    if (form == 0 && size >= ID_PREFIX_BYTES) {
      id = new SchemaId(in.getInt(), null, isKey);
    } else if (form == 1 && size >= GUID_PREFIX_BYTES) {
      id = new SchemaId(0, new UUID(in.getLong(), in.getLong()), isKey);
    }
    return new Framed(id, header != null ? start : in.position(), start + length, header);
  }

  public boolean namesSchema() {
    return id != null;
  }
}
