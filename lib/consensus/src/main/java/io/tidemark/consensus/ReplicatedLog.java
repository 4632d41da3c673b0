package io.tidemark.consensus;

import io.tidemark.consensus.log.Era;
import io.tidemark.consensus.restart.Loss;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;

/**
 * One coordinator's end of a log that a majority of the coordinators keeps. All calls and callbacks
 * happen on the loop that it was opened with.
 *
 * <p>A voter that restarts may have an empty or an old disk, so it neither votes nor acknowledges
 * until it is known to be up to date.
 */
public interface ReplicatedLog {
  /** What the log's records change. */
  interface StateMachine {
    /** Applies a committed record, in log order, on every coordinator. */
    void apply(byte[] record);

    byte[] snapshot();

    /** Returns a record or a snapshot from the disk in the form that takes the least memory. */
    default byte[] compact(byte[] stored) {
      return stored;
    }

    /** Returns whether records are rare just now, so that voters may check on each other less. */
    default boolean isResting() {
      return false;
    }

    /**
     * Returns for how long a leader may be silent, if that should be longer than usual because
     * replacing it costs much. It does not hold for one that takes no connections.
     */
    default Duration leastPatience() {
      return Duration.ZERO;
    }

    /**
     * Returns random numbers that were drawn for the present state. Voters whose logs both have
     * such marks, and share none, may be of two clusters, and ignore each other.
     */
    default Set<Long> marks() {
      return Set.of();
    }

    /**
     * Returns the {@link #marks} of all the states that a log goes through.
     *
     * @param snapshot is empty if the records are the log's first
     */
    default Set<Long> marksOf(byte[] snapshot, List<byte[]> records) {
      return Set.of();
    }

    /** Replaces the whole state. */
    void restore(byte[] snapshot);

    /**
     * Says that this node now leads and has applied every earlier record, or that it no longer
     * leads. A node that is cut off may believe for a while that it still does.
     */
    void leadershipChanged(boolean leading);

    /**
     * Says that other voters may take over from now on, so that this one's state must not vouch for
     * anything until it {@linkplain #isCaughtUp is caught up} again. A majority has been told this
     * before the next era applies a record.
     */
    void eraMayEnd();
  }

  /**
   * Tries to append a record. It is applied at most once, in the order of these calls. It is lost
   * only if this node does not lead or stops leading.
   */
  void append(byte[] record);

  /** Returns the node that this one believes to lead. */
  Optional<NodeId> leader();

  /**
   * Returns whether this node has applied every record that was committed before it started, and
   * its era is not about to end. Until then, its state must not vouch for anything.
   */
  boolean isCaughtUp();

  /**
   * Returns, for operators, what this voter is waiting for, or "" if it is caught up, has a leader
   * and can write to its disk.
   */
  String waitingFor();

  /**
   * The operator's override: gives up on what these voters' disks held, so that this voter, which
   * may be one of them, need not wait for them. Records that only they held are lost. It lasts
   * until the voters have a leader again, and does nothing to a voter that already votes.
   *
   * @return those voters, or none if this one knows their loss to be over
   */
  Set<NodeId> proceedWithout(Loss loss);

  /** Returns the latest era that this node knows to have begun, or {@link Era#NONE}. */
  Era era();

  /**
   * Prepares the disk to become a voter's. Call it only on a leader's word that this node is none.
   */
  void standBy();

  /** Returns this process's run, if it could take a seat in the next era now. */
  OptionalLong readyRun();

  /**
   * Tries to pass the log on to these voters, as {@link #append} tries. The next era starts at once
   * if a majority of the seats name runs that are still alive, and otherwise when all voters run.
   */
  void changeVoters(SortedMap<NodeId, Era.Seat> seats);

  /** Invites another voter to lead. It declines if its log is behind, so call this repeatedly. */
  void handOverTo(NodeId voter);

  /** Returns for how long no other leader has been heard, if one ever was. */
  Optional<Duration> sinceOtherLeader();
}
