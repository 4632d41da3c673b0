package io.tidemark.connectors.avro;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FieldMatcher;
import io.tidemark.connectors.decoding.FloatText;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.registry.SchemaLookups;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.JsonProperties;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.SerializedString;

/** Works out, once for each record's schema, which column each of its fields feeds. */
final class RecordFields {
  /** What a record is to the source. */
  enum Role {
    /** A record's key, which feeds only the key's columns. */
    KEY,
    /** A row, or Debezium's envelope. */
    ROW,
    /** A "before" or "after" in a source of plain rows. Its values are spelled as a row's are. */
    LIKE_ROW,
    /** A part of some value. */
    NESTED
  }

  /**
   * A field as it is written in JSON.
   *
   * @param column the kind of column that it feeds, or {@code UNKNOWN}
   * @param inner the role of a record that it holds
   * @param repeats whether it is the field before once more, under another name
   * @param ambiguous how a value starts that may stand for a NULL, if any may
   * @param isWitness whether a null in it shows that the event's defaults are real
   */
  record Field(
      SerializedString name,
      Schema schema,
      Kind column,
      Role inner,
      boolean repeats,
      @Nullable ByteBuffer ambiguous,
      boolean isWitness) {}

  /** Takes no bytes, and is not null. */
  private static final Schema PRESENT =
      Schema.createRecord("Present", null, null, false, List.of());

  private final List<Column> columns;
  private final DecodingRules rules;
  private final FieldMatcher matcher;

  /** By identity, since schemas that differ only in their aliases are equal. */
  private final IdentityHashMap<Schema, Map<Role, List<Field>>> known = new IdentityHashMap<>();

  private final IdentityHashMap<Schema, SchemaDoubts> doubts = new IdentityHashMap<>();

  RecordFields(List<Column> columns, DecodingRules rules) {
    this.columns = columns;
    this.rules = rules;
    matcher = new FieldMatcher(columns, rules);
  }

  List<Field> of(Schema record, Role role) {
    if (known.size() > SchemaLookups.MAX_SCHEMAS) {
      known.clear();
    }
    return known
        .computeIfAbsent(record, _ -> new HashMap<>())
        .computeIfAbsent(role, _ -> bind(record, role));
  }

  private List<Field> bind(Schema record, Role role) {
    Map<Column, Schema.Field> byAlias = fieldsByAlias(record, role);
    List<Field> fields = new ArrayList<>();
    for (Schema.Field field : record.getFields()) {
      int first = fields.size();
      Column own = columnOf(field.name(), role);
      // Debezium's own fields, such as __deleted, keep their meaning whatever column they fill.
      if (own != null
          || !byAlias.containsValue(field)
          || (role == Role.ROW && field.name().startsWith("__"))) {
        fields.add(feeding(own, field.name(), field, role, false));
      }
      for (Column column : byAlias.isEmpty() ? List.<Column>of() : columns) {
        if (field.equals(byAlias.get(column))) {
          fields.add(feeding(column, column.name(), field, role, fields.size() > first));
        }
      }
    }
    if (role == Role.ROW && !rules.keyColumns().isEmpty()) {
      addUnusedNames(record, fields);
    }
    return fields;
  }

  /** An upsert notes its fields that have no column yet, and one may be added under any name. */
  private void addUnusedNames(Schema record, List<Field> fields) {
    Set<String> unused = new LinkedHashSet<>();
    for (Schema.Field field : record.getFields()) {
      unused.add(field.name());
      unused.addAll(field.aliases());
    }
    fields.forEach(field -> unused.remove(field.name().getValue()));
    for (String name : unused) {
      if (matcher.find(name) == null) {
        fields.add(
            new Field(
                new SerializedString(name),
                PRESENT,
                Kind.UNKNOWN,
                Role.NESTED,
                false,
                null,
                false));
      }
    }
  }

  private boolean feeds(Role role, Column column) {
    return role == Role.ROW || (role == Role.KEY && rules.keyColumns().contains(column.name()));
  }

  /** Returns the field of each column that only an alias names. */
  private Map<Column, Schema.Field> fieldsByAlias(Schema record, Role role) {
    List<Column> unnamed = new ArrayList<>(columns);
    record.getFields().forEach(field -> unnamed.remove(columnOf(field.name(), role)));
    Map<Column, Schema.Field> fields = new HashMap<>();
    for (Schema.Field field : record.getFields()) {
      for (String alias : field.aliases()) {
        Column column = columnOf(alias, role);
        if (column != null
            && unnamed.contains(column)
            && !rules.isOldKey(column.name())
            && feeds(role, column)) {
          Schema.Field other = fields.put(column, field);
          if (other != null && !other.equals(field)) {
            throw new IllegalArgumentException(
                "two fields have an alias for column \"" + column.name() + "\"");
          }
        }
      }
    }
    return fields;
  }

  private @Nullable Column columnOf(String name, Role role) {
    FieldMatcher.Found found = role == Role.NESTED ? null : matcher.find(name);
    Column column = found == null ? null : columns.get(found.column());
    return column == null || (role == Role.KEY && !rules.spellsKeys(column)) ? null : column;
  }

