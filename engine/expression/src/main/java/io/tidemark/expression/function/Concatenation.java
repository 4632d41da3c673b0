package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BYTEA;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.ByteSlice;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator {@code ||} and the functions {@code concat} and {@code concat_ws}. Like those,
 * {@code (padded)} gives a {@code char(n)} with its spaces.
 */
final class Concatenation {
  private Concatenation() {}

  static void register(FunctionRegistry registry) {
    registry.addGeneric("||", Concatenation::operator);
    SqlType varchar = SqlType.of(SqlType.Kind.VARCHAR);
    registry.add(
        "(unpadded)",
        List.of(varchar),
        varchar,
        a -> {
          String value = a.text(0);
          if (value.endsWith(" ")) {
            throw SqlException.unsupported(
                "another use of a parameter that is compared with a char(n) and ends with a space"
                    + " (use two parameters)");
          }
          return value;
        });
    registry.addGeneric(
        "(padded)",
        types ->
            Overload.byRow(
                types,
                TEXT,
                a -> {
                  a.checkLength(types.getFirst().scale());
                  return TextFormat.format(types.getFirst(), a.vector(0), a.row());
                }));
    registry.addGeneric("concat", types -> types.isEmpty() ? null : joining(types, false));
    registry.addGeneric(
        "concat_ws",
        types ->
            (types.size() < 2 || !Coercions.allows(types.getFirst(), TEXT, CastContext.IMPLICIT))
                ? null
                : joining(types, true));
  }

  /** Text joins with any scalar, which is cast to text. */
  private static @Nullable Overload operator(List<SqlType> types) {
    if (types.stream().anyMatch(type -> type.kind() == Kind.ARRAY)) {
      return ArrayOperators.concatenation(types);
    }
    if (types.contains(SqlType.JSONB)
        && types.stream()
            .allMatch(type -> Coercions.allows(type, SqlType.JSONB, CastContext.IMPLICIT))) {
      return null;
    }
    boolean hasText =
        types.stream().anyMatch(type -> Coercions.allows(type, TEXT, CastContext.IMPLICIT));
    boolean onlyBytes =
        types.contains(BYTEA)
            && types.stream().allMatch(type -> Coercions.allows(type, BYTEA, CastContext.IMPLICIT));
    SqlType type = onlyBytes ? BYTEA : TEXT;
    return (types.size() == 2 && (hasText || onlyBytes))
        ? Overload.of(List.of(type, type), type, Concatenation::append)
        : null;
  }

  private static void append(Vector[] arguments, int[] rows, int count, Vector result) {
    BytesVector a = (BytesVector) arguments[0];
    BytesVector b = (BytesVector) arguments[1];
    BytesVector joined = (BytesVector) result;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      joined.reserveBytes(a.lengths[row] + b.lengths[row]);
      System.arraycopy(a.data, a.starts[row], joined.data, joined.used, a.lengths[row]);
      System.arraycopy(
          b.data, b.starts[row], joined.data, joined.used + a.lengths[row], b.lengths[row]);
      joined.take(row, a.lengths[row] + b.lengths[row]);
    }
  }

  private static List<SqlType> printable(List<SqlType> types) {
    return types.stream().map(type -> type.kind() == Kind.UNKNOWN ? TEXT : type).toList();
  }

  /**
   * Leaves out NULLs. If there is a separator it comes first, and makes the result NULL if it is.
   */
  private static Overload joining(List<SqlType> types, boolean separates) {
    List<SqlType> printed = printable(types);
    return new Overload(
        printed,
        TEXT,
        false,
        () -> {
          BytesVector part = new BytesVector();
          return Arguments.textKernel((a, out) -> {
            if (separates && a.isNull(0)) {
              out.setNull(a.row());
              return 0;
            }
            int length = 0;
            part.clear();
            for (int i = separates ? 1 : 0; i < printed.size(); i++) {
              if (!a.isNull(i)) {
                length = separates && part.size > 0 ? a.slice(0).appendTo(out, length) : length;
                int start = part.used;
                TextFormat.format(printed.get(i), a.vector(i), a.row(), part);
                length = new ByteSlice(part.data, start, part.used).appendTo(out, length);
              }
            }
            return length;
          });
        });
  }
}
