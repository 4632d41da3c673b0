package io.tidemark.coordinator.state;

import static io.tidemark.coordinator.state.LoggedDdl.rename;
import static io.tidemark.coordinator.state.LoggedDdl.source;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.coordinator.sources.Resumptions;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A RESUME is decided for the source that it will act on, whatever is renamed around it. */
class ResumptionsTest {
  private static final RequestId REQUEST = new RequestId(1, 1000, 0);
  private static final Statement.Ddl RESUME =
      new Statement.PauseSource(QualifiedName.inPublic("orders"), false);

  private static final Statement.Ddl SKIP_GAPS =
      new Statement.PauseSource(QualifiedName.inPublic("next"), false, true, null, null, null);

  private final LoggedDdl log = new LoggedDdl();
  private final List<CommitLogRecord> decided = new ArrayList<>();
  private final RelationId missingDeletes;

  ResumptionsTest() {
    log.define(source("orders"), source("next"));
    missingDeletes = log.id("next");
    log.state.apply(
        new CommitLogRecord.StopSource(
            missingDeletes, new SourceFailure(SourceFailure.Kind.RECORDS_GONE, "in any words")));
  }

  @Test
  void aRenameInItsTransactionDoesNotGetRoundARefusal() {
    decide(log.transaction(false, rename("orders", "old"), rename("next", "orders"), _ -> RESUME));
    decided.forEach(log::log);

    assertThat(log.failureOf(REQUEST)).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    assertThat(log.state.whyStopped(missingDeletes)).isNotNull();
  }

  @Test
  void norDoesOneThatOvertakesItsRecord() {
    decide(RESUME);
    log.define(rename("orders", "old"), rename("next", "orders"));
    decided.forEach(log::log);

    assertThat(log.failureOf(REQUEST)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(log.state.whyStopped(missingDeletes)).isNotNull();
  }

  @Test
  void aLeaderWhoseClockIsAheadDatesNoAcceptanceOfGapsInTheFuture() {
    ManualClock clock = new ManualClock();
    long agreedMillis = clock.wallMillis();
    clock.advance(Duration.ofDays(60));
    commitARead();
    SourceWatch watch = new SourceWatch(clock, new Log(clock));
    watch.follow(log.catalog());

    new Resumptions(clock, () -> agreedMillis, log.state, watch, log::log)
        .take(
            new CommitLogRecord.Submitted(
                new NodeId("gateway"), REQUEST, new Command.Define(SKIP_GAPS)));

    assertThat(((Relation.Source) log.catalog().get(missingDeletes)).gaps().acceptedMillis())
        .isEqualTo(agreedMillis);
  }

  private void commitARead() {
    Stamp before = log.state.history().latest().stamp();
    SourceProgress read =
        new SourceProgress("log", new long[1], new long[1], 0, 0, 0, ConnectorState.none());
    CommittedEpoch epoch =
        new CommittedEpoch(
            new Stamp(0, before.epoch() + 1),
            0,
            0,
            0,
            log.catalog().version(),
            new TreeMap<>(Map.of(missingDeletes, read)),
            new TreeMap<>(),
            List.of());
    log.state.apply(new CommitLogRecord.Commit(before, epoch, 0, new TreeMap<>(), List.of()));
  }

  private record Log(Clock clock) implements Connectors, SourceMonitor {
    @Override
    public SourceMonitor monitor(Relation.Source source) {
      return this;
    }

    @Override
    public SourceReader reader(Relation.Source source, BitSet columns) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Finding latest() {
      return new Found("log", new long[1], new long[] {9}, clock.wallMillis());
    }

    @Override
    public void close() {}
  }

  private void decide(Statement.Ddl ddl) {
    Clock clock = new ManualClock();
    // No source has been read, so none is asked.
    new Resumptions(clock, clock::wallMillis, log.state, new SourceWatch(clock, null), decided::add)
        .take(
            new CommitLogRecord.Submitted(new NodeId("gateway"), REQUEST, new Command.Define(ddl)));
  }
}
