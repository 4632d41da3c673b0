package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.StateFormat;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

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

    assertThat(state.format()).isEqualTo(StateFormat.MIGRATED);
    assertThat(List.of(state.history().catalogOf(old.epoch()), state.history().newestCatalog()))
        .doesNotHaveDuplicates()
        .allSatisfy(catalog -> {
          assertThat(((Relation.View) catalog.get(view)).graph()).isNotNull();
          assertThat(OldCluster.spoiledIn(catalog)).containsExactly("v");
        });
  }

  @Test
  void aMigrationThatAnEarlierReleaseLeftUnfinishedIsMarkedAndServed() {
    ClusterState state =
        stateOf(
            new RestorePoint(
                2, cluster.backup().epoch(), cluster.upgraded(), StateFormat.RUNNABLE));

    new Proposer(state, state::apply).begin(Optional.empty(), new Upgrade());

    assertThat(state.isUpgraded()).isTrue();
    assertThat(OldCluster.spoiledIn(state.history().newestCatalog())).contains("items");
  }

  @Test
  void whatHasBeenAcceptedUnderThisReleaseIsNotMarkedByALaterLeader() {
    ClusterState state = stateOf(new Upgrade().begin(cluster.backup()));
    Proposer first = new Proposer(state, state::apply);
    first.begin(Optional.empty(), new Upgrade());
    first.define(OldCluster.after("ALTER CLUSTER ACCEPT STATE", state.history().newestCatalog()));

    new Proposer(state, state::apply).begin(Optional.empty(), new Upgrade());

    assertThat(OldCluster.spoiledIn(state.history().newestCatalog())).isEmpty();
  }

  @Test
  void aSinkKeepsItsMarkThroughAReplacementOfItsInput() {
    Catalog catalog =
        cluster
            .under(4)
            .run(
                "CREATE SINK out FROM v WITH ($TOPIC, format = 'json', envelope = 'upsert', key = 'sum')")
            .backup()
            .catalog();
    Relation sink = catalog.find("out").orElseThrow();
    Catalog marked = catalog.updating(sink.marked(List.of(new Defect("it lost", 0, null))));

    Catalog replaced =
        OldCluster.after(
            "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT sum(x::numeric) + 1 AS sum FROM items",
            marked);

    assertThat(replaced.find("out").orElseThrow().id()).isNotEqualTo(sink.id());
    assertThat(OldCluster.spoiledIn(replaced)).containsExactly("out");
    assertThat(OldCluster.spoiledIn(OldCluster.after("ALTER SINK out ACCEPT STATE", replaced)))
        .isEmpty();
  }

  @Test
  void aSinkKeepsItsMarkThroughAReplacementThatBeganBeforeTheUpgrade() {
    String sink =
        "CREATE SINK %s FROM v WITH ($TOPIC, format = 'json', envelope = 'upsert', key = 'sum')";
    cluster.under(4).run(sink.formatted("older")).start("older");
    cluster.under(5).run(sink.formatted("newer")).start("newer");
    Catalog catalog =
        cluster
            .stage(
                "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT sum(x::numeric) + 1 AS sum FROM items")
            .judged();

    assertThat(OldCluster.spoiledIn(catalog.publishing(catalog.builds().getFirst())))
        .contains("older")
        .doesNotContain("newer");
  }

  @Test
  void aSinkIsMarkedIfTwoRowsCanShareItsKey() {
    String sink =
        "CREATE SINK %s FROM priced WITH ($TOPIC, format = 'json', envelope = 'upsert', key = 'p, label')";
    RestorePoint point =
        cluster
            .under(6)
            .run("CREATE TABLE offers (p numeric)")
            .run(
                "CREATE MATERIALIZED VIEW priced AS SELECT DISTINCT p, p::text AS label FROM offers")
            .run(sink.formatted("sound"))
            .run(sink.formatted("shared"))
            .backup();
    Relation.View shared = (Relation.View) point.catalog().find("shared").orElseThrow();
    Catalog catalog =
        point
            .catalog()
            .updating(shared.withOptions(Sink.of(shared).changed(Map.of("key", "p")).options()));

    assertThat(
            Upgrade.laterDefects(
                List.of(catalog),
                List.of(point.epoch()),
                new Past(Release.V0_6, Release.V0_6, false)))
        .containsOnlyKeys(shared.id());
  }

  @Test
  void aViewThatOnlyAnEarlierCatalogHasIsMarkedToo() {
    cluster.under(3).run("CREATE TABLE t (name text, n int)");
    cluster.run("CREATE MATERIALIZED VIEW sums AS SELECT name, sum(n) FROM t GROUP BY name");
    Catalog catalog = cluster.upgraded();
    RelationId sums = catalog.find("sums").orElseThrow().id();

    assertThat(
            Upgrade.laterDefects(
                List.of(catalog, catalog.removing(List.of(sums))),
                List.of(cluster.backup().epoch()),
                new Past(Release.V0_1, Release.V0_5, false)))
        .containsKey(sums);
  }

  @Test
  void sumsByLongKeysAreMarkedOnlyIfTheThirdReleaseMayHaveRunThem() {
    String sums = "CREATE MATERIALIZED VIEW %s AS SELECT %s, sum(n) FROM t GROUP BY 1";
    OldCluster old =
        new OldCluster()
            .under(2)
            .run("CREATE TABLE t (id int, name text, n int)")
            .run(sums.formatted("by_name", "name"))
            .run(sums.formatted("by_id", "id"));
    assertThat(old.doubted()).isEmpty();

    old.under(4)
        .run("CREATE FUNCTION one() RETURNS int RETURN 1")
        .run(sums.formatted("newer", "name"));

    assertThat(old.under(5).doubted()).containsExactly("by_name");
  }

  @Test
  void aBackupWithAcceptedStateIsNotJudgedAgain() {
    Catalog accepted = cluster.upgraded().rewriting(relation -> relation.marked(List.of()));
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
