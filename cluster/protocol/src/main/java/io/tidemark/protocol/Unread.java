package io.tidemark.protocol;

/**
 * What readers have yet to read of a source, by record time.
 *
 * @param oldestMillis as {@code SourceReader.Backlog} defines it
 * @param nearMillis up to this time they have no more than a few epochs' input
 * @param fullMillis up to this time one of them is known to have twice that
 */
public record Unread(long oldestMillis, long nearMillis, long fullMillis) {
  public static final Unread NOTHING = new Unread(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  public Unread plus(Unread other) {
    return new Unread(
        Math.min(oldestMillis, other.oldestMillis),
        Math.min(nearMillis, other.nearMillis),
        Math.min(fullMillis, other.fullMillis));
  }

  public boolean isNothing() {
    return oldestMillis == NOTHING.oldestMillis;
  }
}
