package io.tidemark.expression.function.text;

import static io.tidemark.types.SqlType.BOOLEAN;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Identifiers;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that write and read names and constants as SQL has them. */
public final class Quoting {
  private static final Pattern CAPITALS = Pattern.compile("[A-Z]+");
  private static final Pattern NAME =
      Pattern.compile(
          "\\s*+(?:\"(?<quoted>(?:[^\"]++|\"\")++)\"|(?<bare>[A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*+(?<dot>\\.)?");

  private Quoting() {}

  public static void register(FunctionRegistry registry) {
    registry.add("quote_ident", List.of(TEXT), TEXT, a -> Identifiers.quoted(a.text(0)));
    registry.add("parse_ident", List.of(TEXT), SqlType.arrayOf(TEXT), a -> parts(a, true));
    registry.add(
        "parse_ident",
        List.of(TEXT, BOOLEAN),
        SqlType.arrayOf(TEXT),
        a -> parts(a, a.integer(1) != 0));
    Overload literal =
        Overload.byRow(List.of(TEXT), TEXT, a -> literal(a.isNull(0) ? null : a.text(0)));
    registry.addGeneric("quote_literal", types -> types.size() == 1 ? literal : null);
    registry.addGeneric(
        "quote_nullable", types -> types.size() == 1 ? literal.seeingNulls() : null);
    registry.addGeneric("format", TextFormatter::resolve);
  }

  static String literal(@Nullable String value) {
    if (value == null) {
      return "NULL";
    }
    String quoted = "'" + value.replace("'", "''") + "'";
    return value.contains("\\") ? "E" + quoted.replace("\\", "\\\\") : quoted;
  }

  private static BytesVector parts(Arguments row, boolean strict) {
    String text = row.text(0);
    BytesVector parts = new BytesVector();
    for (Matcher name = NAME.matcher(text);
        name.lookingAt();
        name.region(name.end(), text.length())) {
      String bare = name.group("bare");
      parts.add(
          bare != null
              ? CAPITALS.matcher(bare).replaceAll(run -> run.group().toLowerCase(Locale.ROOT))
              : name.group("quoted").replace("\"\"", "\""));
      row.limits().checkGrowing(parts);
      if (name.group("dot") == null) {
        if (strict && name.end() < text.length()) {
          break;
        }
        return parts;
      }
    }
    throw invalid("string is not a valid identifier: \"%s\"".formatted(text));
  }

  static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
