package io.tidemark.bench.marrowgate;

import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.Answer;
import io.tidemark.bench.load.Clients;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.watch.Auditor;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.LocalCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What goes on beside the main job, and what it is told about the job. */
public interface Scenario {
  /** Nothing but the job. */
  Scenario CALM = new Scenario() {};

  /**
   * The job that is running.
   *
   * @param behindQueries runs a task to its end. The threads that it starts do not go before Kafka.
   */
  record Job(
      Marketplace marketplace,
      List<Gateway> gateways,
      long queriesPerSecond,
      Clients clients,
      Executor behindQueries) {}

  /** Answers that the job checks along with its own. */
  record Told(List<Answer> answers, List<Auditor.Audit> audits) {}

  /** Returns whether the run goes on when a node's process ends. */
  default boolean expectsFaults() {
    return false;
  }

  /** Returns whether even a cluster that the job started gets faults that it does not know of. */
  default boolean leavesFaultsToOperator() {
    return false;
  }

  /** Is called only if the job started the cluster itself. */
  default void clusterStarted(LocalCluster cluster) {}

  /** Is called only if the job was asked for a harness. */
  default void harnessed(Harness harness) {}

  /** Returns how long Kafka is to keep a stream's events. */
  default Duration retention(EventStream stream, Duration usual) {
    return usual;
  }

  /** Is called once the views over Kafka exist, before the first event. */
  default void viewsCreated(Gateway gateway, String brokers)
      throws SQLException, InterruptedException {}

  /** Checks what the scenario has added to the job, once the last event is in the tables. */
  default void check(List<Sighting> sightings, Verdict verdict)
      throws SQLException, InterruptedException {}

  /** Checks the same in a cluster that was restored from the backup, and has caught up. */
  default void checkRestored(List<Gateway> gateways, Verdict verdict)
      throws SQLException, InterruptedException {}

  /** Returns the marketplace whose events the job is to use. */
  default Marketplace shape(Marketplace usual) {
    return usual;
  }

  /** Is called before the first query. */
  default void loadStarts(Job job) {}

  /** Is called after the last second, and returns what the scenario itself was told. */
  default Told loadEnded() {
    return new Told(List.of(), List.of());
  }

  /** Is called from several threads. The latency counts from when the query was due. */
  default void queryEnded(Gateway gateway, long latencyNanos, @Nullable String error) {}

  /** Returns what hears of the queries. */
  default QueryLoad.Listener queries() {
    return this::queryEnded;
  }

  /**
   * Is called once a second.
   *
   * @param second negative during the warm-up
   * @param sightings all epochs so far
   */
  default void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {}

  /** Returns those of the scenario's own views that have missed a freshness at p99. */
  default List<String> viewsStalerThan(Duration target) {
    return List.of();
  }

  /** Returns whether the load should end before its time is up. */
  default boolean isOver() {
    return false;
  }
}
