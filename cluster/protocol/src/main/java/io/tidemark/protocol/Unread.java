package io.tidemark.protocol;

/**
 * What readers have yet to read of a source, by record time.
 *
 * @param oldestMillis as {@code SourceReader.Backlog} defines it
 * @param nearMillis up to this time they have no more than a few epochs' input
 */
public record Unread(long oldestMillis, long nearMillis) {
  public static final Unread NOTHING = new Unread(Long.MAX_VALUE, Long.MAX_VALUE);

  public Unread plus(Unread other) {
    return new Unread(
        Math.min(oldestMillis, other.oldestMillis), Math.min(nearMillis, other.nearMillis));
  }

  public boolean isNothing() {
    return oldestMillis == NOTHING.oldestMillis;
  }
}