  private Field feeding(
      @Nullable Column column, String name, Schema.Field field, Role role, boolean repeats) {
    List<Schema> branches = branchesOf(field.schema());
    Kind kind = Kind.UNKNOWN;
    ByteBuffer ambiguous = null;
    if (column != null) {
      boolean isArray = branches.stream().anyMatch(each -> each.getType() == Schema.Type.ARRAY);
      kind = DecodingRules.kindOf(rules.spellingFor(column, feeds(role, column), isArray));
      if (role == Role.KEY || rules.keyColumns().contains(column.name())) {
        kind =
            branches.stream().anyMatch(each -> each.getType() == Schema.Type.FLOAT)
                ? FloatText.kindInKey(kind)
                : kind;
      }
      if (role == Role.ROW && field.schema().isNullable() && rules.distrustsDefaultOf(column)) {
        ambiguous = connectsDefault(field, branches);
      }
    }
    boolean holdsRow = role != Role.NESTED && (name.equals("before") || name.equals("after"));
    return new Field(
        new SerializedString(name),
        field.schema(),
        kind,
        !holdsRow ? Role.NESTED : rules.debezium() ? Role.ROW : Role.LIKE_ROW,
        repeats,
        ambiguous,
        rules.onDefault() != OnDoubt.ACCEPT
            && rules.provesNullsAreKept(name, role == Role.ROW)
            && field.schema().isUnion()
            && connectsDefault(field, branches) != null);
  }

  static List<Schema> branchesOf(Schema schema) {
    return schema.isUnion() ? schema.getTypes() : List.of(schema);
  }

  SchemaDoubts doubtsAbout(Schema value) {
    if (doubts.size() > SchemaLookups.MAX_SCHEMAS) {
      doubts.clear();
    }
    return doubts.computeIfAbsent(value, this::findDoubts);
  }

  private void noteArray(String field, Schema array, ArrayFields arrays) {
    String origin =
        array.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters
                && parameters.get(ArrayFields.ORIGIN_TYPE) instanceof String type
            ? type
            : "";
    for (Schema element : branchesOf(array.getElementType())) {
      if (element.getType() != Schema.Type.NULL) {
        String name = requireNonNullElse(element.getProp("connect.name"), "");
        arrays.add(field, connectsType(element), name, origin);
      }
    }
  }

  private SchemaDoubts findDoubts(Schema value) {
    List<Field> row = fieldsOfRow(value);
    if (rules.debezium()) {
      row =
          row.stream()
              .filter(part -> part.name().getValue().equals("after"))
              .flatMap(after -> fieldsOfRow(after.schema()).stream())
              .toList();
    }
    ArrayFields arrays = new ArrayFields();
    for (Field field : row) {
      branchesOf(field.schema()).stream()
          .filter(branch -> branch.getType() == Schema.Type.ARRAY)
          .forEach(array -> noteArray(field.name().getValue(), array, arrays));
    }
    return new SchemaDoubts(
        row.stream().anyMatch(field -> field.ambiguous() != null),
        row.stream().anyMatch(this::hasDoubtedStrings),
        row.stream().anyMatch(field -> field.name().getValue().startsWith("__")),
        arrays);
  }

  private boolean hasDoubtedStrings(Field field) {
    Column column = columnOf(field.name().getValue(), Role.ROW);
    return column != null
        && rules.doubtsStringsFor(column)
        && hasPlainStrings(field.schema(), column.type());
  }

  private static boolean hasPlainStrings(Schema schema, SqlType column) {
    SqlType element = column.element();
    return switch (schema.getType()) {
      case STRING, ENUM -> !(LogicalType.of(schema) instanceof LogicalType.JsonText);
      case UNION -> schema.getTypes().stream().anyMatch(each -> hasPlainStrings(each, column));
      case ARRAY -> element != null && hasPlainStrings(schema.getElementType(), element);
      default -> false;
    };
  }

  private List<Field> fieldsOfRow(Schema schema) {
    return branchesOf(schema).stream()
        .filter(branch -> branch.getType() == Schema.Type.RECORD)
        .flatMap(record -> of(record, Role.ROW).stream())
        .toList();
  }

  private static String connectsType(Schema schema) {
    return switch (schema.getType()) {
      case INT -> requireNonNullElse(schema.getProp("connect.type"), "int32");
      case LONG -> "int64";
      default -> schema.getType().getName();
    };
  }

  /** Returns the bytes of an optional field's default, if it has one from Kafka Connect. */
  private @Nullable ByteBuffer connectsDefault(Schema.Field field, List<Schema> branches) {
    for (Schema branch : branches) {
      Object marked = branch.getObjectProp("connect.default");
      if (branch.getType() == Schema.Type.NULL || (marked == null && !rules.debezium())) {
        continue;
      }
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try {
        var encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
        encoder.writeIndex(branches.indexOf(branch));
        Object own = field.defaultVal();
        Object value = own == null || own.equals(JsonProperties.NULL_VALUE) ? marked : own;
        if (value == null) {
          return null;
        }
        Schema.Field alone = new Schema.Field("default", branch, null, value);
        new GenericDatumWriter<>(branch).write(new GenericData().getDefaultValue(alone), encoder);
      } catch (IOException | AvroRuntimeException _) {
        // A default that does not fit its type may be any value, so the branch's index is enough.
      }
      return ByteBuffer.wrap(bytes.toByteArray());
    }
    return null;
  }
}
