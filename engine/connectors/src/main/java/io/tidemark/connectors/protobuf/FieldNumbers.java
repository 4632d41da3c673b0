package io.tidemark.connectors.protobuf;

import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The names that one version of a schema gives to the numbers of each message's fields. */
final class FieldNumbers {
  private final Map<String, Map<Integer, String>> byMessage = new HashMap<>();

  FieldNumbers(String text) {
    try {
      ProtoFileElement file = ProtoSchema.parse(text);
      collect(ProtoSchema.scopeOf(file), file.getTypes());
    } catch (RuntimeException | StackOverflowError _) {
      // The records of such a version are rejected, and those of the others go on.
      byMessage.clear();
    }
  }

  private void collect(String scope, List<TypeElement> types) {
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        Map<Integer, String> names = new HashMap<>();
        Stream.concat(
                message.getFields().stream(),
                message.getOneOfs().stream().flatMap(oneOf -> oneOf.getFields().stream()))
            .forEach(field -> names.put(field.getTag(), field.getName()));
        byMessage.put(scope + type.getName(), names);
        collect(scope + type.getName() + ".", type.getNestedTypes());
      }
    }
  }

  /** Returns the name that a field of another version has here, if it was renamed. */
  Optional<String> otherName(String message, int number, String name) {
    Map<Integer, String> names = byMessage.getOrDefault(message, Map.of());
    return Optional.ofNullable(names.get(number))
        .filter(other -> !other.equals(name) && !names.containsValue(name));
  }
}
