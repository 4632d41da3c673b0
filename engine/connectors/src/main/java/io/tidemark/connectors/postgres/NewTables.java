package io.tidemark.connectors.postgres;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.progress.SlotState.CopiedTable;
import io.tidemark.plan.progress.SlotState.UpstreamCommit;
import io.tidemark.types.SqlException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the tables that are being added or are in doubt, while the stream goes on for the others.
 * A temporary slot gives the copy a position. Their changes wait here meanwhile. It belongs to the
 * stream's thread.
 */
final class NewTables implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NewTables.class);

  /** Beyond this the stream waits for the copy. */
  static final long ROOM_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private static final int CHANGE_OVERHEAD_BYTES = 112;

  private final PostgresSource source;
  private final Handoff handoff;
  private final long millis;
  private final Crew crew = new Crew("postgres-copy");
  private final Map<Relation.SourceTable, Long> oids = new LinkedHashMap<>();
  private final Map<Long, Deque<Change>> changes = new HashMap<>();
  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
  private final Future<?> work;
  private long bytes;

  record Change(ByteBuffer message, @Nullable RowLayout layout, UpstreamCommit commit) {}

  /** A table has either been copied or refused. */
  record Outcome(
      Relation.SourceTable table, @Nullable CopiedTable copied, @Nullable String refusal) {}

  /**
   * Starts on those of a source's tables that need a copy in a state.
   *
   * @param millis the time of the reader's orders
   */
  NewTables(
      List<Relation.SourceTable> tables,
      PostgresSource source,
      UpstreamCatalog catalog,
      Handoff handoff,
      SlotState state,
      long millis)
      throws SQLException {
    this.source = source;
    this.handoff = handoff;
    this.millis = millis;
    for (Relation.SourceTable table : tables) {
      CopiedTable old = state.tables().get(table.id());
      if (old == null ? state.whyRefused(table.id()) != null : !old.isInDoubt()) {
        continue;
      }
      long oid = old == null ? catalog.oidOf(table) : old.marks().oid();
      oids.put(table, oid);
      changes.put(oid, new ArrayDeque<>());
    }
    Map<Relation.SourceTable, Long> all = new LinkedHashMap<>(oids);
    work =
        crew.start(() -> {
          for (Map.Entry<Relation.SourceTable, Long> each : all.entrySet()) {
            outcomes.add(copy(each.getKey(), each.getValue(), state));
          }
          return all.size();
        });
  }

  private Outcome copy(Relation.SourceTable table, long oid, SlotState state)
      throws SQLException, InterruptedException {
    boolean isNew = !state.tables().containsKey(table.id());
    if (!isNew) {
      LOG.info(
          "Source {} copies table {} again, since DDL may have hidden changes. That first waits for PostgreSQL's open transactions",
          source.name,
          table.name());
    }
    try (Connection exporter = crew.keep(source.replicate(Slot.holderName(source.slot, millis)));
        Connection lead = crew.keep(source.connect())) {
      Slot slot = new Slot(lead, source.slot).ofCopies();
      var _ = slot.take(millis);
      Slot.Exported snapshot = Slot.create(exporter, slot.options().slot(), true);
      TableCopy copy = new TableCopy(source, crew, handoff, snapshot, lead);
      TableCopy.Prepared prepared =
          copy.prepare(table, oid, state.tables().get(table.id()), _ -> false);
      return new Outcome(table, copy.copy(prepared, state.events(), isNew), null);
    } catch (SqlException e) {
      return new Outcome(table, null, e.getMessage());
    } catch (SQLException e) {
      if (!isNew || Queries.passes(e)) {
        throw e;
      }
      return new Outcome(table, null, "PostgreSQL refuses the copy: " + Queries.reasonOf(e));
    }
  }

  void keep(long oid, ByteBuffer message, @Nullable RowLayout layout, UpstreamCommit commit) {
    Deque<Change> waiting = changes.isEmpty() ? null : changes.get(oid);
    if (waiting != null) {
      waiting.add(new Change(message, layout, commit));
      bytes += message.limit() + CHANGE_OVERHEAD_BYTES;
    }
  }

  boolean isFull() {
    return bytes > ROOM_BYTES;
  }

  /** Returns the next table that is over, if any. Throws if the copies have to begin anew. */
  @Nullable Outcome nextOutcome() throws SQLException, InterruptedException {
    if (work.isDone()) {
      var _ = Crew.resultOf(work);
    }
    return outcomes.poll();
  }

  /** Returns the changes that a table which is over has had, and keeps no more for it. */
  List<Change> takeChanges(Relation.SourceTable table) {
    Long oid = requireNonNull(oids.remove(table));
    List<Change> taken = List.copyOf(requireNonNull(changes.get(oid)));
    if (!oids.containsValue(oid)) {
      changes.remove(oid);
      taken.forEach(change -> bytes -= change.message.limit() + CHANGE_OVERHEAD_BYTES);
    }
    return taken;
  }

  @Override
  public void close() {
    crew.close();
  }
}
