package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.ReplicatedLogs;
import io.tidemark.coordinator.RestorePointFile;
import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.query.BackupPages;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.node.BulkLoader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster takes from a backup besides rows. */
class RestoreTest {
  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);

  RestoreTest() {
    simulation.runFor(Duration.ofSeconds(2));
    Bank.SCHEMA.subList(0, 3).forEach(sql -> await(session().define(sql)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneCoordinatorWithTheBackupIsEnoughWhoeverLeads(int filled) {
    restore(simulation, backup(), filled);

    assertThat(query("SELECT name FROM tidemark.sources")).containsExactly("cheques", "wires");
  }

  @Test
  void aStoppedSourceStaysStoppedAlthoughNothingShowsWhyAnyMore() {
    EventLog cheques = bank.logs.get("cheques");
    cheques.setIdentity("another");
    simulation.runFor(Duration.ofSeconds(10));
    RestorePoint origin = backup();
    cheques.setIdentity(EventLog.IDENTITY);

    restore(simulation, origin, 0, 1, 2);

    assertThat(query("SELECT name, state FROM tidemark.sources"))
        .containsExactly("cheques stopped", "wires running");
  }

  /** The folders of release 0.1.0 do not say which of the two they belong to, nor do those here. */
  @Test
  void aWorkerOfTheOriginalDoesNotStopTheRestoredCopy() {
    Payments four = new Payments(SimulatedCluster.Shape.small(4));
    RestorePoint origin = originOf(four.outcome(four.session(0).latest()).orElseThrow());
    assertThat(four.pay(0, 5)).isTrue();
    four.kill(3);
    SimulatedDisk.Image stray = four.disk(3).copy();
    restore(four.simulation, origin, 0, 1, 2);
    assertThat(four.pay(0, 1)).isTrue();

    four.kill(3);
    four.disk(3).restore(stray);
    four.start(3);
    four.simulation.runFor(Duration.ofSeconds(5));

    assertThat(four.pay(0, 1)).isTrue();
    assertThat(four.count(0)).contains(2);
    assertThat(four.count(3)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void aStrayCoordinatorDoesNotTakeOverARestoredCopy(boolean othersRestart, boolean isOfACopy) {
    Payments three = new Payments(SimulatedCluster.Shape.small(3));
    RestorePoint origin = originOf(three.outcome(three.session(0).latest()).orElseThrow());
    if (isOfACopy) {
      restore(three.simulation, origin, 0, 1, 2);
    }
    // More elections make the stray's log the newer one.
    for (int i = 0; i < 4; i++) {
      three.kill(0, 1, 2);
      three.start(0, 1, 2);
      three.simulation.runFor(Duration.ofSeconds(10));
      assertThat(three.pay(0, 20)).isTrue();
    }
    three.kill(2);
    SimulatedDisk.Image stray = three.disk(2).copy();
    three.simulation.nodes().forEach(SimulatedNode::forgetCluster);
    restore(three.simulation, origin, 0, 1, 2);
    assertThat(three.pay(0, 1)).isTrue();
    three.kill(0, 1, 2);
    three.start(0, 1, 2);
    assertThat(three.count(0)).contains(1);

    three.kill(2);
    three.disk(2).restore(stray);
    if (othersRestart) {
      three.kill(0, 1);
      three.start(0, 1);
    }
    three.start(2);
    three.simulation.runFor(Duration.ofSeconds(20));

    assertThat(three.count(0)).isEqualTo(othersRestart ? Optional.empty() : Optional.of(1));
    assertThat(three.count(2)).isEmpty();

    three.kill(2);
    three.disk(2).wipe();
    three.start(2);
    three.simulation.runFor(Duration.ofSeconds(20));

    assertThat(three.count(2)).contains(1);
  }

  private RestorePoint backup() {
    return originOf(await(session().latest()));
  }

  static RestorePoint originOf(Snapshot snapshot) {
    return Codec.decode(snapshot.origin(), RestorePoint.class).restored();
  }

  /** Backs an epoch up, and starts the cluster anew from it. */
  static void restoreWithRows(Simulation simulation, Snapshot epoch) {
    Map<Integer, List<byte[]>> pages = new HashMap<>();
    try (Snapshot.Hold _ = epoch.hold()) {
      for (int shard = 0; shard < epoch.shardCount(); shard++) {
        for (byte[] position = {}; position != null; ) {
          CompletableFuture<byte[]> page = epoch.backupPage(shard, position);
          simulation.await("a page", Duration.ofSeconds(30), page::isDone);
          pages.computeIfAbsent(shard, _ -> new ArrayList<>()).add(page.join());
          position = BackupPages.next(page.join());
        }
      }
    }
    restore(simulation, originOf(epoch), pages, 0, 1, 2);
  }

  /** Starts the cluster anew, with the backup on these nodes. Its views have no rows. */
  static void restore(Simulation simulation, RestorePoint origin, int... filled) {
    restore(simulation, origin, Map.of(), filled);
  }

  static void restore(
      Simulation simulation, RestorePoint origin, Map<Integer, List<byte[]>> pages, int... filled) {
    List<SimulatedNode> nodes = simulation.nodes();
    nodes.forEach(SimulatedNode::kill);
    simulation.runFor(Duration.ofSeconds(1));
    for (SimulatedNode node : nodes) {
      node.disk().wipe();
      ReplicatedLogs.create(
          node.disk().root(), nodes.stream().limit(3).map(SimulatedNode::id).toList());
    }
    for (int number : filled) {
      RestorePointFile.write(nodes.get(number).disk().root(), origin);
      BulkLoader loader = new BulkLoader(nodes.get(number).disk().root());
      for (int shard = 0; shard < origin.shards(); shard++) {
        List<byte[]> own = pages.getOrDefault(shard, List.of());
        loader.load(
            shard, origin.stamps(), rows -> own.forEach(page -> BackupPages.load(page, rows)));
      }
      loader.finish();
    }
    nodes.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(10));
  }

  private List<String> query(String sql) {
    return await(session().latest().thenCompose(snapshot -> session().query(sql, snapshot)));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofSeconds(30), operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
