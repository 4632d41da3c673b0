package io.tidemark.connectors.avro;

import io.tidemark.connectors.registry.SchemaLanguage;
import io.tidemark.connectors.registry.SchemaRegistry;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** Reads Avro's schemas, and gives their fields the names that they were given later. */
public record AvroLanguage(SchemaRegistry registry, ColumnAliases aliases, boolean debezium)
    implements SchemaLanguage<Schema> {
  @Override
  public String name() {
    return "Avro";
  }

  @Override
  public Supplier<Schema> parserOf(List<String> texts, String subject, boolean ofKey) {
    Map<String, String> newNames = RenamedFields.newNames(registry, subject);
    return () -> {
      Schema.Parser parser =
          new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
      Schema schema =
          texts.stream().map(NamedTypes::withPlainReferences).map(parser::parse).toList().getLast();
      addAliases(schema, newNames);
      if (!ofKey) {
        addColumnNames(schema);
      }
      return schema;
    };
  }

  /** Gives each field that a later schema has renamed its new name as an alias. */
  private static void addAliases(Schema schema, Map<String, String> newNames) {
    if (schema.getType() == Schema.Type.RECORD) {
      for (Schema.Field field : schema.getFields()) {
        String newName = newNames.get(field.name());
        if (newName != null) {
          FieldNames.addLaterName(field, newName);
        }
      }
    }
  }

  private void addColumnNames(Schema value) {
    for (ColumnAliases.Alias alias : aliases.declared()) {
      FieldNames.fieldsOfRow(value, debezium)
          .filter(field -> field.name().equals(alias.field()))
          .forEach(field -> FieldNames.addLaterName(field, alias.column()));
    }
  }
}
