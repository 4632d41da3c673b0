package io.tidemark.plan.source;

import org.jspecify.annotations.Nullable;

/**
 * Why a source cannot be read any further.
 *
 * @param message only for display, by {@link #messageFor}
 * @param event the one event that is in the way, if the source could go on by rejecting it
 */
public record SourceFailure(Kind kind, String message, @Nullable EventOffset event) {
  private static final String SEPARATOR = "\037";

  /**
   * How releases 0.2.0 and 0.3.0, which stored only the message, said {@link Kind#RECORDS_GONE}.
   */
  private static final String UNTYPED_RECORDS_GONE = "may have removed deletes";

  /** The failures that are treated in different ways. Their names are stored. */
  public enum Kind {
    OTHER,
    /** Compaction has removed unread records, so the source goes on only if a user accepts that. */
    RECORDS_GONE,
    /** Compaction has removed events that only a new view needs. */
    HISTORY_GONE,
    /** The log has lost records that were read, and others may have taken their offsets. */
    TRUNCATED,
    /** A key lies in two partitions, so the source goes on only by another {@code key_order}. */
    KEY_MOVED
  }

  public SourceFailure(Kind kind, String message) {
    this(kind, message, null);
  }

  /** Reads what {@link #toStored} wrote, or a bare message. */
  public static SourceFailure fromStored(String stored) {
    if (!stored.startsWith(SEPARATOR)) {
      return new SourceFailure(
          stored.contains(UNTYPED_RECORDS_GONE) ? Kind.RECORDS_GONE : Kind.OTHER, stored);
    }
    String[] parts = stored.split(SEPARATOR, 3);
    String[] head = parts[1].split(" ", 2);
    return new SourceFailure(
        Kind.valueOf(head[0]), parts[2], head.length == 1 ? null : EventOffset.parse(head[1]));
  }

  /** Returns the message, whose statements name the source as it is called now. */
  public String messageFor(WayOn.Subject source) {
    return WayOn.shown(message, source);
  }

  /** Returns it as the one string that the log, its snapshots and backups have for it. */
  public String toStored() {
    return SEPARATOR + kind.name() + (event == null ? "" : " " + event) + SEPARATOR + message;
  }
}
