package io.tidemark.upgrade.log;

import static io.tidemark.coordinator.state.LoggedDdl.drop;
import static io.tidemark.coordinator.state.LoggedDdl.ifNotExists;
import static io.tidemark.coordinator.state.LoggedDdl.plainView;
import static io.tidemark.coordinator.state.LoggedDdl.rename;
import static io.tidemark.coordinator.state.LoggedDdl.replace;
import static io.tidemark.coordinator.state.LoggedDdl.table;
import static io.tidemark.coordinator.state.LoggedDdl.view;
import static io.tidemark.plan.catalog.ObjectKind.MATERIALIZED_VIEW;
import static io.tidemark.plan.catalog.ObjectKind.TABLE;
import static io.tidemark.types.SqlState.OBJECT_IN_USE;
import static io.tidemark.types.SqlState.SERIALIZATION_FAILURE;
import static io.tidemark.types.SqlState.UNDEFINED_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.LogFormat;
import io.tidemark.coordinator.state.LoggedDdl;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.rights.Grants;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The logs of earlier releases replay as they did then, and what they broke is repaired. */
class EarlierLogsTest {
  private final LoggedDdl log =
      new LoggedDdl() {
        @Override
        protected void log(CommitLogRecord record) {
          OldLogs.replay(state, record);
        }
      };

  @Test
  void dropUserRaisesTheVersionAsItsReleaseDid() {
    for (Boolean needsGrants : new Boolean[] {null, false}) {
      log.submit(user(AccessChange.ChangeUser.Verb.CREATE, needsGrants));
      long before = log.catalog().version();
      log.submit(user(AccessChange.ChangeUser.Verb.DROP, needsGrants));

      assertThat(log.catalog().version()).isEqualTo(before + (needsGrants == null ? 1 : 2));
    }
  }

  @Test
  void aGrantOnAllSystemTablesReachesOnlyThoseOfItsRelease() {
    log.submit(grant(AccessChange.ChangeRights.Scope.SCHEMAS, "tidemark"));

    assertThat(SystemRelations.ALL)
        .filteredOn(table -> log.catalog().grants().mention(table.id()))
        .extracting(table -> table.name().replace("tidemark.", ""))
        .containsExactlyInAnyOrder(
            """
            rejections rejected_events source_offsets nodes sources progress decisions storage pins
            builds relations dependencies users view_offsets source_gaps sessions failures skipped_rows
            """
                .split("\\s"));
  }

  @Test
  void aGrantThatNamesALaterSystemTableIsStillRefused() {
    log.define(table("t"));
    long before = log.catalog().version();

    RequestId request =
        log.submit(grant(AccessChange.ChangeRights.Scope.RELATIONS, "t", "tidemark.sinks"));

    assertThat(log.catalog().version()).isEqualTo(before);
    assertThat(log.failureOf(request)).isEqualTo(UNDEFINED_TABLE);
  }

  @Test
  void whatIsRefusedTodayStillTakesEffect() {
    log.define(table("t"));
    Statement.Steps stale = byName(log.transaction(false, drop(TABLE, "t"), table("u")));
    log.define(rename("t", "old"), table("t"));
    log.submit(stale);

    assertThat(log.published()).containsExactly("old", "u");
  }

  @Test
  void theRulesAreInTheSnapshot() {
    adopt();
    log.define(table("t"));
    log.start(view("v", "t"));
    log.state = ClusterState.restore(log.state.snapshot());

    assertThat(log.failureOf(log.start(ifNotExists(view("v", "t"))))).isEqualTo(OBJECT_IN_USE);
  }

  @Test
  void aBuildWhoseInputWasReplacedUnderItIsDropped() {
    log.define(table("t"), view("totals", "t"), view("report", "totals"));
    log.start(replace("totals", "t"));
    RequestId migration =
        log.submit(
            byName(
                log.transaction(
                    false, drop(MATERIALIZED_VIEW, "report"), view("report", "totals"))));
    log.finish(log.catalog().builds().getFirst());
    assertThat(log.catalog().builds()).hasSize(1);

    adopt();

    assertThat(log.failureOf(migration)).isEqualTo(SERIALIZATION_FAILURE);
    assertThat(log.catalog().builds()).isEmpty();
    assertThat(log.published()).containsExactly("t", "totals", "report");
  }

  @Test
  void aViewThatScansItsOldVersionIsSuspendedWithThoseAboveIt() {
    log.define(table("t"), view("v", "t"), view("above", "v"), replace("v", "v"));

    adopt();

    assertThat(log.catalog().suspended()).containsOnlyKeys(log.id("v"), log.id("above"));
    assertThat(log.catalog().get(log.id("v")).dependencies()).isEmpty();
    log.define(replace("v", "t"));
    assertThat(log.catalog().suspended()).isEmpty();
  }

  @Test
  void writtenTransactionsThatFitOnlyInPairsKeepTheirTables() {
    log.define(table("a"), table("b"), plainView("c"));
    log.submit(byName(log.transaction(true, rename("b", "x"), rename("c", "b"), rename("x", "c"))));
    log.submit(byName(log.transaction(true, rename("a", "x"), rename("b", "a"), rename("x", "b"))));
    log.submit(byName(log.transaction(true, drop(TABLE, "a"), table("a"))));
    RelationId loaded = log.catalog().builds().getLast().id();

    log.commitEpoch();

    assertThat(log.catalog().builds()).isEmpty();
    assertThat(log.published()).containsExactlyInAnyOrder("a", "b", "c", "a_" + loaded);
  }

  @Test
  void aTransactionThatIsBeingWrittenAtTheUpgradeStaysProtected() {
    log.submit(byName(log.transaction(true, table("t"))));

    adopt();

    assertThat(log.failureOf(log.start(table("t")))).isEqualTo(SERIALIZATION_FAILURE);
  }

  private void adopt() {
    OldLogs.replay(log.state, new CommitLogRecord.Adopt(LogFormat.REQUESTS_OF_0_3));
  }

  /** Returns a transaction as release 0.2.0 logged it. */
  private static Statement.Steps byName(Statement.Steps transaction) {
    return new Statement.Steps(
        transaction.token(),
        transaction.steps().stream()
            .map(step ->
                new Statement.Step(
                    step.ddl(), step.firstId(), step.idCount(), step.gaps(), new TreeMap<>()))
            .toList(),
        transaction.writes());
  }

  private static Statement.Ddl grant(AccessChange.ChangeRights.Scope scope, String... names) {
    return new AccessChange.ChangeRights(true, scope, List.of(names), List.of(Grants.PUBLIC));
  }

  private static Statement.Ddl user(
      AccessChange.ChangeUser.Verb verb, @Nullable Boolean needsGrants) {
    return new AccessChange.ChangeUser(verb, "intern", false, null, null, needsGrants, 0);
  }
}
