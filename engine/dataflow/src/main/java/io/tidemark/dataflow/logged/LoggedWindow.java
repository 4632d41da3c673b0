package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.Priority;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.logged.ChunkLog.Home;
import io.tidemark.dataflow.window.WindowOperator;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A window over input that only grows. It stores its rows in a {@link ChunkLog}, so followers do
 * nothing for each row, and finds them through a {@link WindowIndex} that only the leader has.
 *
 * <p>No result is stored. What must be retracted is computed from a partition's rows before a
 * change. Input waits while an index is being built. What an index cannot do makes the shard
 * {@linkplain Moves move} to the trees of a {@link WindowOperator}. It belongs to one lane.
 */
public final class LoggedWindow {
  private static final int STEP_ROWS = 32 << 10;
  private static final int STEP_BYTES = 1 << 20;

  /** A view that inflates rows takes steps that are smaller by this factor. */
  private static final int WARINESS = 512;

  /** Each copy of a row takes a slot, and only the trees can add them bit by bit. */
  private static final int MAX_COPIES = 1024;

  /** Paying reads the clock, so small amounts add up first. */
  private static final int UNPAID_BYTES = 32 << 10;

  private final TableId table;
  private final long maxRevisedBytes;
  private final ChunkLog log;
  private final Arrivals arrivals;
  private final Results results;
  private final Indexer indexer;
  private final LogCleaner cleaner;
  private final IndexKeeper keeper;
  private final Carries carries;
  private final Moves moves;
  private final TurnBudget budget;
  private final TurnBudget building;
  private final TurnBudget cleaning;
  private final Chunks.Page page = new Chunks.Page();
  private final Records step = new Records();
  private final StringList added = new StringList();
  private int[] chosen = {};
  private boolean isBuilding;

  /**
   * One call for one shard.
   *
   * @param epoch its number, or 0 if that is not known
   * @param watermark before which no row comes now or after any rollback, or the least long
   */
  public record Turn(
      int shard,
      ShardWriter state,
      long epoch,
      long timeMicros,
      long watermark,
      Consumer<Batch> output) {}

  /**
   * Makes an operator for one lane.
   *
   * @param key how the input is encoded: by the partition, the window's order, and all the rest
   * @param trees computes the same window
   * @param maxRevisedBytes how much output the new rows of one partition may revise at once
   */
  public LoggedWindow(
      Rel.Window window,
      List<SortKey> key,
      LoggedPlan plan,
      TableId table,
      WindowOperator trees,
      EpochScheduler scheduler,
      RelationId view,
      long maxRevisedBytes) {
    this.table = table;
    this.maxRevisedBytes = maxRevisedBytes;
    Shape shape = new Shape(window, key, plan);
    log = new ChunkLog(table);
    arrivals = new Arrivals(shape);
    results = new Results(shape);
    indexer = new Indexer(shape, arrivals, results);
    carries = new Carries(shape, arrivals);
    cleaner = new LogCleaner(shape, arrivals, indexer, carries);
    keeper = new IndexKeeper(shape, log, indexer, carries);
    budget = new TurnBudget(scheduler, view);
    building = new TurnBudget(scheduler, view, Priority.PACED);
    cleaning = new TurnBudget(scheduler, view, Priority.PACED_LAST);
    moves = new Moves(shape, log, arrivals, carries, trees, building);
  }

  /** Takes some new rows, and returns whether results are still owed. */
  public boolean process(Records input, Turn turn) {
    isBuilding = false;
    if (!log.open(turn.state) && input.size() == 0) {
      return false;
    }
    carries.clear();
    try (LeaderMemory memory = turn.state.openLeaderMemory(table)) {
      run(input, input.size(), turn, memory);
      // Reads are refused while input waits, so a new home takes it at once.
      while (moves.advance(turn)) {
        run(new Records(), input.size(), turn, memory);
      }
    }
    log.close();
    return log.hasWaiting() || (log.home == Home.TREES && log.treesAreBehind);
  }

  /** Returns whether the last call has left an index unfinished. */
  public boolean isBuilding() {
    return isBuilding;
  }

  private void run(Records input, int turnRows, Turn turn, LeaderMemory memory) {
    WindowIndex index = keeper.indexIn(memory);
    if (index != null) {
      runLog(input, turn, index, memory);
      if (index.isGivenUp || log.isEmpty()) {
        memory.clear();
      }
    } else if (log.home == Home.TREES) {
      runTrees(input, turnRows, turn);
      moves.considerReturn(turn, memory, keeper);
    } else {
      putOff(input, 0);
    }
  }

  private void runTrees(Records input, int turnRows, Turn turn) {
    if (!log.hasWaiting()) {
      moves.feedTrees(input, turn);
      return;
    }
    putOff(input, 0);
    building.beginTurn();
    // However late the epoch is, more must leave the queue than has joined it.
    for (long owed = 2L * turnRows; log.hasWaiting() && (owed > 0 || building.isLeft()); ) {
      Records rows = log.takeWaiting(page, 0);
      moves.feedTrees(rows, turn);
      building.pay(TurnBudget.bytesOf(rows.keys));
      owed -= rows.size();
    }
  }

