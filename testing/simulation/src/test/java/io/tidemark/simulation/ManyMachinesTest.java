package io.tidemark.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ToWorker;
import io.tidemark.worker.replicas.FeedMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Machines with two workers each, which talk through groups. The first has n3 and n4. */
class ManyMachinesTest {
  private static final String GENERATION =
      "SELECT value FROM tidemark.decisions WHERE name = 'generation'";

  private final Bank bank = new Bank();
  private Payments run;

  @Test
  void aMachineThatIsShortOfCpuTimeLosesItsLeadsButNoCopyAndNoEpoch() {
    start(shape(16, 64));
    // Commits are late, as on many machines.
    run.simulation.network().setDelay(ofMillis(40), ofMillis(50));
    List<String> generation = run.query(GENERATION);

    starve();
    run.simulation.runFor(ofSeconds(12));

    assertThat(
            run.query(
                "SELECT name FROM tidemark.nodes WHERE copies_in_sync > 0 AND shards_led = 0"
                    + " AND detail LIKE '%short of CPU time'"))
        .containsExactly("n3", "n4");
    assertThat(run.query("SELECT sum(copies_in_sync) FROM tidemark.nodes")).containsExactly("192");
    assertThat(run.query(GENERATION)).isEqualTo(generation);
    assertThat(run.pay(0, 1)).isTrue();
  }

  @Test
  void aWorkerThatIsOnlySlowIsNotMadeToCallAllOthers() {
    start(shape(16, 64));
    List<Object> hails = record(ToWorker.Hail.class);

    run.node(10).slowLoops(name -> name.startsWith("lane"), ofSeconds(2));
    run.simulation.runFor(ofSeconds(6));

    assertThat(hails).hasSizeBetween(1, 12);
  }

  @Test
  void aServingNodeAsksManyWorkersInTurnsAndKeepsItsFeeds() {
    start(shape(110, 512).withServing(1));
    List<Object> requests = record(FeedMessage.Subscribe.class);

    run.simulation.runFor(ofSeconds(4));

    // Each renewal would ask about 220.
    assertThat(requests).hasSizeBetween(4 * 220, 8 * 220);
    assertThat(run.query("SELECT name FROM tidemark.nodes WHERE state <> 'up'")).isEmpty();
  }

  private static SimulatedCluster.Shape shape(int machines, int shards) {
    return new SimulatedCluster.Shape(3 + 2 * machines, shards, 20, 2);
  }

  private void start(SimulatedCluster.Shape shape) {
    run = new Payments(shape, bank.logs);
    for (String sql : Bank.SCHEMA) {
      CompletableFuture<?> defined = run.session(0).define(sql);
      run.simulation.await(sql, ofSeconds(30), defined::isDone);
      defined.join();
    }
    produce();
    run.simulation.runFor(ofSeconds(2));
  }

  private void produce() {
    long millis = Instant.parse("2026-01-01T00:00:00Z").plus(run.simulation.now()).toEpochMilli();
    bank.logs.values().forEach(log -> log.append(run.simulation.random(), millis));
    run.simulation.schedule(ofMillis(50), this::produce);
  }

  /** That is too little to be left out for. */
  private void starve() {
    Duration stop = ofMillis(45);
    for (int node : List.of(3, 4)) {
      run.node(node).pause();
      run.simulation.schedule(stop, run.node(node)::resume);
    }
    run.simulation.schedule(stop.multipliedBy(5), this::starve);
  }

  private List<Object> record(Class<?> kind) {
    List<Object> sent = new ArrayList<>();
    run.simulation
        .network()
        .dropIf(envelope -> {
          if (kind.isInstance(envelope.message())) {
            sent.add(envelope.message());
          }
          return false;
        });
    return sent;
  }
}
