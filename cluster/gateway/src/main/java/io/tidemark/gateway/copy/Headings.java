package io.tidemark.gateway.copy;

import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Compares lines of COPY data with the columns' names, to find files that would load wrongly. */
final class Headings {
  private static final String USUAL_DELIMITERS = ",;\t|";
  private static final Pattern JSON_START = Pattern.compile("\\[?\\s*\\{[^}:]*:");

  private final List<String> names;
  private final List<String> nameLetters;

  Headings(List<String> columnNames) {
    names = columnNames.stream().map(Headings::plain).toList();
    nameLetters = names.stream().map(Headings::letters).toList();
  }

  /** A header may use any names, unless it must match, but not one column's name for another. */
  void checkHeader(BytesVector fields, boolean mustMatch) {
    List<String> found = texts(fields);
    // A record has as many commas as its table, and an API's error may have as many.
    if (names.size() > 1 && JSON_START.matcher(found.getFirst()).lookingAt()) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the data is JSON, whose first line would be taken for its header; check the file's format");
    }
    boolean reordered =
        found.size() == names.size()
            && (isReordered(found, names)
                || isReordered(found.stream().map(Headings::letters).toList(), nameLetters));
    if (reordered || (mustMatch && !found.equals(names))) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the header has (%s), but the columns to fill are (%s); list them after the table's name in the file's order"
              .formatted(String.join(", ", found), String.join(", ", names)));
    }
  }

  boolean namesAColumn(BytesVector fields) {
    return texts(fields).stream().map(Headings::letters).anyMatch(nameLetters::contains);
  }

  void checkIsData(BytesVector fields) {
    if (names.size() > 1 && texts(fields).equals(names)) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "this line is a header; make it the first and use HEADER, or if it is data use HEADER false or HEADER match");
    }
  }

  /** Returns the error for a line with too many fields or too few. */
  SqlException wrongCount(BytesVector fields, String line, byte delimiter) {
    String problem =
        fields.size > names.size()
            ? "extra data after last expected column"
            : "missing data for column \"%s\"".formatted(names.get(fields.size));
    String advice =
        USUAL_DELIMITERS
            .chars()
            .filter(other ->
                other != delimiter
                    && names.size() > 1
                    && line.chars().filter(c -> c == other).count() >= names.size() - 1)
            .mapToObj(other ->
                "; it may need DELIMITER " + (other == '\t' ? "E'\\t'" : "'" + (char) other + "'"))
            .findFirst()
            .orElse("");
    return new SqlException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "%s: the line has %d of %d fields%s".formatted(problem, fields.size, names.size(), advice));
  }

  private static List<String> texts(BytesVector fields) {
    return IntStream.range(0, fields.size)
        .mapToObj(i -> fields.isNull(i) ? "" : plain(fields.text(i)))
        .toList();
  }

  private static boolean isReordered(List<String> found, List<String> wanted) {
    return IntStream.range(0, found.size())
        .anyMatch(i -> !found.get(i).equals(wanted.get(i)) && wanted.contains(found.get(i)));
  }

  /** Makes "Unit Price", "unitPrice" and "unit_price" the same, once they are in lower case. */
  private static String letters(String name) {
    return name.replaceAll("[ _-]", "");
  }

  private static String plain(String name) {
    return name.strip().toLowerCase(Locale.ROOT);
  }
}
