package io.tidemark.query.write;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.layout.RowWriter;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.planning.WriteCandidates;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.query.worker.OneShard;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table as a transaction sees it: the rows of its epoch, less those that it has removed, plus
 * its own. Rows that are too many for the gateway's memory are sent ahead to the shard, and from
 * then on the transaction can only add to the table.
 */
final class PendingTable {
  private final Relation.Table table;
  private final WriteBudget budget;
  private final Constraints constraints;
  private final RowCodec rowCodec;
  private final RowWriter writer;
  private final RowLog removed;
  private final Set<ByteBuffer> removedRows = new HashSet<>();
  private final Set<ByteBuffer> freedKeys = new HashSet<>();
  private HeapShard own = new HeapShard();

  /** Added rows whose keys nobody has checked. If no statement follows, only the commit does. */
  private final RowLog unchecked;

  private @Nullable EpochKeys epochKeys;

  /** Statements with ON CONFLICT that came before all else, and that the shard will run. */
  private final List<Proposals> deferred = new ArrayList<>();

  private TableWrites.Mode mode;

  private final boolean truncates;

  /** The name that the table must have at the commit, or null if the transaction creates it. */
  private @Nullable String committedName;

  private final TablesRead reads;

  /** The keys of the rows that it has deleted or given another, statement by statement. */
  private final List<long[]> vacatedKeys = new ArrayList<>();

  private final Upload upload;

  /** The keys of its deleted rows, for as long as they are few and it has done nothing else. */
  private @Nullable BytesVector deletedKeys;

  /** Names the table's pieces in the upload, once there are any. */
  private OptionalInt slot = OptionalInt.empty();

  PendingTable(
      Relation.Table table,
      WriteBudget whole,
      Upload upload,
      TablesRead reads,
      TableWrites.Mode mode) {
    this.reads = reads;
    this.upload = upload;
    this.mode = mode;
    this.table = table;
    truncates = mode == TableWrites.Mode.TRUNCATING;
    committedName = table.name();
    deletedKeys =
        mode == TableWrites.Mode.PLAIN && !table.primaryKey().isEmpty() ? new BytesVector() : null;
    this.budget = new WriteBudget(whole);
    this.constraints = new Constraints(table);
    this.rowCodec = RowCodec.of(table.types());
    this.writer = StoredLayouts.of(table).newWriter();
    this.removed = new RowLog(table, budget);
    this.unchecked = new RowLog(table, budget);
  }

  void insert(Batch rows) {
    deletedKeys = null;
    Constraints.checkNotNull(table, rows);
    unchecked.add(rows);
    sendAheadIfLarge();
  }

  /** Returns the id by which its statements know it, which may be provisional. */
  RelationId boundId() {
    return table.id();
  }

  WriteBudget budget() {
    return budget;
  }

  /** Returns the keys of its deleted rows, unless they are many or it has other changes. */
  @Nullable BytesVector deletedKeys() {
    return deletedKeys;
  }

  OptionalInt slot() {
    return slot;
  }

  /** Takes the catalog of the transaction's epoch, which lacks its own DDL. */
  void nameAsIn(Catalog committed) {
    committedName = committed.find(table.id()).map(Relation::name).orElse(null);
  }

  /**
   * Returns what its writes rely on.
   *
   * @param id the one that the table has at the commit
   * @param unchanged whether the transaction relies on all of its rows
   */
  WritePreconditions.Term term(RelationId id, boolean unchanged) {
    TablesRead.Reading reading = reads.all().get(table.id());
    return new WritePreconditions.Term(
        id,
        committedName,
        reading == null ? Long.MAX_VALUE : reading.epoch(),
        reading != null && !truncates,
        unchanged || (reading != null && truncates));
  }

  /** Notes that a statement looks at the stored rows, of which a TRUNCATE has left none. */
  private void see(QueryContext context, @Nullable ReturnedRows returned) {
    if (!truncates) {
      reads.note(table.id(), context.epoch(), returned != null);
    }
  }

