package io.tidemark.worker.epochs;

/**
 * Divides one of a lane's limits for an epoch, in events or in bytes, between the sources of
 * critical views and the others. Critical events come all through the epoch, so their part is kept
 * free, or another source's backlog would take it at the start. See journal/critical-sources.md.
 */
final class CriticalShare {
  /** The other sources may always have one part in so many. */
  private static final int PARTS = 16;

  private long kept;
  private long critical;
  private long others;
  private boolean hasRunDry;

  /** Whether critical events waited all through the last epoch, so that its use says too little. */
  private boolean hasBacklog;

  /**
   * Begins an epoch, and keeps a quarter more than the last one used, so that the part can grow. It
   * shrinks as slowly, since an epoch may have been cut short.
   */
  void turn() {
    kept = Math.max(critical * 5 / 4, kept * 3 / 4);
    hasBacklog = critical > 0 && !hasRunDry;
    hasRunDry = false;
    critical = 0;
    others = 0;
  }

  /** Notes that the critical sources have no event just now. */
  void ranDry() {
    hasRunDry = true;
    hasBacklog = false;
  }

  void add(boolean isCritical, long used) {
    if (isCritical) {
      critical += used;
    } else {
      others += used;
    }
  }

  long limitOfOthers(long whole) {
    return Math.max(hasBacklog ? 0 : whole - kept, Math.ceilDiv(whole, PARTS));
  }

  long leftForOthers(long whole) {
    return limitOfOthers(whole) - others;
  }

  /** Returns whether the others have had less than their least part of what was used so far. */
  boolean owesOthers() {
    return others * PARTS < critical + others;
  }
}
