package io.tidemark.worker.sources;

import io.tidemark.connectors.SourceReader;
import io.tidemark.protocol.Unread;

/**
 * Corrects a reader's guess of the time up to which it has a few epochs' input. Other sources wait
 * at that time. Late records and unfetched partitions make it too early, and all would then crawl.
 * So each guess that is passed after fewer events widens a least span for the next ones.
 */
final class Reach {
  private static final long FIRST_SPAN_MILLIS = 1000;

  private static final int MOST_GROWTH = 16;

  /** It is borne out if so many events are read before that time is passed. */
  private record Claim(long millis, long events, long totalBefore) {}

  private static final Claim NONE = new Claim(SourceReader.UNLIMITED, 0, 0);

  private Claim claim = NONE;
  private long spanMillis;

  /**
   * Returns the report with a time that is not needlessly early.
   *
   * @param events how many the guess stands for
   * @param total how many have been read so far
   */
  Unread correct(Unread guess, long events, long total) {
    long oldestMillis = guess.oldestMillis();
    if (oldestMillis == SourceReader.Backlog.UNKNOWN) {
      return guess;
    }
    if (guess.nearMillis() == SourceReader.UNLIMITED) {
      claim = NONE;
      spanMillis = 0;
      return guess;
    }
    if (oldestMillis > claim.millis) {
      spanMillis = spanAfter(total - claim.totalBefore);
      claim = NONE;
    }
    // A span that grew over sparse records must end halfway to twice as many that are fetched.
    long leastMillis = (long) Math.min((double) oldestMillis + spanMillis, halfway(guess));
    long nearMillis = Math.max(guess.nearMillis(), leastMillis);
    if (nearMillis < claim.millis) {
      claim = new Claim(nearMillis, events, total);
    }
    return new Unread(oldestMillis, nearMillis, guess.fullMillis());
  }

  private static double halfway(Unread guess) {
    return ((double) guess.oldestMillis() + guess.fullMillis()) / 2;
  }

  private long spanAfter(long read) {
    if (read >= claim.events) {
      return read > 2 * claim.events ? spanMillis / 2 : spanMillis;
    }
    long growth = Math.clamp(claim.events / Math.max(1, read), 2, MOST_GROWTH);
    return Math.clamp(growth * spanMillis, FIRST_SPAN_MILLIS, Long.MAX_VALUE / (2 * MOST_GROWTH));
  }
}
