package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.logged.ChunkLog.Home;
import io.tidemark.dataflow.logged.Chunks.Label;
import io.tidemark.dataflow.window.Prefix;
import io.tidemark.dataflow.window.WindowOperator;
import io.tidemark.storage.format.Counts;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Timestamps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Moves a shard's rows from its log to trees and back, bit by bit and without output.
 *
 * <p>Trees are slower, but they may lie on disk, take any row and revise results at any pace. So a
 * shard goes there when memory runs out or an index meets what it cannot do. It tries the log again
 * after a while, which doubles each time that the log does not last.
 */
record Moves(
    Shape shape,
    ChunkLog log,
    Arrivals arrivals,
    Carries carries,
    WindowOperator trees,
    TurnBudget budget) {
  private static final long LEAST_STAY_MICROS = 60 * Timestamps.MICROS_PER_SECOND;
  private static final long MAX_STAY_MICROS = Timestamps.MICROS_PER_DAY;

  /** About how much larger an index is than the stored trees with its rows. */
  private static final int INDEX_GROWTH = 3;

  /** Its multiples spread evenly between whole numbers. */
  private static final double GOLDEN_SECTION = (Math.sqrt(5) - 1) / 2;

  void feedTrees(Records rows, LoggedWindow.Turn turn) {
    // The rows before this may rest on carries, and can never be computed again.
    log.horizon = shape.isRunning ? Math.max(log.horizon, turn.watermark()) : Long.MIN_VALUE;
    log.treesAreBehind =
        trees.process(rows, log.treesAreBehind, turn.watermark(), turn.state(), turn.output());
  }

  /**
   * Leaves while the index can still serve the input, so that no read is refused. Memory is freed
   * only afterwards, so each shard has its own mark around the limit, or all would leave.
   */
  void leaveIfCrowded(LoggedWindow.Turn turn, LeaderMemory memory) {
    double mark = 2 * ((turn.shard() + 1) * GOLDEN_SECTION % 1) - 1;
    if (memory.roomBytes() < mark * memory.limitBytes() / 8) {
      leaveLog(turn);
    }
  }

  void leaveLog(LoggedWindow.Turn turn) {
    if (log.home != Home.LOG) {
      return;
    }
    boolean hasLasted = turn.timeMicros() - log.movedMicros > 4 * log.stayMicros;
    // The token's bits spread the shards' returns, so that each sees what memory the others took.
    long least = LEAST_STAY_MICROS + Math.floorMod(log.token, LEAST_STAY_MICROS);
    log.stayMicros = hasLasted ? least : Math.clamp(2 * log.stayMicros, least, MAX_STAY_MICROS);
    log.movedMicros = turn.timeMicros();
    log.home = Home.TO_TREES;
    log.roundHash = ChunkLog.NO_ROUND;
    log.cursor = cursorAt(shape.isRunning ? log.base.first : log.base.end);
  }

  private static byte[] cursorAt(long chunk) {
    return ByteBuffer.allocate(Long.BYTES).putLong(chunk).array();
  }

  void considerReturn(LoggedWindow.Turn turn, LeaderMemory memory, IndexKeeper keeper) {
    if (log.treesAreBehind
        || log.hasWaiting()
        || Math.abs(turn.timeMicros() - log.movedMicros) < log.stayMicros) {
      return;
    }
    log.movedMicros = turn.timeMicros();
    long roomBytes = memory.roomBytes() - memory.limitBytes() / 4;
    if (trees.contents().approximateBytes(turn.state()) < roomBytes / INDEX_GROWTH
        && suitsAnIndex(turn, memory, keeper)) {
      log.home = Home.TO_LOG;
      log.cursor = new byte[0];
      log.keys = 0;
      log.baseRows = 0;
    }
  }

  /** Tries a sample, since input would wait for a move there and one back. */
  private boolean suitsAnIndex(LoggedWindow.Turn turn, LeaderMemory memory, IndexKeeper keeper) {
    BytesVector rows = new BytesVector();
    List<Prefix> prefixes = new ArrayList<>();
    trees.contents().sample(turn.state(), rows, prefixes);
    return keeper.couldTake(rows, carriesOf(prefixes), memory);
  }

  private StringList carriesOf(List<Prefix> prefixes) {
    if (shape.isRunning) {
      prefixes.forEach(carries::add);
    }
    return carries.take();
  }

  /** Goes on with any move for as long as the budget lasts, and returns whether that ended it. */
  boolean advance(LoggedWindow.Turn turn) {
    if (!isUnderWay()) {
      return false;
    }
    budget.beginTurn();
    var _ = trees.takeWrittenBytes();
    while (log.home == Home.TO_TREES && log.hasChunks() && budget.isLeft()) {
      Chunks.Page page = new Chunks.Page();
      stepToTrees(page, turn);
      // Trees write a row's whole path, which for wide rows is many times the row.
      budget.pay(
          TurnBudget.ROW_OVERHEAD_BYTES
              + Math.max(TurnBudget.bytesOf(page.strings), trees.takeWrittenBytes()));
    }
    if (log.home == Home.TO_TREES && !log.hasChunks()) {
      addSilently(new BytesVector(), turn);
      log.home = log.treesAreBehind ? Home.TO_TREES : Home.TREES;
      log.movedMicros = turn.timeMicros();
    }
    while (log.home == Home.TO_LOG && budget.isLeft()) {
      stepToLog(turn);
    }
    return !isUnderWay();
  }

  private boolean isUnderWay() {
    return log.home == Home.TO_TREES || log.home == Home.TO_LOG;
  }

  /** A first pass through the base takes only its carries, since a tree starts with its own. */
  private void stepToTrees(Chunks.Page page, LoggedWindow.Turn turn) {
    long unseen = ByteBuffer.wrap(log.cursor).getLong();
    if (!log.spare.isEmpty()) {
      log.spare.dropFirst();
    } else if (unseen < log.base.end) {
      log.cursor = cursorAt(unseen + 1);
      if (log.base.read(unseen, page).hasCarries()) {
        page.accept();
        trees.contents().begin(carries.toPrefixes(page.strings), turn.state());
      }
    } else if (log.base.isEmpty()) {
      log.recent.read(log.recent.first, page);
      page.accept();
      log.recent.dropFirst();
      addSilently(page.rows(shape, log.horizon), turn);
    } else {
      if (!log.base.read(log.base.first, page).hasCarries()) {
        page.accept();
      }
      log.base.dropFirst();
      if (shape.isRunning) {
        trees.contents().addFinal(page.rows(shape, Long.MIN_VALUE), turn.state());
      } else {
        addSilently(page.rows(shape, Long.MIN_VALUE), turn);
      }
    }
  }

  /** The log has its rows in no order, so the trees may free none until they have them all. */
  private void addSilently(BytesVector rows, LoggedWindow.Turn turn) {
    Records records = new Records();
    for (int row = 0; row < rows.size; row++) {
      records.keys.addFrom(rows, row);
      Counts.append(records.values, 1);
    }
    log.treesAreBehind =
        trees.process(records, log.treesAreBehind, Long.MIN_VALUE, turn.state(), _ -> {});
  }

  private void stepToLog(LoggedWindow.Turn turn) {
    BytesVector rows = new BytesVector();
    List<Prefix> prefixes = new ArrayList<>();
    byte[] cursor = trees.contents().take(log.cursor, turn.state(), rows, prefixes);
    log.addBase(carriesOf(prefixes), Label.CARRIES);
    StringList early = new StringList();
    StringList recent = new StringList();
    var _ = arrivals.read(rows);
    long latest = Arrays.stream(arrivals.times, 0, rows.size).max().orElse(0);
    for (int row = 0; row < rows.size; row++) {
      boolean isEarly = arrivals.times[row] < log.horizon;
      arrivals.pack(row, isEarly ? log.horizon : latest, isEarly ? early : recent);
    }
    log.keys += arrivals.countKeys();
    log.addBase(early, Label.before(log.horizon));
    Label label = LogCleaner.labelOf(latest, turn.watermark());
    log.addRecent(recent, label);
    budget.pay(TurnBudget.ROW_OVERHEAD_BYTES + TurnBudget.bytesOf(rows));
    log.cursor = cursor == null ? new byte[0] : cursor;
    if (cursor == null) {
      log.home = Home.LOG;
      log.movedMicros = turn.timeMicros();
    }
  }
}
