package io.tidemark.plan.source;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Words the statements with which a stopped source or sink goes on. Such a text outlives names, and
 * would alter a namesake after a rename. So it has a placeholder until it is {@linkplain #shown
 * shown}, with which no statement runs.
 */
public final class WayOn {
  public static final String ALTER_SOURCE = "ALTER SOURCE <name>";
  private static final String ALTER_SINK = "ALTER SINK <name>";

  /** The placeholder, or the name that releases up to 0.6.0 have stored in its place. */
  private static final Pattern SUBJECT =
      Pattern.compile("(?<=ALTER (?:SOURCE|SINK) )(?:\"[^\"]*+\"|[^\\s\"])++(?= (?:SET|RESUME))");

  /** A source or a sink, as a catalog has it. */
  public interface Subject {
    /** Returns its name as a statement must write it. */
    String quotedName();
  }

  private WayOn() {}

  /** Returns an error of a source or a sink, whose statements name that as it is called now. */
  public static String shown(String error, Subject subject) {
    return SUBJECT.matcher(error).replaceAll(Matcher.quoteReplacement(subject.quotedName()));
  }

  /** Returns the end of a sentence, in which the statements stand last. */
  public static String bySetting(String option, String value) {
    return "run %1$s SET (%2$s = '%3$s'); %1$s RESUME"
        .formatted(ALTER_SOURCE, option, value.replace("'", "''"));
  }

  /** Returns why a source cannot go on in the topic that now has its name, and what to do. */
  public static String inOtherTopic() {
    return ("its topic was deleted and created again, or is another cluster's; create a new source, or if it is"
            + " a mirror with the same offsets, run %s RESUME WITH (mirror = 'same_offsets')")
        .formatted(ALTER_SOURCE);
  }

  /** Returns the clause that ends the report of a mirror which may be exact. */
  public static String intoUnprovenMirror() {
    return "if you know that it has the original's records at the same offsets, run %s RESUME WITH (mirror = 'same_offsets', history = 'available')"
        .formatted(ALTER_SOURCE);
  }

  /** Returns the clause that ends the report of records which are gone. */
  public static String pastGap() {
    return "to go on without them, run %s RESUME WITH (history = 'available')"
        .formatted(ALTER_SOURCE);
  }

  /** Returns the end of a sentence, with which a sink accepts other writers of its topic. */
  public static String bySharingTopic() {
    return "run %1$s SET (shared_topic = true); %1$s RESUME".formatted(ALTER_SINK);
  }
}
