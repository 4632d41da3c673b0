package io.tidemark.plan.source;

/**
 * Which leaders of a partition may lack the last record that a source has read. Without that
 * record, a log that has expired looks like one that was truncated, grew back and expired.
 *
 * @param offset the source's next one
 * @param leaderEpoch up to this one, each leader was seen to go on from what the source had read
 * @param isRecordGone whether retention was seen to take the record from one of those
 * @param isOutdated whether a later leader has come that this will not cover
 */
public record LeaderProof(long offset, int leaderEpoch, boolean isRecordGone, boolean isOutdated) {
  /** Returns it for one more leader that has been seen to go on. */
  public LeaderProof upTo(int epoch) {
    return new LeaderProof(offset, Math.max(leaderEpoch, epoch), isRecordGone, isOutdated);
  }

  /** Returns whether a leader may lack the record before an offset. */
  boolean covers(long nextOffset, int epoch) {
    return epoch <= leaderEpoch || (isRecordGone && nextOffset == offset);
  }
}
