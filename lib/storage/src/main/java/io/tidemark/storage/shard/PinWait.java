package io.tidemark.storage.shard;

import io.tidemark.storage.memory.Budget;
import java.util.List;
import java.util.function.LongToDoubleFunction;

/**
 * Holds a replica's horizon at a new pin, so that the undo log keeps what the pin sees at no cost
 * in work. Most pins belong to scans and transactions, and end meanwhile. If many rows change
 * first, the replica's next checkpoint is taken at the pin and stays as its archive. If few do, or
 * memory is short, the horizon goes on and the history keeps the changed rows. It belongs to
 * whoever holds the monitor of the tables.
 *
 * <p>A long undo log slows only the scans that go through it. So pins that nobody scans, as those
 * of a silent gateway, wait for as long as memory and the node's log have room. A short stop then
 * costs no copies, and a long one none while the other nodes take its work over.
 */
final class PinWait {
  /** After this many epochs without an archive, so few rows change that a history is cheap. */
  private static final int MAX_EPOCHS = 512;

  /** An archive is a whole replica, so further pins share their versions in the history. */
  private static final int MAX_ARCHIVES = 4;

  /** How far the undo log may outgrow its limit while the checkpoint waits for its turn. */
  private static final int OVERRUN = 3;

  /** Saving the changes of more epochs to the history at once would hold up the next one. */
  private static final int CATCH_UP_EPOCHS = 4;

  /** Removing so many tombstones takes about a tenth of a second on a slow CPU. */
  private static final int CATCH_UP_DELETIONS = 50_000;

  private final Tables tables;
  private final EpochChain chain;
  private final Budget budget;
  private Horizon wanted = new Horizon(0, new long[0]);
  private volatile boolean needsArchive;

  /** How large the undo log of this wait has become while there was room for that. */
  private long toleratedBytes;

  PinWait(Tables tables, EpochChain chain, Budget budget) {
    this.tables = tables;
    this.chain = chain;
    this.budget = budget;
  }

  /** Safe from any thread. */
  boolean needsArchive() {
    return needsArchive;
  }

  /**
   * Returns how far towards the target the horizon goes now.
   *
   * @param isNeeded whether a table cannot be freed until it gets there
   * @param logShare tells how much of the log's allowance has been used since a position
   */
  Horizon limit(Horizon target, long rowMemory, boolean isNeeded, LongToDoubleFunction logShare) {
    wanted = target;
    needsArchive = false;
    Horizon next =
        budget.needsEviction()
            ? target
            : fewDeletionsOf(byPins(target, rowMemory, isNeeded, logShare));
    toleratedBytes = next.epoch() > chain.horizon().number() ? 0 : toleratedBytes;
    return next;
  }

  /**
   * Each deletion that the horizon passes costs a look-up, and a pin or a checkpoint may have held
   * back millions. It still passes two epochs, so that it gains on any stream of them.
   */
  private Horizon fewDeletionsOf(Horizon target) {
    List<EpochState> passed = chain.between(chain.horizon().number(), target.epoch());
    long deletions = 0;
    for (int i = 1; i < passed.size() - 1; i++) {
      deletions += passed.get(i).runs.stream().mapToLong(UndoRun::deletionCount).sum();
      if (deletions > CATCH_UP_DELETIONS) {
        return new Horizon(passed.get(i).number(), target.pins());
      }
    }
    return target;
  }

  private Horizon byPins(
      Horizon target, long rowMemory, boolean isNeeded, LongToDoubleFunction logShare) {
    if (target.pins().length == 0) {
      return target;
    }
    if (isNeeded) {
      return catchingUp(target);
    }
    if (tables.isSpilled()
        || chain.pins().stream().anyMatch(pin -> pin.archive == null && target.keeps(pin))) {
      return waitingBriefly(target, rowMemory);
    }
    if (target.pins()[target.pins().length - 1] < chain.horizon().number()) {
      return target;
    }
    List<EpochState> waiting = waitingPins();
    if (waiting.isEmpty()) {
      return target;
    }
    waiting.forEach(each -> each.isAwaited = true);
    EpochState pin = waiting.getFirst();
    long undoBytes = tables.undo.heldBytes();
    long limitBytes = (long) (rowMemory * ownShare());
    boolean isWorthAFile = limitBytes >= budget.smallestArchiveBytes();
    if (isWorthAFile && mayGrowFor(waiting, logShare)) {
      toleratedBytes = undoBytes;
    }
    limitBytes = Math.max(limitBytes, toleratedBytes);
    if (undoBytes > (isWorthAFile ? OVERRUN : 1) * limitBytes
        || chain.countAfter(pin) > MAX_EPOCHS
        || tables.stack.archives().size() >= MAX_ARCHIVES
        || !budget.hasRoomToLoad()) {
      return catchingUp(target);
    }
    needsArchive = undoBytes > limitBytes;
    return new Horizon(pin.number(), target.pins());
  }

  /** From 3/8 to 7/8, so that the replicas of a node do not all write their archives at once. */
  private double ownShare() {
    return (24 + tables.shard % 32) / 64.0;
  }

  private boolean mayGrowFor(List<EpochState> waiting, LongToDoubleFunction logShare) {
    EpochState oldest = waiting.getFirst();
    double waited =
        Math.max(
            (double) chain.countAfter(oldest) / MAX_EPOCHS,
            logShare.applyAsDouble(oldest.logPosition));
    return waited < ownShare()
        && budget.hasRoomToReload(0)
        && waiting.stream().noneMatch(pin -> pin.isScanned);
  }

  /** Ends the wait, and returns the horizon at which one segment holds all pins that waited. */
  Horizon forArchive() {
    needsArchive = false;
    toleratedBytes = 0;
    List<EpochState> waiting = waitingPins();
    return new Horizon(waiting.isEmpty() ? 0 : waiting.getLast().number(), wanted.pins());
  }

  /**
   * No archive can come of this wait. But the undo log also names the rows that have changed since
   * a subscription's epoch, and without it each of its steps would compare the whole replica.
   */
  private Horizon waitingBriefly(Horizon target, long rowMemory) {
    List<EpochState> waiting = waitingPins();
    boolean waits =
        !waiting.isEmpty()
            && chain.countAfter(waiting.getFirst()) <= MAX_EPOCHS
            && tables.undo.heldBytes() <= Math.max(rowMemory / 8, budget.smallTableBytes() / 2);
    return waits ? new Horizon(waiting.getFirst().number(), target.pins()) : catchingUp(target);
  }

  private List<EpochState> waitingPins() {
    return chain.among(wanted.pins(), chain.horizon().number(), wanted.epoch()).stream()
        .filter(pin -> pin.archive == null)
        .toList();
  }

  private Horizon catchingUp(Horizon target) {
    return chain.between(chain.horizon().number(), target.epoch()).stream()
        .filter(epoch -> !epoch.runs.isEmpty())
        .skip(CATCH_UP_EPOCHS - 1)
        .findFirst()
        .map(last -> new Horizon(last.number(), target.pins()))
        .orElse(target);
  }
}
