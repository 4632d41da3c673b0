package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.Channel;
import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.worker.exchange.DataMessage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Rows and deltas that are lost or late are sent again, count once, and roll nothing back. */
class LostMessagesTest {
  private static final String GENERATION =
      "SELECT value FROM tidemark.decisions WHERE name = 'generation'";

  private final Payments payments = new Payments(Shape.small(4));
  private final AtomicInteger messages = new AtomicInteger();

  @Test
  void lostMessagesAreSentAgain() {
    assertPaidOnceWithoutARollback(() ->
        payments
            .simulation
            .network()
            .dropIf(sent ->
                sent.channel() == Channel.DATA
                    && !sent.from().equals(sent.to())
                    && messages.incrementAndGet() % 37 == 0));
  }

  @Test
  void aLateMessageAndItsRepeatCountOnce() {
    assertPaidOnceWithoutARollback(() ->
        payments
            .simulation
            .network()
            .delay(sent ->
                sent.message() instanceof DataMessage.Numbered
                        && messages.incrementAndGet() % 7 == 0
                    ? Duration.ofMillis(300 + 100 * (messages.get() % 3))
                    : Duration.ZERO));
  }

  private void assertPaidOnceWithoutARollback(Runnable trouble) {
    payments.outcome(
        payments
            .session(0)
            .define(
                "CREATE MATERIALIZED VIEW paid AS SELECT id, count(*) AS n FROM payments GROUP BY id"));
    List<String> before = payments.query(GENERATION);
    trouble.run();

    assertThat(payments.pay(0, 30)).isTrue();

    assertThat(messages).hasValueGreaterThan(300);
    assertThat(payments.query("SELECT sum(n) FROM paid")).containsExactly("30");
    assertThat(payments.query(GENERATION)).isEqualTo(before);
  }
}
