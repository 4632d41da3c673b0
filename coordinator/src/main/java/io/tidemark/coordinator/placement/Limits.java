package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Tempo;
import java.time.Duration;

/**
 * The limits by which the leader moves work and gives up on nodes. Those that grow with the
 * cluster's size are in {@link Tempo}. None of them bears on whether answers are right.
 */
public final class Limits {
  /** How often weights and the readers of partitions are reviewed. */
  public static final Duration REVIEW = Duration.ofSeconds(1);

  /** Copies are admitted, and leads moved, on one of the leader's checks in this many. */
  public static final int CHECKS_PER_STEP = 6;

  /** One step moves about one in this many of the leads, or of the partitions. */
  public static final int MOVED_ONE_IN = 16;

  /** Loads that differ by less than this factor count as equal. */
  public static final double UNEQUAL = 1.15;

  /** Lanes that work less than this share of the time have room for more. */
  public static final double ROOMY = 0.6;

  /** A disk that is waited for this share of the time is saturated. */
  public static final double SATURATED = 0.8;

  /** The weight that a worker starts with, the least that it keeps, and what a review adds. */
  public static final int WEIGHT_STEP = 10;

  /** So few waiting events cost next to nothing, so partitions with fewer are spread by number. */
  public static final int TRIVIAL_EVENTS = 1000;

  /** How long a node that has held commits back is left out at first. Each relapse doubles it. */
  public static final Duration FIRST_PROBATION = Duration.ofSeconds(4);

  public static final Duration LONGEST_PROBATION = Duration.ofMinutes(30);

  /** How long copies wait for a node that is down or left out before they are rebuilt elsewhere. */
  public static final Duration REBUILD_AFTER = Duration.ofSeconds(20);

  /** A worker that has been loading its copies for this long is taken to hang, and to be down. */
  public static final Duration LONGEST_LOAD = Duration.ofMinutes(5);

  /** Workers that are started together come up within this time, and should share one plan. */
  public static final Duration GATHER = Duration.ofSeconds(2);

  /** After all have started again, how long the first to load their copies wait for the last. */
  public static final Duration COLD_GATHER = Duration.ofSeconds(6);

  /** How long an epoch may wait for a node that is at work. A rollback only starts that again. */
  public static final Duration WORK_PATIENCE = Duration.ofSeconds(6);

  /** An epoch is not late until it has taken this many times as long as those before it. */
  public static final int OUTLIER = 4;

  private Limits() {}
}
