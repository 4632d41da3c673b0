package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.query.WriteResult;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteCallTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void aWriteThatWaitsForALockIsNotOfferedAgainWithoutItsPermit() {
    SimulatedNode gateway = simulation.addNode(new NodeId("gateway"), _ -> {});
    gateway.start();
    Platform platform = gateway.platform();
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    SqlException denial = new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "denied");
    new WriteCall(
            platform.newLoop("client"),
            platform.clock(),
            _ -> CompletableFuture.completedFuture(WriteResult.LOCKED.toBytes()),
            new byte[] {1},
            null,
            () -> CompletableFuture.failedFuture(denial),
            new CompletableFuture<>(),
            Duration.ZERO,
            result)
        .offer();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(result.exceptionNow()).isSameAs(denial);
  }

  @Test
  void aCommitWaitsForALockOnlyUntilItsTimeout() {
    SimulatedNode gateway = simulation.addNode(new NodeId("gateway"), _ -> {});
    gateway.start();
    Platform platform = gateway.platform();
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    new WriteCall(
            platform.newLoop("client"),
            platform.clock(),
            _ -> CompletableFuture.completedFuture(WriteResult.LOCKED.toBytes()),
            new byte[] {1},
            null,
            Permit.LASTING,
            new CompletableFuture<>(),
            Duration.ofSeconds(3),
            result)
        .offer();

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(result).isNotDone();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(((SqlException) result.exceptionNow()).state())
        .isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
  }
}
