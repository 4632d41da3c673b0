package io.tidemark.worker.epochs;

import io.tidemark.protocol.Assignment;
import io.tidemark.protocol.Timings;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What one member does under an assignment.
 *
 * @param member its position among the members
 * @param members how many there are
 * @param shards those that it leads, in order
 */
record MemberDuties(
    int member, int members, int[] shards, Assignment assignment, Timings timings, ShardHeat heat) {
  static MemberDuties of(Assignment assignment, int member) {

    int[] shards =
        IntStream.range(0, assignment.leaders().length)
            .filter(shard -> assignment.leaders()[shard] == member)
            .toArray();
    return new MemberDuties(
        member,
        assignment.members().size(),
        shards,
        assignment,
        assignment.timings(),
        new ShardHeat(shards));
  }

  boolean leads(int shard) {
    return Arrays.binarySearch(shards, shard) >= 0;
  }
}
