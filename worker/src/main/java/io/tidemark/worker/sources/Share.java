package io.tidemark.worker.sources;

import io.tidemark.protocol.Placement.Member;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Which partitions one worker reads. They are dealt out in order, in proportion to the members'
 * weights, so a partition keeps its reader when more are added. Every member works this out alike.
 * The worker's intake guards it.
 */
public final class Share {
  /** Among more members than this, many read nothing, and the code of a new reader is cold. */
  private static final int MANY = 64;

  private final List<Member> members;
  private final NodeId self;
  private final Map<Deal, int[]> deals = new HashMap<>();

  private record Deal(RelationId source, int partitions) {}

  public Share(List<Member> members, NodeId self) {
    this.members = members;
    this.self = self;
  }

  public int members() {
    return members.size();
  }

  int[] partitions(RelationId source, int count) {
    return deals.computeIfAbsent(new Deal(source, count), _ -> deal(source, count));
  }

  private int[] deal(RelationId source, int count) {
    int[] dealt = new int[members.size()];
    IntStream.Builder own = IntStream.builder();
    for (int partition = 0; partition < count; partition++) {
      int member = next(dealt, source, partition);
      if (members.get(member).node().equals(self)) {
        own.add(partition);
      }
      dealt[member]++;
    }
    return own.build().toArray();
  }

  private int next(int[] dealt, RelationId source, int partition) {
    int best = 0;
    long bestRank = rank(0, source, partition);
    for (int member = 1; member < dealt.length; member++) {
      long excess =
          (2L * dealt[member] + 1) * members.get(best).weight()
              - (2L * dealt[best] + 1) * members.get(member).weight();
      long rank = rank(member, source, partition);
      if (excess < 0 || (excess == 0 && rank < bestRank)) {
        best = member;
        bestRank = rank;
      }
    }
    return best;
  }

  /**
   * Breaks ties. Each source starts elsewhere, so that remainders do not all fall to the same
   * members. Among many the order goes by name, so that a failure moves few other partitions.
   */
  private long rank(int member, RelationId source, int partition) {
    if (members.size() <= MANY) {
      return Math.floorMod(member - source.value(), members.size());
    }
    long name = members.get(member).node().name().hashCode();
    return new SplittableRandom(name << 32 ^ (long) source.value() << 20 ^ partition).nextLong();
  }
}
