package io.tidemark.protocol;

import java.util.Arrays;
import java.util.Map;

/**
 * How far a replay that begins within a log must read before it finds the same events late as the
 * source did. An event is late because of the one that last set its partition's watermark, so the
 * greatest distance between two such events is enough. The arrays are by partition.
 *
 * @param setAt the offset of the event that last set the watermark
 * @param distances the most offsets that a late event has come after that one
 * @param readFrom before these offsets, events or their {@link TimedVerdicts} are gone
 * @param judgedFrom a replay that begins at those judges as the source did from these on
 */
public record Lookback(long[] setAt, long[] distances, long[] readFrom, long[] judgedFrom) {
  public static final Lookback NONE =
      new Lookback(new long[0], new long[0], new long[0], new long[0]);

  /** What the live reader has seen in one partition. */
  public record Seen(long setAt, long distance) {
    public Seen max(Seen other) {
      return new Seen(Math.max(setAt, other.setAt), Math.max(distance, other.distance));
    }
  }

  public Seen in(int partition) {
    return partition < setAt.length
        ? new Seen(setAt[partition], distances[partition])
        : new Seen(0, 0);
  }

  /**
   * Returns this after an epoch that ended at some offsets.
   *
   * @param starts see {@link WatermarkPlan#replayableFrom}
   */
  public Lookback after(Map<Integer, Seen> reports, long[] starts, long[] offsets) {
    int count = offsets.length;
    Lookback next =
        new Lookback(
            new long[count],
            new long[count],
            Arrays.copyOf(readFrom, count),
            Arrays.copyOf(judgedFrom, count));
    for (int p = 0; p < count; p++) {
      Seen seen = reports.getOrDefault(p, in(p)).max(in(p));
      next.setAt[p] = seen.setAt;
      next.distances[p] = seen.distance;
      if (starts[p] > next.readFrom[p]) {
        next.readFrom[p] = starts[p];
        next.judgedFrom[p] = Math.clamp(offsets[p], starts[p], starts[p] + seen.distance);
      }
    }
    return next;
  }
}
