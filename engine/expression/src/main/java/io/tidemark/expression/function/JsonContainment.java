package io.tidemark.expression.function;

import static io.tidemark.expression.function.JsonAccess.TEXTS;
import static io.tidemark.types.SqlType.BOOLEAN;
import static io.tidemark.types.SqlType.JSONB;
import static io.tidemark.types.SqlType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.types.Json;
import io.tidemark.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tests whether a jsonb contains another, or has some names. */
final class JsonContainment {
  /** How many more bytes the test may look at. Arrays of objects can need all their pairs. */
  private long steps;

  private JsonContainment(long steps) {
    this.steps = steps;
  }

  static void register(FunctionRegistry registry) {
    List<SqlType> pair = List.of(JSONB, JSONB);
    registry.add("@>", pair, BOOLEAN, a -> contains(a.json(0), a.json(1), a.limits()));
    registry.add("<@", pair, BOOLEAN, a -> contains(a.json(1), a.json(0), a.limits()));
    registry.add("?", List.of(JSONB, TEXT), BOOLEAN, a -> names(a.json(0)).contains(a.text(1)));
    registry.add(
        "?|", List.of(JSONB, TEXTS), BOOLEAN, a -> wanted(a).anyMatch(names(a.json(0))::contains));
    registry.add(
        "?&", List.of(JSONB, TEXTS), BOOLEAN, a -> wanted(a).allMatch(names(a.json(0))::contains));
    // JDBC takes a question mark for a parameter, so its users call these.
    registry.alias("jsonb_exists", "?");
    registry.alias("jsonb_exists_any", "?|");
    registry.alias("jsonb_exists_all", "?&");
  }

  private static Stream<String> wanted(Arguments a) {
    return JsonAccess.presentTexts(a.array(1)).stream().map(text -> new String(text, UTF_8));
  }

  /** Returns an object's names, or the strings at the top of any other value. */
  private static Set<String> names(Json json) {
    return Stream.of(
            json.members().stream().map(Json.Member::name),
            json.elements().stream(),
            Stream.of(json))
        .flatMap(parts -> parts.filter(part -> part.type() == Json.Type.STRING))
        .map(string -> new String(string.text(), UTF_8))
        .collect(Collectors.toSet());
  }

  private static boolean contains(Json whole, Json part, RowLimits limits) {
    JsonContainment test = new JsonContainment(limits.steps(whole.length() + part.length()));
    return (whole.type() == Json.Type.ARRAY && part.isScalar())
        ? test.hasElements(whole.elements(), List.of(part))
        : test.contains(whole, part);
  }

  private boolean contains(Json whole, Json part) {
    steps -= whole.length() + part.length();
    if (steps < 0) {
      throw RowLimits.exceeded("the two jsonb values take too long to compare");
    }
    if (whole.type() != part.type()) {
      return false;
    }
    return switch (whole.type()) {
      case ARRAY -> hasElements(whole.elements(), part.elements());
      case OBJECT -> hasMembers(whole, part);
      default -> identity(whole).equals(identity(part));
    };
  }

  private boolean hasMembers(Json whole, Json part) {
    Map<String, Json> fields = new HashMap<>();
    whole.members().forEach(member -> fields.put(member.name().toString(), member.value()));
    for (Json.Member member : part.members()) {
      Json found = fields.get(member.name().toString());
      if (found == null || !contains(found, member.value())) {
        return false;
      }
    }
    return true;
  }

  private boolean hasElements(List<Json> elements, List<Json> wanted) {
    Set<String> scalars =
        elements.stream()
            .filter(Json::isScalar)
            .map(JsonContainment::identity)
            .collect(Collectors.toSet());
    for (Json part : wanted) {
      if (!(part.isScalar() ? scalars.contains(identity(part)) : hasElement(elements, part))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasElement(List<Json> elements, Json part) {
    for (Json element : elements) {
      if (contains(element, part)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a text that equal scalars share, such as 1 and 1.0. */
  private static String identity(Json scalar) {
    return scalar.type() == Json.Type.NUMBER
        ? scalar.number().stripTrailingZeros().toString()
        : scalar.toString();
  }
}
