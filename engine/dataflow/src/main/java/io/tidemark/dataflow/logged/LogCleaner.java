package io.tidemark.dataflow.logged;

import com.google.common.math.LongMath;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.logged.Chunks.Label;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Timestamps;

/**
 * Frees a log and its index.
 *
 * <p>A <i>round</i> goes through the partitions in the order of their hashes, trims their lists,
 * and writes what they still have from before a new horizon. That becomes the base, and the recent
 * chunks before the horizon go unread. A round begins once two or three times its cost has come in
 * new rows. Where rows matter only for a time there is no base, and the horizon waits for no round.
 */
final class LogCleaner {
  /** A chunk holds up those behind it, so it waits for no row further ahead of the others. */
  private static final long PATIENCE_MICROS = 600 * Timestamps.MICROS_PER_SECOND;

  /** So many partitions and rows of a round need no budget for each new row. */
  private static final int FREE_WORK_PER_ROW = 3;

  private static final int STEP_CELLS = 256;
  private static final int STEP_BYTES = 1 << 20;

  /** What a round writes beyond this for a partition or a row needs budget even under load. */
  private static final int FREE_BYTES_PER_WORK = 512;

  private static final int FREE_CHUNKS = 4;
  private static final int ROWS_PER_FREE_CHUNK = 64;

  private final Shape shape;
  private final Arrivals arrivals;
  private final Indexer indexer;
  private final Carries carries;
  private final RowList list;
  private final Chunks.Page page = new Chunks.Page();
  private final BytesVector row = new BytesVector();
  private final StringList kept = new StringList();
  private long writtenBytes;

  LogCleaner(Shape shape, Arrivals arrivals, Indexer indexer, Carries carries) {
    this.shape = shape;
    this.arrivals = arrivals;
    this.indexer = indexer;
    this.carries = carries;
    list = shape.newList();
  }

  /** Returns the label of rows, given their latest time and one that is known to be no outlier. */
  static Label labelOf(long latest, long usual) {
    long ripe = Math.min(latest, LongMath.saturatedAdd(usual, PATIENCE_MICROS));
    return new Label(ripe, latest, Chunks.Content.ROWS);
  }

  /** Returns false if it has met a partition that is too large to be written in one turn. */
  boolean clean(ChunkLog log, WindowIndex index, int newRows, TurnBudget budget) {
    long horizon = LongMath.saturatedSubtract(index.watermark, shape.reach.spanMicros());
    if (log.roundHash != ChunkLog.NO_ROUND && index.foldedMicros > log.roundHorizon) {
      // A lost epoch has begun a later round, whose carries this one would count twice.
      log.roundHash = ChunkLog.NO_ROUND;
    }
    if (hasRipe(log, horizon)) {
      if (isRoundDue(log, index, horizon)) {
        beginRound(log, index, horizon);
      }
      log.horizon = shape.reach.keepsRowsByTime() ? Math.max(log.horizon, horizon) : log.horizon;
    }
    if (log.roundHash == ChunkLog.NO_ROUND && log.spare.isEmpty() && !hasRipe(log, log.horizon)) {
      return true;
    }
    budget.beginTurn();
    // Under load a round is spread out, since it competes with the rows that pay for it.
    for (long free = (long) FREE_WORK_PER_ROW * newRows;
        log.roundHash != ChunkLog.NO_ROUND && (newRows > 0 ? free > 0 : budget.isLeft()); ) {
      long nextHash = chooseLists(log, index);
      if (nextHash == ChunkLog.NO_ROUND) {
        return false;
      }
      writtenBytes = 0;
      long work = step(log, index, nextHash);
      free -= work;
      long wideBytes = Math.max(0, writtenBytes - FREE_BYTES_PER_WORK * work);
      if (newRows == 0) {
        budget.pay(TurnBudget.ROW_OVERHEAD_BYTES * work + wideBytes);
      } else if (wideBytes > 0 && !budget.pay(wideBytes)) {
        break;
      }
    }
    dropChunks(log, index, FREE_CHUNKS + newRows / ROWS_PER_FREE_CHUNK, budget);
    return true;
  }

  private static boolean hasRipe(ChunkLog log, long horizon) {
    return !log.recent.isEmpty() && log.firstLabel.ripeMicros() < horizon;
  }

  private boolean isRoundDue(ChunkLog log, WindowIndex index, long horizon) {
    if (log.roundHash != ChunkLog.NO_ROUND || !log.spare.isEmpty() || horizon <= log.horizon) {
      return false;
    }
    if (log.lastRipeMicros < horizon) {
      // The input has paused, and may never pay for more than a small round.
      return log.rowsSinceRound + STEP_CELLS >= log.baseRows;
    }
    // A little chance keeps the shards from having their rounds together.
    long quarters = shape.reach.keepsRowsByTime() ? 4 : 8 + log.baseRows % 5;
    return log.rowsSinceRound >= quarters * Math.max(log.baseRows, index.cells.size()) / 4;
  }

