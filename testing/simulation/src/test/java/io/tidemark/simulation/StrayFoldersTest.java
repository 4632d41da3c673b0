package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Disk;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two clusters with the same stamps and other rows, whose folders do not name them, as release
 * 0.1.0 left them. Node 3 has the other's folder.
 */
class StrayFoldersTest {
  private static final int ROWS = 20;

  private final Payments own = stoppedWithIdsFrom(100);
  private final SimulatedDisk.Image rightFolder = own.disk(3).copy();

  StrayFoldersTest() {
    own.disk(3).restore(stoppedWithIdsFrom(200).disk(3).copy());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicasThatDifferStopTheUpgradeUntilTheFolderIsReplaced(boolean byAnEmptyOne) {
    own.start(3, 0, 1, 2);
    assertThat(rowsAt(0)).isEmpty();

    own.kill(3);
    if (byAnEmptyOne) {
      own.disk(3).wipe();
    } else {
      own.disk(3).restore(rightFolder);
    }
    own.start(3);

    assertWhole();
  }

  @Test
  void aLateStrayIsLeftOutAndTheRightFolderJoins() {
    own.giveUp(3);
    own.start(0, 1, 2);
    assertOwnRowsAt(0);

    own.start(3);
    own.simulation.runFor(Duration.ofSeconds(30));
    assertThat(rowsAt(3)).isEmpty();
    IntStream.range(0, 3).forEach(this::assertOwnRowsAt);

    own.kill(3);
    own.disk(3).restore(rightFolder);
    own.start(3);
    assertWhole();
  }

  @Test
  void aReplicaWaitsForASecondToBeComparedWith() {
    Payments three = stoppedWithIdsFrom(100, Shape.small(3));
    Disk replicas = three.disk(0).root().folder("shards");
    replicas.list().forEach(replicas::delete);
    // Only node 1 has replicas to show. The third coordinator runs, but its worker is not heard.
    three
        .simulation
        .network()
        .dropIf(sent ->
            sent.from().equals(three.node(2).id()) && sent.channel() == Channel.COORDINATOR);

    three.start(0, 1, 2);
    three.simulation.runFor(Duration.ofSeconds(60));
    assertThat(three.count(0)).isEmpty();

    three.kill(2);
    three.disk(2).wipe();
    three.simulation.network().heal();
    three.start(2);
    three.simulation.runFor(Duration.ofSeconds(30));
    assertThat(three.count(0)).contains(ROWS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void aStrayIsComparedWithFoldersThatWereNamedWithoutACommit(int secondsLate) {
    Payments named = stoppedWithIdsFrom(100);
    nameFoldersWithoutACommit(named);
    named.disk(3).restore(own.disk(3).copy());

    named.simulation.network().dropIf(sent -> sent.channel() == Channel.DATA);
    named.start(0, 1, 2);
    named.simulation.runFor(Duration.ofSeconds(secondsLate));
    named.start(3);
    named.simulation.runFor(Duration.ofSeconds(10));
    named.simulation.network().heal();
    named.simulation.runFor(Duration.ofSeconds(60));

    assertThat(named.count(3)).isEmpty();
  }

  /** Shard 0 differs anyway, by its record of writes. One of four workers lacks that shard. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void aStrayThatDiffersOnlyAtAPinServesNothing(int stray) {
    Payments emptied = stoppedWithIdsFrom(100, Shape.small(7), StrayFoldersTest::pinAndDelete);
    Payments other = stoppedWithIdsFrom(200, Shape.small(7), StrayFoldersTest::pinAndDelete);
    SimulatedDisk.Image right = emptied.disk(stray).copy();
    emptied.disk(stray).restore(other.disk(stray).copy());

    emptied.start(6, 5, 4, 3, 2, 1, 0);
    assertThat(emptied.count(stray)).isEmpty();

    emptied.kill(stray);
    emptied.disk(stray).restore(right);
    emptied.start(stray);
    assertThat(emptied.count(stray)).contains(0);
  }

  /**
   * The log holds no rows, and such folders no number that the log knows. So all workers' folders
   * are another cluster's, or this cluster's clients have written those very rows.
   */
  @ParameterizedTest
  @ValueSource(ints = {100, 200})
  void replicasThatAllAgreeAndFitTheLogAreServedWhoeverWroteThem(int firstIdUnderTheLog) {
    Shape apart = new Shape(6, 6, WorkerGroups.GROUPED_FROM, 2);
    Payments cluster = stoppedWithIdsFrom(firstIdUnderTheLog, apart);
    Payments writer = stoppedWithIdsFrom(200, apart);
    IntStream.range(3, 6).forEach(node -> cluster.disk(node).restore(writer.disk(node).copy()));
    for (int node = 0; node < 6; node++) {
      assertThat(cluster.disk(node).copy().files())
          .containsExactlyInAnyOrderEntriesOf(writer.disk(node).copy().files());
    }

    cluster.start(5, 4, 3, 2, 1, 0);

    assertThat(cluster.count(0)).contains(ROWS);
    assertThat(cluster.query("SELECT min(id) FROM payments")).containsExactly("200");
  }

  private static void pinAndDelete(Payments cluster) {
    Session session = cluster.session(0);
    cluster.outcome(
        session.define(
            "CREATE MATERIALIZED VIEW paid AS SELECT id, count(*) FROM payments GROUP BY id"));
    cluster.outcome(session.latest().thenCompose(session::pin));
    cluster.outcome(session.write("DELETE FROM payments WHERE id > $1", 0));
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }

  /** Starts a generation on three nodes as release 0.3.0 did, which compared no replicas. */
  private static void nameFoldersWithoutACommit(Payments cluster) {
    cluster.simulation.network().dropIf(sent -> sent.channel() == Channel.DATA);
    IntStream.range(0, 3).forEach(node -> cluster.node(node).recallCluster());
    cluster.giveUp(3);
    cluster.start(0, 1, 2);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.kill(0, 1, 2);
    IntStream.range(0, 3).forEach(node -> cluster.node(node).forgetCluster());
  }

  private void assertWhole() {
    own.simulation.runFor(Duration.ofSeconds(30));
    assertThat(own.nodesWhere("copies_in_sync > 0")).containsExactly(0, 1, 2, 3);
    IntStream.range(0, 4).forEach(this::assertOwnRowsAt);
    assertThat(own.pay(3, 1)).isTrue();
  }

  private void assertOwnRowsAt(int gateway) {
    assertThat(rowsAt(gateway).orElseThrow())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(100, 100 + ROWS).mapToObj(Integer::toString).toList());
  }

  private Optional<List<String>> rowsAt(int gateway) {
    own.simulation.runFor(Duration.ofSeconds(10));
    Session session = own.session(gateway);
    return own.outcome(
        session.latest().thenCompose(epoch -> session.query("SELECT id FROM payments", epoch)));
  }

  private static Payments stoppedWithIdsFrom(int first) {
    return stoppedWithIdsFrom(first, Shape.small(4));
  }

  private static Payments stoppedWithIdsFrom(int first, Shape shape) {
    return stoppedWithIdsFrom(first, shape, _ -> {});
  }

  private static Payments stoppedWithIdsFrom(int first, Shape shape, Consumer<Payments> lastStep) {
    Payments cluster = new Payments(shape);
    for (int id = first; id < first + ROWS; id++) {
      cluster.outcome(cluster.session(0).write("INSERT INTO payments VALUES ($1)", id));
    }
    lastStep.accept(cluster);
    for (int node = 0; node < cluster.simulation.nodes().size(); node++) {
      cluster.kill(node);
      cluster.disk(node).root().delete("generation");
      cluster.node(node).forgetCluster();
    }
    return cluster;
  }
}
