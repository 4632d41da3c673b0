package io.tidemark.connectors.kafka.gaps;

import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.LogHoles.FirstRead;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Tells the gaps that a first read finds in a partition from those of a cleaning that overtakes it.
 * Up to its last gap a log has one record of each key, so no record that is there after that gap
 * was seen has a successor before it. The survey therefore looks for the last gap, and then checks
 * that all that has been read so far is still there. Not every broker cleans so thoroughly, so it
 * also notes the deletes, which may expire before the reader comes.
 */
public final class GapSurvey {
  final int broker;
  final SeenDeletes deletes = new SeenDeletes();

  private final FirstRead read;
  private final long readTo;
  private long offset;
  private long cleanBefore;
  private boolean looksBack;
  private boolean isOfPart;
  private boolean hasGivenUp;

  /**
   * Makes the survey of a broker's replica, for a reader that is at an offset. If the read has the
   * deletes of an earlier survey, it goes over those as well.
   */
  GapSurvey(int broker, FirstRead read, long readTo) {
    this.broker = broker;
    this.read = read;
    this.readTo = readTo;
    offset = read.deletes() == null ? readTo : Math.min(readTo, read.deletes().from());
  }

  /** Makes one that only lists the {@link SeenDeletes} between two offsets. */
  static GapSurvey ofPart(int broker, int partition, LogHoles.Deletes part) {
    GapSurvey survey =
        new GapSurvey(
            broker, new FirstRead(partition, part.to(), part.to(), 0, 0, part), part.to());
    survey.isOfPart = true;
    return survey;
  }

  /** Returns that part, or null for a survey of gaps. */
  LogHoles.@Nullable Deletes part() {
    return isOfPart ? read.deletes() : null;
  }

  /** Returns where to fetch next. */
  public long offset() {
    return offset;
  }

  /** Takes what a fetch from there has brought. */
  public void take(Iterable<? extends RecordBatch> batches, long logEnd) {
    for (RecordBatch any : batches) {
      if (offset >= end()) {
        break;
      }
      if (any instanceof DefaultRecordBatch batch
          && offset < read.to()
          && FetchedBatches.hasGap(batch, Math.max(offset, read.from()))) {
        if (looksBack) {
          giveUp();
          return;
        }
        cleanBefore = batch.nextOffset();
      }
      if (any instanceof DefaultRecordBatch batch && !looksBack) {
        deletes.add(batch);
      }
      offset = Math.max(offset, any.nextOffset());
    }
    if (offset < end() && offset >= logEnd) {
      giveUp();
    } else if (offset >= end() && !looksBack) {
      looksBack = true;
      offset = read.from();
    }
  }

  /** Ends it without proof for any gap, as when the log has lost what was to be looked at. */
  public void giveUp() {
    hasGivenUp = true;
    cleanBefore = 0;
    looksBack = true;
    offset = readTo;
  }

  boolean hasGivenUp() {
    return hasGivenUp;
  }

  public boolean isOver() {
    return looksBack && offset >= readTo;
  }

  FirstRead result() {
    return new FirstRead(
        read.partition(),
        read.from(),
        read.to(),
        cleanBefore,
        deletes.end(),
        isFirst() ? deletes.digest() : null);
  }

  /** Returns whether it has seen every delete that the first survey saw. */
  boolean hasAllDeletes() {
    return isFirst() || (read.deletes() != null && read.deletes().equals(deletes.digest()));
  }

  private boolean isFirst() {
    return read.cleanBefore() == FirstRead.UNSURVEYED;
  }

  private long end() {
    return looksBack
        ? readTo
        : Math.max(read.to(), read.deletes() == null ? 0 : read.deletes().to());
  }
}
