package io.tidemark.consensus;

import io.tidemark.consensus.log.Era;
import io.tidemark.consensus.log.LogContents;
import io.tidemark.consensus.log.LogFile;
import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.TreeSet;

/** Creates and opens a voter's end of the {@link ReplicatedLog}. */
public final class ReplicatedLogs {
  /** How many voters there may be. */
  public static final List<Integer> COUNTS = List.of(1, 3, 5);

  /** About half a minute of commits. */
  private static final int ENTRIES_PER_SNAPSHOT = 512;

  private ReplicatedLogs() {}

  /**
   * Formats a voter of a new cluster. Call it once for each voter, only on an explicit request to
   * create the cluster, and never because a disk is empty. The cluster starts once all voters run.
   *
   * @param disk the node's data folder, as {@link Platform#disk} returns it
   * @throws IllegalStateException if the disk already holds a log
   */
  public static void create(Disk disk, List<NodeId> voters) {
    if (!COUNTS.contains(voters.size())) {
      throw new IllegalArgumentException("a cluster needs 1, 3 or 5 coordinators, not " + voters);
    }
    var file = new LogFile(disk, sorted(voters));
    if (file.exists()) {
      throw new IllegalStateException(
          "cannot create a cluster: " + disk + " already holds a coordinator's log");
    }
    file.rewrite(Era.first(sorted(voters)), 0, LogContents.EMPTY);
  }

  /** Returns whether the data folder holds a log, in whatever condition. */
  public static boolean exists(Disk disk) {
    return new LogFile(disk, List.of()).exists();
  }

  /**
   * Starts this node's voter. The other voters must be introduced to the network.
   *
   * @param voters those that the cluster was created with. They count only until they first change.
   * @throws IllegalStateException if the disk holds a log of another format
   */
  public static ReplicatedLog open(
      Platform platform, Loop loop, List<NodeId> voters, ReplicatedLog.StateMachine machine) {
    return open(platform, loop, voters, ENTRIES_PER_SNAPSHOT, machine);
  }

  static ReplicatedLog open(
      Platform platform,
      Loop loop,
      List<NodeId> voters,
      int entriesPerSnapshot,
      ReplicatedLog.StateMachine machine) {

    return new Voter(platform, loop, sorted(voters), entriesPerSnapshot, machine).start();
  }

  private static List<NodeId> sorted(List<NodeId> voters) {
    List<NodeId> sorted = List.copyOf(new TreeSet<>(voters));
    if (sorted.size() != voters.size()) {
      throw new IllegalArgumentException("a coordinator is named twice in " + voters);
    }
    return sorted;
  }
}
