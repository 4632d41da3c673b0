package io.tidemark.connectors.avro;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.Schema;

/**
 * The schemas that one decoder has met. A record names its own in a header: a zero, and an id of
 * four bytes. What was settled for a record holds until that record has been decoded.
 */
public final class Schemas {
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final SchemaLookups lookups;
  private final Map<Integer, Schema> schemas = new HashMap<>();
  private final Map<Integer, String> problems = new HashMap<>();

  public Schemas(SchemaLookups lookups) {
    this.lookups = lookups;
  }

  /** Returns whether {@link #of} has an answer for these bytes, and otherwise sees to one. */
  public boolean isSettled(byte[] bytes, int start, int length) {
    if (!hasHeader(bytes, start, length)) {
      return true;
    }
    int id = idAt(bytes, start);
    return schemas.containsKey(id)
        || problems.containsKey(id)
        || lookups.settle(
            id, schema -> schemas.put(id, schema), problem -> problems.put(id, problem));
  }

  /** Returns why some record waits, if the registry has failed to give its schema. */
  public Optional<String> obstacle() {
    return lookups.obstacle();
  }

  /** Says that all settled records have been decoded, so that the registry may be asked again. */
  public void forgetProblems() {
    problems.clear();
    if (schemas.size() > SchemaLookups.MAX_SCHEMAS) {
      schemas.clear();
    }
  }

  /** Returns the schema of bytes that are settled. */
  public Schema of(byte[] bytes, int start, int length) throws UnreadableAvro {
    if (!hasHeader(bytes, start, length)) {
      throw new UnreadableAvro(
          "it does not start with a zero and a schema's id, as Avro from a registry does");
    }
    int id = idAt(bytes, start);
    Schema schema = schemas.get(id);
    if (schema == null) {
      throw new UnreadableAvro("schema %d %s".formatted(id, problems.get(id)));
    }
    return schema;
  }

  private static boolean hasHeader(byte[] bytes, int start, int length) {
    return length >= HEADER_BYTES && bytes[start] == 0;
  }

  private static int idAt(byte[] bytes, int start) {
    return ByteBuffer.wrap(bytes).getInt(start + 1);
  }
}
