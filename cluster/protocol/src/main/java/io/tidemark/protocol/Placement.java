package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;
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
 * @param minReplicas how many replicas of each shard a commit needs
 */
public record Placement(
    long version,
    long generation,
    Stamp base,
    Lineage lineage,
    List<Member> members,
    SortedMap<NodeId, String> addresses,
    @JsonProperty("minCopies") int minReplicas,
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
          1,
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

  /** Returns the addresses that an earlier placement lacks. */
  public SortedMap<NodeId, String> addressesSince(Placement old) {
    SortedMap<NodeId, String> news = new TreeMap<>(addresses);
    news.entrySet().removeIf(entry -> entry.getValue().equals(old.addresses.get(entry.getKey())));
    return news;
  }

  public Placement withShards(List<ShardPlacement> others, int leastReplicas) {
    return new Placement(
        version, generation, base, lineage, members, addresses, leastReplicas, others, grid);
  }

  public List<NodeId> memberNodes() {
    return members.stream().map(Member::node).toList();
  }
}
