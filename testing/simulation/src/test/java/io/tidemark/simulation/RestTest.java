package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.ToWorker;
import io.tidemark.router.Snapshot;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A cluster that gets no events, writes or queries, and what ends that. */
class RestTest {
  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
  private final AtomicLong committed = new AtomicLong();
  private final AtomicInteger messages = new AtomicInteger();

  RestTest() {
    simulation
        .network()
        .dropIf(envelope -> {
          messages.incrementAndGet();
          if (envelope.message() instanceof ToWorker.Committed notice) {
            committed.set(notice.stamp().epoch());
          }
          return false;
        });
    simulation.runFor(Duration.ofSeconds(2));
    Bank.SCHEMA.forEach(sql -> await(session().define(sql)));
    simulation.runFor(Duration.ofSeconds(30));
  }

  @Test
  void epochsGoOnButSeldom() {
    long before = committed.get();
    messages.set(0);

    simulation.runFor(Duration.ofSeconds(60));

    assertThat(committed.get() - before).isBetween(10L, 13L);
    assertThat(messages.get() / 60).isLessThan(200);
  }

  @Test
  void theFirstEventIsCommittedAtOnce() {
    EventLog wires = bank.logs.get("wires");
    for (int round = 0; round < 10; round++) {
      long before = committed.get();
      simulation.await("an idle epoch", Duration.ofSeconds(6), () -> committed.get() > before);
      simulation.runFor(Duration.ofMillis(100 + 333L * round));
      long resting = committed.get();

      wires.append(
          simulation.random(), simulation.nodes().getFirst().platform().clock().wallMillis());

      simulation.await(
          "the event's epoch", Duration.ofMillis(120), () -> committed.get() > resting);
      simulation.runFor(Duration.ofSeconds(20));
    }
    Snapshot snapshot = await(session().latest());
    assertThat(
            await(
                session().query("SELECT sum(next_offset) FROM tidemark.source_offsets", snapshot)))
        .containsExactly("" + Arrays.stream(wires.ends()).sum());
  }

  @Test
  void aQueryReadsARecentEpochWheneverItComes() {
    for (int round = 0; round < 20; round++) {
      simulation.runFor(Duration.ofMillis(290L * round));
      Duration asked = simulation.now();

      Snapshot snapshot = await(session().latest());

      RelationId wires = snapshot.catalog().find("wires").orElseThrow().id();
      assertThat(snapshot.staleness(wires)).isLessThan(Duration.ofMillis(500));
      assertThat(simulation.now().minus(asked)).isLessThan(Duration.ofMillis(100));
    }
  }

  @Test
  void aNodeThatDiesMeanwhileIsReplacedWithoutAQuery() {
    simulation.nodes().get(1).kill();
    simulation.runFor(Duration.ofSeconds(3));
    long before = committed.get();
    Duration asked = simulation.now();

    await(session().latest());
    simulation.await("a commit", Duration.ofMillis(300), () -> committed.get() > before);

    assertThat(simulation.now().minus(asked)).isLessThan(Duration.ofMillis(300));
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("an answer", Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
