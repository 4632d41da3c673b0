package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Timings;
import java.time.Duration;

/**
 * The limits by which the leader moves work, gives up on nodes, and sizes epochs and backfills.
 * Those that grow with the cluster's size are in {@link Timings}. None of them bears on whether
 * answers are right.
 */
public final class PlacementLimits {
  /** How often weights and the readers of partitions are reviewed. */
  public static final Duration REVIEW = Duration.ofSeconds(1);

  /** Replicas are admitted, and leads moved, on one of the leader's checks in this many. */
  public static final int CHECKS_PER_STEP = 6;

  /** One step moves about one in this many of the leads, or of the partitions. */
  public static final int MOVED_ONE_IN = 16;

  /** Loads that differ by less than this factor count as equal. */
  public static final double UNEQUAL = 1.15;

  /** Lanes that work less than this share of the time have room for more. */
  public static final double ROOMY = 0.6;

  /** The weight that a worker starts with, the least that it keeps, and what a review adds. */
  public static final int WEIGHT_STEP = 10;

  /** So few waiting events cost next to nothing, so partitions with fewer are spread by number. */
  public static final int TRIVIAL_EVENTS = 1000;

  /** How long a node that has held commits back is left out at first. Each relapse doubles it. */
  public static final Duration FIRST_PROBATION = Duration.ofSeconds(4);

  /**
   * Nothing shows that a fault has been repaired, so this is for how long a term may outlast it.
   */
  public static final Duration LONGEST_PROBATION = Duration.ofMinutes(5);

  /**
   * How long replicas wait for a node that is down or left out before they are rebuilt elsewhere.
   */
  public static final Duration REBUILD_AFTER = Duration.ofSeconds(20);

  /** A worker that has taken in no newer placement for this long cannot be given replicas. */
  public static final Duration DEAF = Duration.ofSeconds(5);

  /** An epoch whose commit takes longer than this after its barrier is late. */
  public static final long LATE_COMMIT_NANOS = Duration.ofMillis(333).toNanos();

  /** For so long after its start, a process still loads and compiles much of its code. */
  public static final Duration YOUNG = Duration.ofSeconds(20);

  /** A worker that has been loading its replicas for this long is taken to hang, and to be down. */
  public static final Duration LONGEST_LOAD = Duration.ofMinutes(5);

  /** Workers that are started together come up within this time, and should share one plan. */
  public static final Duration GATHER = Duration.ofSeconds(2);

  /** After all have started again, how long the first to load their replicas wait for the last. */
  public static final Duration COLD_GATHER = Duration.ofSeconds(6);

  /** How long an epoch may wait for a node that is at work. A rollback only starts that again. */
  public static final Duration WORK_PATIENCE = Duration.ofSeconds(6);

  /** Messages that a cut has lost never come, so a longer wait would only outlast its repair. */
  public static final Duration LONGEST_MESSAGE_PATIENCE = Duration.ofSeconds(16);

  /** An epoch is not late until it has taken this many times as long as those before it. */
  public static final int OUTLIER = 4;

  /** A review takes at most this share of a weight, since loads show a move only slowly. */
  public static final double DEEPEST_CUT = 0.3;

  /** How often rollbacks in a row may double the patience. */
  public static final int MOST_DOUBLINGS = 8;

  /** A partition's recent arrivals fade by this factor at each review. */
  public static final double ARRIVALS_FADING = 0.7;

  // Silence

  /** The limit for a node that was given up on lately, and turned out to be only late. */
  public static final long LENIENT_SILENCE_NANOS = Duration.ofMillis(2500).toNanos();

  /** For how long such a node has that limit. */
  public static final long LENIENT_FOR_NANOS = Duration.ofSeconds(20).toNanos();

  /** After a longer silence than this, giving up on the node was right. */
  public static final long FALSE_ALARM_NANOS = Duration.ofSeconds(4).toNanos();

  // The length and size of epochs

  /** The cluster rests once nothing has changed for this long. */
  public static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each epoch syncs six files on three nodes. At this length that is under a gigabyte a day. */
  public static final long LONGEST_REST_NANOS = Timings.LONGEST_REST.toNanos();

  /**
   * The least of a lane's budget of events in a deep backlog, unless memory or a disk runs short.
   */
  public static final int LEAST_LANE_EVENTS = 2_000;

  public static final int MOST_LANE_EVENTS = 400_000;

  /** Sources slow down when less than this share of a disk is free. */
  public static final double SHORT_DISK_SHARE = 0.1;

  // Backfills

  /** Backfills wait this long for live events that gain no ground. */
  public static final long LONGEST_YIELD_NANOS = Duration.ofSeconds(10).toNanos();

  /** Live events gain ground if their lag falls by the next limit within this time. */
  public static final long LAP_NANOS = Duration.ofSeconds(5).toNanos();

  public static final long GAIN_MILLIS_PER_LAP = 500;

  /** Live events that trail this far will not be fresh soon, whatever builds do. */
  public static final long HOPELESS_MILLIS = 60_000;

  private PlacementLimits() {}
}
