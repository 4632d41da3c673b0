package io.tidemark.protocol;

/**
 * Keeps a source from leaving behind those that it meets in views, where their common horizon would
 * let it.
 *
 * @param limitMillis events with later record times wait for a later epoch
 * @param issuedNanos when the epoch was planned, by the leader's clock
 * @param validNanos all events wait once this much time has passed since then
 */
public record ReadingPermit(long limitMillis, long issuedNanos, long validNanos) {
  /** A limit that lets nothing pass. Readers still find out what waits. */
  public static final long NO_EVENTS = Long.MIN_VALUE;

  public static final long FOREVER = Long.MAX_VALUE;
  public static final ReadingPermit FREE = new ReadingPermit(Long.MAX_VALUE, 0, FOREVER);

  public boolean expires() {
    return validNanos != FOREVER;
  }
}
