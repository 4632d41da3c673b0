package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.session.SourceChecks;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.types.NodeMemory;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A gateway over a fake cluster, with one client. Every test must leave no epoch held. */
@Timeout(120)
abstract class GatewayFixture {
  final FakeCluster cluster = new FakeCluster();
  Gateway gateway;
  WireClient client;

  @BeforeEach
  void start() throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    gateway =
        Gateway.start(
            cluster,
            anyPort,
            limits(),
            null,
            new SourceChecks(
                source -> validate((Relation.Source) source),
                (source, _) -> source,
                FileCopies.NONE,
                Thread::startVirtualThread),
            this::feedNanos);
    client = connect();
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    until(() -> cluster.holds.get() == 0);
    gateway.close();
  }

  GatewayLimits limits() {
    return GatewayLimits.of(1, false, NodeMemory.ofProcess(false));
  }

  long feedNanos() {
    return System.nanoTime();
  }

  WireClient connect() throws IOException {
    WireClient opened = new WireClient(gateway.address());
    assertThat(opened.startup("tidemark").untilReady()).endsWith("ready I");
    return opened;
  }

  static void until(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(2);
    }
  }

  private static void validate(Relation.Source source) {
    if (!"kafka".equals(source.options().get("connector"))) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "no such connector");
    }
  }
}
