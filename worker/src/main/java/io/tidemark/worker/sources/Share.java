package io.tidemark.worker.sources;

import io.tidemark.protocol.Placement.Member;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which partitions one lane reads. They are dealt out in order, in proportion to the members'
 * weights, so a partition keeps its reader when more are added. Every member works this out alike.
 */
public record Share(List<Member> members, NodeId self, int lane, int lanes) {
  int[] partitions(RelationId source, int count) {
    int[] dealt = new int[members.size()];
    IntStream.Builder own = IntStream.builder();
    for (int partition = 0; partition < count; partition++) {
      int member = next(dealt, source);
      if (members.get(member).node().equals(self)
          && (dealt[member] + source.value()) % lanes == lane) {
        own.add(partition);
      }
      dealt[member]++;
    }
    return own.build().toArray();
  }

  /** Each source starts elsewhere, so that remainders do not all fall to the same members. */
  private int next(int[] dealt, RelationId source) {
    int best = source.value() % dealt.length;
    for (int i = 1; i < dealt.length; i++) {
      int member = (source.value() + i) % dealt.length;
      if ((2L * dealt[member] + 1) * members.get(best).weight()
          < (2L * dealt[best] + 1) * members.get(member).weight()) {
        best = member;
      }
    }
    return best;
  }
}
