package io.tidemark.plan.catalog;

import io.tidemark.types.Interval;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.Map;
import java.util.TreeMap;

/** Reads and changes what stands in a {@code WITH} clause. */
final class OptionValues {
  private OptionValues() {}

  /** Returns the options after some changes. An empty value removes one. */
  static Map<String, String> changed(Map<String, String> options, Map<String, String> changes) {
    Map<String, String> all = new TreeMap<>(options);
    changes.forEach(
        (option, value) -> all.compute(option, (_, _) -> value.isEmpty() ? null : value));
    return all;
  }

  static long intervalMicros(String option, String text) {
    Vector parsed;
    try {
      parsed = TextFormat.parse(SqlType.INTERVAL, text);
    } catch (SqlException _) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value \"%s\" for option \"%s\": expected an interval such as '1 minute'"
              .formatted(text, option));
    }
    return Timestamps.fixedMicros((Interval) ((ObjectVector) parsed).values[0], option);
  }

  /** Says that an option is missing or wrong, without its value. */
  static SqlException invalid(Map<String, String> options, String option, String expected) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "option \"%s\" %s: expected %s"
            .formatted(
                option,
                options.containsKey(option) ? "has an invalid value" : "is required",
                expected));
  }
}
