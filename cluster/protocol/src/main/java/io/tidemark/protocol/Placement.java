package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Who does what, as the commit log has it.
 *
 * @param version rises with every change
 * @param base the committed epoch from which this generation goes on
 * @param members the processes that lead shards and read sources, from the next barrier on
 * @param addresses where each worker listens
 */
public record Placement(
    long version,
    long generation,
    Stamp base,
    Lineage lineage,
    List<Member> members,
    SortedMap<NodeId, String> addresses,
    Redundancy redundancy,
    List<ShardPlacement> shards,
    WorkerGroups grid) {
  /** Before the cluster is first formed. */
  public static final Placement NONE =
      new Placement(
          0,
          0,
          Stamp.ORIGIN,
          Lineage.NONE,
          List.of(),
          Collections.emptySortedMap(),
          Redundancy.NONE,
          List.of(),
          WorkerGroups.DIRECT);

  /**
   * One life of a worker.
   *
   * @param incarnation is new whenever the worker may have lost anything, so that it cannot take up
   *     a duty that was given to it on the strength of what it had before
   * @param weight its share of leads and partitions, relative to the other members'
   */
  public record Member(NodeId node, long incarnation, int weight) {
    public static final int FULL_WEIGHT = 100;
  }

  /** Returns the last epoch of a replica with this head that no recovery so far has rolled back. */
  public long survivingEpoch(Stamp head) {
    return head.generation() >= generation
        ? head.epoch()
        : Math.min(head.epoch(), lineage.endOf(head.generation()));
  }

  /**
   * Returns whether all that a worker knows lies on the way to this placement. Whether the epochs
   * of this very generation have got as far is not for a placement to say.
   */
  public boolean follows(KnownHistory known) {
    return generation >= known.generation()
        && lineage.mayInclude(known.generation(), known.generationId())
        && hasKept(known.committed());
  }

  /** Returns false if a commit's generation has not begun here, or has ended before its epoch. */
  boolean hasKept(Stamp committed) {
    return generation >= committed.generation()
        && (lineage.hasForgotten(committed.generation())
            || survivingEpoch(committed) == committed.epoch());
  }

  /**
   * Returns whether a worker knows of a commit in a generation that had ended here by then, at a
   * time when generations had no ids. An old copy of the log lacks commits, but never contradicts
   * one.
   */
  public boolean partedBeforeIds(KnownHistory known) {
    Stamp committed = known.committed();
    return lineage.idOf(committed.generation() + 1) == Lineage.NO_ID
        && !lineage.hasForgotten(committed.generation())
        && survivingEpoch(committed) < committed.epoch();
  }

  /** Returns the addresses that an earlier placement lacks. */
  public SortedMap<NodeId, String> addressesSince(Placement old) {
    return news(addresses, old.addresses);
  }

  SortedMap<NodeId, String> machinesSince(Placement old) {
    return news(redundancy.machineOf(), old.redundancy.machineOf());
  }

  private static SortedMap<NodeId, String> news(
      SortedMap<NodeId, String> now, SortedMap<NodeId, String> old) {
    SortedMap<NodeId, String> news = new TreeMap<>(now);
    news.entrySet().removeIf(entry -> entry.getValue().equals(old.get(entry.getKey())));
    return news;
  }

  public Placement withShards(List<ShardPlacement> others, Redundancy needed) {
    return new Placement(
        version, generation, base, lineage, members, addresses, needed, others, grid);
  }

  public List<NodeId> memberNodes() {
    return members.stream().map(Member::node).toList();
  }
}
