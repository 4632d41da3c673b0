package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.StateFormat;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.RelationId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The migration is logged in steps, and a coordinator may restart after any of them. */
class UpgradeTest {
  private final OldCluster cluster =
      new OldCluster()
          .run(
              "CREATE SOURCE items (id int PRIMARY KEY, x float8) WITH ($KAFKA, envelope = 'upsert')")
          .run("CREATE MATERIALIZED VIEW v AS SELECT sum(x::numeric) FROM items");

  private static ClusterState restartedAfter(ClusterState state, CommitLogRecord record) {
    new Upgrade().replay(state, Codec.decode(Codec.encode(record), CommitLogRecord.class));
    return ClusterState.restore(state.snapshot());
  }

  private static ClusterState stateOf(RestorePoint point) {
    return restartedAfter(ClusterState.empty(), new CommitLogRecord.Restore(point));
  }

  @Test
  void everyReadableCatalogIsMigratedOnce() {
    RestorePoint old = cluster.backup();
    RelationId view = old.catalog().find("v").orElseThrow().id();
    ClusterState state =
        restartedAfter(
            stateOf(old), new CommitLogRecord.SuspendView(view, "for a second catalog", 1, true));
    state = restartedAfter(state, new Upgrade().begin(state));
    state = restartedAfter(state, new Upgrade().begin(ClusterState.empty()));

    assertThat(state.format()).isEqualTo(StateFormat.RUNNABLE);
    assertThat(new Upgrade().finish(state)).isEmpty();
    assertThat(List.of(state.history().catalogOf(old.epoch()), state.history().newestCatalog()))
        .doesNotHaveDuplicates()
        .allSatisfy(catalog -> {
          assertThat(((Relation.View) catalog.get(view)).graph()).isNotNull();
          assertThat(OldCluster.spoiledIn(catalog)).containsExactly("v");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFirstEpochTellsWhetherTheFirstReleaseRejectedUpserts(boolean wasStored) {
    RejectedOffsets.Collector one = new RejectedOffsets.Collector();
    one.add(0, 3);
    assertThat(
            spoiledByList(wasStored ? one.result().doubtfulBefore(new long[] {9}) : one.result()))
        .isEqualTo(wasStored ? List.of("items") : List.of());
  }

  @Test
  void aListThatMayLackRejectedEventsProvesNothing() {
    assertThat(spoiledByList(RejectedOffsets.unlisted(new long[] {9}, 0))).containsExactly("items");
  }

  private List<String> spoiledByList(RejectedOffsets ofFirstEpoch) {
    RestorePoint listed = cluster.list("items", ofFirstEpoch).backup();
    ClusterState state =
        stateOf(new RestorePoint(2, listed.epoch(), listed.catalog(), StateFormat.RUNNABLE));

    state = restartedAfter(state, new Upgrade().finish(state).orElseThrow());

    assertThat(state.format()).isEqualTo(StateFormat.MIGRATED);
    return OldCluster.spoiledIn(state.history().newestCatalog());
  }

  @Test
  void sumsThatTheFourthReleaseHasBuiltAreNotSuspected() {
    cluster.under(3).run("CREATE TABLE t (name text, n int)");
    cluster.run("CREATE MATERIALIZED VIEW sums AS SELECT name, sum(n) FROM t GROUP BY name");
    Catalog catalog = cluster.upgraded();
    Relation.View sums = (Relation.View) catalog.find("sums").orElseThrow();
    ViewGraphs graphs = new ViewGraphs(catalog, 2);

    assertThat(SplitSums.suspectedIn(sums.id(), graphs.physical(sums), 1, true)).isNotEmpty();
    assertThat(SplitSums.suspectedIn(sums.id(), graphs.compile(sums, Optimization.ALL), 1, true))
        .isEmpty();
  }

  @Test
  void aViewThatOnlyAnEarlierCatalogHasIsNotSuspected() {
    cluster.under(3).run("CREATE TABLE t (name text, n int)");
    cluster.run("CREATE MATERIALIZED VIEW sums AS SELECT name, sum(n) FROM t GROUP BY name");
    ClusterState state = stateOf(new Upgrade().begin(cluster.backup()));
    Catalog catalog = state.history().newestCatalog();
    RelationId sums = catalog.find("sums").orElseThrow().id();

    assertThat(Upgrade.laterDefects(List.of(catalog), state.history().latest())).containsKey(sums);
    assertThat(
            Upgrade.laterDefects(
                List.of(catalog, catalog.removing(List.of(sums))), state.history().latest()))
        .doesNotContainKey(sums);
  }

  @Test
  void aBackupWithAcceptedStateIsNotJudgedAgain() {
    Catalog accepted = cluster.upgraded().rewriting(relation -> relation.withDefects(List.of()));
    RestorePoint backup = new RestorePoint(2, cluster.backup().epoch(), accepted).restored();
    assertThat(OldCluster.spoiledIn(new Upgrade().begin(backup).catalog())).isEmpty();
  }

  @Test
  void aViewThatMayHaveStartedLateGetsAnUnknownStart() {
    Catalog catalog =
        cluster
            .run("CREATE SOURCE e (n int) WITH ($KAFKA)")
            .run("CREATE MATERIALIZED VIEW whole AS SELECT sum(n) FROM e")
            .run(
                "CREATE MATERIALIZED VIEW late WITH (history = 'available') AS SELECT sum(n) FROM e")
            .upgraded();
    RelationId source = catalog.find("e").orElseThrow().id();
    assertThat(catalog.views().filter(view -> view.hasUnknownStart(source)).map(Relation::name))
        .containsExactly("late");
  }
}
