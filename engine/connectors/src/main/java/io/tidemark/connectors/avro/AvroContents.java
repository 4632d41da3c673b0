package io.tidemark.connectors.avro;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.decoding.Contents;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The names in a value that has any of some types, none of which is a union. */
record AvroContents(List<Schema> branches) implements Contents {
  private static AvroContents of(List<Schema> types) {
    return new AvroContents(
        types.stream().flatMap(type -> RecordFields.branchesOf(type).stream()).distinct().toList());
  }

  private Stream<Schema> ofType(Schema.Type type) {
    return branches.stream().filter(branch -> branch.getType() == type);
  }

  @Override
  public Map<String, Contents> fields() {
    Map<String, List<Schema>> types = new LinkedHashMap<>();
    ofType(Schema.Type.RECORD)
        .flatMap(record -> record.getFields().stream())
        .forEach(field ->
            types.computeIfAbsent(field.name(), _ -> new ArrayList<>()).add(field.schema()));
    Map<String, Contents> fields = new LinkedHashMap<>();
    types.forEach((name, each) -> fields.put(name, of(each)));
    return fields;
  }

  @Override
  public Map<Integer, String> symbols() {
    Map<Integer, String> symbols = new TreeMap<>();
    ofType(Schema.Type.ENUM)
        .flatMap(type -> type.getEnumSymbols().stream())
        .forEach(symbol -> symbols.put(symbols.size(), symbol));
    return symbols;
  }

  @Override
  public @Nullable Contents element() {
    List<Schema> types =
        Stream.concat(
                ofType(Schema.Type.ARRAY).map(Schema::getElementType),
                ofType(Schema.Type.MAP).map(Schema::getValueType))
            .toList();
    return types.isEmpty() ? null : of(types);
  }

  /** Branches go by their names. Those that only one version has may be each other's renames. */
  @Override
  public List<Pair> branchesBeside(Contents other) {
    Map<String, List<Schema>> own = byName();
    Map<String, List<Schema>> others = ((AvroContents) other).byName();
    if (own.size() <= 1 && others.size() <= 1) {
      return List.of();
    }
    List<Pair> pairs = new ArrayList<>();
    for (String name : List.copyOf(own.keySet())) {
      List<Schema> then = others.remove(name);
      if (then != null) {
        pairs.add(new Pair(of(requireNonNull(own.remove(name))), of(then)));
      }
    }
    List<Schema> removed = others.values().stream().flatMap(List::stream).toList();
    List<Schema> added = own.values().stream().flatMap(List::stream).toList();
    if (!pairs.isEmpty() && !removed.isEmpty() && !added.isEmpty()) {
      pairs.add(new Pair(of(added), of(removed)));
    }
    return pairs;
  }

  private Map<String, List<Schema>> byName() {
    return branches.stream()
        .filter(branch -> branch.getType() != Schema.Type.NULL)
        .collect(Collectors.groupingBy(Schema::getFullName, TreeMap::new, Collectors.toList()));
  }
}
