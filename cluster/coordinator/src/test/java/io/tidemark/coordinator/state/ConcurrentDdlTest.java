package io.tidemark.coordinator.state;

import static io.tidemark.coordinator.state.LoggedDdl.drop;
import static io.tidemark.coordinator.state.LoggedDdl.ifNotExists;
import static io.tidemark.coordinator.state.LoggedDdl.plainView;
import static io.tidemark.coordinator.state.LoggedDdl.rename;
import static io.tidemark.coordinator.state.LoggedDdl.replace;
import static io.tidemark.coordinator.state.LoggedDdl.source;
import static io.tidemark.coordinator.state.LoggedDdl.table;
import static io.tidemark.coordinator.state.LoggedDdl.view;
import static io.tidemark.plan.catalog.ObjectKind.MATERIALIZED_VIEW;
import static io.tidemark.plan.catalog.ObjectKind.TABLE;
import static io.tidemark.types.SqlState.INSUFFICIENT_PRIVILEGE;
import static io.tidemark.types.SqlState.INTERNAL_ERROR;
import static io.tidemark.types.SqlState.OBJECT_IN_USE;
import static io.tidemark.types.SqlState.SERIALIZATION_FAILURE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What comes of DDL when other sessions change the catalog between its binding and its commit. */
class ConcurrentDdlTest {
  private final LoggedDdl log = new LoggedDdl();

  @Test
  void aStatementNeverHitsARelationThatHasTakenItsName() {
    log.define(table("log"));
    List<Statement.Steps> stale =
        List.of(
            log.transaction(false, drop(TABLE, "log")),
            log.transaction(true, rename("log", "mine")),
            log.transaction(
                false,
                _ ->
                    new Statement.Drop(
                        TABLE, List.of(QualifiedName.inPublic("old")), true, false)));
    log.define(rename("log", "old"), table("log"));

    assertThat(stale.stream().map(log::submit).map(log::failureOf))
        .containsOnly(SERIALIZATION_FAILURE);
    assertThat(log.published()).containsExactly("old", "log");
  }

  @Test
  void aTransactionsOwnRenamesAndRelationsDoNotConflict() {
    log.define(table("a"));
    Statement.Steps swap =
        log.transaction(true, table("b"), rename("a", "old"), rename("b", "a"), drop(TABLE, "old"));
    log.define(table("other"));

    assertThat(log.failureOf(log.submit(swap))).isNull();
    log.commitEpoch();
    assertThat(log.published()).containsExactly("other", "a");
  }

  @Test
  void aViewThatWasNeverBuiltIsNotPublished() {
    log.define(table("t"), source("s"));
    RequestId request =
        log.submit(
            log.transaction(
                false,
                view("v", "t"),
                _ -> new Statement.Drop(TABLE, List.of(QualifiedName.inPublic("t")), true, true),
                view("slow", "s")));
    log.define(rename("t", "kept"));
    log.finish(log.catalog().builds().getFirst());

    assertThat(log.failureOf(request)).isEqualTo(SERIALIZATION_FAILURE);
    assertThat(log.published()).containsExactly("kept", "s");
  }

  @Test
  void dropAndCreateCannotReadWhatIsBeingReplaced() {
    log.define(table("t"), view("totals", "t"), view("report", "totals"));
    log.start(replace("totals", "t"));

    for (LoggedDdl.Text second : List.of(view("report", "totals"), replace("totals", "t"))) {
      Statement.Steps migration = log.transaction(false, drop(MATERIALIZED_VIEW, "report"), second);
      assertThat(log.failureOf(log.submit(migration))).isEqualTo(OBJECT_IN_USE);
    }
    assertThat(log.catalog().builds()).hasSize(1);
  }

  @Test
  void aNewVersionCannotReadTheOneThatItReplaces() {
    log.define(table("t"), view("v", "t"));

    assertThat(log.failureOf(log.start(replace("v", "v")))).isEqualTo(INTERNAL_ERROR);
  }

  @Test
  void aWrittenTransactionCommitsThoughTheBuildThatItDropsHasEnded() {
    log.define(table("t"), table("other"), view("v", "other"));
    RequestId slow = log.start(view("slow", "t"));
    log.submit(log.transaction(true, drop(MATERIALIZED_VIEW, "slow", "v"), table("new")));
    log.submit(new Command.Cancel(slow.sequence()));
    log.commitEpoch();

    assertThat(log.published()).containsExactly("t", "other", "new");
  }

  @Test
  void transactionsThatAreWrittenTogetherTouchDifferentRelations() {
    log.define(table("a"), table("b"), table("c"));
    RequestId first = log.submit(log.transaction(true, rename("a", "x"), rename("x", "a")));
    RequestId sameName = log.submit(log.transaction(true, rename("b", "x"), rename("x", "b")));
    RequestId reader = log.start(view("v", "a"));
    RequestId apart = log.submit(log.transaction(true, drop(TABLE, "c"), table("d")));
    log.commitEpoch();

    assertThat(log.failureOf(first)).isNull();
    assertThat(log.failureOf(sameName)).isEqualTo(SERIALIZATION_FAILURE);
    assertThat(log.failureOf(reader)).isEqualTo(SERIALIZATION_FAILURE);
    assertThat(log.failureOf(apart)).isNull();
    assertThat(log.published()).containsExactly("a", "b", "d");
  }

