package io.tidemark.connectors.kafka.gaps;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.plan.source.LogHoles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HoleFinderTest {
  private static final int BROKER = 1;

  private final HoleFinder finder = new HoleFinder();

  private void fetch(long from, long logEnd, long... offsets) {
    finder.search(0, from, fetched(offsets), logEnd, 5000, false);
  }

  /** Has one record at each offset, whose time is ten times that. */
  private static FetchedBatches fetched(long... offsets) {
    List<DefaultRecordBatch> batches =
        LongStream.of(offsets)
            .mapToObj(offset ->
                (DefaultRecordBatch)
                    MemoryRecords.withRecords(
                            offset, Compression.NONE, new SimpleRecord(10 * offset, new byte[1]))
                        .batches()
                        .iterator()
                        .next())
            .toList();
    return new FetchedBatches(batches, batches, 0);
  }

  @Test
  void aHoleFromRetentionHasNoEndAndTheTimeOfTheNextRecord() {
    LogHoles planned = new LogHoles(List.of(LogHoles.Hole.ofRetention(0, 5)));
    finder.watch(planned, new long[] {5});
    fetch(5, 7, 5, 6);
    finder.watch(planned, new long[] {1000});
    assertThat(planned.plus(finder.all()).wholeSinceMillis(0, 1000)).isEqualTo(51);
  }

  @Test
  void itKeepsOtherPartitionsFromTakingValuesThatWereReadThere() {
    LogHoles holes = new LogHoles(List.of(LogHoles.Hole.ofRetention(0, 5)));
    assertThat(holes.in(1).wholeSinceMillis(1, 0)).isEqualTo(LogHoles.Hole.BEFORE_READING);
  }

  @Test
  void aHoleIsLaterThanAllThatWasReadBeforeIt() {
    HoleFinder earlier = new HoleFinder();
    earlier.watch(LogHoles.NONE, new long[1]);
    earlier.search(0, 400, fetched(400), 401, 5000, false);
    finder.watch(earlier.all(), new long[1]);

    // The times have since gone back.
    fetch(5, 20, 7);
    assertThat(finder.all().wholeSinceMillis(0, 7)).isEqualTo(4001);
  }

  /** Begins to read a log that ends at 10 with the offsets 0 and 1. */
  private void beginFirstRead() {
    finder.watch(LogHoles.NONE, new long[1]);
    assertThat(finder.surveyFor(BROKER, 0, 0, fetched(0, 1), 10, true)).isNull();
    finder.search(0, 0, fetched(0, 1), 10, 5000, true);
  }

  /** Makes the survey that the gap at offset 2 needs, of a log that has these offsets. */
  private void survey(long... log) {
    finish(finder, finder.surveyFor(BROKER, 0, 2, fetched(4), 10, false), log);
    assertThat(finder.surveyFor(BROKER, 0, 2, fetched(4), 10, false)).isNull();
  }

  private static void finish(HoleFinder finder, @Nullable GapSurvey wanted, long... log) {
    GapSurvey survey = requireNonNull(wanted);
    while (!survey.isOver()) {
      long[] next = LongStream.of(log).filter(at -> at >= survey.offset()).limit(2).toArray();
      survey.take(fetched(next).all(), 10);
    }
    finder.note(survey);
  }

  @Test
  void theGapsOfAFirstReadHideNothingFromTheRecordsAfterTheLastOne() {
    beginFirstRead();
    assertThat(finder.all().wholeSinceMillis(0, 1)).isEqualTo(Long.MIN_VALUE);
    survey(0, 1, 4, 7, 8, 9);
    assertThat(finder.hasOnlyOldGaps(0, 2, fetched(4, 7, 8))).isTrue();
    assertThat(finder.hasOnlyOldGaps(0, 2, fetched(4, 7, 9))).isFalse();
    fetch(2, 10, 4);
    finder.watch(LogHoles.NONE, new long[] {5});
    fetch(5, 20, 7);
    assertThat(finder.all().wholeSinceMillis(0, 7)).isEqualTo(LogHoles.Hole.AFTER_ALL_ROWS);
    assertThat(finder.all().wholeSinceMillis(0, 8)).isEqualTo(LogHoles.Hole.BEFORE_READING);
    fetch(8, 20, 8, 9, 12);
    assertThat(finder.all().wholeSinceMillis(0, 12)).isEqualTo(121);
  }

  @Test
  void aCleaningThatHasRemovedWhatAFirstReadHasReadLeavesAHole() {
    beginFirstRead();
    survey(1, 4, 5, 6, 7, 8, 9);
    fetch(2, 10, 4);
    assertThat(finder.all().wholeSinceMillis(0, 4)).isEqualTo(41);
  }

  @Test
  void aReplicaThatIsCleanedLessHasFewerOldGaps() {
    beginFirstRead();
    survey(0, 1, 4, 8, 9);
    fetch(2, 10, 4);
    assertThat(finder.hasOnlyOldGaps(0, 5, fetched(8))).isTrue();
    finish(finder, finder.surveyFor(BROKER + 1, 0, 5, fetched(5), 10, false), 5, 6, 7, 8, 9);
    assertThat(finder.hasOnlyOldGaps(0, 5, fetched(8))).isFalse();
  }

  @Test
  void aGapAfterTheLastOldOneIsAHoleAlsoForAnotherReader() {
    beginFirstRead();
    survey(0, 1, 4, 5, 6, 7, 8, 9);
    fetch(2, 10, 4, 5);
    HoleFinder next = new HoleFinder();
    next.watch(finder.all().after(new long[] {6}), new long[] {6});
    assertThat(next.surveyFor(BROKER, 0, 6, fetched(8), 10, false)).isNull();
    next.search(0, 6, fetched(8), 10, 5000, false);
    assertThat(next.all().wholeSinceMillis(0, 8)).isEqualTo(81);
  }

  @Test
  void aHoleLastsToWhereTheLogEndedWhenItWasFound() {
    fetch(0, 3, 2);
    finder.watch(LogHoles.NONE, new long[] {3});
    fetch(3, 5, 3, 4);
    assertThat(finder.all().holes()).isEmpty();
    assertThat(finder.all().compacted()).isTrue();
    fetch(5, 20, 5, 7, 8);
    assertThat(finder.all().holes()).containsExactly(new LogHoles.Hole(0, 6, 20, 71));
    // What was read since then may have lost its successor to a further cleaning.
    fetch(9, 22, 12);
    assertThat(finder.all().wholeSinceMillis(0, 8)).isEqualTo(71);
    assertThat(finder.all().wholeSinceMillis(0, 12)).isEqualTo(121);
    finder.watch(LogHoles.NONE, new long[] {9});
    assertThat(finder.all().holes()).containsExactly(new LogHoles.Hole(0, 9, 22, 121));
    finder.watch(LogHoles.NONE, new long[] {22});
    assertThat(finder.all().holes()).isEmpty();
  }

  @Test
  void aDeleteThatExpiresAfterTheSurveyLeavesNoOldGap() {
    beginFirstRead();
    DefaultRecordBatch delete =
        (DefaultRecordBatch)
            MemoryRecords.withRecords(4, Compression.NONE, new SimpleRecord(new byte[1], null))
                .firstBatch();
    List<DefaultRecordBatch> log = new ArrayList<>(fetched(7, 8, 9).all());
    log.addFirst(delete);
    GapSurvey survey = requireNonNull(finder.surveyFor(BROKER, 0, 2, fetched(4), 10, false));
    survey.take(log, 10);
    finish(finder, survey, 0, 1);
    FetchedBatches whole = new FetchedBatches(log, log, 0);

    assertThat(finder.hasOnlyOldGaps(0, 2, whole)).isTrue();
    assertThat(finder.hasOnlyOldGaps(0, 2, fetched(7, 8, 9))).isFalse();

    HoleFinder next = new HoleFinder();
    next.watch(finder.all(), new long[] {2});
    assertThat(next.hasOnlyOldGaps(0, 2, fetched(7, 8, 9))).isFalse();
    assertThat(next.hasOnlyOldGaps(0, 5, fetched(7, 8, 9))).isTrue();
  }

  @Test
  void aNewDeleteNeitherMakesUpForAnExpiredOneNorCountsAsALoss() {
    beginFirstRead();
    surveyAll(finder, 2, withDeletes(List.of(4L), 0, 1, 7, 8, 9));

    assertThat(finder.hasOnlyOldGaps(0, 2, withDeletes(List.of(10L), 7, 8, 9))).isFalse();
    assertThat(finder.hasOnlyOldGaps(0, 2, withDeletes(List.of(4L, 10L), 7, 8, 9))).isTrue();
  }

  @Test
  void anotherReaderGoesOnWithAFirstReadIfAllDeletesAreStillThere() {
    beginFirstRead();
    surveyAll(finder, 2, withDeletes(List.of(3L, 6L, 9L), 0, 1, 8));

    HoleFinder next = new HoleFinder();
    next.watch(finder.all(), new long[] {4});
    surveyAll(next, 4, withDeletes(List.of(3L, 6L, 9L), 0, 1, 8));
    assertThat(next.hasOnlyOldGaps(0, 4, withDeletes(List.of(6L, 9L), 8))).isTrue();

    HoleFinder late = new HoleFinder();
    late.watch(next.all(), new long[] {4});
    surveyAll(late, 4, withDeletes(List.of(3L, 9L), 0, 1, 8));
    assertThat(late.hasOnlyOldGaps(0, 4, withDeletes(List.of(9L), 8))).isFalse();
  }

  /** Makes the survey that a reader needs which is at an offset before a gap. */
  private static void surveyAll(HoleFinder finder, long offset, FetchedBatches log) {
    GapSurvey survey = requireNonNull(finder.surveyFor(BROKER, 0, offset, fetched(8), 10, false));
    while (!survey.isOver()) {
      survey.take(
          log.all().stream().filter(batch -> batch.baseOffset() >= survey.offset()).toList(), 10);
    }
    finder.note(survey);
  }

  private static FetchedBatches withDeletes(List<Long> deletes, long... values) {
    List<DefaultRecordBatch> log = new ArrayList<>(fetched(values).all());
    for (long offset : deletes) {
      log.add(
          (DefaultRecordBatch)
              MemoryRecords.withRecords(
                      offset, Compression.NONE, new SimpleRecord(new byte[1], null))
                  .firstBatch());
    }
    log.sort(Comparator.comparingLong(DefaultRecordBatch::baseOffset));
    return new FetchedBatches(log, log, 0);
  }
}
