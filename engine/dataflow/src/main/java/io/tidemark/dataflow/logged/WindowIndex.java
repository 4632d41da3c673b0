package io.tidemark.dataflow.logged;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.BytesVector;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The rows of one shard's {@link ChunkLog} by partition, as its leader has them in memory. It has
 * every row that can still matter, and may lack any other.
 */
final class WindowIndex {
  /** More epochs than can wait for their commit. */
  private static final int UNDONE_EPOCHS = 6;

  /** The rows of one step, as a {@link StringList} wrote them, and the token before it. */
  private record Step(long turn, long tokenBefore, long latest, long address, int bytes) {}

  /** Which chunks a log has. */
  record Origin(int base, long baseFirst, long baseEnd, long first, long end, long horizon) {
    static Origin of(ChunkLog log) {
      return new Origin(
          log.base.name,
          log.base.first,
          log.base.end,
          log.recent.first,
          log.recent.end,
          log.horizon);
    }
  }

  final Cells cells;
  Blocks blocks;

  /** By column, the scale that all of its measured numerics have. */
  final int[] scales;

  /** The {@linkplain ChunkLog#token token} of the log that it stands for. */
  long token;

  /** Set during a turn. It stays set if that fails halfway. */
  boolean isChanging;

  /** Whether it has met what it cannot take, and is to be freed. */
  boolean isGivenUp;

  /** Whether it was {@linkplain IndexAhead built ahead}, and lacks the chunks since. */
  boolean isAhead;

  /** The chunks from which it is built, and the first of each queue that it still lacks. */
  final Origin origin;

  long nextBase;
  long nextRecent;

  long watermark = Long.MIN_VALUE;

  /** In a window with running totals, only rows before this have been dropped. */
  long foldedMicros = Long.MIN_VALUE;

  private final boolean isRunning;
  private final LeaderMemory memory;
  private final Deque<Step> steps = new ArrayDeque<>();
  private long lastEpoch;
  private long turns;

  WindowIndex(LeaderMemory memory, Shape shape, ChunkLog log) {
    this.memory = memory;
    cells = new Cells(memory);
    blocks = new Blocks(memory);
    scales = new int[shape.types().size()];
    Arrays.fill(scales, Measures.NO_SCALE);
    token = log.token;
    origin = Origin.of(log);
    nextBase = log.base.first;
    nextRecent = log.recent.first;
    isRunning = shape.isRunning;
    foldUpTo(log);
  }

  boolean isComplete() {
    return nextBase == origin.baseEnd && nextRecent == origin.end;
  }

  /** Lets lists drop the rows that a log's next base will stand for. */
  void foldUpTo(ChunkLog log) {
    if (isRunning) {
      long horizon = log.roundHash == ChunkLog.NO_ROUND ? log.horizon : log.roundHorizon;
      foldedMicros = Math.max(foldedMicros, horizon);
    }
  }

  /** Returns the time from which on a list must be able to compute its rows. */
  long keptMicros() {
    return isRunning ? foldedMicros : watermark;
  }

  /** Forgets how to undo the steps that are committed by the time that an epoch runs. */
  void enter(long epoch) {
    turns += epoch == lastEpoch && epoch != 0 ? 0 : 1;
    lastEpoch = epoch;
    while (!steps.isEmpty() && steps.getFirst().turn < turns - UNDONE_EPOCHS) {
      memory.free(steps.removeFirst().address);
    }
  }

  /** Notes that some rows have been added, which has given the log another token. */
  void remember(StringList rows, long latest, long newToken) {
    long address = memory.allocate(NativeWords.padded(rows.used));
    NativeWords.store(rows.data, 0, rows.used, address);
    steps.add(new Step(turns, token, latest, address, rows.used));
    token = newToken;
  }

  boolean canGoBackTo(long earlierToken) {
    return steps.stream().anyMatch(step -> step.tokenBefore == earlierToken);
  }

  /** Goes back to the token before the last step, and returns the rows that must be removed. */
  BytesVector takeLastStep(Shape shape) {
    Step step = steps.removeLast();
    byte[] rows = new byte[step.bytes];
    Native.load(step.address, rows, 0, step.bytes);
    memory.free(step.address);
    token = step.tokenBefore;
    BytesVector packed = new BytesVector();
    StringList.split(rows, 0, rows.length, packed);
    return PackedRows.unpack(shape.partition, packed, step.latest, Long.MIN_VALUE);
  }

  /** Gives back memory if little of it is in use. */
  void repack() {
    cells.shrink();
    if (blocks.isWasteful()) {
      Blocks packed = new Blocks(memory);
      cells.replaceAll(block -> packed.adopt(block, RowList.sizeOf(block)));
      blocks.freeSlabs();
      blocks = packed;
    }
  }
}
