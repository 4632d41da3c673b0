package io.tidemark.protocol;

/**
 * What it took a worker to read an epoch's live events. The leader works out from it how far the
 * next epochs can go.
 *
 * @param events those of all lanes
 * @param replayed the events that they have read for new views besides
 * @param share how much it has used of the epoch's room in bytes, or of its time to reach the
 *     {@linkplain EpochPlan.Feed#ends ends}, whichever is more
 */
public record ReadingEffort(int lanes, long events, long replayed, double share) {
  public static final ReadingEffort NONE = new ReadingEffort(0, 0, 0, 0);

  /** Adds another lane's. */
  public ReadingEffort plus(ReadingEffort other) {
    int all = lanes + other.lanes;
    return new ReadingEffort(
        all,
        events + other.events,
        replayed + other.replayed,
        (share * lanes + other.share * other.lanes) / all);
  }
}
