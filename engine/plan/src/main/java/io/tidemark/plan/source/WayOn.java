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

  /** Returns why a source cannot go on in the topic that now has its name, and what to do. */
  public static String inOtherTopic(String source) {
    return ("its topic was deleted and created again, or is another cluster's; create a new source, or if it is"
            + " a mirror with the same offsets, run ALTER SOURCE %s RESUME WITH (mirror = 'same_offsets')")
        .formatted(Identifiers.quoted(source));
  }

  /** Returns the clause that ends the report of records which are gone. */
  public static String pastGap(String source) {
    return "to go on without them, run ALTER SOURCE %s RESUME WITH (history = 'available')"
        .formatted(Identifiers.quoted(source));
  }
}
