package io.tidemark.connectors.postgres;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SourceStream;
import io.tidemark.plan.progress.SlotOrders;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the changes of all tables of one PostgreSQL source, which a {@link SlotSession} reads on
 * a thread of its own. Its {@link SlotMemory} starts and steers it.
 */
public final class SlotReader implements SourceReader {
  private static final Logger LOG = LoggerFactory.getLogger(SlotReader.class);
  private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(300);

  /** After so many epochs that end within transactions, the next ends between two if it can. */
  private static final int MOST_HIDDEN_EPOCHS = 2;

  /** The leader's quota counts events, and so bounds only this much of each. */
  private static final int NARROW_ROW_BYTES = 512;

  /** An epoch's rows may have this much beyond that. A longer chunk goes alone. */
  private static final long MOST_WIDE_BYTES = Wire.LONGEST_ROW_BYTES / 2;

  private final PostgresSource source;
  private final List<Relation.SourceTable> tables;
  private final Clock clock;
  private volatile Runnable onArrival = () -> {};
  private volatile SlotOrders orders = new SlotOrders(SlotState.FIRST, 0);

  // These are guarded by this.
  private SlotState delivered = SlotState.FIRST;
  private @Nullable Crew crew;
  private Handoff handoff = new Handoff(() -> {});
  private int hiddenEpochs;
  private long wideBytes;
  private boolean isAlone;
  private @Nullable String failure;
  private @Nullable Throwable obstacle;

  public SlotReader(SourceStream stream, Clock clock) {
    this.clock = clock;
    source = new PostgresSource(stream.source());
    tables =
        stream.relations().stream()
            .filter(Relation.SourceTable.class::isInstance)
            .map(Relation.SourceTable.class::cast)
            .toList();
  }

  /** Takes the orders of the next epoch. */
  synchronized void follow(SlotOrders next) {
    orders = next;
    wideBytes = 0;
    isAlone &= !isCommitted();
    hiddenEpochs = delivered.isHalfApplied() ? hiddenEpochs + 1 : 0;
  }

  /** Goes on from a state, unless it stands there. */
  synchronized void startFrom(SlotState state) {
    if (crew != null && state.equals(delivered)) {
      return;
    }
    close();
    delivered = state;
    isAlone = false;
    Crew own = new Crew("postgres-reader");
    crew = own;
    var _ = own.start(() -> readUntilFailure(own));
  }

  synchronized SlotState delivered() {
    return delivered;
  }

  private boolean readUntilFailure(Crew own) throws InterruptedException {
    Set<RelationId> doubts = Set.of();
    while (true) {
      Handoff fresh = new Handoff(() -> onArrival.run());
      SlotState start;
      synchronized (this) {
        if (!own.equals(crew)) {
          return false;
        }
        handoff = fresh;
        start = delivered;
      }
      try {
        doubts =
            new SlotSession(source, tables, clock, own, fresh, () -> orders)
                .run(start, doubts, () -> note(own, null, null));
      } catch (SqlException e) {
        return stop(own, e.getMessage());
      } catch (SQLException e) {
        doubts = Set.of();
        if (Queries.isOfData(e)) {
          return stop(
              own,
              "PostgreSQL cannot send a value: " + Queries.reasonOf(e) + "; change it there first");
        }
        note(own, null, e);
      } catch (RuntimeException | OutOfMemoryError e) {
        LOG.error("Source {} cannot read its slot", source.name, e);
        note(own, null, e);
      }
      own.endOthers();
      Thread.sleep(BETWEEN_ATTEMPTS);
    }
  }

  private boolean stop(Crew own, @Nullable String cause) {
    note(own, cause + ". " + Advice.byNewSnapshot(), null);
    own.close();
    return false;
  }

  private synchronized void note(Crew from, @Nullable String stop, @Nullable Throwable trouble) {
    if (from.equals(crew)) {
      failure = stop;
      obstacle = trouble;
    }
  }

