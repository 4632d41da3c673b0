package io.tidemark.checker.faults;

import io.tidemark.testkit.faults.GrayFault;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The faults that the injector knows. All are among those that the guarantees cover. */
public enum FaultKind {
  KILL,
  KILL_LEADER,
  KILL_ALL,
  /** Long enough for the node's copies to be rebuilt elsewhere. */
  KILL_FOR_LONG,
  PAUSE,
  PAUSE_LEADER,
  ISOLATE,
  ISOLATE_LEADER,
  /** Nothing that the node sends arrives. */
  MUTE,
  /** Nothing reaches the node. */
  DEAFEN,
  /** Two nodes cannot reach each other, and both reach the rest. */
  CUT_LINK,
  SLOW_NETWORK,
  /** Several isolations in a row, each about as long as it takes to notice one. */
  FLAP,
  WIPE_DISK,
  OLD_DISK,
  DAMAGE_FILE,
  CLOCK,
  RESTART_BROKER,
  TWO_AT_ONCE,
  /**
   * Two coordinators commit without the third. One of them then forgets, and is left with the
   * third: a majority that knows nothing of those commits.
   */
  FORGETFUL_MAJORITY,
  /** In these a node half works, for long enough to be left out. */
  STUTTER(GrayFault.HARD_STUTTER),
  STUTTER_LEADER(GrayFault.HARD_STUTTER),
  QUARTER_CPU(GrayFault.QUARTER_CPU),
  QUARTER_CPU_LEADER(GrayFault.QUARTER_CPU),
  SLOW_FSYNC(GrayFault.SLOW_FSYNC),
  FSYNC_STALLS(GrayFault.FSYNC_STALLS),
  NARROW_LINK(GrayFault.NARROW_LINK),
  NARROW_LINKS(GrayFault.NARROW_LINKS),
  LOSSY_LINKS(GrayFault.LOSSY_LINKS),
  /** While one node stutters, so that commits go on without it, another loses its disk. */
  STUTTER_AND_WIPE(GrayFault.HARD_STUTTER),
  /** SIGTERM and a new start, for each node in turn. Each is recorded as a {@code restart}. */
  ROLLING_RESTART,
  /** A worker joins, takes copies and is removed. */
  JOIN,
  DRAIN,
  /** A new node takes an old one's place, and then gives it back. */
  REPLACE,
  /** The same, after the old one was killed. It returns with an empty disk. */
  REPLACE_DEAD,
  SET_COORDINATORS,
  /** In these, some node fails during each of the operator's commands. */
  JOIN_IN_TROUBLE,
  DRAIN_IN_TROUBLE,
  REPLACE_IN_TROUBLE,
  SET_COORDINATORS_IN_TROUBLE;

  private final @Nullable GrayFault gray;

  FaultKind() {
    this(null);
  }

  FaultKind(@Nullable GrayFault gray) {
    this.gray = gray;
  }

  Optional<GrayFault> gray() {
    return Optional.ofNullable(gray);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
