package io.tidemark.connectors.kafka.gaps;

import io.tidemark.connectors.kafka.batch.FenceCount;
import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.Marks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Takes the {@link FenceCount} of one partition's fetch on through the log, until it comes out
 * even. If the log ends first, some of the missing offsets were no fences.
 */
public final class FenceSearch {
  /** The producers that are known to be within a transaction at the fetch offset. */
  private final Set<Long> writing = new HashSet<>();

  /**
   * At least so many fences before the fetch offset still await their markers. It goes from reader
   * to reader in the {@link Marks}, or each of those transactions could stand for a lost record.
   */
  private long open;

  private FenceCount count = new FenceCount(0, 0, Set.of(), 0);
  private long stableEnd;
  private long logEnd;

  /** Where the last count came out even, so that no part of the log is searched twice. */
  private long evenAt;

  /** Takes the next fetch. Its gaps count only if they were taken for fences. */
  public void begin(
      long offset, FetchedBatches fetched, long lastStableOffset, long fetchedLogEnd) {
    logEnd = fetchedLogEnd;
    stableEnd = fetched.gapless() ? lastStableOffset : 0;
    long unseen = fetched.gapless() && offset >= evenAt ? Math.max(0, open - writing.size()) : 0;
    count = new FenceCount(Math.max(offset, evenAt), stableEnd, writing, unseen);
    if (fetched.gapless()) {
      fetched.all().forEach(count::add);
    }
  }

  /** Takes what follows the batches that it has seen. */
  public void search(Iterable<? extends RecordBatch> batches) {
    for (RecordBatch batch : batches) {
      if (!isSearching()) {
        return;
      }
      count.add(batch);
    }
  }

  public boolean isSearching() {
    return count.unmatched() > 0 && count.offset() < logEnd;
  }

  public boolean hasFoundLoss() {
    return count.unmatched() > 0 && !isSearching();
  }

  /**
   * Notes that the fetch from an offset is going to be read. Returns the mark after each of its
   * committed batches, and then the one after its last batch.
   */
  public int[] finish(long offset, FetchedBatches fetched) {
    evenAt = Math.max(evenAt, Math.min(count.offset(), stableEnd));
    open = open > 0 && fetched.hasGapFrom(offset) ? 0 : open;
    List<DefaultRecordBatch> committed = fetched.committed();
    int[] marks = new int[committed.size() + 1];
    int marked = 0;
    long expected = offset;
    for (RecordBatch batch : fetched.all()) {
      open += fetched.gapless() ? Math.max(0, batch.baseOffset() - expected) : 0;
      expected = Math.max(expected, batch.nextOffset());
      if (batch.isControlBatch()) {
        open = Math.max(0, open - 1);
        writing.remove(batch.producerId());
      } else if (batch.isTransactional()) {
        writing.add(batch.producerId());
      }
      marks[committed.size()] = Marks.exact(batch.partitionLeaderEpoch(), open);
      if (marked < committed.size() && committed.get(marked).baseOffset() == batch.baseOffset()) {
        marks[marked++] = marks[committed.size()];
      }
    }
    return marks;
  }

  /** Takes the mark of a fetch offset at which reading begins, or begins again. */
  public void beginAt(int mark) {
    open = Marks.openFences(mark);
    writing.clear();
  }
}
