package io.tidemark.coordinator.state;

import static io.tidemark.coordinator.state.LoggedDdl.drop;
import static io.tidemark.coordinator.state.LoggedDdl.table;
import static io.tidemark.plan.catalog.ObjectKind.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Command;
import io.tidemark.protocol.RequestId;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader logs what comes of each request, also while its earlier records are under way. */
class ProposerTest {
  private final List<CommitLogRecord> underWay = new ArrayList<>();
  private final LoggedDdl log =
      new LoggedDdl() {
        @Override
        protected void log(CommitLogRecord record) {
          leader.propose(record);
        }
      };
  private Proposer leader = new Proposer(log.state, underWay::add);

  @Test
  void aRequestMeetsTheChangesThatAreUnderWay() {
    log.start(table("a"));
    RequestId second = log.start(table("a"));
    log.start(table("b"));
    log.start(drop(TABLE, "a"));
    assertThat(log.published()).isEmpty();
    assertThat(log.outcomeOf(second)).isNull();
    assertThat(underWay).hasSize(4).hasOnlyElementsOfType(CommitLogRecord.Changed.class);

    applyAll();

    assertThat(log.failureOf(second)).isEqualTo(SqlState.DUPLICATE_TABLE);
    assertThat(log.published()).containsExactly("b");
  }

  @Test
  void repeatedDdlIsLoggedOnce() {
    Command create = new Command.Define(table("t").apply(log.catalog()));
    for (int settledBelow : new int[] {1, 2}) {
      leader.propose(
          new CommitLogRecord.Submitted(
              new NodeId("gateway"), new RequestId(1, 2, settledBelow), create));
    }

    assertThat(underWay).hasSize(1);
  }

  @Test
  void oneRecordCommitsATransactionsWritesAndPublishesItsDdl() {
    log.submit(log.transaction(true, table("t")));
    applyAll();

    log.commitEpoch();
    assertThat(underWay).singleElement().isInstanceOf(CommitLogRecord.Commit.class);
    RequestId behindIt = log.start(table("t"));
    applyAll();

    assertThat(log.published()).containsExactly("t");
    assertThat(log.failureOf(behindIt)).isEqualTo(SqlState.DUPLICATE_TABLE);
    assertThat(log.state.history().served().epoch()).isZero();
    log.commitEpoch();
    applyAll();
    assertThat(log.state.history().served().epoch()).isEqualTo(2);
  }

  @Test
  void aChangeOfAnotherCatalogIsIgnoredWithItsAnswer() {
    RequestId deposed = log.start(table("lost"));
    CommitLogRecord late = underWay.removeLast();
    leader = new Proposer(log.state, underWay::add);
    log.start(table("kept"));

    underWay.add(late);
    applyAll();

    assertThat(log.published()).containsExactly("kept");
    assertThat(log.outcomeOf(deposed)).isNull();
  }

  @Test
  void aRecordDoesNotGrowWithTheCatalog() {
    for (int i = 100; i < 400; i++) {
      log.start(table("t" + i));
    }

    assertThat(Codec.encode(underWay.getLast()).length)
        .isLessThan(2 * Codec.encode(underWay.getFirst()).length);
  }

  private void applyAll() {
    underWay.forEach(log.state::apply);
    underWay.clear();
  }
}
