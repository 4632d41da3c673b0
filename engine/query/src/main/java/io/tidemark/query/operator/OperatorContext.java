package io.tidemark.query.operator;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.QueryContext;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.Step;
import io.tidemark.query.spill.PageStore;
import io.tidemark.query.spill.Workspace;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.QueryVectors;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the operators of one tree share: the current run's context, and its time and memory. */
public final class OperatorContext {
  /** The step with which an operator lets other work have the thread. */
  public static final Step YIELD = new Step.Wait(CompletableFuture.completedFuture(null));

  /** A unit of work is about one row through one operator, so a turn takes under a millisecond. */
  private static final long WORK_PER_TURN = 16_384;

  /** A tree that has done more has buffers that are not worth keeping. */
  private static final long LIGHT_WORK = 8_192;

  /** Small queries stay within one unit, and so never touch the shared counter. */
  private static final long MEMORY_UNIT_BYTES = 256 << 10;

  /** A row is copied several times on its way through a spool, so one that is huge stays put. */
  private static final int SPOOLED_ROWS_PER_LIMIT = 32;

  /** By how much what an operator holds may fall short of a part, or exceed one. */
  private static final int PART_LEEWAY = 8;

  private static final int TIME_INPUT = 0;
  private static final int EPOCH_INPUT = 1;
  private static final int FIRST_PARAMETER_INPUT = 2;

  private final List<Reservation> reservations = new ArrayList<>();
  private final Reservation expressions = newReservation();
  private final List<Runnable> endings = new ArrayList<>();
  private final Map<RelationId, CompletableFuture<Batch>> systemRows = new HashMap<>();
  private final QueryVectors vectors = new QueryVectors();
  private final LongVector time = new LongVector();
  private final LongVector epoch = new LongVector();
  private QueryMemory memory = QueryMemory.DETACHED;
  private @Nullable QueryContext context;
  private @Nullable Batch outerRows;
  private ShardAccess.@Nullable Scan scan;
  private @Nullable ReadBuffers buffers;
  private @Nullable PageStore pages;
  private @Nullable Profile profile;
  private Vector[] inputs = new Vector[0];
  private long run;
  private long work;
  private long turnEnd;
  private long madeBytes;
  private long usedBytes;
  private long grantedBytes;
  private boolean wasLarge;
  private int spoolsInUse;

  public OperatorContext() {
    time.add(0);
    epoch.add(0);
  }

  /** Rewrites an expression to take all that it needs of a run from {@link #inputs}. */
  static Expr overInputs(Expr expression) {
    return Expressions.mapLeaves(
        expression,
        leaf ->
            switch (leaf) {
              case Expr.Parameter(int index, SqlType type) ->
                  new Expr.Parameter(FIRST_PARAMETER_INPUT + index, type);
              case Expr.Call call when call.function().equals("now") ->
                  new Expr.Parameter(TIME_INPUT, call.type());
              case Expr.Call call when call.function().equals("current_epoch") ->
                  new Expr.Parameter(EPOCH_INPUT, call.type());
              default -> leaf;
            });
  }

  public void begin(QueryContext newContext) {
    begin(newContext, newContext.shards().memory());
  }

  public void begin(QueryContext newContext, QueryMemory charged) {
    memory = charged;
    vectors.setShare(charged.totalLimitBytes());
    context = newContext;
    systemRows.clear();
    run++;
    work = 0;
    madeBytes = 0;
    Vector[] parameters = newContext.parameters();
    if (inputs.length != FIRST_PARAMETER_INPUT + parameters.length) {
      inputs = new Vector[FIRST_PARAMETER_INPUT + parameters.length];
      inputs[TIME_INPUT] = time;
      inputs[EPOCH_INPUT] = epoch;
    }
    time.values[0] = newContext.timeMicros();
    epoch.values[0] = newContext.epoch();
    System.arraycopy(parameters, 0, inputs, FIRST_PARAMETER_INPUT, parameters.length);
  }

  Vector[] inputs() {
    return inputs;
  }

  /** Returns a number that tells this run from earlier ones. */
  long run() {
    return run;
  }

  /** Does some of the run's work, and counts the vectors that grow meanwhile as the run's. */
  public <T> T counting(Supplier<T> part) {
    QueryVectors outer = QueryVectors.countFor(vectors);
    try {
      return part.get();
    } finally {
      QueryVectors.countFor(outer);
    }
  }

  /** Has the action run at the end of every run. */
  public void atEachEnd(Runnable action) {
    endings.add(action);
  }

  /** Stops the run's operators and takes back what they hold. They may then be opened again. */
  public void restart() {
    endings.forEach(Runnable::run);
    usedBytes = 0;
    spoolsInUse = 0;
    for (Reservation reservation : reservations) {
      reservation.bytes = 0;
    }
    if (pages != null) {
      pages.close();
      pages = null;
    }
  }

