package io.tidemark.expression.function;

import static io.tidemark.expression.function.JsonAccess.TEXTS;
import static io.tidemark.types.SqlType.BOOLEAN;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.JSONB;
import static io.tidemark.types.SqlType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.types.Json;
import io.tidemark.types.Json.Member;
import io.tidemark.types.JsonParser;
import io.tidemark.types.JsonWriter;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a jsonb with parts added, replaced or removed. */
final class JsonEdits {
  private JsonEdits() {}

  static void register(FunctionRegistry registry) {
    registry.add("||", List.of(JSONB, JSONB), JSONB, a -> joined(a.json(0), a.json(1)));
    registry.add("-", List.of(JSONB, TEXT), JSONB, a -> without(a.json(0), List.of(a.bytes(1))));
    registry.add(
        "-",
        List.of(JSONB, TEXTS),
        JSONB,
        a -> without(a.json(0), JsonAccess.presentTexts(a.array(1))));
    registry.add("-", List.of(JSONB, INTEGER), JSONB, JsonEdits::withoutElement);
    registry.add("#-", List.of(JSONB, TEXTS), JSONB, a -> setPath(a, null, false));
    registry.add(
        "jsonb_set", List.of(JSONB, TEXTS, JSONB), JSONB, a -> setPath(a, a.json(2), true));
    registry.add(
        "jsonb_set",
        List.of(JSONB, TEXTS, JSONB, BOOLEAN),
        JSONB,
        a -> setPath(a, a.json(2), a.integer(3) != 0));
    registry.add(
        FunctionRegistry.revision("#-", true),
        List.of(JSONB, TEXTS),
        JSONB,
        a -> editPath(a, null, false));
    registry.add(
        FunctionRegistry.revision("jsonb_set", true),
        List.of(JSONB, TEXTS, JSONB, BOOLEAN),
        JSONB,
        a -> editPath(a, a.json(2), a.integer(3) != 0));
    registry.add("jsonb_strip_nulls", List.of(JSONB), JSONB, a -> withoutNulls(a.json(0)));
  }

  private static Json joined(Json left, Json right) {
    return JsonParser.normalize(
        left.type() == Json.Type.OBJECT && right.type() == Json.Type.OBJECT
            ? JsonWriter.objectOf(
                Stream.concat(left.members().stream(), right.members().stream()).toList())
            : JsonWriter.arrayOf(Stream.concat(asElements(left), asElements(right)).toList()));
  }

  private static Stream<Json> asElements(Json json) {
    return json.type() == Json.Type.ARRAY ? json.elements().stream() : Stream.of(json);
  }

  private static Json without(Json json, List<byte[]> names) {
    Set<String> strings =
        names.stream()
            .map(name -> JsonWriter.stringOf(name).toString())
            .collect(Collectors.toSet());
    return switch (json.type()) {
      case OBJECT ->
          JsonWriter.objectOf(
              json.members().stream().filter(m -> !strings.contains(m.name().toString())).toList());
      case ARRAY ->
          JsonWriter.arrayOf(
              json.elements().stream().filter(e -> !strings.contains(e.toString())).toList());
      default -> throw JsonAccess.invalid("cannot delete from scalar");
    };
  }

  private static Json withoutElement(Arguments a) {
    if (a.json(0).type() != Json.Type.ARRAY) {
      throw JsonAccess.invalid("only an array has an element to delete by its index");
    }
    return set(a.json(0), List.of(Long.toString(a.integer(1)).getBytes(UTF_8)), null, false);
  }

  /** An empty document has nothing to replace or remove, whatever the path is. */
  private static Json editPath(Arguments a, @Nullable Json value, boolean creates) {
    Json json = a.json(0);
    return !creates && !json.isScalar() && json.elements().isEmpty() && json.members().isEmpty()
        ? json
        : setPath(a, value, creates);
  }

  private static Json setPath(Arguments a, @Nullable Json value, boolean creates) {
    List<byte[]> path = JsonAccess.steps(a.array(1));
    if (a.json(0).isScalar()) {
      throw JsonAccess.invalid("cannot set or delete a path in a scalar");
    } else if (path == null) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a path element is null");
    }
    return path.isEmpty() ? a.json(0) : JsonParser.normalize(set(a.json(0), path, value, creates));
  }

  /** Replaces the part at the end of a path, or removes it if the value is null. */
  private static Json set(Json json, List<byte[]> path, @Nullable Json value, boolean creates) {
    if (json.isScalar()) {
      return json;
    }
    List<byte[]> rest = path.subList(1, path.size());
    boolean isObject = json.type() == Json.Type.OBJECT;
    int index = isObject ? 0 : indexIn(path.getFirst());
    Json old = isObject ? json.field(path.getFirst()) : json.element(index);
    if (old == null && !(creates && rest.isEmpty())) {
      return json;
    }
    Json part = old == null || rest.isEmpty() ? value : set(old, rest, value, creates);
    if (isObject) {
      Json name = JsonWriter.stringOf(path.getFirst());
      List<Member> members = new ArrayList<>(json.members());
      members.removeIf(member -> member.name().hasSameText(name));
      if (part != null) {
        members.add(new Member(name, part));
      }
      return JsonWriter.objectOf(members);
    }
    List<Json> elements = new ArrayList<>(json.elements());
    int position = Math.clamp(index < 0 ? elements.size() + index : index, 0, elements.size());
    if (old != null) {
      elements.remove(position);
    }
    if (part != null) {
      elements.add(position, part);
    }
    return JsonWriter.arrayOf(elements);
  }

  private static int indexIn(byte[] step) {
    Integer index = JsonAccess.indexOf(step);
    if (index == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "path element is not an integer: \"%s\"".formatted(new String(step, UTF_8)));
    }
    return index;
  }

  private static Json withoutNulls(Json json) {
    List<Json> elements = json.elements();
    elements.replaceAll(JsonEdits::withoutNulls);
    List<Member> members = json.members();
    members.removeIf(member -> member.value().type() == Json.Type.NULL);
    members.replaceAll(member -> new Member(member.name(), withoutNulls(member.value())));
    return switch (json.type()) {
      case OBJECT -> JsonWriter.objectOf(members);
      case ARRAY -> JsonWriter.arrayOf(elements);
      default -> json;
    };
  }
}
