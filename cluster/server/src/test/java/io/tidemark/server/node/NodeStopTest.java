package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.restart.Loss;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.types.NodeId;
import io.tidemark.types.NodeMemory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NodeStopTest {
  private static final NodeId GATEWAY = new NodeId("gateway");
  private static final NodeId COORDINATOR = new NodeId("coordinator");

  @TempDir Path folder;

  private final Queue<Throwable> halts = new ConcurrentLinkedQueue<>();

  /** Each gateway that stops with sessions sends that order, so it comes when all nodes stop. */
  @RepeatedTest(5)
  void aNodeThatIsToldToExpectMoreClientsAsItStopsDoesNotHalt() throws Exception {
    try (SystemPlatform coordinator = coordinator();
        var _ = Node.startEmbedded(gatewayOf(coordinator), halts::add)) {
      CountDownLatch answers = new CountDownLatch(1000);
      coordinator
          .network()
          .listen(
              Channel.COORDINATOR,
              ToCoordinator.class,
              Runnable::run,
              (_, message) -> {
                if (message instanceof ToCoordinator.TellGateway) {
                  answers.countDown();
                }
              });
      var order = new SessionOrder(SessionOrder.Verb.EXPECT_MORE, List.of());
      var message = new ToGateway.SessionsAsked(COORDINATOR, 1, order, List.of(GATEWAY));
      Loop loop = coordinator.newLoop("orders");
      loop.repeat(
          Duration.ofNanos(50_000),
          () -> coordinator.network().send(GATEWAY, Channel.GATEWAY, message));
      answers.await();
    }

    assertThat(halts).isEmpty();
  }

  private SystemPlatform coordinator() {
    return new SystemPlatform(
        new SystemPlatform.Settings(
            COORDINATOR,
            "shop",
            "127.0.0.1:0",
            "127.0.0.1:0",
            folder.resolve("coordinator"),
            null,
            ProtocolVersion.CURRENT,
            NodeMemory.ofProcess(false)),
        halts::add);
  }

  private NodeConfig gatewayOf(SystemPlatform coordinator) {
    return new NodeConfig(
        GATEWAY,
        "shop",
        Set.of(Role.GATEWAY),
        folder.resolve("gateway"),
        "127.0.0.1:0",
        "127.0.0.1:0",
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        new TreeMap<>(Map.of(COORDINATOR, coordinator.address())),
        Loss.NONE,
        Set.of(),
        "machine",
        "",
        1,
        64 << 20,
        1,
        1,
        100,
        null);
  }
}