  @Test
  void threeTransactionsThatFitOnlyInPairsDoNotStopTheLog() {
    log.define(table("a"), table("b"), plainView("c"));
    RequestId first =
        log.submit(log.transaction(true, rename("b", "x"), rename("c", "b"), rename("x", "c")));
    RequestId second =
        log.submit(log.transaction(true, rename("a", "x"), rename("b", "a"), rename("x", "b")));
    RequestId third = log.submit(log.transaction(true, drop(TABLE, "a"), table("a")));
    log.commitEpoch();

    assertThat(log.failureOf(first)).isNull();
    assertThat(log.failureOf(second)).isEqualTo(SERIALIZATION_FAILURE);
    assertThat(log.failureOf(third)).isNull();
    assertThat(log.catalog().builds()).isEmpty();
    assertThat(log.published()).containsExactlyInAnyOrder("a", "b", "c");
  }

  /** To try these in pairs would take hours. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aThousandTransactionsAreWrittenTogether() {
    for (int i = 0; i < 1000; i++) {
      log.submit(log.transaction(true, table("t" + i)));
    }
    log.commitEpoch();

    assertThat(log.published()).hasSize(1000);
  }

  @Test
  void ifNotExistsThatFoundItsRelationCreatesNothingLater() {
    log.define(table("t"), view("v", "t"));
    Statement.Steps bound = log.transaction(false, ifNotExists(view("v", "t")), table("u"));
    log.define(drop(MATERIALIZED_VIEW, "v"));
    log.submit(bound);

    assertThat(log.catalog().userRelations()).extracting(Relation::name).containsExactly("t", "u");
  }

  @Test
  void aTransactionThatWritesFailsIfTheTableThatItCreatesWasMadeMeanwhile() {
    Statement.Steps load = log.transaction(true, ifNotExists(table("t")));
    log.define(table("t"));
    RequestId request = log.submit(load);
    log.commitEpoch();

    assertThat(log.failureOf(request)).isEqualTo(SERIALIZATION_FAILURE);
  }

  @Test
  void ifNotExistsDoesNotConfirmAViewThatIsStillBeingBuilt() {
    log.define(table("t"));
    log.start(view("v", "t"));

    assertThat(log.failureOf(log.start(ifNotExists(view("v", "t"))))).isEqualTo(OBJECT_IN_USE);
  }

  @Test
  void setDoesNotUndoAnotherSessionsOption() {
    log.define(source("s"));
    Statement.Ddl stale = set("sasl_password").apply(log.catalog());
    log.define(set("brokers"));

    assertThat(log.failureOf(log.submit(stale))).isEqualTo(SERIALIZATION_FAILURE);
    assertThat(log.catalog().sources().getFirst().options()).containsOnlyKeys("brokers");
  }

  @Test
  void resumeStartsItsOwnSourceWhateverThatIsCalledAtTheEnd() {
    log.define(source("a"), source("b"));
    RelationId a = log.id("a");
    RelationId b = log.id("b");
    log.state.apply(new CommitLogRecord.StopSource(a, "stopped"));
    log.state.apply(new CommitLogRecord.StopSource(b, "stopped"));
    log.submit(
        log.transaction(
            false,
            _ -> new Statement.PauseSource(QualifiedName.inPublic("a"), false),
            rename("a", "x"),
            rename("b", "a")));

    assertThat(log.state.whyStopped(a)).isNull();
    assertThat(log.state.whyStopped(b)).isNotNull();
  }

  @Test
  void aTransactionFailsIfItsAuthorIsDemotedDuringItsBackfill() {
    log.define(table("t"), ada(AccessChange.ChangeUser.Verb.CREATE, true));
    Statement.Steps bound =
        log.transaction(false, view("v", "t"), ada(AccessChange.ChangeUser.Verb.ALTER, true));
    RequestId request = log.submit(bound.by(new Actor("ada", 7, null)));
    log.define(ada(AccessChange.ChangeUser.Verb.ALTER, false));
    log.finish(log.catalog().builds().getFirst());

    assertThat(log.failureOf(request)).isEqualTo(INSUFFICIENT_PRIVILEGE);
    assertThat(log.catalog().user("ada").orElseThrow().administrator()).isFalse();
  }

  @Test
  void aLoneStatementFailsIfItsAuthorIsDemotedBeforeItTakesEffect() {
    log.define(table("t"), ada(AccessChange.ChangeUser.Verb.CREATE, true));
    Actor author = new Actor("ada", 7, null);
    RequestId building =
        log.submit(new Command.Define(view("v", "t").apply(log.catalog()), author));
    log.define(ada(AccessChange.ChangeUser.Verb.ALTER, false));
    log.finish(log.catalog().builds().getFirst());
    RequestId late = log.submit(new Command.Define(table("u").apply(log.catalog()), author));

    assertThat(log.failureOf(building)).isEqualTo(INSUFFICIENT_PRIVILEGE);
    assertThat(log.failureOf(late)).isEqualTo(INSUFFICIENT_PRIVILEGE);
    assertThat(log.published()).containsExactly("t");
  }

  private static LoggedDdl.Text ada(AccessChange.ChangeUser.Verb verb, boolean administrator) {
    return _ -> new AccessChange.ChangeUser(verb, "ada", false, administrator, null, true, 7);
  }

  private static LoggedDdl.Text set(String option) {
    return catalog -> {
      Relation.Source source = catalog.sources().getFirst();
      return new Statement.ReconnectSource(source.with(Map.of(option, "new"), false), source);
    };
  }
}
