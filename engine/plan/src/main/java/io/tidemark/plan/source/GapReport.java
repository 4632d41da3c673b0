package io.tidemark.plan.source;

import java.util.List;

/**
 * What a source's reader says of the gaps that may hide a delete, or a truncation.
 *
 * @param passedOnTrust whether it has passed one by the topic's settings alone, at offsets that it
 *     does not know to be committed
 * @param surveys whether it looks through a partition ahead of what it delivers
 * @param witnesses the later leaders that it has found to have the last record read
 */
public record GapReport(
    List<Question> questions, boolean passedOnTrust, boolean surveys, List<Witness> witnesses) {
  public static final GapReport NONE = new GapReport(List.of(), false, false, List.of());

  /**
   * A partition waits at an offset until the leader has found that it still has the keys of its
   * stored rows.
   *
   * @param id tells it from earlier ones at that offset
   */
  public record Question(long id, int partition, long offset) {}

  /** A partition's leader that had the last record read, so that its log goes on from there. */
  public record Witness(int partition, int leaderEpoch) {}
}
