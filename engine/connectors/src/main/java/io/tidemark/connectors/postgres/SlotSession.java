package io.tidemark.connectors.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.SlotOrders;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.progress.SlotState.CopiedTable;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** One attempt to read a slot from a state on. It runs on one thread, until something fails. */
final class SlotSession {
  /** Each check of the catalog costs PostgreSQL a query, and changes wait for the next. */
  private static final long CHECK_NANOS = Duration.ofMillis(40).toNanos();

  private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration BUSY_PAUSE = Duration.ofMillis(2);
  private static final Duration QUIET_PAUSE = Duration.ofMillis(20);

  /** The server sends a keepalive well within this, but a message must not take longer. */
  private static final Duration STALL = Duration.ofMinutes(1);

  private final PostgresSource source;
  private final List<Relation.SourceTable> tables;
  private final Clock clock;
  private final Crew crew;
  private final Handoff handoff;
  private final Supplier<SlotOrders> orders;

  SlotSession(
      PostgresSource source,
      List<Relation.SourceTable> tables,
      Clock clock,
      Crew crew,
      Handoff handoff,
      Supplier<SlotOrders> orders) {
    this.source = source;
    this.tables = tables;
    this.clock = clock;
    this.crew = crew;
    this.handoff = handoff;
    this.orders = orders;
  }

  /**
   * Throws a {@link SqlException} if the source cannot go on, and otherwise what another attempt
   * may overcome. It returns the tables that another attempt has to copy again.
   *
   * @param doubts what the last attempt has returned
   * @param onReady hears that the slot answers
   */
  Set<RelationId> run(SlotState delivered, Set<RelationId> doubts, Runnable onReady)
      throws SQLException, InterruptedException {
    long millis = orders.get().millis();
    try (Connection control = crew.keep(source.connect());
        Connection replication =
            crew.keep(source.replicate(Slot.holderName(source.slot, millis)))) {
      UpstreamServer server = UpstreamServer.of(control, source.publication);
      UpstreamCatalog catalog = new UpstreamCatalog(control, source.publication);
      Slot slot = new Slot(control, source.slot);
      boolean isNew = delivered.snapshot() != source.slot.snapshot();
      if (!isNew && !server.identity().equals(delivered.server())) {
        throw Queries.refusal("there is another server or database at its address");
      }
      server.requireUsable();
      if (!isNew && UpstreamServer.flushedLsn(control) < delivered.lsn()) {
        throw Queries.refusal("the server's log ends before what was read, so it is an older copy");
      }
      if (!slot.take(millis)) {
        throw new SQLException("another client is using replication slot " + source.slot.slot());
      }
      var _ = slot.ofCopies().take(millis);
      SlotState state = withoutDroppedTables(delivered);
      if (isNew) {
        state = claim(slot, server, state);
        slot.drop();
        onReady.run();
        SlotState old = state;
        state =
            watching(
                control,
                () -> copyAll(old, server, Slot.create(replication, source.slot.slot(), false)));
      }
      long confirmedLsn = slot.confirmedUpTo(state.lsn());
      state = TableReview.atStart(state, copiedIn(state), doubts, catalog);
      // This ends a new snapshot, and hides a table that is in doubt before its copy begins.
      handoff.addChanges(new Handoff.Chunk(List.of(), 0, state));
      return stream(state, confirmedLsn, millis, replication, catalog, onReady);
    }
  }

  /**
   * Commits that a slot of the given name is the source's own on this server, before it makes one.
   * Any that it has met there until then is somebody else's, and must not be dropped.
   */
  private SlotState claim(Slot slot, UpstreamServer server, SlotState state)
      throws SQLException, InterruptedException {
    if (source.slot.givenSlot() == null || isClaimed(server)) {
      return state;
    }
    slot.requireFree();
    SlotState claimed = state.withServer(server.identity());
    handoff.addChanges(new Handoff.Chunk(List.of(), 0, claimed));
    while (!isClaimed(server)) {
      Thread.sleep(QUIET_PAUSE);
    }
    return claimed;
  }

  private boolean isClaimed(UpstreamServer server) {
    return orders.get().committed().server().equals(server.identity());
  }

  /** Does work that may rightly wait for long, and fails once the server no longer answers. */
  private <T> T watching(Connection control, Callable<T> work)
      throws SQLException, InterruptedException {
    Future<T> result = crew.start(work);
    try {
      while (!Crew.endsWithin(result, Duration.ofNanos(QUIET_NANOS))) {
        Queries.run(control, "SELECT");
      }
    } catch (SQLException e) {
      crew.endOthers();
      throw e;
    }
    return Crew.resultOf(result);
  }

  private SlotState withoutDroppedTables(SlotState state) {
    List<RelationId> ids = tables.stream().map(Relation::id).toList();
    return state
        .withTables(new TreeMap<>(Maps.filterKeys(state.tables(), ids::contains)))
        .withRefused(new TreeMap<>(Maps.filterKeys(state.refused(), ids::contains)));
  }

