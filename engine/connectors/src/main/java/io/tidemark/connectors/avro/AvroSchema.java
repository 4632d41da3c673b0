package io.tidemark.connectors.avro;

import io.tidemark.connectors.registry.FieldHistory;
import io.tidemark.connectors.registry.Framed;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A schema in which each field of the row has all its other names as aliases.
 *
 * @param reasonToStop why the source must stop before a value of it, or null
 * @param isInDoubt whether that is for a field which may have been renamed
 * @param rows the fields of each record that may be a row, by its full name
 */
public record AvroSchema(
    Schema root,
    @Nullable String reasonToStop,
    boolean isInDoubt,
    Map<String, List<FieldHistory>> rows) {
  /** Returns the full name of the type of a value's row, which may lie in Debezium's envelope. */
  public String typeOf(byte[] bytes, Framed value) {
    if (rows.size() == 1) {
      return rows.keySet().iterator().next();
    }
    return root.isUnion()
        ? AvroBytes.pick(
                root.getTypes(), ByteBuffer.wrap(bytes, value.from, value.end - value.from))
            .getFullName()
        : root.getFullName();
  }
}
