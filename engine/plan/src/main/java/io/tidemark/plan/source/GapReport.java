package io.tidemark.plan.source;

import java.util.List;

/**
 * What an upsert source's reader says of the gaps that may hide a delete.
 *
 * @param passedOnTrust whether it has passed one by the topic's settings alone, at offsets that it
 *     does not know to be committed
 * @param surveys whether it looks through a partition ahead of what it delivers
 */
public record GapReport(List<Question> questions, boolean passedOnTrust, boolean surveys) {
  public static final GapReport NONE = new GapReport(List.of(), false, false);

  /**
   * A partition waits at an offset until the leader has found that it still has the keys of its
   * stored rows.
   *
   * @param id tells it from earlier ones at that offset
   */
  public record Question(long id, int partition, long offset) {}
}
