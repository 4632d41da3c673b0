package io.tidemark.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.Simulation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WriteDoubt;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ToCoordinator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What a client finds 20 s after it has lost sight of a large write is final, and so is what it
 * finds after a rename.
 */
class WritesInDoubtTest {
  private static final String COUNT = "SELECT count(*) FROM loads";
  private static final String CREATE = "CREATE TABLE loads (n int, pad text)";
  private static final String LOAD =
      "INSERT INTO loads SELECT n, repeat('p', 60000) FROM generate_series(1, 200) n";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Shape.small(4).withServing(1), Map.of());
  private final CompletableFuture<Boolean> giveUp = new CompletableFuture<>();
  private Session writer;

  @BeforeEach
  void start() {
    simulation.runFor(Duration.ofSeconds(5));
    writer = cluster.sessionOn(simulation.nodes().get(1));
  }

  @Test
  void aTableIsReadWithoutTheWriteOnlyWhileItsClientWaits() {
    await(writer.define(CREATE));
    CompletableFuture<Long> write = writer.write(LOAD, 0, giveUp);
    awaitLock();
    letEpochTimePass();
    assertThat(readers()).allSatisfy(reader -> assertThat(count(reader)).containsExactly("0"));

    giveUp.complete(true);
    letEpochTimePass();
    assertReadsMustWait();
    await(write);
    assertThat(readers()).allSatisfy(reader -> assertThat(count(reader)).containsExactly("200"));
  }

  @Test
  void aTableIsNotReadWithoutAWriteWhoseGatewayIsSilent() {
    await(writer.define(CREATE));
    var _ = writer.write(LOAD, 0, giveUp);
    awaitLock();
    loseRequests();
    letEpochTimePass();
    assertReadsMustWait();
  }

  @Test
  void aRenamedTableIsNotReadWithoutAWriteToItsOldName() {
    await(writer.define(CREATE));
    CompletableFuture<Long> write = writer.write(LOAD, 0, giveUp);
    awaitLock();
    Session job = readers().getFirst();
    await(job.define("ALTER TABLE loads RENAME TO old"));

    String count = "SELECT count(*) FROM old";
    assertThatThrownBy(() -> await(job.query(count, await(job.latest()))))
        .hasMessageContaining("a large write");
    await(write);
    assertThat(await(job.query(count, await(job.latest())))).containsExactly("200");
  }

  @Test
  void aTableThatTheCheckDidNotFindNeverAppears() {
    await(writer.define(CREATE.replace("loads", "others")));
    var _ = writer.commit(await(writer.latest()), 1, List.of(CREATE), List.of(LOAD), giveUp);
    awaitLock();
    loseRequests();
    letEpochTimePass();
    assertThatThrownBy(() -> count(writer)).hasMessageContaining("does not exist");

    for (int round = 0; round < 3; round++) {
      await(readers().getFirst().write(LOAD.replace("loads", "others").replace("200", "30"), 0));
      simulation.runFor(Duration.ofSeconds(15));
    }
    assertThatThrownBy(() -> count(writer)).hasMessageContaining("does not exist");
    assertThat(await(writer.latest()).catalog().builds()).isEmpty();
    assertThat(isLocked()).isFalse();
  }

  @Test
  void aLoadWithDdlOutlastsAnotherWriteThatIsInDoubt() {
    await(writer.define(CREATE));
    byte[] abandoned = await(writer.upload(LOAD, 0));
    Session other = readers().getFirst();
    CompletableFuture<?> commit =
        other.commit(
            await(other.latest()),
            1,
            List.of(CREATE.replace("loads", "others")),
            List.of(LOAD.replace("loads", "others")),
            new CompletableFuture<>());
    awaitLock();
    var _ = writer.cluster().write(abandoned, giveUp, Duration.ZERO);
    simulation.await(
        "both locks",
        Duration.ofSeconds(30),
        () ->
            writer.cluster().newest().errors().stream().filter(RelationStatus::isLargeWrite).count()
                == 2);
    giveUp.complete(true);
    letEpochTimePass();
    simulation.network().setDelay(Duration.ofMillis(150), Duration.ofMillis(160));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(commit).isNotDone();
    assertReadsMustWait();

    simulation.await("the commit", Duration.ofMinutes(10), commit::isDone);
    assertThat(commit).isCompleted();
  }

  private void assertReadsMustWait() {
    for (Session reader : readers()) {
      assertThatThrownBy(() -> count(reader)).hasMessageContaining("a large write");
    }
  }

  private void loseRequests() {
    simulation
        .network()
        .dropIf(letter ->
            letter.from().equals(simulation.nodes().get(1).id())
                && (letter.message() instanceof ShardRequest.Write
                    || letter.message() instanceof ToCoordinator.Submit));
  }

  private void awaitLock() {
    simulation.await("the lock", Duration.ofSeconds(30), this::isLocked);
  }

  private boolean isLocked() {
    return writer.cluster().newest().errors().stream().anyMatch(RelationStatus::isLargeWrite);
  }

  /**
   * Fast clocks stand in for a write of gigabytes. A jump reaches the epochs only with the
   * coordinators' next messages, and two that came together would put any write in doubt.
   */
  private void letEpochTimePass() {
    Duration jump = WriteDoubt.DELAY.multipliedBy(3).dividedBy(4);
    for (int step = 0; step < 2; step++) {
      long dueMicros = writer.cluster().newest().timeMicros() + MICROSECONDS.convert(jump);
      simulation.nodes().forEach(node -> node.jumpWallClock(jump));
      simulation.await(
          "the jump",
          Duration.ofSeconds(5),
          () -> writer.cluster().newest().timeMicros() >= dueMicros);
    }
    assertThat(isLocked()).isTrue();
  }

  private List<Session> readers() {
    return Stream.of(0, 4).map(simulation.nodes()::get).map(cluster::sessionOn).toList();
  }

  private List<String> count(Session reader) {
    return await(reader.query(COUNT, await(reader.latest())));
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("an answer", Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