  @Override
  public int poll(int maxEvents, Sink sink) {
    List<Map.Entry<ChangeRows, Long>> taken = new ArrayList<>();
    int events = take(maxEvents, taken);
    for (Map.Entry<ChangeRows, Long> each : taken) {
      sink.into(each.getKey().table.id()).events(each.getKey().toBatch(each.getValue()));
      each.getKey().release();
    }
    return events;
  }

  /** Takes changes and copied rows in turn, each batch with the order of its first event. */
  private synchronized int take(int maxEvents, List<Map.Entry<ChangeRows, Long>> taken) {
    int events = 0;
    long bytes = 0;
    while (events < maxEvents
        && bytes < Handoff.CHUNK_BYTES
        && !handoff.isEmpty()
        && hasRoomFor(handoff.nextBytes())
        && (hiddenEpochs < MOST_HIDDEN_EPOCHS || delivered.isHalfApplied())) {
      // In this order, the state that hides a new snapshot comes with its first rows at the latest.
      for (Handoff.Chunk chunk : Arrays.asList(handoff.takeCopied(), handoff.takeChanges())) {
        if (chunk != null) {
          long order = delivered.events();
          for (ChangeRows rows : chunk.rows()) {
            taken.add(Map.entry(rows, order));
            order += rows.size();
          }
          SlotState next = requireNonNullElse(chunk.after(), delivered).withEvents(order);
          events += Math.max((int) (order - delivered.events()), isNews(next) ? 1 : 0);
          bytes += chunk.bytes();
          isAlone |= chunk.bytes() > MOST_WIDE_BYTES;
          wideBytes += Math.max(0, chunk.bytes() - NARROW_ROW_BYTES * (order - delivered.events()));
          delivered = next;
        }
      }
    }
    return events;
  }

  /** Epochs overlap, and each keeps its copies of a row until it has committed. */
  private boolean hasRoomFor(long bytes) {
    return !isAlone && (wideBytes + bytes <= MOST_WIDE_BYTES || isCommitted());
  }

  private boolean isCommitted() {
    return orders.committed().events() >= delivered.events();
  }

  /** Returns whether somebody may wait for a step, which must then end the cluster's rest. */
  private boolean isNews(SlotState next) {
    return next.snapshot() != delivered.snapshot()
        || !next.server().equals(delivered.server())
        || next.isHalfApplied() != delivered.isHalfApplied()
        || next.refused().size() != delivered.refused().size()
        || tables.stream()
            .anyMatch(table -> next.hasRowsOf(table.id()) != delivered.hasRowsOf(table.id()));
  }

  /** The memory follows this with the rest of the position. */
  @Override
  public void seek(String identity, int partition, long offset) {}

  @Override
  public void unassign(int partition) {
    close();
  }

  /** Nothing replays or paces a stream with one reader. */
  @Override
  public void limit(int partition, long endOffset) {}

  @Override
  public boolean onArrival(Runnable listener) {
    onArrival = listener;
    return true;
  }

  @Override
  public synchronized long position(int partition) {
    return delivered.offset();
  }

  @Override
  public long eventsLeft() {
    return UNKNOWN;
  }

  /** What was checked before the failure is still delivered. */
  @Override
  public synchronized Optional<String> failure() {
    return Optional.ofNullable(failure).filter(_ -> handoff.isEmpty());
  }

  @Override
  public synchronized Optional<String> obstacle() {
    return Optional.ofNullable(obstacle).map(Queries::reasonOf);
  }

  @Override
  public synchronized boolean isCutOff() {
    return obstacle instanceof SQLException e
        && PSQLState.CONNECTION_UNABLE_TO_CONNECT.getState().equals(e.getSQLState());
  }

  @Override
  public synchronized void close() {
    if (crew != null) {
      crew.close();
    }
    crew = null;
    handoff = new Handoff(() -> {});
    failure = null;
    obstacle = null;
  }
}
