package io.tidemark.connectors.records;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.types.Batch;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where the records of one poll lie, and which of them were rejected, so that a row can
 * be traced to its record. It passes on to the poll's sink.
 */
public final class RowPositions implements SourceReader.Sink {
  private final Set<SourceReader.Position> rejected = new HashSet<>();
  private int[] partitions = {};
  private long[] offsets = {};
  private long[] recordMillis = {};
  private boolean keepsTimes;
  private int size;
  private boolean isByRow;
  private boolean isTentative;
  private boolean hasWithheld;
  private SourceReader.@Nullable Sink sink;

  public void begin(SourceReader.Sink target) {
    sink = target;
    keepsTimes = target.judgesTimes();
    size = 0;
    isByRow = false;
    rejected.clear();
    hasWithheld = false;
  }

  /** Says whether the next records are tentative, so that no rejection of them is passed on. */
  public void setTentative(boolean tentative) {
    isTentative = tentative;
  }

  /** Returns whether a tentative record has been rejected. */
  public boolean hasWithheld() {
    return hasWithheld;
  }

  public void add(int partition, long offset, long timeMillis) {
    reserve(1);
    if (keepsTimes) {
      recordMillis[size] = timeMillis;
    }
    partitions[size] = partition;
    offsets[size++] = offset;
  }

  public void addAll(int partition, ValueRun run) {
    reserve(run.size);
    Arrays.fill(partitions, size, size + run.size, partition);
    for (int i = 0; i < run.size; i++) {
      offsets[size + i] = run.firstOffset + i;
    }
    for (int i = 0; keepsTimes && i < run.size; i++) {
      recordMillis[size + i] = run.timeMillis(i);
    }
    size += run.size;
  }

  private void reserve(int more) {
    if (size + more > offsets.length) {
      offsets = Arrays.copyOf(offsets, Math.max(256, Math.max(size + more, 2 * size)));
      partitions = Arrays.copyOf(partitions, offsets.length);
      recordMillis = Arrays.copyOf(recordMillis, offsets.length);
    }
  }

  @Override
  public void events(Batch events) {
    requireNonNull(sink).events(events, this::positionOf);
  }

  @Override
  public RejectedOffsets.Verdict verdictOn(int partition, long offset) {
    return requireNonNull(sink).verdictOn(partition, offset);
  }

  @Override
  public boolean hasAccepted(int partition, long from, long to) {
    return requireNonNull(sink).hasAccepted(partition, from, to);
  }

  @Override
  public boolean isReplay() {
    return requireNonNull(sink).isReplay();
  }

  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {
    if (isTentative) {
      hasWithheld = true;
      return;
    }
    rejected.add(new SourceReader.Position(partition, offset));
    requireNonNull(sink).rejected(partition, offset, reason, payload);
  }

  private SourceReader.Position positionOf(int row) {
    if (!isByRow && !rejected.isEmpty()) {
      int rows = 0;
      for (int record = 0; record < size; record++) {
        if (!rejected.contains(new SourceReader.Position(partitions[record], offsets[record]))) {
          partitions[rows] = partitions[record];
          recordMillis[rows] = recordMillis[record];
          offsets[rows++] = offsets[record];
        }
      }
    }
    isByRow = true;
    return new SourceReader.Position(
        partitions[row], offsets[row], keepsTimes ? recordMillis[row] : -1);
  }
}
