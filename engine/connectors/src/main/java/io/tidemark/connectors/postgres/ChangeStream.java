package io.tidemark.connectors.postgres;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.progress.SlotState.CopiedTable;
import io.tidemark.plan.progress.SlotState.UpstreamCommit;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts pgoutput's messages into chunks of whole transactions, and only a large one into parts. No
 * chunk is handed on until PostgreSQL's catalog has been checked after it was read. It belongs to
 * the stream's thread.
 *
 * <p>The slot sends from where it was confirmed, which may be before what has been delivered. That
 * stretch must end with the same transaction as before, or this is a copy of the server that has
 * gone another way.
 */
final class ChangeStream {
  /** A transaction is only split beyond this many chunks' worth. */
  private static final int LARGE = 4;

  private final UpstreamCatalog catalog;
  private final Handoff handoff;
  private final NewTables newTables;
  private final MovedValues movedValues;
  private final List<FollowedTable> tables = new ArrayList<>();
  private final Map<Long, List<FollowedTable>> tablesByOid = new HashMap<>();
  private final Map<Long, RowLayout> layouts = new HashMap<>();
  private final SortedMap<RelationId, String> refused;
  private final SlotState start;
  private final Deque<Unchecked> unchecked = new ArrayDeque<>();

  /** The transactions that have begun since the last chunk. */
  private IntStream.Builder xids = IntStream.builder();

  private long uncheckedBytes;

  /** What the stretch that is sent again must end with, and what it has ended with so far. */
  private final @Nullable UpstreamCommit expected;

  private @Nullable UpstreamCommit repeated;
  private boolean isLevel;
  private final Set<RelationId> doubts = new HashSet<>();

  private long lsn;
  private @Nullable UpstreamCommit last;
  private @Nullable UpstreamCommit open;
  private long messages;

  /** The state after the last chunk, and what has been read since. */
  private SlotState sealed;

  private int rows;
  private long bytes;

  private record Unchecked(Handoff.Chunk chunk, int[] xids) {}

  ChangeStream(
      SlotState start,
      long confirmedLsn,
      List<Relation.SourceTable> copied,
      NewTables newTables,
      UpstreamCatalog catalog,
      Handoff handoff) {
    this.start = start;
    this.catalog = catalog;
    this.handoff = handoff;
    this.newTables = newTables;
    movedValues = new MovedValues(catalog, start.exactFrom());
    refused = new TreeMap<>(start.refused());
    sealed = start;
    lsn = start.lsn();
    last = start.lastOrSnapshot();
    expected = last != null && last.lsn() >= confirmedLsn ? last : null;
    copied.forEach(table -> follow(table, requireNonNull(start.tables().get(table.id()))));
  }

  private FollowedTable follow(Relation.SourceTable table, CopiedTable copied) {
    FollowedTable followed = new FollowedTable(table, copied, movedValues);
    tables.add(followed);
    tablesByOid.computeIfAbsent(copied.marks().oid(), _ -> new ArrayList<>()).add(followed);
    return followed;
  }

  /** Returns the tables that have come into doubt. Nothing more is handed on once there is one. */
  Set<RelationId> doubts() {
    return doubts;
  }

  boolean hasRoom() {
    return uncheckedBytes + handoff.changeBytes() < Handoff.ROOM_BYTES && !newTables.isFull();
  }

  /** Returns whether so much waits for a check that reading is about to stop for it. */
  boolean needsCheck() {
    return uncheckedBytes > Handoff.ROOM_BYTES / 2;
  }

  boolean hasUnchecked() {
    return !unchecked.isEmpty();
  }

  /** Returns whether the server has shown that it has the transactions which were delivered. */
  boolean isLevel() {
    return isLevel;
  }

  boolean isInTransaction() {
    return open != null;
  }

  void take(ByteBuffer message) throws SQLException, InterruptedException {
    switch (message.get()) {
      case 'B' -> begin(new UpstreamCommit(message.getLong(), message.getLong(), message.getInt()));
      case 'C' -> commit(message.getLong(2 + Long.BYTES));
      case 'R' -> {
        RowLayout layout = RowLayout.read(message);
        layouts.put(layout.oid(), layout);
      }
      case 'I', 'U', 'D' -> change(message, 1, 1);
      case 'T' -> change(message, 2 + Integer.BYTES, message.getInt());
      // Origins and the names of types.
      case 'O', 'Y' -> {}
      default -> throw Queries.refusal("the stream has a message of an unknown kind");
    }
  }

  private void begin(UpstreamCommit commit) {
    if (!isLevel && commit.lsn() >= start.lsn()) {
      becomeLevel(commit);
    }
    open = commit;
    messages = 0;
    if (isLevel) {
      xids.add(commit.xid());
    }
  }

  private void becomeLevel(@Nullable UpstreamCommit next) {
    if (!Objects.equals(repeated, expected)
        || (start.open() != null && !start.open().equals(next))) {
      throw Queries.refusal(
          "the server has other transactions than those that were read, so it is an older copy");
    }
    isLevel = true;
  }

  private void commit(long endLsn) {
    if (isLevel) {
      last = open;
      lsn = endLsn;
    } else {
      repeated = open;
    }
    open = null;
    if (rows >= Handoff.CHUNK_ROWS || bytes >= Handoff.CHUNK_BYTES) {
      seal();
    }
  }

