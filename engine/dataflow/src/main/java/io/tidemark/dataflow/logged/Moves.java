package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.logged.ChunkLog.Home;
import io.tidemark.dataflow.window.WindowOperator;
import io.tidemark.storage.format.Counts;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Timestamps;

/**
 * Moves a shard's rows from its log to trees and back, bit by bit and without output.
 *
 * <p>Trees are slower, but they may lie on disk, take any row and revise results at any pace. So a
 * shard goes there when memory runs out or an index meets what it cannot do. It tries the log again
 * after a while, which doubles each time that the log does not last.
 */
final class Moves {
  private static final long LEAST_STAY_MICROS = 60 * Timestamps.MICROS_PER_SECOND;
  private static final long MAX_STAY_MICROS = Timestamps.MICROS_PER_DAY;

  /** About how much larger an index is than the stored trees with its rows. */
  private static final int INDEX_GROWTH = 3;

  private final ChunkLog log;
  private final WindowOperator trees;
  private final TurnBudget budget;
  private final ChunkLog.Page page = new ChunkLog.Page();

  Moves(ChunkLog log, WindowOperator trees, TurnBudget budget) {
    this.log = log;
    this.trees = trees;
    this.budget = budget;
  }

  void feedTrees(Records rows, LoggedWindow.Turn turn) {
    log.treesAreBehind =
        trees.process(rows, log.treesAreBehind, turn.watermark(), turn.state(), turn.output());
  }

  void leaveLog(LoggedWindow.Turn turn) {
    boolean hasLasted = turn.timeMicros() - log.movedMicros > 4 * log.stayMicros;
    // The token's bits spread the shards' returns, so that each sees what memory the others took.
    long least = LEAST_STAY_MICROS + Math.floorMod(log.token, LEAST_STAY_MICROS);
    log.stayMicros = hasLasted ? least : Math.clamp(2 * log.stayMicros, least, MAX_STAY_MICROS);
    log.movedMicros = turn.timeMicros();
    log.home = Home.TO_TREES;
  }

  void considerReturn(LoggedWindow.Turn turn, LeaderMemory memory) {
    if (log.treesAreBehind
        || log.hasWaiting()
        || Math.abs(turn.timeMicros() - log.movedMicros) < log.stayMicros) {
      return;
    }
    log.movedMicros = turn.timeMicros();
    long roomBytes = memory.roomBytes() - memory.limitBytes() / 4;
    if (trees.approximateBytes(turn.state()) < roomBytes / INDEX_GROWTH) {
      log.home = Home.TO_LOG;
    }
  }

  /** Goes on with a move, if there is one, for as long as the budget lasts. */
  void advance(LoggedWindow.Turn turn) {
    if (log.home == Home.TO_TREES || log.home == Home.TO_LOG) {
      budget.beginTurn();
    }
    while (log.home == Home.TO_TREES && budget.isLeft()) {
      boolean wasLast = log.first == log.end;
      stepToTrees(turn);
      if (wasLast) {
        // The trees have used up their own budget, or are done.
        break;
      }
    }
    while (log.home == Home.TO_LOG && budget.isLeft()) {
      stepToLog(turn);
    }
  }

  /** The log has its rows in no order, so the trees may free none until they have them all. */
  private void stepToTrees(LoggedWindow.Turn turn) {
    Records rows = new Records();
    if (log.first < log.end) {
      page.clear();
      log.read(log.first, page);
      page.accept();
      log.dropFirst(page);
      for (int row = 0; row < page.strings.size; row++) {
        rows.keys.addFrom(page.strings, row);
        Counts.append(rows.values, 1);
      }
    }
    log.treesAreBehind =
        trees.process(rows, log.treesAreBehind, Long.MIN_VALUE, turn.state(), _ -> {});
    budget.pay(TurnBudget.bytesOf(rows.keys));
    if (log.first == log.end && !log.treesAreBehind) {
      log.home = Home.TREES;
      log.movedMicros = turn.timeMicros();
    }
  }

  private void stepToLog(LoggedWindow.Turn turn) {
    BytesVector rows = new BytesVector();
    byte[] cursor = trees.takeRows(log.cursor, turn.state(), rows);
    StringList strings = new StringList();
    for (int row = 0; row < rows.size; row++) {
      strings.add(rows, row);
    }
    log.add(strings, Long.MIN_VALUE);
    budget.pay(TurnBudget.ROW_OVERHEAD_BYTES + TurnBudget.bytesOf(rows));
    log.cursor = cursor == null ? new byte[0] : cursor;
    if (cursor == null) {
      log.home = Home.LOG;
      log.movedMicros = turn.timeMicros();
    }
  }
}
