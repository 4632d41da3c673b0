package io.tidemark.expression.function.text;

import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.types.TypeNames;
import io.tidemark.types.text.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns any way to write the name of a relation or a type into the one that the catalog has. */
public final class ObjectNames {
  private static final Pattern PART =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"]|\"\")++)\"|([^\\s.\"]++))\\s*+(?:\\.(?=.)|\\z)");
  private static final Pattern DIMENSIONS =
      Pattern.compile("(?: array)?(?: ?\\[\\d*+\\])++$| array$");
  private static final Pattern SHORT_FLOAT = Pattern.compile("float ?\\( ?(?:1?\\d|2[0-4]) ?\\)");

  private static final Pattern CAPITAL = Pattern.compile("[A-Z]");

  /** A database, a schema and the object. */
  private static final int MAX_PARTS = 3;

  private ObjectNames() {}

  public static void register(FunctionRegistry registry) {
    registry.add("(object name)", List.of(TEXT), TEXT, a -> ofObject(a.text(0)));
    registry.add("(type name)", List.of(TEXT), TEXT, a -> ofType(a.text(0)));
  }

  private static @Nullable String ofObject(String written) {
    List<String> parts = new ArrayList<>();
    int end = 0;
    for (Matcher part = PART.matcher(written); part.find(); end = part.end()) {
      if (parts.size() == MAX_PARTS) {
        return null;
      }
      parts.add(
          Identifiers.quoted(
              part.group(1) == null ? lower(part.group(2)) : part.group(1).replace("\"\"", "\"")));
    }
    if (parts.size() == MAX_PARTS && parts.getFirst().equals("tidemark")) {
      parts.removeFirst();
    }
    return end == written.length() ? String.join(".", parts) : null;
  }

  private static String ofType(String written) {
    String text = written.contains("\"") ? written : lower(written);
    String spaced = text.strip().replaceAll("\\s++", " ");
    String element = DIMENSIONS.matcher(spaced).replaceFirst("");
    String name =
        SHORT_FLOAT.matcher(element).matches()
            ? "real"
            : element
                .replaceFirst(" ?\\([\\d ,]++\\)", "")
                .replaceFirst("^\"?pg_catalog\"? ?\\. ?", "")
                .replace("\"", "")
                .replace("char varying", "varchar");
    return TypeNames.find(name).map(TypeNames::of).orElse(name)
        + (element.equals(spaced) ? "" : "[]");
  }

  private static String lower(String name) {
    return CAPITAL.matcher(name).replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT));
  }
}
