package io.tidemark.protocol;

import java.time.Duration;

/**
 * How often things happen in a cluster of some size.
 *
 * @param epoch how long an epoch stays open unless somebody waits for it
 * @param heartbeat the longest that a worker goes without a report
 * @param late after this long without a report, the leader asks the worker for one
 * @param silence after this long, the worker counts as failed
 * @param resend how long the leader waits for a worker to show that it got a message
 * @param check how often the leader looks for failures
 */
public record Tempo(
    Duration epoch,
    Duration heartbeat,
    Duration late,
    Duration silence,
    Duration resend,
    Duration check) {
  public static final Tempo DIRECT = ofMillis(200, 50, 75, 1000, 100, 50);

  /** An epoch costs each worker a message for each group, so epochs lengthen with their number. */
  static Tempo grouped(int groups) {
    return ofMillis(Math.clamp(13L * groups, 200, 400), 250, 600, 1500, 600, 150);
  }

  private static Tempo ofMillis(
      long epoch, long heartbeat, long late, long silence, long resend, long check) {
    return new Tempo(
        Duration.ofMillis(epoch),
        Duration.ofMillis(heartbeat),
        Duration.ofMillis(late),
        Duration.ofMillis(silence),
        Duration.ofMillis(resend),
        Duration.ofMillis(check));
  }
}