  private void beginRound(ChunkLog log, WindowIndex index, long horizon) {
    log.roundHash = 0;
    log.roundHorizon = Math.max(horizon, index.foldedMicros);
    log.spareRows = 0;
    log.rowsSinceRound = 0;
    index.foldUpTo(log);
  }

  /**
   * Takes as many of the next partitions as fit a step. Returns the hash after them, or {@link
   * ChunkLog#NO_ROUND} if the first alone does not fit a turn.
   */
  private long chooseLists(ChunkLog log, WindowIndex index) {
    for (int cells = STEP_CELLS; ; cells /= 4) {
      long nextHash = arrivals.takeLists(index.cells, log.roundHash, cells);
      long bytes = shape.reach.keepsRowsByTime() ? 0 : bytesToKeep(log, index);
      if (bytes <= STEP_BYTES || cells == 1) {
        return bytes <= TurnBudget.MAX_TURN_BYTES ? nextHash : ChunkLog.NO_ROUND;
      }
    }
  }

  /** A list has its key once, but the log has it in each row. */
  private long bytesToKeep(ChunkLog log, WindowIndex index) {
    long bytes = 0;
    for (int group = 0; group < arrivals.groupCount; group++) {
      indexer.fetch(group);
      list.open(arrivals.blocks[group]);
      shape.reach.trim(list, index.keptMicros());
      list.close();
      for (int each = list.head;
          each < list.end
              && list.time(each) < log.roundHorizon
              && bytes <= TurnBudget.MAX_TURN_BYTES;
          each++) {
        bytes += list.bytesOf(each);
      }
    }
    return bytes;
  }

  /** Visits the chosen partitions, and returns how many those and their kept rows are. */
  private long step(ChunkLog log, WindowIndex index, long nextHash) {
    log.roundHash = nextHash;
    long rowsBefore = log.spareRows;
    kept.clear();
    for (int group = 0; group < arrivals.groupCount; group++) {
      indexer.fetch(group);
      if (indexer.trim(index, group) && !shape.reach.keepsRowsByTime()) {
        list.open(arrivals.blocks[group]);
        keepEarlyRows(log, index);
      }
    }
    log.spare.add(kept, Label.before(log.roundHorizon));
    log.spare.add(carries.take(), Label.CARRIES);
    if (log.roundHash == Cells.HASHES) {
      log.endRound();
      index.repack();
    }
    return 1 + arrivals.groupCount + (log.spareRows - rowsBefore) / 2;
  }

  private void keepEarlyRows(ChunkLog log, WindowIndex index) {
    int end = list.seek(RowList.TIME, log.roundHorizon, list.head);
    for (int each = list.head; each < end; each++) {
      row.clear();
      list.appendTo(row, list.time(each), list.place(each));
      writtenBytes += row.used;
      long code = PackedRows.codeOf(list.time(each), log.roundHorizon);
      kept.addPacked(row, 0, list.keyLength, code, row.used - RowList.lengthAt(list.place(each)));
      if (kept.used >= Chunks.CHUNK_BYTES) {
        log.spare.add(kept, Label.before(log.roundHorizon));
        kept.clear();
      }
    }
    log.spareRows += end - list.head + (carries.add(list, index.scales) ? 1 : 0);
  }

  private void dropChunks(ChunkLog log, WindowIndex index, int freeChunks, TurnBudget budget) {
    for (int free = freeChunks; free > 0 || budget.isLeft(); free--) {
      if (log.roundHash == ChunkLog.NO_ROUND && !log.spare.isEmpty()) {
        log.spare.dropFirst();
      } else if (hasRipe(log, log.horizon)) {
        if (log.firstLabel.latestMicros() >= log.horizon) {
          keepRowsAhead(log, index);
          // A chunk of wide rows is one row, of any size.
          if (kept.used > 2 * Chunks.CHUNK_BYTES && !budget.pay(kept.used)) {
            free = 1;
          }
        }
        log.dropRecent(page);
      } else {
        return;
      }
      if (free <= 0) {
        budget.pay(Chunks.CHUNK_BYTES);
      }
    }
  }

  /** Logs again those rows of the first recent chunk that it has not waited for. */
  private void keepRowsAhead(ChunkLog log, WindowIndex index) {
    page.clear();
    log.recent.read(log.recent.first, page);
    page.accept();
    BytesVector rows = page.rows(shape, log.horizon);
    var _ = arrivals.read(rows);
    kept.clear();
    for (int each = 0; each < rows.size; each++) {
      arrivals.pack(each, log.firstLabel.latestMicros(), kept);
    }
    long usual = Math.max(index.watermark, log.horizon);
    log.addRecent(kept, labelOf(log.firstLabel.latestMicros(), usual).repeated());
  }
}
