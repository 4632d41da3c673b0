package io.tidemark.plan.progress;

import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.UnfilledColumn;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * What a reader of a topic has found.
 *
 * @param marks those of its offsets, by partition. Only a stream's own reader reports any, or gaps.
 * @param tailPrints likewise, of the partitions in which it has read records
 * @param holes those that it knows of
 * @param unfilled the columns that its events of this epoch had no field for
 */
public record TopicReport(
    SortedMap<Integer, Integer> marks,
    SortedMap<Integer, Tail> tailPrints,
    LogHoles holes,
    GapReport gaps,
    List<UnfilledColumn> unfilled)
    implements ReaderReport {
  private static final TopicReport EMPTY = new TopicReport(LogHoles.NONE, List.of());

  /** See {@link TopicState#tailPrints} and {@link TopicState#lastRecords}. */
  public record Tail(long print, long lastRecord) {}

  public TopicReport(LogHoles holes, List<UnfilledColumn> unfilled) {
    this(
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        holes,
        GapReport.NONE,
        unfilled);
  }

  public static TopicReport of(ReaderReport report) {
    return report instanceof TopicReport own ? own : EMPTY;
  }

  @Override
  public ReaderReport plus(ReaderReport other) {
    if (!(other instanceof TopicReport more)) {
      return this;
    }
    return new TopicReport(
        marks.isEmpty() ? more.marks : marks,
        tailPrints.isEmpty() ? more.tailPrints : tailPrints,
        holes.plus(more.holes),
        gaps.equals(GapReport.NONE) ? more.gaps : gaps,
        more.unfilled.isEmpty()
            ? unfilled
            : Stream.concat(unfilled.stream(), more.unfilled.stream()).distinct().toList());
  }
}
