package io.tidemark.consensus;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.List;

/** Creates and opens a voter's end of the {@link ReplicatedLog}. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicatedLogs {
  private ReplicatedLogs() {}

  /**
   * Formats a voter of a new cluster. Call it once for each voter, only on an explicit request to
   * create the cluster, and never because a disk is empty.
   *
   * @param disk the node's data folder, as {@link Platform#disk} returns it
   */
  public static void create(Disk disk, List<NodeId> voters) {
    throw new UnsupportedOperationException(disk + " " + voters);
  }

  /** Starts this node's voter. The other voters must be introduced to the network. */
  public static ReplicatedLog open(
      Platform platform, Loop loop, List<NodeId> voters, ReplicatedLog.StateMachine machine) {
    throw new UnsupportedOperationException(platform + " " + loop + voters + machine);
  }
}
