package io.tidemark.connectors.decoding;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.source.ReadingOption;
import java.util.Locale;

/** What a string is to a {@code json} or {@code jsonb} column. */
public enum JsonStrings {
  /** The source does not say. It keeps strings, and stops at one whose text is JSON. */
  UNKNOWN,
  /** A string. */
  KEEP,
  /** The text of a document. */
  PARSE;

  static JsonStrings of(SourceOptions options) {
    // Only the leader acts on the former values.
    var _ = options.optionalText(ReadingOption.JSON_STRINGS.formerOption());
    String option = ReadingOption.JSON_STRINGS.option();
    return valueOf(options.choice(option, "unknown", "keep", "parse").toUpperCase(Locale.ROOT));
  }
}
