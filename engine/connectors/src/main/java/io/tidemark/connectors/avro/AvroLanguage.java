package io.tidemark.connectors.avro;

import io.tidemark.connectors.decoding.Contents;
import io.tidemark.connectors.registry.ColumnAliases;
import io.tidemark.connectors.registry.FieldHistory;
import io.tidemark.connectors.registry.LateRenames;
import io.tidemark.connectors.registry.SchemaLanguage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/**
 * Reads Avro's schemas, and gives their fields the names that they have in other versions.
 *
 * @param stopsAtChains false for a source from before {@code key_version = '5'}, which has listed
 *     only the former names that a schema gives itself
 */
public record AvroLanguage(
    ColumnAliases aliases, LateRenames renames, boolean debezium, boolean stopsAtChains)
    implements SchemaLanguage<AvroSchema> {
  @Override
  public String name() {
    return "Avro";
  }

  @Override
  public Map<String, List<FieldHistory>> rowsOf(AvroSchema schema, boolean withParts) {
    return schema.rows();
  }

  @Override
  public Contents contentsOf(AvroSchema schema, String row) {
    return new AvroContents(
        AliasChains.rowsOf(schema.root(), debezium).stream()
            .filter(record -> record.getFullName().equals(row))
            .toList());
  }

  @Override
  public Subject<AvroSchema> subject(Versions versions, boolean ofKey) {
    AliasChains chains = new AliasChains(versions, debezium && !ofKey);
    ColumnAliases declared = ofKey ? ColumnAliases.NONE : aliases;
    return new Subject<>() {
      @Override
      public AvroSchema parse(List<String> texts) {
        Schema schema = schemaOf(texts);
        List<FieldHistory> all = new ArrayList<>();
        Map<String, List<FieldHistory>> rows = new HashMap<>();
        for (Schema row : chains.rowsOf(schema)) {
          List<FieldHistory> fields = chains.fieldsOf(row, texts);
          rows.put(row.getFullName(), fields);
          for (FieldHistory field : fields) {
            all.add(stopsAtChains ? field : field.within(row.getField(field.name()).aliases()));
            Stream.concat(field.otherNames(), declared.columnsOf(field.name()))
                .forEach(row.getField(field.name())::addAlias);
          }
        }
        String doubt =
            rows.values().stream()
                .flatMap(fields -> renames.doubtAbout(fields).stream())
                .findFirst()
                .orElse(null);
        return new AvroSchema(
            schema, doubt == null ? renames.reasonToStop(all) : doubt, doubt != null, rows);
      }

      @Override
      public Stream<List<String>> namesBeside(AvroSchema schema) {
        return chains.namesBeside(schema.root());
      }

      @Override
      public Stream<FieldHistory> fields(boolean ofParts) {
        return chains.allFields();
      }
    };
  }

  static Schema schemaOf(List<String> texts) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    return texts.stream()
        .map(NamedTypes::withPlainReferences)
        .map(parser::parse)
        .toList()
        .getLast();
  }
}
