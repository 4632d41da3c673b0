package io.tidemark.coordinator.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.RejectedOffsets.Tally;
import io.tidemark.plan.source.RejectedOffsets.Verdict;
import io.tidemark.plan.state.ReviewNeed;
import io.tidemark.plan.state.ViewError;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.EpochTimes;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RejectionListsTest {
  private static final RelationId SOURCE = new RelationId(100);
  private static final long[] ORIGINS = {0};

  private static RejectedOffsets of(long... offsets) {
    RejectedOffsets.Collector all = new RejectedOffsets.Collector();
    LongStream.of(offsets).forEach(offset -> all.add(0, offset));
    return all.result();
  }

  private static RejectedOffsets upgraded(long counted, RejectedOffsets... shards) {
    return RejectionLists.fromStored(
        SOURCE,
        new long[] {10},
        Stream.of(shards)
            .map(list ->
                new EpochResult(
                    1,
                    List.of(),
                    List.of(),
                    0,
                    ReadingEffort.NONE,
                    0,
                    0,
                    new TreeMap<>(Map.of(SOURCE, list)),
                    List.of(),
                    new TreeMap<>(),
                    0,
                    ReviewNeed.NONE,
                    EpochTimes.NONE))
            .toList(),
        List.of(
            new ViewError(SOURCE, SqlState.INVALID_TEXT_REPRESENTATION, "", "", counted, 0, true)));
  }

  @Test
  void aLongListStaysSmallAndKeepsItsTally() {
    long[] offsets = LongStream.range(0, 10_000).map(i -> i * i).toArray();
    RejectedOffsets list = of(offsets);
    assertThat(list.spans()).hasSize(64);
    assertThat(list.tallyFrom(ORIGINS, ORIGINS))
        .isEqualTo(
            LongStream.of(offsets)
                .mapToObj(offset -> list.tallyOf(0, offset))
                .reduce(Tally.ZERO, Tally::plus));
    assertThat(LongStream.of(offsets))
        .noneMatch(offset -> list.verdictOn(0, offset) == Verdict.ACCEPTED);
    assertThat(list.verdictOn(0, 2)).isEqualTo(Verdict.UNKNOWN);
    assertThat(list.verdictOn(0, 9_999 * 9_999)).isEqualTo(Verdict.REJECTED);
    assertThat(list.verdictOn(0, 9_999 * 9_999 - 1)).isEqualTo(Verdict.ACCEPTED);
  }

  @Test
  void storedRejectionsThatWereCountedAreLeftOutOfReplays() {
    RejectedOffsets list = upgraded(3, of(1, 7), of(2));
    assertThat(
            LongStream.range(0, 10).filter(offset -> list.verdictOn(0, offset) == Verdict.REJECTED))
        .containsExactly(1L, 2L, 7L);
  }

  @Test
  void thoseThatWereNotCountedMayBeAnotherSourcesAndAreOnlyChecked() {
    RejectedOffsets list = upgraded(0, of(1, 12), of(1));
    assertThat(list.verdictOn(0, 1)).isEqualTo(Verdict.UNKNOWN);
    assertThat(list.tallyFrom(ORIGINS, ORIGINS)).isEqualTo(list.tallyOf(0, 1));
  }

  @Test
  void ifSomeAreGoneOnlyTheirNumberIsChecked() {
    RejectedOffsets list = upgraded(5, of(1));
    assertThat(list.verdictOn(0, 3)).isEqualTo(Verdict.UNKNOWN);
    assertThat(list.tallyFrom(list.knownFrom(ORIGINS, ORIGINS), ORIGINS))
        .isEqualTo(new Tally(5, 0));
    assertThat(list.knownFrom(new long[] {4}, ORIGINS)).containsExactly(10);
  }
}
