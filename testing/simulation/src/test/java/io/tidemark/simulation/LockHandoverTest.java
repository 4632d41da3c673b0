package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.NodeVerb;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.router.AdvisoryLock;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An advisory lock has one holder, who sees all that the last one wrote. */
class LockHandoverTest {
  private static final long KEY = 7;

  /**
   * Of two nodes one dies, so reads go on and commits wait. Some of the moments are those at which
   * the write's epoch is logged, and not yet served.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noWriteOfTheLastHolderAppearsUnderTheNext(int holder) {
    long whole = millisToConfirm(holder);
    for (long millis = whole - 8; millis < whole; millis++) {
      Payments cluster = started(2);
      AdvisoryLock lock = take(cluster, holder);
      lock.keepThrough(pay(cluster, holder));
      lock.release();
      cluster.simulation.runFor(Duration.ofMillis(millis));
      cluster.kill(1);

      CompletableFuture<Optional<AdvisoryLock>> next = ask(cluster, 0);
      run(cluster, 70);
      Optional<Integer> seen =
          next.state() == Future.State.SUCCESS ? cluster.count(0) : Optional.empty();
      cluster.start(1);
      run(cluster, 20);
      if (seen.isEmpty()) {
        var _ = cluster.outcome(next).flatMap(held -> held).orElseGet(() -> take(cluster, 0));
        seen = cluster.count(0);
      }
      run(cluster, 20);
      assertThat(cluster.count(0)).as("killed after %d ms", millis).isPresent().isEqualTo(seen);
    }
  }

  @Test
  void aGatewayThatStartsAgainDoesNotFreeTheLocksOfItsLastRun() {
    Payments cluster = started(4);
    var _ = take(cluster, 3);
    cluster.kill(3);
    cluster.start(3);
    run(cluster, 5);
    CompletableFuture<?> next = ask(cluster, 3);
    run(cluster, 10);
    assertThat(next).isNotDone();
    run(cluster, 20);
    assertThat(next).isCompleted();
  }

  @Test
  void newCoordinatorsGiveNobodyALockThatIsHeld() {
    Payments cluster = started(4);
    assertThat(cluster.administer(NodeVerb.SET_COORDINATORS, 0)).isCompleted();
    run(cluster, 30);
    AdvisoryLock lock = take(cluster, 0);
    // The rival's claims reach the new coordinators first.
    cluster
        .simulation
        .network()
        .delay(sent ->
            sent.message() instanceof ToCoordinator.ClaimLocks
                    && sent.from().equals(cluster.node(0).id())
                ? Duration.ofSeconds(2)
                : Duration.ZERO);
    CompletableFuture<?> rival = ask(cluster, 2);
    assertThat(cluster.administer(NodeVerb.SET_COORDINATORS, 0, 1, 2)).isCompleted();
    run(cluster, 60);
    assertThat(rival).isNotDone();
    assertThat(lock.isLost()).isFalse();

    lock.release();
    run(cluster, 5);
    assertThat(rival).isCompleted();
  }

  private static long millisToConfirm(int holder) {
    Payments cluster = started(2);
    var _ = take(cluster, holder);
    CompletableFuture<?> write = pay(cluster, holder);
    long millis = 0;
    for (; !write.isDone(); millis++) {
      cluster.simulation.runFor(Duration.ofMillis(1));
    }
    return millis;
  }

  private static CompletableFuture<?> pay(Payments cluster, int gateway) {
    return cluster.session(gateway).write("INSERT INTO payments VALUES ($1)", 1);
  }

  private static Payments started(int nodes) {
    Payments cluster = new Payments(Shape.small(nodes).withCoordinators(nodes < 3 ? 1 : 3));
    run(cluster, 30);
    return cluster;
  }

  private static AdvisoryLock take(Payments cluster, int gateway) {
    return cluster.outcome(ask(cluster, gateway)).orElseThrow().orElseThrow();
  }

  private static CompletableFuture<Optional<AdvisoryLock>> ask(Payments cluster, int gateway) {
    return cluster.session(gateway).cluster().lock(KEY, 1, Duration.ofMinutes(10));
  }

  private static void run(Payments cluster, int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
