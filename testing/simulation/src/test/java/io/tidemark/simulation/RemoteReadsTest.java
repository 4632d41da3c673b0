package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What a gateway's point reads of other nodes' replicas cost in messages. */
class RemoteReadsTest {
  private static final int NODES = 6;
  private static final int QUERIES = 200;
  private static final int HOT_KEYS = 12;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, NODES, new Bank().logs);
  private final AtomicInteger requests = new AtomicInteger();
  private boolean workersSilent;

  RemoteReadsTest() {
    simulation.runFor(Duration.ofSeconds(2));
    Bank.SCHEMA.forEach(sql -> await(session().define(sql)));
    simulation
        .network()
        .dropIf(sent -> {
          requests.addAndGet(sent.channel() == Channel.REQUEST ? 1 : 0);
          return workersSilent
              && (sent.channel() == Channel.RESPONSE || sent.channel() == Channel.ANSWERS);
        });
  }

  @Test
  void readsThatStartTogetherShareAMessageToEachWorker() {
    await(startQueries());

    assertThat(requests.get()).isBetween(1, NODES - 1);
  }

  @Test
  void aKeyCrossesTheNetworkOnceInEachEpoch() {
    Snapshot first = await(session().latest());
    await(startQueries(first, HOT_KEYS));
    requests.set(0);

    await(startQueries(first, HOT_KEYS));
    assertThat(requests).hasValue(0);

    simulation.runFor(Duration.ofSeconds(1));
    Snapshot later = await(session().latest());
    await(startQueries(later, HOT_KEYS));
    assertThat(later.epoch()).isGreaterThan(first.epoch());
    assertThat(requests).hasPositiveValue();
  }

  @Test
  void silentWorkersAreAskedAgainButNotFlooded() {
    workersSilent = true;
    CompletableFuture<?> queries = startQueries();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(queries).isNotDone();

    workersSilent = false;
    await(queries);

    assertThat(requests.get()).isLessThan(QUERIES);
  }

  private CompletableFuture<?> startQueries() {
    return startQueries(await(session().latest()), QUERIES);
  }

  private CompletableFuture<?> startQueries(Snapshot snapshot, int count) {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (int account = 0; account < count; account++) {
      answers.add(session().query("SELECT * FROM balances WHERE account = " + account, snapshot));
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofMinutes(1), operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