  void sendAheadIfLarge() {
    // No later statement will look at a lone statement's rows.
    boolean isFinal = slot.isPresent() || mode == TableWrites.Mode.ONE_STATEMENT;
    if (upload.isPossible()
        && budget.usedBytes() > (slot.isPresent() ? 1 : 2) * (long) Upload.PIECE_BYTES
        && (isFinal || budget.isNearlyFull(unchecked.rowCount()))) {
      sendAhead();
    }
  }

  /** Moves all writes so far to the upload. */
  void sendAhead() {
    slot = slot.isPresent() ? slot : OptionalInt.of(upload.newSlot());
    writes(table).pieces().forEach(piece -> upload.add(slot.getAsInt(), piece));
    removed.discard();
    unchecked.discard();
    removedRows.clear();
    freedKeys.clear();
    vacatedKeys.clear();
    deferred.clear();
    own = new HeapShard();
    budget.giveBackAll();
    mode = mode == TableWrites.Mode.ONE_STATEMENT ? mode : TableWrites.Mode.PLAIN;
  }

  private void requireAllRows() {
    if (slot.isPresent()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "this transaction has written too many rows to \"%s\" to change them again; commit first"
              .formatted(table.name()));
    }
  }

  /**
   * Runs an UPDATE or DELETE, once {@link #checkKeys} has run, and completes with its row count.
   */
  CompletableFuture<Long> edit(
      Statement.Write write,
      Catalog catalog,
      QueryContext context,
      StatementRun run,
      @Nullable ReturnedRows returned) {
    requireAllRows();
    see(context, returned);
    deletedKeys = write instanceof Statement.Delete ? deletedKeys : null;
    RowEdit edit = new RowEdit(write, table, context, EvaluationSlices.unhurried());
    // The old forms of the transaction's own rows are not sent, so they are not counted.
    TableChange ofOwn =
        new TableChange(table, new RowLog(table, new WriteBudget()), new RowLog(table, budget));
    edit.applyTo(own, ofOwn);
    TableChange ofEpoch = new TableChange(table, budget);
    Supplier<Long> finish =
        () -> {
          if (returned != null) {
            Stream.of(ofEpoch, ofOwn)
                .map(write instanceof Statement.Delete ? TableChange::removed : TableChange::added)
                .forEach(rows -> rows.batches().forEach(returned::add));
          }
          return record(edit, ofOwn, ofEpoch);
        };
    if (mode == TableWrites.Mode.TRUNCATING) {
      return CompletableFuture.completedFuture(finish.get());
    }
    // The condition must not see rows that are gone, because it might fail on them.
    Rel plan = removedRows.isEmpty() ? edit.matching() : edit.candidates();
    return run.drain(
            new PlannedQuery(plan, catalog),
            context,
            rows -> edit.apply(withoutRemoved(rows), ofEpoch))
        .thenApply(_ -> finish.get());
  }

  /**
   * Leaves a statement with ON CONFLICT to the shard, if its row count does not depend on what is
   * stored, it is short, and no other kind of write has come before it. Such statements conflict
   * only if the transaction has read the table.
   */
  boolean tryToDefer(Proposals statement) {
    deletedKeys = null;
    if (slot.isPresent() && hasRows()) {
      sendAhead();
    }
    if (mode != TableWrites.Mode.ONE_STATEMENT) {
      if (!statement.action().alwaysWrites()
          || mode != TableWrites.Mode.PLAIN
          || hasRows()
          || (slot.isPresent()
              ? EpochWork.isFarTooLong(statement.action())
              : EpochWork.isTooLong(statement.action()))) {
        return false;
      }
      statement.requireDistinctKeys(table);
    }
    if (!deferred.isEmpty() && deferred.getLast().action().equals(statement.action())) {
      deferred.getLast().rows().addAll(statement.rows());
    } else {
      // A clause with a literal differs from statement to statement, and outweighs its row.
      budget.takeClause(Codec.encode(statement.action()).length);
      deferred.add(statement);
    }
    return true;
  }

  /** Makes all earlier writes visible to a statement that is about to run at the epoch. */
  CompletableFuture<?> catchUp(QueryContext context, StatementRun run) {
    if (deferred.isEmpty() || slot.isPresent()) {
      return checkKeys(context, run);
    }
    List<Proposals> earlier = List.copyOf(deferred);
    deferred.clear();
    return merge(earlier, false, context, run, null).thenCompose(_ -> checkKeys(context, run));
  }

  /** Runs statements with ON CONFLICT at the epoch, and completes with their row count. */
  CompletableFuture<Long> merge(
      List<Proposals> statements,
      boolean oneStatement,
      QueryContext context,
      StatementRun run,
      @Nullable ReturnedRows returned) {
    requireAllRows();
    deletedKeys = null;
    see(context, returned);
    HeapShard seen = new HeapShard();
    Consumer<Batch> see =
        rows -> {
          int before = seen.rowCount();
          writer.write(withoutRemoved(rows), seen);
          budget.index(seen.rowCount() - before);
        };
    CompletableFuture<?> read = CompletableFuture.completedFuture(seen);
    for (Proposals statement : statements) {
      for (Supplier<Batch> rows : statement.rows().deferred()) {
        read = read.thenCompose(_ -> findTaken(rows.get(), context, run, see));
      }
    }
    return read.thenApply(_ -> {
      Merge merge =
          new Merge(
              table,
              keys -> visibleValues(keys, seen),
              EvaluationSlices.unhurried(),
              Long.MAX_VALUE);
      var _ = merge.apply(statements, 0, oneStatement);
      budget.index(-seen.rowCount());
      statements.forEach(statement -> statement.rows().discard());
      // A row that was written must conflict with others' changes, even if it is as it was.
      TableChange change = merge.change(true);
      change.removed().batches().forEach(this::remove);
      change.added().batches().forEach(unchecked::add);
      if (returned != null) {
        change.added().batches().forEach(returned::add);
      }
      mode = mode == TableWrites.Mode.PLAIN ? TableWrites.Mode.MERGED : mode;
      return merge.rowCount();
    });
  }

  private BytesVector visibleValues(BytesVector keys, HeapShard ofEpoch) {
    BytesVector ownValues = constraints.get(own, keys);
    BytesVector others = constraints.get(ofEpoch, keys);
    BytesVector values = new BytesVector();
    for (int row = 0; row < keys.size; row++) {
      values.addFrom(ownValues.isNull(row) ? others : ownValues, row);
    }
    return values;
  }

  /** Removes rows that are the transaction's own or the epoch's. */
  private void remove(Batch rows) {
    BytesVector ownValues = constraints.get(own, constraints.keysOf(rows));
    Batch ofEpoch = picked(rows, ownValues::isNull);
    removeOwn(picked(rows, row -> !ownValues.isNull(row)));
    hide(ofEpoch);
    removed.add(ofEpoch);
  }

  /** Checks the keys of the rows added so far, and makes them visible to later statements. */
  CompletableFuture<?> checkKeys(QueryContext context, StatementRun run) {
    sendAheadIfLarge();
    if (slot.isPresent()) {
      return CompletableFuture.completedFuture(unchecked);
    }
    RowLog fresh = new RowLog(table, budget);
    fresh.takeFrom(unchecked);
    CompletableFuture<?> checked = CompletableFuture.completedFuture(fresh);
    for (Supplier<Batch> rows : fresh.deferred()) {
      checked = checked.thenCompose(_ -> adopt(rows.get(), context, run));
    }
    return checked;
  }

  boolean isEmpty() {
    return slot.isEmpty()
        && !hasRows()
        && deferred.isEmpty()
        && mode != TableWrites.Mode.TRUNCATING;
  }

  private boolean hasRows() {
    return removed.rowCount() > 0 || unchecked.rowCount() > 0 || own.rowCount() > 0;
  }

  void writeTo(WireWriter out, RelationId target) {
    writes(table.withId(target)).writeTo(out);
  }

  private TableWrites writes(Relation.Table target) {
    RowLog added = new RowLog(table, new WriteBudget());
    if (own.rowCount() > 0) {
      QueryContext noValues = new Bindings(new Vector[0], 0, 0).contextOn(new OneShard(own));
      LocalQuery.run(table, WriteCandidates.all(table), noValues, own, added::add);
    }
    added.addAll(unchecked);
    return new TableWrites(
        mode,
        deferred,
        new TableChange(target, removed, added),
        WrittenKeys.sorted(vacatedKeys.stream().flatMapToLong(Arrays::stream)));
  }

  private long record(RowEdit edit, TableChange ofOwn, TableChange ofEpoch) {
    long[] vacated = edit.takeVacatedKeys();
    if (vacated.length > 0) {
      budget.take(0, Long.BYTES * vacated.length);
      vacatedKeys.add(vacated);
    }
    long count = ofOwn.rowCount() + ofEpoch.rowCount();
    ofOwn.removed().batches().forEach(this::removeOwn);
    ofEpoch.removed().batches().forEach(this::hide);
    removed.takeFrom(ofEpoch.removed());
    unchecked.takeFrom(ofOwn.added());
    unchecked.takeFrom(ofEpoch.added());
    return count;
  }

  private void removeOwn(Batch rows) {
    writer.write(TableChange.retraction(rows), own);
    budget.index(-rows.size());
    budget.giveBack(rows.size(), rowCodec.encodeBatch(rows).length);
  }

  private void hide(Batch rows) {
    budget.index(rows.size());
    BytesVector encoded = encode(rows);
    BytesVector keys = constraints.keysOf(rows);
    if (deletedKeys != null && !DeletedKeys.gather(keys, deletedKeys)) {
      deletedKeys = null;
    }
    for (int row = 0; row < rows.size(); row++) {
      removedRows.add(ByteBuffer.wrap(encoded.bytes(row)));
      freedKeys.add(ByteBuffer.wrap(keys.bytes(row)));
    }
  }

  /** Equal rows always match the same statements, so all copies of a removed row are gone. */
  private Batch withoutRemoved(Batch rows) {
    BytesVector encoded = encode(rows);
    return picked(rows, row -> !removedRows.contains(ByteBuffer.wrap(encoded.bytes(row))));
  }

  private Batch picked(Batch rows, IntPredicate wanted) {
    int[] kept = IntStream.range(0, rows.size()).filter(wanted).toArray();
    RowBuffer visible = new RowBuffer(Shape.whole(table.types()));
    visible.gather(rows, kept, kept.length);
    return visible.batch();
  }

  private CompletableFuture<?> adopt(Batch rows, QueryContext context, StatementRun run) {
    constraints.checkUnique(Stream.empty(), Stream.of(rows), own);
    budget.index(rows.size());
    writer.write(rows, own);
    return findTaken(rows, context, run, this::requireFreed);
  }

  private CompletableFuture<?> findTaken(
      Batch rows, QueryContext context, StatementRun run, Consumer<Batch> sink) {
    if (table.primaryKey().isEmpty() || mode == TableWrites.Mode.TRUNCATING) {
      return CompletableFuture.completedFuture(rows);
    }
    if (epochKeys == null) {
      epochKeys = new EpochKeys(table);
    }
    return epochKeys.findTaken(rows, context, run, sink);
  }

  private void requireFreed(Batch rows) {
    BytesVector keys = constraints.keysOf(rows);
    for (int row = 0; row < rows.size(); row++) {
      if (!freedKeys.contains(ByteBuffer.wrap(keys.bytes(row)))) {
        throw constraints.duplicateKey(rows, row);
      }
    }
  }

  private BytesVector encode(Batch rows) {
    BytesVector encoded = new BytesVector();
    rowCodec.encode(rows, encoded);
    return encoded;
  }
}
