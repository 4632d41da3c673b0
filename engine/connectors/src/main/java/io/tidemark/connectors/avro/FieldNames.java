package io.tidemark.connectors.avro;

import java.util.stream.Stream;
import org.apache.avro.Schema;

/** Tells the names that a field had before its schema from those that it got afterwards. */
final class FieldNames {
  private static final String LATER = "tidemark.laterName.";

  private FieldNames() {}

  /** Returns the fields that may feed columns. */
  static Stream<Schema.Field> fieldsOfRow(Schema value, boolean debezium) {
    Stream<Schema.Field> fields =
        RecordFields.branchesOf(value).stream()
            .filter(branch -> branch.getType() == Schema.Type.RECORD)
            .flatMap(record -> record.getFields().stream());
    return debezium
        ? fields
            .filter(part -> part.name().equals("after"))
            .flatMap(after -> fieldsOfRow(after.schema(), false))
        : fields;
  }

  static void addLaterName(Schema.Field field, String name) {
    if (!field.aliases().contains(name)) {
      field.addAlias(name);
      field.addProp(LATER + name, "true");
    }
  }

  /** Its own name is among them once it has a later one. */
  static Stream<String> formerNames(Schema.Field field) {
    return field.aliases().stream()
        .map(alias -> field.getProp(LATER + alias) == null ? alias : field.name());
  }
}
