package io.tidemark.dataflow.lane;

import io.tidemark.plan.Relation;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells by its reason that a stored rejected event is not a source's own. Release 0.1.0 kept those
 * of a dropped source, under nothing but its name. But a reason may name a column and its type, and
 * a source never loses a column, nor changes one's name or type.
 */
final class RejectionReasons {
  private static final String COLUMN = "column \"";

  /** How earlier releases worded it. These texts are stored, so they do not follow today's. */
  private static final List<Pattern> NAMING_A_TYPE =
      List.of(
          Pattern.compile("invalid input syntax for type (?!json)([a-z ]+): \""),
          Pattern.compile("(?:value )?\"[^\"]*\" is out of range for type ([a-z ]+)$"),
          Pattern.compile("value too long for type ([a-z ]+\\([0-9]+\\))$"));

  private RejectionReasons() {}

  /** Returns false only if the source cannot have given this reason. */
  static boolean mayBeFrom(Relation.Source source, String reason) {
    return !reason.startsWith(COLUMN)
        || source.columns().stream()
            .anyMatch(column -> {
              String start = COLUMN + column.name() + "\": ";
              return reason.startsWith(start)
                  && fits(column.type(), reason.substring(start.length()));
            });
  }

  private static boolean fits(SqlType type, String problem) {
    SqlType element = type.element();
    if (element != null) {
      return fits(element, problem);
    }
    return NAMING_A_TYPE.stream()
        .map(pattern -> pattern.matcher(problem))
        .filter(Matcher::lookingAt)
        .map(found -> found.group(1))
        .allMatch(name -> name.equals(TypeNames.of(type)) || name.equals(TypeNames.declared(type)));
  }
}
