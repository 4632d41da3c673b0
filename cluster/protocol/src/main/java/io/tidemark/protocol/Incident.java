package io.tidemark.protocol;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A time in which something was not up to date.
 *
 * @param endedMillis null while it lasts
 */
public record Incident(long startedMillis, @Nullable Long endedMillis, Topic topic, Cause cause) {
  /** What went wrong. */
  public enum Kind {
    /** A commit was due, and none came. */
    STALL,

    /** The views over a source trailed it. */
    STALE,

    /** A relation had work left, and could not be read. */
    BEHIND;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What went wrong with what. Each has one open incident at most. */
  public record Topic(Kind kind, String subject) {}

  /** What a cause is drawn from. Later ones explain more. */
  public enum Evidence {
    /** Nothing was found but work. */
    LOAD,

    /** Commits waited for a node. */
    WAIT,

    /** The cluster had to recover. */
    RECOVERY,

    /** The subject's own state. */
    STATE
  }

  /** Why it happened. A long text is cut. */
  public record Cause(Evidence evidence, String text) {
    private static final int MOST_CHARACTERS = 300;

    public Cause {
      if (text.codePointCount(0, text.length()) > MOST_CHARACTERS) {
        text = text.substring(0, text.offsetByCodePoints(0, MOST_CHARACTERS));
      }
    }

    /** Returns the other if that explains more. */
    public Cause or(Cause other) {
      return other.evidence.compareTo(evidence) > 0 ? other : this;
    }
  }

  public boolean isOpen() {
    return endedMillis == null;
  }

  public Incident endingAt(long millis) {
    return new Incident(startedMillis, Math.max(startedMillis, millis), topic, cause);
  }

  public Incident explainedBy(Cause other) {
    return new Incident(startedMillis, endedMillis, topic, cause.or(other));
  }
}