  private void runLog(Records input, Turn turn, WindowIndex index, LeaderMemory memory) {
    index.isChanging = true;
    index.enter(turn.epoch);
    index.watermark = Math.max(index.watermark, turn.watermark);
    if (!keeper.build(index, memory, building)
        || (input.size() > 0 && IndexKeeper.isExhausted(memory))) {
      giveUp(index, turn);
    }
    if (index.isGivenUp || !index.isComplete()) {
      isBuilding = !index.isGivenUp;
      putOff(input, 0);
      index.isChanging = false;
      return;
    }
    int rows = 0;
    if (input.size() > 0 || log.hasWaiting()) {
      budget.beginTurn();
      budget.countInput(TurnBudget.bytesOf(input.keys));
      results.begin(index.scales, turn.output);
      rows = addAll(input, turn, index, memory);
      results.flush();
      moves.leaveIfCrowded(turn, memory);
    }
    if (log.home == Home.LOG) {
      if (!cleaner.clean(log, index, rows, cleaning)) {
        moves.leaveLog(turn);
      }
      log.keys = index.cells.size();
    }
    index.isChanging = false;
  }

  private void giveUp(WindowIndex index, Turn turn) {
    index.isGivenUp = true;
    moves.leaveLog(turn);
  }

  /** Takes rows in the order in which they came, and returns about how many. */
  private int addAll(Records input, Turn turn, WindowIndex index, LeaderMemory memory) {
    if (!log.hasWaiting()) {
      var _ = add(input, turn, index, memory);
      return input.size();
    }
    putOff(input, 0);
    int rows = 0;
    for (boolean goesOn = budget.isLeft(); goesOn && log.hasWaiting(); ) {
      Records waiting = log.takeWaiting(page, Math.min(STEP_BYTES, budget.available() / 4));
      goesOn = add(waiting, turn, index, memory) && pay();
      rows += waiting.size();
    }
    return rows;
  }

  /** Adds rows step by step, and returns whether none was put off. */
  private boolean add(Records input, Turn turn, WindowIndex index, LeaderMemory memory) {
    int wariness = budget.inflates() ? WARINESS : 1;
    for (int next = 0; next < input.size(); ) {
      int from = next;
      next = chooseStep(input, from, STEP_ROWS / wariness);
      boolean suits =
          next > from
              && !IndexKeeper.isExhausted(memory)
              && arrivals.read(step.keys)
              && arrivals.measure(index.scales);
      if (!suits) {
        giveUp(index, turn);
        putOff(input, from);
        return false;
      }
      if (!addStep(turn, index, maxRevisedBytes / wariness) || (next < input.size() && !pay())) {
        putOff(input, next);
        return false;
      }
    }
    return true;
  }

  /** Puts each copy of the next rows into the step, and returns where those end in the input. */
  private int chooseStep(Records input, int from, int maxRows) {
    int count = 0;
    int row = from;
    for (long bytes = 0; row < input.size() && count < maxRows && bytes < STEP_BYTES; row++) {
      long copies = Counts.read(input.values, row);
      if (copies < 0 || copies > MAX_COPIES || copies * input.keys.lengths[row] > STEP_BYTES) {
        break;
      }
      if (count + copies > chosen.length) {
        chosen = Scratch.atLeast(chosen, count + (int) copies);
      }
      for (int copy = 0; copy < copies; copy++) {
        chosen[count++] = row;
      }
      bytes += copies * input.keys.lengths[row];
    }
    step.keys.select(input.keys, chosen, count);
    return row;
  }

  /** Adds the groups of the arrivals while it can, and returns whether that was all of them. */
  private boolean addStep(Turn turn, WindowIndex index, long maxBytes) {
    arrivals.locate(index, true);
    arrivals.arrange();
    int done = 0;
    for (boolean goesOn = true; goesOn && done < arrivals.groupCount; done++) {
      indexer.fetch(done);
      if (!indexer.add(index, done, maxBytes)) {
        giveUp(index, turn);
        break;
      }
      goesOn = results.unpaidBytes() + indexer.workedSlots < UNPAID_BYTES || pay();
    }
    logGroups(turn, index, done);
    for (int group = done; group < arrivals.groupCount; group++) {
      indexer.dropIfEmpty(index, group);
    }
    return done == arrivals.groupCount;
  }

  /** Logs the rows of the first groups, and has the others wait. */
  private void logGroups(Turn turn, WindowIndex index, int groups) {
    int count = arrivals.firsts[groups];
    long latest = Long.MIN_VALUE;
    long earliest = turn.timeMicros;
    added.clear();
    for (int i = 0; i < count; i++) {
      latest = Math.max(latest, arrivals.times[arrivals.order[i]]);
      earliest = Math.min(earliest, arrivals.times[arrivals.order[i]]);
    }
    if (count > 0) {
      for (int i = 0; i < count; i++) {
        arrivals.pack(arrivals.order[i], latest, added);
      }
      Chunks.Label label = LogCleaner.labelOf(latest, Math.max(earliest, index.watermark));
      log.addRecent(added, label);
      index.remember(added, latest, log.token);
    }
    if (count < step.size()) {
      step.values.clear();
      for (int row = 0; row < step.size(); row++) {
        Counts.append(step.values, 1);
      }
      int[] left = Arrays.copyOfRange(arrivals.order, count, step.size());
      log.addWaiting(step, left);
    }
  }

  private boolean pay() {
    long bytes = results.unpaidBytes() + indexer.workedSlots / 4;
    results.markPaid();
    indexer.workedSlots = 0;
    return budget.pay(bytes);
  }

  private void putOff(Records input, int from) {
    int[] rows = new int[input.size() - from];
    Arrays.setAll(rows, i -> from + i);
    log.addWaiting(input, rows);
  }
}