  /** Copies the tables that have had rows, under the snapshot of a new slot. */
  private SlotState copyAll(SlotState old, UpstreamServer server, Slot.Exported snapshot)
      throws SQLException, InterruptedException {
    SortedMap<RelationId, CopiedTable> copied = new TreeMap<>();
    try (Connection lead = crew.keep(source.connect())) {
      TableCopy copy = new TableCopy(source, crew, handoff, snapshot, lead);
      List<TableCopy.Prepared> all = new ArrayList<>();
      for (Relation.SourceTable table : copiedIn(old)) {
        CopiedTable last = requireNonNull(old.tables().get(table.id()));
        all.add(
            copy.prepare(
                table,
                server.identity().equals(old.server())
                    ? copy.catalog().oidOf(table, last.marks())
                    : copy.catalog().oidOf(table),
                last,
                column -> source.isSpare(table, column)));
      }
      handoff.addChanges(new Handoff.Chunk(List.of(), 0, old.withIsTorn(!all.isEmpty())));
      for (TableCopy.Prepared table : all) {
        copied.put(table.table().id(), copy.copy(table, old.events(), false));
      }
    }
    return SlotState.FIRST
        .with()
        .snapshot(source.slot.snapshot())
        .server(server.identity())
        .lsn(snapshot.lsn())
        .last(SlotState.UpstreamCommit.ofSnapshot(snapshot.lsn()))
        // The offset rises, so that a wait can tell the new rows from the old.
        .shift(Math.max(0, old.offset() + 1 - snapshot.lsn()))
        .events(old.events())
        .tables(copied)
        .refused(old.refused())
        .build();
  }

  private List<Relation.SourceTable> copiedIn(SlotState state) {
    return tables.stream().filter(table -> state.tables().containsKey(table.id())).toList();
  }

  private Set<RelationId> stream(
      SlotState state,
      long confirmedLsn,
      long millis,
      Connection replication,
      UpstreamCatalog catalog,
      Runnable onReady)
      throws SQLException, InterruptedException {
    replication.setNetworkTimeout(Runnable::run, (int) STALL.toMillis());
    PGReplicationStream stream =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(Queries.identifier(source.slot.slot()))
            .withSlotOption("proto_version", 1)
            .withSlotOption(
                "publication_names", Queries.identifier(source.publication).replace("'", "''"))
            .withStartPosition(LogSequenceNumber.valueOf(confirmedLsn))
            // The driver would confirm the positions of keepalives, which no epoch has committed.
            .withAutomaticFlush(false)
            // It would take this for the socket's timeout too.
            .withStatusInterval(0, TimeUnit.SECONDS)
            .start();
    try (NewTables newTables = new NewTables(tables, source, catalog, handoff, state, millis)) {
      ChangeStream changes =
          new ChangeStream(state, confirmedLsn, copiedIn(state), newTables, catalog, handoff);
      onReady.run();
      try {
        pump(stream, changes, newTables);
        return changes.doubts();
      } catch (SqlException e) {
        // The catalog knows the cause of a row that does not fit.
        changes.checkTables();
        throw e;
      }
    }
  }

  private void pump(PGReplicationStream stream, ChangeStream changes, NewTables newTables)
      throws SQLException, InterruptedException {
    long nowNanos = clock.nanos();
    long dueNanos = nowNanos;
    long checkedNanos = nowNanos;
    long heardNanos = nowNanos;
    while (changes.doubts().isEmpty()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      boolean reads = changes.hasRoom();
      long askedNanos = nowNanos;
      ByteBuffer message = reads ? stream.readPending() : null;
      nowNanos = clock.nanos();
      if (message != null) {
        heardNanos = nowNanos;
        changes.take(message);
      } else if (nowNanos - askedNanos >= STALL.toNanos()) {
        // The driver takes a timeout for silence, even in the middle of a message.
        throw new SQLException("the server has stopped sending");
      } else if (reads) {
        changes.reach(stream.getLastReceiveLSN().asLong());
      }
      boolean isDue = nowNanos - dueNanos >= 0 || (message != null && changes.needsCheck());
      if (isDue && (message == null || !changes.isInTransaction() || changes.hasUnchecked())) {
        if (!changes.isInTransaction() || newTables.isFull()) {
          changes.adoptNewTables();
        }
        boolean checks = changes.hasUnchecked() || nowNanos - checkedNanos > QUIET_NANOS;
        if (checks) {
          changes.check();
          checkedNanos = nowNanos;
        }
        confirm(stream, changes.isLevel(), checks);
        nowNanos = clock.nanos();
        dueNanos = nowNanos + CHECK_NANOS;
      } else if (message == null) {
        Thread.sleep(nowNanos - heardNanos > QUIET_NANOS && reads ? QUIET_PAUSE : BUSY_PAUSE);
      }
    }
  }

  /**
   * A status also keeps the server from giving up on a reader that has no room.
   *
   * @param isLevel until then, the slot's position is all that can show the server to be an older
   *     copy
   */
  private void confirm(PGReplicationStream stream, boolean isLevel, boolean evenIfSame)
      throws SQLException {
    SlotState committed = orders.get().committed();
    boolean isNews =
        isLevel
            && committed.snapshot() == source.slot.snapshot()
            && committed.lsn() > stream.getLastFlushedLSN().asLong();
    if (isNews) {
      stream.setFlushedLSN(LogSequenceNumber.valueOf(committed.lsn()));
      stream.setAppliedLSN(LogSequenceNumber.valueOf(committed.lsn()));
    }
    if (isNews || evenIfSame) {
      stream.forceUpdateStatus();
    }
  }
}
