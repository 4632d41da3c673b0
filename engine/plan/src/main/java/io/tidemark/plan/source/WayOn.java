package io.tidemark.plan.source;

import io.tidemark.types.text.Identifiers;

/** Words the statements with which a stopped source goes on. */
public final class WayOn {
  private WayOn() {}

  /** Returns the end of a sentence, in which the statements stand last. */
  public static String bySetting(String source, String option, String value) {
    return "run ALTER SOURCE %1$s SET (%2$s = '%3$s'); ALTER SOURCE %1$s RESUME"
        .formatted(Identifiers.quoted(source), option, value);
  }
}
