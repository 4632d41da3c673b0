package io.tidemark.coordinator.state;

import static io.tidemark.coordinator.state.LoggedDdl.rename;
import static io.tidemark.coordinator.state.LoggedDdl.source;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.sources.Resumptions;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.RequestId;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A RESUME is decided for the source that it will act on, whatever is renamed around it. */
class ResumptionsTest {
  private static final RequestId REQUEST = new RequestId(1, 1000, 0);
  private static final Statement.Ddl RESUME =
      new Statement.PauseSource(QualifiedName.inPublic("orders"), false);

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

  private void decide(Statement.Ddl ddl) {
    Clock clock = new ManualClock();
    // No source has been read, so none is asked.
    new Resumptions(clock, log.state, new SourceWatch(clock, null), decided::add)
        .take(
            new CommitLogRecord.Submitted(new NodeId("gateway"), REQUEST, new Command.Define(ddl)));
  }
}