  /** Ends the run, and returns whether the tree is small enough to keep for another. */
  public boolean end() {
    restart();
    if (scan != null) {
      scan.close();
      scan = null;
    }
    if (buffers != null) {
      buffers.close();
      buffers = null;
    }
    systemRows.clear();
    context = null;
    outerRows = null;

    boolean grewVectors = vectors.end();

    if (!wasLarge) {
      return work <= LIGHT_WORK && !grewVectors;
    }
    memory.resize(grantedBytes, 0);
    grantedBytes = 0;
    wasLarge = false;
    return false;
  }

  /** Returns about how much the run holds below the sizes from which its memory is reserved. */
  public long unreservedBytes() {
    return Math.max(0, usedBytes - grantedBytes) + vectors.blamelessBytes();
  }

  /** Returns whether an operator that holds so much had better divide its rows into parts. */
  boolean shouldSpool(long bytes, int rows) {
    Workspace workspace = memory.workspace();
    return workspace != null
        && bytes > workspace.partBytes() / PART_LEEWAY
        && bytes <= rows * (memory.queryLimitBytes() / SPOOLED_ROWS_PER_LIMIT)
        && (bytes > workspace.partBytes() || isCrowded(bytes));
  }

  /** Does the same for an operator that loses much by it, and so waits until memory is short. */
  boolean mustSpool(long bytes, int rows) {
    return shouldSpool(bytes, rows)
        && (bytes > PART_LEEWAY * workspace().partBytes() || isCrowded(bytes));
  }

  /** An array that grows is there twice for a moment. */
  private boolean isCrowded(long bytes) {
    return usedBytes > memory.queryLimitBytes() / 2 || !memory.canSpare(bytes);
  }

  /** Returns the workspace of a run that can spill. */
  Workspace workspace() {
    return requireNonNull(memory.workspace());
  }

  PageStore pageStore() {
    wasLarge = true;
    pages = pages == null ? memory.newPageStore() : pages;
    return pages;
  }

  /** Notes that the run's own thread will write or read a spool, and ends the turn. */
  void beginSpoolUse() {
    spoolsInUse++;
    turnEnd = work;
  }

  void endSpoolUse() {
    spoolsInUse--;
  }

  /** Returns whether the run's own thread may have to wait for the disk. */
  public boolean usesSpools() {
    return spoolsInUse > 0;
  }

  /** Returns this run's way to make bulk reads. */
  public ShardAccess.Scan scan() {
    scan = scan == null ? context().shards().startScan() : scan;
    return scan;
  }

  /** Returns the same if this run has made any, and otherwise null. */
  public ShardAccess.@Nullable Scan startedScan() {
    return scan;
  }

  /** Returns this run's memory for the answers of shards. */
  public ReadBuffers buffers() {
    buffers = buffers == null ? new ReadBuffers(memory, grantedBytes) : buffers;
    return buffers;
  }

  /** Returns a system table's rows, which are the same however often a run reads them. */
  CompletableFuture<Batch> rowsOf(Relation.Virtual table) {
    return systemRows.computeIfAbsent(table.id(), _ -> context().virtualRows().apply(table));
  }

  Profile profile() {
    profile = profile == null ? new Profile() : profile;
    return profile;
  }

  public QueryContext context() {
    return requireNonNull(context);
  }

  /**
   * Returns the rows whose keys a join is looking up. They are set while it opens its inner side.
   */
  public Batch outerRows() {
    return requireNonNull(outerRows);
  }

  void setOuterRows(Batch rows) {
    outerRows = rows;
  }

  public void beginTurn() {
    turnEnd = work + WORK_PER_TURN;
  }

  public void spend(long units) {
    work += units;
  }

  void countMade(long stringBytes) {
    madeBytes += stringBytes;
  }

  /** Returns the size of the strings that the run has computed since this was last called. */
  public long takeMadeBytes() {
    long bytes = madeBytes;
    madeBytes = 0;
    return bytes;
  }

  long work() {
    return work;
  }

  public boolean shouldYield() {
    return work >= turnEnd;
  }

  public QueryMemory memory() {
    return memory;
  }

  /** Changes the amount that the results of this run's expressions take. */
  void chargeExpressions(long moreBytes) {
    expressions.set(expressions.bytes + moreBytes);
  }

  public Reservation newReservation() {
    Reservation reservation = new Reservation();
    reservations.add(reservation);
    return reservation;
  }

  /** The memory that one operator holds. It falls to zero when the run ends. */
  public final class Reservation {
    private long bytes;

    private Reservation() {}

    /** Sets the amount if that passes no limit, and returns whether it did. */
    boolean trySet(long newBytes) {
      long before = bytes;
      try {
        set(newBytes);
        return true;
      } catch (SqlException _) {
        set(before);
        return false;
      }
    }

    /** Sets the amount, and throws {@link SqlException} if that passes a limit. */
    public void set(long newBytes) {
      usedBytes += newBytes - bytes;
      bytes = newBytes;
      if (Math.abs(usedBytes - grantedBytes) >= MEMORY_UNIT_BYTES) {
        if (buffers != null) {
          buffers.setOperatorBytes(usedBytes);
        }
        memory.resize(grantedBytes, usedBytes);
        grantedBytes = usedBytes;
        wasLarge = true;
      }
    }
  }
}
