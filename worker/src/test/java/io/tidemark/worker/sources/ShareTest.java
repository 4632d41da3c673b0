package io.tidemark.worker.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Placement.Member;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShareTest {
  private static final RelationId SOURCE = new RelationId(1003);
  private static final List<Member> MEMBERS =
      List.of(
          new Member(new NodeId("a"), 0, 100),
          new Member(new NodeId("b"), 0, 100),
          new Member(new NodeId("c"), 0, 12));

  @Test
  void eachPartitionHasOneReaderAndKeepsItWhenMoreAreAdded() {
    for (int count = 1; count < 70; count++) {
      int before = count;
      assertThat(
              shares()
                  .flatMapToInt(share -> IntStream.of(share.partitions(SOURCE, before)))
                  .sorted()
                  .toArray())
          .isEqualTo(IntStream.range(0, count).toArray());
      shares()
          .forEach(share ->
              assertThat(
                      IntStream.of(share.partitions(SOURCE, before + 1))
                          .filter(p -> p < before)
                          .toArray())
                  .isEqualTo(share.partitions(SOURCE, before)));
    }
  }

  @Test
  void membersReadInProportionToTheirWeights() {
    assertThat(
            MEMBERS.stream()
                .map(member -> new Share(MEMBERS, member.node()).partitions(SOURCE, 64).length))
        .containsExactly(30, 30, 4);
  }

  private static Stream<Share> shares() {
    return MEMBERS.stream().map(member -> new Share(MEMBERS, member.node()));
  }
}
