package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills a node every few milliseconds from a build's last epochs until its statement returns. */
class SwitchTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration STEP = Duration.ofMillis(4);
  private static final int STEPS = 30;
  private static final String SENT =
      "CREATE OR REPLACE MATERIALIZED VIEW sent AS SELECT payer, %d * count(*) AS n FROM wires WHERE amount > %d GROUP BY payer";

  /** Gives the version that each view is of, or something else if it is not whole. */
  private static final String VERSIONS =
      """
      SELECT (SELECT sum(n) FROM sent)::float8 / events, (TABLE total)::float8 / events FROM tally\
      """;

  private static final List<String> OLD = List.of("1 1");
  private static final List<String> NEW = List.of("2 2");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readersSeeOneWholeVersionAndAPinTheOldOne(boolean killsLeader) {
    Duration undisturbed = new Trial(killsLeader, false).timeReplacement();
    assertThat(undisturbed).isGreaterThan(STEP.multipliedBy(STEPS));
    // Up to the kill, every trial is the same run.
    IntStream.rangeClosed(1, STEPS)
        .parallel()
        .forEach(step ->
            new Trial(killsLeader, false).killAfter(undisturbed.minus(STEP.multipliedBy(step))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theSameHoldsFromStartToEndOfAReplacementThatKeepsState(boolean killsLeader) {
    Duration undisturbed = new Trial(killsLeader, true).timeReplacement();
    IntStream.range(0, STEPS / 2)
        .parallel()
        .forEach(step ->
            new Trial(killsLeader, true)
                .killAfter(undisturbed.multipliedBy(step).dividedBy(STEPS / 2)));
  }

  private static final class Trial {
    private final Simulation simulation = new Simulation(1);
    private final Bank bank = new Bank();
    private final SimulatedNode victim;
    private final Session session;
    private final Snapshot before;

    private final String replacement;

    Trial(boolean killsLeader, boolean keepsState) {
      // Another condition makes another aggregate, which has to read the history.
      replacement = SENT.formatted(2, keepsState ? -1 : -2);
      SimulatedCluster cluster = new SimulatedCluster(simulation, 5, bank.logs);
      append(1000);
      simulation.runFor(Duration.ofSeconds(5));
      session = cluster.sessionOn(simulation.nodes().getLast());
      await(session.define(Bank.SCHEMA.getFirst()));
      await(session.define(SENT.formatted(1, -1)));
      await(
          session.define("CREATE MATERIALIZED VIEW tally AS SELECT count(*) AS events FROM wires"));
      await(session.define("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM sent"));
      String name =
          query(
                  "SELECT min(name) FROM tidemark.nodes WHERE shards_led > 0 AND is_leader = "
                      + killsLeader)
              .getFirst();
      victim = simulation.node(new NodeId(name));
      before = await(session.latest());
      await(session.pin(before));
    }

    Duration timeReplacement() {
      Duration start = simulation.now();
      await(session.define(replacement));
      return simulation.now().minus(start);
    }

    void killAfter(Duration delay) {
      CompletableFuture<Void> replace = session.define(replacement);
      simulation.runFor(delay);
      assertThat(replace).isNotDone();
      victim.crash();

      List<String> seen = OLD;
      while (!replace.isDone()) {
        List<String> now = query(VERSIONS);
        assertThat(now).as("%s after %s", simulation, delay).isIn(seen, NEW);
        seen = now;
        append(1);
        simulation.runFor(Duration.ofMillis(20));
      }
      replace.join();
      assertThat(query(VERSIONS)).isEqualTo(NEW);
      Snapshot pinned = await(session.cluster().pinned(before.epoch()));
      assertThat(await(session.query(VERSIONS, pinned))).isEqualTo(OLD);
    }

    private void append(int events) {
      IntStream.range(0, events)
          .forEach(_ -> bank.logs.get("wires").append(simulation.random(), 0));
    }

    private List<String> query(String sql) {
      return await(session.latest().thenCompose(snapshot -> session.query(sql, snapshot)));
    }

    private <T> T await(CompletableFuture<T> operation) {
      simulation.await("a statement", PATIENCE, operation::isDone);
      return operation.join();
    }
  }
}
