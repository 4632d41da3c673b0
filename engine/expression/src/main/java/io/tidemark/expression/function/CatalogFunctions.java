package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.TEXT;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.number.Percentiles;
import io.tidemark.expression.function.text.ObjectNames;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Vector;
import io.tidemark.types.WireType;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions that describe definitions, and the parts from which the binder builds more. Those
 * have names in brackets.
 */
final class CatalogFunctions {
  private static final SqlType TEXTS = SqlType.arrayOf(TEXT);

  private CatalogFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.add(
        "format_type",
        Overload.byRow(List.of(INTEGER, INTEGER), TEXT, CatalogFunctions::formatType)
            .seeingNulls());
    registry.add("(look up)", List.of(TEXT, TEXTS, TEXTS), TEXT, CatalogFunctions::lookUp);
    registry.add("(fail)", List.of(TEXT, TEXT), INTEGER, CatalogFunctions::fail);
    registry.add(
        "(look up each)", List.of(TEXTS, TEXTS, TEXTS), TEXTS, CatalogFunctions::lookUpEach);
    ObjectNames.register(registry);
    WrittenForm.register(registry);
    Percentiles.register(registry);
    registry.addGeneric("(sort key)", CatalogFunctions::sortKey);
  }

  private static @Nullable String formatType(Arguments a) {
    return a.isNull(0)
        ? null
        : WireType.typeOf((int) a.integer(0), a.isNull(1) ? -1 : (int) a.integer(1))
            .map(TypeNames::declared)
            .orElse("???");
  }

  /** Takes a key, all keys and their values. */
  private static @Nullable String lookUp(Arguments a) {
    return lookUp(a.bytes(0), a);
  }

  /** Takes an array in place of the key. An element that is no key stays as it is. */
  private static Vector lookUpEach(Arguments a) {
    BytesVector given = (BytesVector) a.array(0);
    BytesVector found = new BytesVector();
    for (int i = 0; i < given.size; i++) {
      if (given.isNull(i)) {
        found.addNull();
      } else {
        found.add(requireNonNullElse(lookUp(given.bytes(i), a), given.text(i)));
      }
    }
    return found;
  }

  private static @Nullable String lookUp(byte[] key, Arguments a) {
    BytesVector keys = (BytesVector) a.array(1);
    for (int i = 0; i < keys.size; i++) {
      int start = keys.starts[i];
      if (Arrays.equals(key, 0, key.length, keys.data, start, start + keys.lengths[i])) {
        return ((BytesVector) a.array(2)).text(i);
      }
    }
    return null;
  }

  private static Object fail(Arguments a) {
    throw new SqlException(SqlState.valueOf(a.text(0)), a.text(1));
  }

  /** Takes a value, whether it descends and whether NULLs come first, and gives hex digits. */
  private static Overload sortKey(List<SqlType> types) {
    return Overload.byRow(
            types,
            TEXT,
            a -> {
              Field field = new Field(0, types.getFirst(), a.integer(1) != 0, a.integer(2) != 0);
              BytesVector key = new BytesVector();
              new KeyCodec(List.of(field))
                  .encode(new Vector[] {a.vector(0)}, new int[] {a.row()}, 1, key);
              return HexFormat.of().formatHex(key.bytes(0));
            })
        .seeingNulls();
  }
}
