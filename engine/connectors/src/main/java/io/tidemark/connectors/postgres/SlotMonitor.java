package io.tidemark.connectors.postgres;

import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.runtime.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps asking PostgreSQL where its log ends. That says something of the tables only once the
 * server is known to have their history, which its slot shows: no reader confirms a position to
 * another.
 */
public final class SlotMonitor implements SourceMonitor {

  /** The size of the log's pages is a multiple of this. */
  private static final int PAGE_BYTES = 1024;

  private final Relation.Source source;
  private final Clock clock;
  private final SlotKeeper keeper = new SlotKeeper();
  private final Crew crew = new Crew("postgres-monitor");
  private volatile Finding latest;
  private volatile @Nullable Sighting sighting;

  public SlotMonitor(Relation.Source source, Clock clock) {
    this.source = source;
    this.clock = clock;
    Optional<String> missing = SecretOptions.missingFrom(source.options());
    latest = new Unreachable(missing.orElse("it has not answered yet"));
    if (missing.isEmpty()) {
      var _ = crew.start(this::watch);
    }
  }

  private boolean watch() throws InterruptedException {
    PostgresSource upstream = new PostgresSource(source);
    while (true) {
      try (Connection connection = crew.keep(upstream.connect())) {
        Server server = new Server(connection);
        while (true) {
          latest = server.ask();
          Thread.sleep(ROUND.minusNanos(Math.floorMod(clock.nanos(), ROUND.toNanos())));
        }
      } catch (SQLException e) {
        latest = new Unreachable(Queries.reasonOf(e));
      }
      Thread.sleep(ROUND.multipliedBy(2));
    }
  }

  /** What one connection reaches. It cannot go back in its history while that lasts. */
  private final class Server {
    private final Connection connection;
    private final SlotOptions options = SlotOptions.of(source);

    /** How far the tables had come when that was first known here, or else 0. */
    private long historyLsn;

    private boolean hasHistory;
    private long seenLsn;
    private long nudgedLsn;

    Server(Connection connection) {
      this.connection = connection;
    }

    Finding ask() throws SQLException {
      SlotState read = keeper.committed();
      long askedMillis = clock.wallMillis();
      long lsn = UpstreamServer.flushedLsn(connection);
      completeRecordAt(lsn);
      seenLsn = lsn;
      if (lsn < read.lsn()) {
        return new Unreachable("the server's log ends before what was read");
      }
      boolean isOurs = hasHistoryOf(read);
      if (isOurs) {
        sighting = new Sighting(SlotOptions.CONNECTOR, 1, askedMillis);
      }
      return Found.listed(
          SlotOptions.CONNECTOR,
          new long[] {lsn + read.shift()},
          askedMillis,
          isOurs ? askedMillis : 0);
    }

    private boolean hasHistoryOf(SlotState read) throws SQLException {
      if (!hasHistory && options.owner() != null && read.snapshot() == options.snapshot()) {
        historyLsn = historyLsn == 0 ? read.lsn() : historyLsn;
        hasHistory = new Slot(connection, options).isPast(historyLsn - 1);
      }
      return hasHistory;
    }

    /**
     * Beside an open transaction, the log on disk can end with a page, inside a record. No slot
     * gets there until something commits, so this does.
     */
    private void completeRecordAt(long lsn) throws SQLException {
      if (lsn % PAGE_BYTES == 0 && lsn == seenLsn && lsn != nudgedLsn) {
        nudgedLsn = lsn;
        Queries.run(connection, "SELECT pg_current_xact_id()");
      }
    }
  }

  @Override
  public @Nullable Sighting sighting() {
    return sighting;
  }

  @Override
  public Finding latest() {
    return latest;
  }

  @Override
  public ProgressKeeper keeper() {
    return keeper;
  }

  @Override
  public void close() {
    crew.close();
  }
}