  /** Hears that the server has sent all transactions before a position. */
  void reach(long sentLsn) {
    UpstreamCommit half = start.open();
    if (open == null && !isLevel && (half == null ? sentLsn >= lsn : sentLsn > half.lsn())) {
      becomeLevel(null);
    }
    if (open == null && isLevel) {
      lsn = Math.max(lsn, sentLsn);
    }
  }

  private void change(ByteBuffer message, int oidsAt, int count)
      throws SQLException, InterruptedException {
    UpstreamCommit commit = requireNonNull(open);
    messages++;
    if (isRepeating()) {
      return;
    }
    for (int i = 0; i < count; i++) {
      Long oid = Integer.toUnsignedLong(message.getInt(oidsAt + Integer.BYTES * i));
      RowLayout layout = layouts.get(oid);
      for (FollowedTable table : tablesByOid.getOrDefault(oid, List.of())) {
        apply(table, message, layout, commit);
      }
      newTables.keep(oid, message, layout, commit);
    }
    if (rows >= LARGE * Handoff.CHUNK_ROWS || bytes >= LARGE * Handoff.CHUNK_BYTES) {
      seal();
    }
  }

  /** Returns whether all that has come so far had been delivered before. */
  private boolean isRepeating() {
    return !isLevel || (messages <= start.applied() && open != null && open.equals(start.open()));
  }

  private void apply(
      FollowedTable table, ByteBuffer message, @Nullable RowLayout layout, UpstreamCommit commit)
      throws SQLException, InterruptedException {
    long lentBefore = movedValues.bytes();
    table.apply(message, layout, commit);
    rows++;
    bytes +=
        message.limit()
            + Vector.ROW_BYTES * (table.table.columns().size() + 4)
            + (movedValues.bytes() - lentBefore);
  }

  /** Ends the chunk, if there is anything new. */
  void seal() {
    if (isRepeating()) {
      return;
    }
    SortedMap<RelationId, CopiedTable> copied = new TreeMap<>();
    tables.forEach(each -> copied.put(each.table.id(), each.copied));
    SlotState state =
        sealed
            .with()
            .lsn(lsn)
            .last(last)
            .open(open)
            .applied(open == null ? 0 : messages)
            .exactFrom(movedValues.exactFrom())
            .tables(copied)
            .refused(new TreeMap<>(refused))
            .build();
    if (rows > 0 || !state.equals(sealed)) {
      addChunk(tables, state);
    }
  }

  private void addChunk(List<FollowedTable> from, SlotState state) {
    List<ChangeRows> batches =
        from.stream().flatMap(each -> Stream.ofNullable(each.takeRows())).toList();
    unchecked.add(new Unchecked(new Handoff.Chunk(batches, bytes, state), xids.build().toArray()));
    xids = IntStream.builder();
    uncheckedBytes += bytes;
    sealed = state;
    rows = 0;
    bytes = 0;
  }

  /** Lets the tables whose copies are over join the others. It ends the chunk. */
  void adoptNewTables() throws SQLException, InterruptedException {
    if (isRepeating()) {
      return;
    }
    for (var outcome = newTables.nextOutcome();
        outcome != null;
        outcome = newTables.nextOutcome()) {
      seal();
      List<NewTables.Change> changes = newTables.takeChanges(outcome.table());
      if (start.tables().containsKey(outcome.table().id())) {
        endDoubt(outcome);
      }
      if (outcome.copied() == null) {
        refused.put(outcome.table().id(), requireNonNull(outcome.refusal()));
        continue;
      }
      FollowedTable table = follow(outcome.table(), outcome.copied());
      for (NewTables.Change change : changes) {
        apply(table, change.message(), change.layout(), change.commit());
        if (rows >= Handoff.CHUNK_ROWS || bytes >= Handoff.CHUNK_BYTES) {
          addChunk(List.of(table), sealed);
        }
      }
    }
    seal();
  }

  /** Makes way for a table's second copy, and hides all until the stream has reached that. */
  private void endDoubt(NewTables.Outcome outcome) throws SQLException {
    // The copy would pass over what must stop the source.
    checkTables();
    if (outcome.copied() == null) {
      throw Queries.refusal(requireNonNull(outcome.refusal()));
    }
    Predicate<FollowedTable> isOld = each -> each.table.id().equals(outcome.table().id());
    tables.removeIf(isOld);
    tablesByOid.values().forEach(ofOid -> ofOid.removeIf(isOld));
    movedValues.hideUntil(outcome.copied().since());
  }

  /** Hands each chunk on, unless the catalog shows a change that it lacks, or may yet show one. */
  void check() throws SQLException {
    IntPredicate isVisible = catalog.visibleTransactions();
    checkTables();
    if (!doubts.isEmpty()) {
      return;
    }
    while (!unchecked.isEmpty()
        && IntStream.of(unchecked.element().xids).allMatch(isVisible)
        && movedValues.areDurable(requireNonNull(unchecked.element().chunk.after()))) {
      Handoff.Chunk chunk = unchecked.remove().chunk;
      uncheckedBytes -= chunk.bytes();
      handoff.addChanges(chunk);
    }
  }

  void checkTables() throws SQLException {
    UpstreamCatalog.Survey found =
        catalog.survey(tables.stream().map(each -> each.copied.marks()).toList());
    for (FollowedTable each : tables) {
      CopiedTable now = each.review.review(each.copied, lsn, found, catalog);
      if (now.isInDoubt() && !each.copied.isInDoubt()) {
        doubts.add(each.table.id());
      }
      each.copied = now;
    }
  }
}
