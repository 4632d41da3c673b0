package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.JSON;
import static io.tidemark.types.SqlType.JSONB;
import static io.tidemark.types.SqlType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Json;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes json and jsonb apart. A function that returns rows is one here that returns an array, and
 * has its name in parentheses.
 */
final class JsonAccess {
  static final SqlType TEXTS = SqlType.arrayOf(TEXT);

  private static final Pattern INDEX = Pattern.compile("\\s*[-+]?\\d{1,9}");

  /** Finds a part of the first argument. */
  private interface Finder {
    @Nullable Json find(Arguments arguments);
  }

  private JsonAccess() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(JSON, JSONB)) {
      String prefix = type.equals(JSON) ? "json" : "jsonb";
      addFinder(registry, "->", List.of(type, TEXT), JsonAccess::field);
      addFinder(registry, "->", List.of(type, INTEGER), a -> element(type, a));
      addFinder(registry, "#>", List.of(type, TEXTS), a -> follow(a, (BytesVector) a.array(1)));
      registry.addGeneric(prefix + "_extract_path", types -> extractPath(type, type, types));
      registry.addGeneric(prefix + "_extract_path_text", types -> extractPath(type, TEXT, types));
      registry.add(prefix + "_typeof", List.of(type), TEXT, a -> nameOf(a.json(0)));
      registry.add(
          prefix + "_array_length",
          List.of(type),
          INTEGER,
          a -> require(Json.Type.ARRAY, "get array length of", a.json(0)).elements().size());

      addRows(registry, "(json elements)", type, JsonAccess::elements);
      addRows(registry, "(json names)", type, json -> members(json, Json.Member::name));
      addRows(registry, "(json values)", type, json -> members(json, Json.Member::value));
      addArray(registry, "(json record elements)", type, type, true, JsonAccess::elements);
      addFinder(registry, "(json record field)", List.of(type, TEXT), JsonAccess::recordField);
    }
    registry.add("[]", List.of(JSONB, TEXT), JSONB, a -> follow(a, path(Stream.of(a.bytes(1)))));
    registry.add(
        "[]",
        List.of(JSONB, INTEGER),
        JSONB,
        a -> follow(a, path(Stream.of(Long.toString(a.integer(1)).getBytes(UTF_8)))));
  }

  /** Adds an operator, and the one with a further {@code >} that gives text. */
  private static void addFinder(
      FunctionRegistry registry, String operator, List<SqlType> parameters, Finder finder) {
    registry.add(operator, parameters, parameters.getFirst(), finder::find);
    registry.add(operator + ">", parameters, TEXT, a -> textOf(finder.find(a)));
  }

  /** Adds a function that gives an array of parts, and one that gives their texts. */
  private static void addRows(
      FunctionRegistry registry, String name, SqlType type, Function<Json, List<Json>> parts) {
    addArray(registry, name, type, type, false, parts);
    addArray(registry, name + " as text", type, TEXT, true, parts);
  }

  /** With {@code nulls}, JSON's null becomes SQL's. */
  private static void addArray(
      FunctionRegistry registry,
      String name,
      SqlType type,
      SqlType element,
      boolean nulls,
      Function<Json, List<Json>> parts) {
    registry.add(
        name,
        List.of(type),
        SqlType.arrayOf(element),
        a -> {
          Vector array = Vector.of(element);
          for (Json part : parts.apply(a.json(0))) {
            if (nulls && part.type() == Json.Type.NULL) {
              array.addNull();
            } else if (!element.equals(TEXT)) {
              JsonValues.add(part, array);
            } else {
              ((BytesVector) array).add(part.text());
            }
          }
          return array;
        });
  }

  private static @Nullable Json field(Arguments a) {
    return field(a, a.json(0), (BytesVector) a.vector(1), a.row());
  }

  private static @Nullable Json field(Arguments a, Json object, BytesVector names, int row) {
    int start = names.starts[row];
    boolean normalized = a.vector(0) instanceof ObjectVector;
    return object.field(names.data, start, start + names.lengths[row], normalized);
  }

  private static @Nullable Json recordField(Arguments a) {
    require(Json.Type.OBJECT, "make a record of", a.json(0));
    Json field = field(a);
    return field == null || field.type() == Json.Type.NULL ? null : field;
  }

  /** As in PostgreSQL, a scalar jsonb is its own first and last element. */
  private static @Nullable Json element(SqlType type, Arguments a) {
    Json json = a.json(0);
    long index = a.integer(1);
    return type.equals(JSONB) && json.isScalar() && (index == 0 || index == -1)
        ? json
        : json.element(index);
  }

  private static List<Json> elements(Json json) {
    return require(Json.Type.ARRAY, "extract elements from", json).elements();
  }

  private static List<Json> members(Json json, Function<Json.Member, Json> part) {
    return require(Json.Type.OBJECT, "extract fields from", json).members().stream()
        .map(part)
        .toList();
  }

  private static @Nullable Overload extractPath(SqlType type, SqlType result, List<SqlType> given) {
    List<SqlType> parameters =
        new ArrayList<>(Collections.nCopies(Math.max(2, given.size()), TEXT));
    parameters.set(0, type);
    if (given.size() < 2
        || !IntStream.range(0, given.size())
            .allMatch(
                i -> Coercions.allows(given.get(i), parameters.get(i), CastContext.IMPLICIT))) {
      return null;
    }
    return Overload.byRow(
        parameters,
        result,
        a -> {
          Json found = follow(a, path(IntStream.range(1, a.count()).mapToObj(a::bytes)));
          return result.equals(TEXT) ? textOf(found) : found;
        });
  }

  /** Returns the texts of an array, or null if one is NULL. */
  static @Nullable List<byte[]> steps(Vector path) {
    return IntStream.range(0, path.size).anyMatch(path::isNull) ? null : presentTexts(path);
  }

  static List<byte[]> presentTexts(Vector array) {
    return IntStream.range(0, array.size)
        .filter(i -> !array.isNull(i))
        .mapToObj(((BytesVector) array)::bytes)
        .toList();
  }

  /** Returns the position in an array that a step of a path names, or null if it is no integer. */
  static @Nullable Integer indexOf(byte[] step) {
    String text = new String(step, UTF_8);
    return INDEX.matcher(text).matches() ? Integer.valueOf(text.strip()) : null;
  }

  private static BytesVector path(Stream<byte[]> steps) {
    BytesVector path = new BytesVector();
    steps.forEach(path::add);
    return path;
  }

  private static @Nullable Json follow(Arguments a, BytesVector path) {
    Json json = a.json(0);
    for (int i = 0; json != null && i < path.size; i++) {
      if (path.isNull(i)) {
        return null;
      }
      Integer index = json.type() == Json.Type.ARRAY ? indexOf(path.bytes(i)) : null;
      json = index == null ? field(a, json, path, i) : json.element(index);
    }
    return json;
  }

  private static byte @Nullable [] textOf(@Nullable Json json) {
    return json == null || json.type() == Json.Type.NULL ? null : json.text();
  }

  static String nameOf(Json json) {
    return json.type().name().toLowerCase(Locale.ROOT);
  }

  private static Json require(Json.Type type, String action, Json json) {
    if (json.type() != type) {
      String found = json.isScalar() ? "a scalar" : "an " + nameOf(json);
      throw invalid("cannot %s %s".formatted(action, found));
    }
    return json;
  }

  static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
