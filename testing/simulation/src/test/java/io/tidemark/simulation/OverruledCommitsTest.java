package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.router.Permit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A user is demoted while her transaction can no longer be stopped. */
class OverruledCommitsTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void aDemotionCountsAtOnceAndIsConfirmedAfterTheCommit() {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
    simulation.runFor(Duration.ofSeconds(3));
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    await(session.define("CREATE USER boss SUPERUSER"));
    await(session.define("CREATE TABLE ballast (n bigint)"));
    byte[] request = await(session.upload("INSERT INTO ballast VALUES ($1)", 1));
    Catalog before = await(session.latest()).catalog();
    Statement.Ddl ddl =
        (Statement.Ddl) Session.bind("CREATE USER spare SUPERUSER", await(session.latest()));
    Statement.Step step =
        Transactions.step(before, ddl, Transactions.applyAtOnce(before, ddl, List.of()));
    Actor boss = Actor.of(Principal.of(before.user("boss").orElseThrow()));
    CompletableFuture<byte[]> writes = new CompletableFuture<>();
    CompletableFuture<Void> commit =
        session
            .cluster()
            .commit(
                new Statement.Steps(7, List.of(step), true).by(boss),
                _ -> writes,
                Permit.LASTING,
                new CompletableFuture<>(),
                Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(1));

    await(session.define("GRANT SELECT ON ballast TO boss"));
    CompletableFuture<Void> demotion = session.define("ALTER USER boss NOSUPERUSER");
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(await(session.latest()).catalog().user("boss").orElseThrow().administrator())
        .isFalse();
    assertThat(demotion).isNotDone();

    writes.complete(request);
    await(demotion);
    assertThat(await(session.latest()).catalog().user("spare")).isPresent();
    await(commit);
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofSeconds(10), operation::isDone);
    return operation.join();
  }
}
