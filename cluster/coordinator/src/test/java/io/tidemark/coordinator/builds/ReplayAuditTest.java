package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.sources.RejectionLists;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.RejectedOffsets.Tally;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replay is planned from a committed list, and begins after the epochs that were in flight. */
class ReplayAuditTest {
  private static final RelationId SOURCE = new RelationId(100);
  private static final RelationId VIEW = new RelationId(101);
  private static final long[] ORIGINS = new long[64];

  /** With so many partitions, each has one span. */
  private static RejectedOffsets inEachPartition(long... offsets) {
    RejectedOffsets.Collector all = new RejectedOffsets.Collector();
    for (int partition = 0; partition < ORIGINS.length; partition++) {
      for (long offset : offsets) {
        all.add(partition, offset);
      }
    }
    return all.result();
  }

  private static long[] allAt(long offset) {
    return LongStream.of(ORIGINS).map(_ -> offset).toArray();
  }

  private static Tally tally(long... offsets) {
    return inEachPartition(offsets).tallyFrom(ORIGINS, ORIGINS);
  }

  /** The source has rejected 2 and 8 of its first ten events when the replay is planned. */
  private static Tally owed(long start, long... rejectedInFlight) {
    RejectedOffsets planned = inEachPartition(2, 8);
    EpochPlan.Judging judging =
        new EpochPlan.Judging(planned, allAt(10), planned.knownFrom(allAt(start), ORIGINS));
    RejectedOffsets list = planned.plus(inEachPartition(rejectedInFlight));
    SourceProgress progress =
        new SourceProgress(
            "log",
            ORIGINS,
            allAt(20),
            0,
            0,
            0,
            0,
            list,
            null,
            null,
            new TopicState(new int[64], 0),
            0,
            null);
    CommittedEpoch previous =
        new CommittedEpoch(
            Stamp.ORIGIN,
            0,
            0,
            0,
            0,
            new TreeMap<>(Map.of(SOURCE, progress)),
            new TreeMap<>(),
            List.of());
    EpochPlan.Replay replay = new EpochPlan.Replay(VIEW, allAt(start), 1, ORIGINS, judging);
    return requireNonNull(RejectionLists.audit(previous, SOURCE, replay, Stream.empty())).owed();
  }

  @Test
  void rejectionsInFlightAreOwedThoughTheirSpanBeginsBeforeTheReplay() {
    assertThat(owed(5, 12, 15)).isEqualTo(tally(12, 15));
    assertThat(owed(10, 12, 15)).isEqualTo(tally(12, 15));
  }

  @Test
  void aReplayFromTheOriginOwesEachRejectionOnce() {
    assertThat(owed(0, 12, 15)).isEqualTo(tally(2, 8, 12, 15));
    assertThat(owed(0)).isEqualTo(tally(2, 8));
  }

  @Test
  void aReplayThatStartsAheadOfItsSourceOwesNothingFromBeforeItsStart() {
    assertThat(owed(18, 12, 15)).isEqualTo(Tally.ZERO);
  }
}
