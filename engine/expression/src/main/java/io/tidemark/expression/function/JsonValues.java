package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.JSON;
import static io.tidemark.types.SqlType.JSONB;
import static io.tidemark.types.SqlType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.Category;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Json;
import io.tidemark.types.JsonParser;
import io.tidemark.types.JsonWriter;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between JSON and the values of other types. */
final class JsonValues {
  private static final Pattern WHOLE_HOURS =
      Pattern.compile("(?<=:\\d\\d[.\\d]{0,7}[-+]\\d\\d)(?= BC|$)");

  private JsonValues() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(JSON, JSONB)) {
      String name = TypeNames.of(type);
      registry.addGeneric(
          "to_" + name, types -> types.size() == 1 ? converting(type, types) : null);
      registry.addGeneric(name + "_build_array", types -> building(type, types, false));
      registry.addGeneric(name + "_build_object", types -> building(type, types, true));
      // The aggregates collect an array of json, and these finish it.
      List<SqlType> parts = List.of(SqlType.arrayOf(JSON));
      registry.add(
          "(" + name + "_agg)",
          overload(parts, type, (a, out) -> writeArray(JSON, a.array(0), ", ", Zone.UTC, out)));
      registry.add("(" + name + "_object_agg)", overload(parts, type, JsonValues::writeMerged));
    }
    registry.addGeneric(
        "array_to_json",
        types ->
            types.size() == 1 && types.getFirst().element() != null
                ? converting(JSON, types)
                : null);
    registry.addGeneric(
        "to_json" + Zoning.IN_ZONE,
        types ->
            overload(
                types,
                JSON,
                (a, out) ->
                    write(
                        types.getFirst(), a.vector(0), a.row(), Zone.ofArgument(a.text(1)), out)));
  }

  static void add(Json value, Vector into) {
    if (into instanceof BytesVector texts) {
      texts.add(value.bytes, value.from, value.length());
    } else {
      ((ObjectVector) into).add(value.detached());
    }
  }

  /** Returns the cast of a jsonb to a boolean or a number. */
  static Kernel.Limited castTo(SqlType type) {
    boolean truth = type.kind() == Kind.BOOLEAN;
    Kernel fromNumeric = truth ? null : Casts.kernel(SqlType.NUMERIC, type, Zone.UTC);
    DecimalVector numbers = new DecimalVector();
    return (arguments, rows, count, result, limits) -> {
      numbers.reset(result.size);
      for (int i = 0; i < count; i++) {
        Json value = Arguments.jsonAt(arguments[0], rows[i]);
        if (value.type() != (truth ? Json.Type.BOOLEAN : Json.Type.NUMBER)) {
          throw JsonAccess.invalid(
              "cannot cast jsonb %s to type %s"
                  .formatted(JsonAccess.nameOf(value), TypeNames.of(type)));
        } else if (truth) {
          ((LongVector) result).values[rows[i]] = value.isTrue() ? 1 : 0;
        } else {
          numbers.set(rows[i], value.number());
        }
      }
      if (fromNumeric != null) {
        fromNumeric.apply(new Vector[] {numbers}, rows, count, result, limits);
      }
    };
  }

  private static Overload converting(SqlType result, List<SqlType> types) {
    if (types.getFirst().kind() == Kind.UNKNOWN) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "could not determine polymorphic type because input has type unknown");
    }
    return overload(
        types, result, (a, out) -> write(types.getFirst(), a.vector(0), a.row(), Zone.UTC, out));
  }

  private static Overload building(SqlType result, List<SqlType> given, boolean object) {
    if (object && given.size() % 2 != 0) {
      throw JsonAccess.invalid("argument list must have even number of elements");
    }
    List<SqlType> types = given.stream().map(t -> t.kind() == Kind.UNKNOWN ? TEXT : t).toList();
    return overload(
            types,
            result,
            (a, out) -> {
              out.raw(object ? '{' : '[');
              for (int i = 0; i < types.size(); i++) {
                out.raw(i > 0 ? ", " : "");
                if (object) {
                  out.string(nameOf(types.get(i), a.vector(i), a.row())).raw(" : ");
                  i++;
                }
                write(types.get(i), a.vector(i), a.row(), Zone.UTC, out);
              }
              out.raw(object ? '}' : ']');
            })
        .seeingNulls();
  }

  private static byte[] nameOf(SqlType type, Vector vector, int row) {
    JsonWriter out = new JsonWriter(RowLimits::checkLongest);
    write(type, vector, row, Zone.UTC, out);
    Json name = out.toJson();
    if (vector.isNull(row) || !name.isScalar()) {
      throw JsonAccess.invalid("the key of a JSON object must be a scalar that is not null");
    }
    return name.text();
  }

  /** Writes the fields of an array of objects as one object. */
  private static void writeMerged(Arguments a, JsonWriter out) {
    Vector objects = a.array(0);
    out.raw("{ ");
    for (int i = 0; i < objects.size; i++) {
      Json object = Arguments.jsonAt(objects, i);
      out.raw(i > 0 ? ", " : "").raw(object.bytes, object.from + 1, object.to - 1);
    }
    out.raw(" }");
  }

  private static Overload overload(
      List<SqlType> parameters, SqlType result, BiConsumer<Arguments, JsonWriter> writer) {
    return Overload.byRow(
        parameters,
        result,
        a -> {
          JsonWriter out = new JsonWriter(RowLimits::checkLongest);
          writer.accept(a, out);
          a.checkLength(out.size());
          Json json = out.toJson();
          if (result.equals(JSONB)) {
            return JsonParser.normalize(json);
          }
          JsonParser.check(json.bytes, json.from, json.to);
          return json;
        });
  }

  private static void write(SqlType type, Vector vector, int row, Zone zone, JsonWriter out) {
    if (vector.isNull(row)) {
      out.raw(Json.NULL);
    } else if (Coercions.isJson(type)) {
      out.raw(Arguments.jsonAt(vector, row));
    } else if (type.element() != null) {
      writeArray(type.element(), (Vector) ((ObjectVector) vector).values[row], ",", zone, out);
    } else {
      String text = requireNonNull(TextFormat.format(type, vector, row, zone));
      String bare = unquoted(type, text);
      if (bare != null) {
        out.raw(bare);
      } else {
        boolean time = type.kind() == Kind.TIMESTAMP || type.kind() == Kind.TIMESTAMPTZ;
        out.string((time ? inIsoForm(text) : text).getBytes(UTF_8));
      }
    }
  }

  private static void writeArray(
      SqlType element, Vector array, String separator, Zone zone, JsonWriter out) {
    out.raw('[');
    for (int i = 0; i < array.size; i++) {
      write(element, array, i, zone, out.raw(i > 0 ? separator : ""));
    }
    out.raw(']');
  }

  /** Returns a value's JSON, unless that is a string. */
  private static @Nullable String unquoted(SqlType type, String text) {
    return switch (Category.of(type.kind())) {
      case BOOLEAN -> text.equals("t") ? "true" : "false";
      case NUMBER -> Character.isDigit(text.charAt(text.length() - 1)) ? text : null;
      default -> null;
    };
  }

  private static String inIsoForm(String timestamp) {
    return WHOLE_HOURS.matcher(timestamp.replaceFirst(" ", "T")).replaceFirst(":00");
  }
}
