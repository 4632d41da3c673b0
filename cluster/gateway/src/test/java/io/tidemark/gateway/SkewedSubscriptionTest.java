package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.RelationStatus.Skewed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SkewedSubscriptionTest extends GatewayFixture {
  private final AtomicLong nanos = new AtomicLong();

  @Override
  long feedNanos() {
    return nanos.get();
  }

  @Test
  void aStreamThatASkewEndsNamesTheSource() throws Exception {
    cluster.scanner = Runnable::run;
    client.message('Q', "SUBSCRIBE notes").send();
    while (!client.next().contains("commit")) {}

    cluster.errors = List.of(new Skewed.Unaligned(FakeCluster.NOTES.id(), "a is behind b"));
    // Each confirmation raises the epoch, and the feed has tried one before the next begins.
    for (int round = 0; round < 3; round++) {
      long epoch = cluster.epoch.incrementAndGet();
      until(() -> cluster.epoch.get() > epoch);
    }
    nanos.set(Duration.ofSeconds(21).toNanos());

    assertThat(client.untilReady()).endsWith("ERROR 57P03", "ready I");
    assertThat(client.lastMessage()).contains("a is behind b");
  }
}
