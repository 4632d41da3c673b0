package io.tidemark.worker.sources;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.OffsetSet;
import io.tidemark.connectors.ReaderMemory;
import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.catalog.SourceStream;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.ReaderReport;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A position in each of a worker's partitions of one source, and the reader that moves them. Lanes
 * may poll it at once, but no poll may overlap {@link #assign}, {@link #connectAs} or {@link
 * #close}.
 */
final class SourcePosition implements AutoCloseable {
  final PollPace pace = new PollPace();

  private final Connectors connectors;
  private final ReaderMemory memory;
  private final Runnable onArrival;
  private SourceStream stream;
  private final SortedMap<Integer, Long> positions = new TreeMap<>();
  private String identity = "";
  private Map<RelationId, WantedColumns> columns = Map.of();
  private List<SourceGaps.Gap> leftOut = List.of();
  private long[] wholeBefore = {};
  private long @Nullable [] ends;
  private @Nullable SourceReader reader;
  private boolean announces;

  SourcePosition(
      Connectors connectors, SourceStream stream, ReaderMemory memory, Runnable onArrival) {
    this.memory = memory;
    this.onArrival = onArrival;
    this.connectors = connectors;
    this.stream = stream;
  }

  /**
   * Takes on the partitions. Those that it has already never go back, unless it {@code rewinds}
   * because what it read since the starts was rolled back.
   */
  synchronized void assign(
      String logIdentity,
      Map<RelationId, WantedColumns> columnsRead,
      int[] partitions,
      long[] starts,
      ReaderOrders orders,
      boolean rewinds) {
    SortedMap<Integer, Long> before = positions();
    if (!logIdentity.equals(identity)
        || !columnsRead.equals(columns)
        || (rewinds && failure() != null)) {
      close();
    }
    identity = logIdentity;
    columns = columnsRead;
    positions.clear();
    for (int partition : partitions) {
      long reached = before.getOrDefault(partition, -1L);
      long position = rewinds ? starts[partition] : Math.max(reached, starts[partition]);
      positions.put(partition, position);
      if (position != reached || (rewinds && memory.movesWithinOffsets())) {
        memory.moved(partition, orders);
        if (reader != null) {
          seek(reader, partition, position);
        }
      } else if (reader == null && position == starts[partition]) {
        memory.rested(partition, orders);
      }
    }
    memory.retain(positions.keySet());
    if (reader != null) {
      before.keySet().stream()
          .filter(partition -> !positions.containsKey(partition))
          .forEach(reader::unassign);
    }
  }

  /**
   * Goes on from the same positions with other columns, or options such as a new password. A reader
   * that has failed, or waits at a gap, tries again after any change, since a RESUME can follow the
   * stop so closely that no epoch lies between them.
   */
  @SuppressWarnings("ReferenceEquality") // It spares each epoch a comparison of all options.
  synchronized void connectAs(SourceStream current) {
    if (current == stream) {
      return;
    }
    if (!current.source().options().equals(stream.source().options())
        || !current.hasColumnsOf(stream)
        || ((failure() != null || memory.waitsForLeader()) && !current.equals(stream))) {
      close();
    } else if (reader != null) {
      reader.follow(current.source());
    }
    stream = current;
  }

  /** Returns a replica of the positions. */
  synchronized SortedMap<Integer, Long> positions() {
    SourceReader open = reader;
    if (open != null) {
      positions.replaceAll((partition, _) -> open.position(partition));
      memory.notePositions();
    }
    return new TreeMap<>(positions);
  }

  /** See {@link io.tidemark.protocol.EpochPlan.Feed#ends}. Follows each {@link #assign}. */
  synchronized void endAt(long @Nullable [] offsets) {
    boolean wasLimited = ends != null;
    ends = offsets;
    if (reader != null && (wasLimited || offsets != null)) {
      limitToEnds(reader);
    }
  }

  /** Returns how many offsets lie before the ends. A reader that has failed will pass none. */
  synchronized long offsetsToEnds() {
    long[] offsets = ends;
    if (offsets == null || failure() != null) {
      return 0;
    }
    return positions().headMap(offsets.length).entrySet().stream()
        .mapToLong(at -> Math.max(0, offsets[at.getKey()] - at.getValue()))
        .sum();
  }

  private void limitToEnds(SourceReader open) {
    for (int p : positions.keySet()) {
      open.limit(p, ends == null ? SourceReader.UNLIMITED : p < ends.length ? ends[p] : 0);
    }
  }

  /** See {@link ReaderMemory#follow}. */
  synchronized void follow(ReaderOrders orders, long[] starts) {
    memory.follow(orders, starts);
  }

  /** See {@link ReaderMemory#followAsReplay}. */
  synchronized void followAsReplay(ReaderOrders orders, long[] starts) {
    memory.followAsReplay(orders, starts);
  }

  /** See {@link ReaderMemory#takeNews}. */
  synchronized ReaderReport takeNews() {
    return memory.takeNews();
  }

  /** See {@link ReaderMemory#findings}. */
  synchronized ReaderReport findings() {
    return memory.findings();
  }

  /** See {@link ReaderMemory#report}. The positions are those that were last returned. */
  synchronized ReaderReport report(boolean hasPositions) {
    return memory.report(hasPositions);
  }

  /** See {@link SourceReader#needsAllBefore}. A reader that has failed for less goes on. */
  synchronized void needsAllBefore(long[] offsets) {
    wholeBefore = offsets;
    if (offsets.length == 0 && lacksEvents()) {
      close();
    } else if (reader != null) {
      reader.needsAllBefore(offsets);
    }
  }

  /** See {@link SourceReader#leaveOut}. */
  synchronized void leaveOut(List<SourceGaps.Gap> gaps) {
    if (!gaps.equals(leftOut)) {
      leftOut = gaps;
      close();
    }
  }

  /** Returns whether it has failed for want of the events that it was told to need. */
  synchronized boolean lacksEvents() {
    SourceFailure failure = failure();
    return failure != null && failure.kind() == SourceFailure.Kind.HISTORY_GONE;
  }

  int poll(int maxEvents, SourceReader.Sink sink) {
    SourceReader open;
    synchronized (this) {
      if (positions.isEmpty()) {
        return 0;
      }
      open = reader();
    }
    return open.poll(maxEvents, sink);
  }

  /** Returns how to find the events that come without a call of the listener. */
  synchronized Polling polling() {
    if (reader == null || announces) {
      return Polling.NEVER;
    }
    return reader.isSteady() ? Polling.BY_RATE : Polling.OFTEN;
  }

  synchronized void aimAt(long nanos) {
    if (reader != null) {
      reader.aimAt(nanos);
    }
  }

  synchronized void limit(SortedMap<Integer, Long> ends) {
    ends.forEach((partition, end) -> reader().limit(partition, end));
  }

  synchronized @Nullable SourceFailure failure() {
    return reader == null ? null : reader.typedFailure();
  }

  synchronized @Nullable String obstacle() {
    return reader == null ? null : reader.obstacle().orElse(null);
  }

  synchronized boolean isCutOff() {
    return reader != null && reader.isCutOff();
  }

  /** Lets go of the reader and keeps the positions. The next poll opens another. */
  @Override
  public synchronized void close() {
    if (reader != null) {
      positions();
      memory.closing();
      reader.close();
      reader = null;
    }
  }

  private void seek(SourceReader open, int partition, long position) {
    open.seek(identity, partition, position);
    memory.sought(partition);
  }

  private SourceReader reader() {
    if (reader == null) {
      SourceReader opened = connectors.reader(stream, columns);
      memory.opened(opened);
      opened.needsAllBefore(wholeBefore);
      opened.leaveOut(OffsetSet.of(leftOut));
      positions.forEach((partition, position) -> seek(opened, partition, position));
      if (ends != null) {
        limitToEnds(opened);
      }
      announces = opened.onArrival(onArrival);
      reader = opened;
    }
    return reader;
  }
}
