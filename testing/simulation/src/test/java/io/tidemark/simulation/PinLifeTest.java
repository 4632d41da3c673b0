package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.Simulation;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PinLifeTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void aPinLapsesOnlyOnceItIsOldAndNoLongerRead() {
    Session session = start();
    pin(session);
    Snapshot read = pin(session);
    assertThat(pinned(session)).hasSize(2);

    simulation.runFor(Duration.ofSeconds(700));
    assertThat(pinned(session)).hasSize(2);
    for (int statement = 0; statement < 3; statement++) {
      try (Snapshot.Hold _ = read.hold()) {
        simulation.runFor(Duration.ofSeconds(10));
      }
      simulation.runFor(Duration.ofSeconds(50));
      assertThat(pinned(session)).containsExactly(Long.toString(read.epoch()));
    }

    simulation.runFor(Duration.ofSeconds(20));
    assertThat(pinned(session)).isEmpty();
  }

  @Test
  void aClaimKeepsAReleasedPinReadableForTheTimeThatWasPromised() {
    Session session = start();
    await(session.define("CREATE TABLE t (n int)"));
    Snapshot pin = pin(session);
    Cluster.PinClaim claim = session.cluster().claim(pin.epoch());
    await(session.cluster().release(pin.epoch()));
    await(session.define("DROP TABLE t"));

    simulation.runFor(Duration.ofSeconds(595));
    assertThat(claim.stands()).isTrue();
    assertThat(await(session.query("SELECT count(*) FROM t", pin))).containsExactly("0");
    assertThat(query(session, "SELECT epoch FROM tidemark.pins")).contains("" + pin.epoch());
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(claim.stands()).isFalse();
    assertThat(query(session, "SELECT epoch FROM tidemark.pins")).isEmpty();
  }

  @Test
  void aUserWhoseShareIsUsedUpCannotKeepAPinAliveByTakingItAgain() {
    Session session = start();
    Snapshot first = pin(session);
    pin(session);
    await(session.cluster().pin(first, 2, null));
    assertThatThrownBy(() -> await(session.cluster().pin(first, 1, null)))
        .hasMessageContaining("this user's limit");
  }

  @Test
  void aUserGetsOnlyHalfOfThePinsThatOthersLeave() {
    Session session = start();
    assertThat(Stream.of("ann", "bob", "ann", "cy").map(user -> pinUntilRefused(session, user)))
        .containsExactly(4, 2, 0, 1);
  }

  private int pinUntilRefused(Session session, String user) {
    for (int granted = 0; ; granted++) {
      simulation.runFor(Duration.ofSeconds(1));
      try {
        await(session.cluster().pin(await(session.latest()), 8, user));
      } catch (CompletionException e) {
        assertThat(e).hasMessageContaining("kept for other users");
        return granted;
      }
    }
  }

  private Session start() {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, new Bank().logs);
    simulation.runFor(Duration.ofSeconds(5));
    return cluster.sessionOn(simulation.nodes().getLast());
  }

  private Snapshot pin(Session session) {
    Snapshot snapshot = await(session.latest());
    await(session.pin(snapshot));
    simulation.runFor(Duration.ofSeconds(2));
    return snapshot;
  }

  private List<String> pinned(Session session) {
    return query(session, "SELECT epoch FROM tidemark.pins WHERE holder = 'pin_epoch()'");
  }

  private List<String> query(Session session, String sql) {
    return await(session.latest().thenCompose(snapshot -> session.query(sql, snapshot)));
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("a statement", Duration.ofSeconds(5), future::isDone);
    return future.join();
  }
}
