package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.decoding.Contents;
import io.tidemark.connectors.registry.FieldHistory;
import io.tidemark.connectors.registry.SchemaLanguage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads Protobuf's schemas, along with the other versions of their subjects, which tell of renames.
 */
public final class ProtobufLanguage implements SchemaLanguage<ProtoSchema> {
  @Override
  public String name() {
    return "Protobuf";
  }

  @Override
  public Map<String, List<FieldHistory>> rowsOf(ProtoSchema schema, boolean withParts) {
    Map<String, List<FieldHistory>> rows = new HashMap<>();
    schema.messages.forEach((name, type) ->
        rows.put(name, Stream.of(type.fields).map(MessageType.Field::history).toList()));
    if (!withParts) {
      rows.keySet()
          .retainAll(likelyRows(schema, new MessageVersions(List.of(schema.text))).toList());
    }
    return rows;
  }

  @Override
  public Contents contentsOf(ProtoSchema schema, String row) {
    return new ProtoContents(schema.messages.get(row), Map.of(), null);
  }

  /** Messages that refer to each other are all parts. */
  private static Stream<String> likelyRows(ProtoSchema schema, MessageVersions own) {
    return own.outermost().findAny().isPresent()
        ? own.outermost()
        : schema.outermost.stream().map(type -> type.name);
  }

  @Override
  public Subject<ProtoSchema> subject(Versions versions, boolean ofKey) {
    MessageVersions messages =
        new MessageVersions(versions.texts().stream().map(List::getLast).toList(), ofKey);
    return new Subject<>() {
      @Override
      public ProtoSchema parse(List<String> texts) {
        return new ProtoSchema(texts, messages);
      }

      @Override
      public Stream<List<String>> namesBeside(ProtoSchema schema) {
        MessageVersions own = new MessageVersions(List.of(schema.text));
        return likelyRows(schema, own)
            .map(row -> Stream.concat(own.namesIn(row), messages.namesIn(row)).distinct().toList());
      }

      @Override
      public Stream<FieldHistory> fields(boolean ofParts) {
        return messages.allFields(ofParts);
      }
    };
  }
}
