package io.tidemark.connectors.topic;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.ReaderMemory;
import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.ReaderReport;
import io.tidemark.plan.progress.TopicOrders;
import io.tidemark.plan.progress.TopicReport;
import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.UnfilledColumn;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps a cursor's marks, its needs and the holes that it has met, from one reader to the next. */
public final class TopicMemory implements ReaderMemory {
  private final SortedMap<Integer, Integer> marks = new TreeMap<>();
  private final SortedMap<Integer, TopicReport.Tail> prints = new TreeMap<>();
  private NeededRecords needs = NeededRecords.NONE;
  private Places expected = new Places(new long[0], new int[0]);

  /** Null while it need not look for any. */
  private @Nullable LogHoles holes;

  private LogHoles ofClosedReaders = LogHoles.NONE;
  private @Nullable TopicReader reader;

  @Override
  public void follow(ReaderOrders orders, long[] starts) {
    TopicOrders own = TopicOrders.of(orders);
    need(own.needs());
    LogHoles known = own.holes();
    if (known != null) {
      holes = holes().after(starts).plus(known);
      if (reader != null) {
        reader.watch(known, starts);
      }
    }
  }

  @Override
  public void followAsReplay(ReaderOrders orders, long[] starts) {
    TopicOrders own = TopicOrders.of(orders);
    need(own.needs().forReplay());
    expected = new Places(starts, own.marks());
    if (reader != null) {
      reader.expectBefore(expected);
    }
  }

  private void need(NeededRecords needed) {
    needs = needed;
    if (reader != null) {
      reader.needs(needed);
    }
  }

  @Override
  public void moved(int partition, ReaderOrders orders) {
    prints.remove(partition);
    int[] given = TopicOrders.of(orders).marks();
    marks.put(partition, partition < given.length ? given[partition] : TopicReader.NO_MARK);
  }

  /** The leader adds to a mark what it sees of the log while nobody reads. */
  @Override
  public void rested(int partition, ReaderOrders orders) {
    if (partition < TopicOrders.of(orders).marks().length) {
      moved(partition, orders);
    }
  }

  @Override
  public void retain(Set<Integer> partitions) {
    marks.keySet().retainAll(partitions);
    prints.keySet().retainAll(partitions);
  }

  /** A warm-up may give it any reader, since earlier releases stored a topic's state for all. */
  @Override
  public void opened(SourceReader opened) {
    if (opened instanceof TopicReader topic) {
      reader = topic;
      topic.needs(needs);
      if (holes != null) {
        topic.watch(holes, new long[0]);
      }
      topic.expectBefore(expected);
    }
  }

  @Override
  public void sought(int partition) {
    if (reader != null) {
      reader.expect(partition, requireNonNull(marks.get(partition)));
    }
  }

  @Override
  public void notePositions() {
    TopicReader open = reader;
    if (open != null) {
      marks.replaceAll((partition, _) -> open.mark(partition));
      for (int partition : marks.keySet()) {
        long print = open.tailPrint(partition);
        if (print != 0) {
          prints.put(partition, new TopicReport.Tail(print, open.lastRecord(partition)));
        }
      }
    }
  }

  @Override
  public void closing() {
    ofClosedReaders = holes().lasting();
    holes = holes == null ? null : holes();
    reader = null;
  }

  @Override
  public boolean waitsForLeader() {
    return !gaps().questions().isEmpty();
  }

  @Override
  public ReaderReport takeNews() {
    List<UnfilledColumn> unfilled = reader == null ? List.of() : reader.takeUnfilled();
    return unfilled.isEmpty() ? ReaderReport.NONE : new TopicReport(LogHoles.NONE, unfilled);
  }

  @Override
  public ReaderReport findings() {
    return new TopicReport(holes(), List.of());
  }

  @Override
  public ReaderReport report(boolean hasPositions) {
    return new TopicReport(
        hasPositions ? new TreeMap<>(marks) : new TreeMap<>(),
        hasPositions ? new TreeMap<>(prints) : new TreeMap<>(),
        holes(),
        gaps(),
        List.of());
  }

  /** Returns the holes that this reader or an earlier one has found. */
  private LogHoles holes() {
    LogHoles found = reader != null ? reader.holes() : requireNonNullElse(holes, LogHoles.NONE);
    return found.plus(ofClosedReaders);
  }

  private GapReport gaps() {
    return reader == null ? GapReport.NONE : reader.gaps();
  }
}
