package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeMemory;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A row of megabytes is paid for before it is encoded. */
class WideRowsTest extends GatewayFixture {
  private static final int ROW_BYTES = 20_000_000;
  private static final String WIDE =
      "SELECT array_agg('a'::char(2000)) FROM generate_series(1, 10000)";

  private final NodeMemory memory = new NodeMemory(128 << 20, false);

  @Override
  GatewayLimits limits() {
    return new GatewayLimits(1, 1, memory, 8);
  }

  @Test
  void aRowWithoutRoomFailsItsStatementAndNotItsConnection() throws Exception {
    try (WireClient slow = connect()) {
      slow.message('Q', WIDE).send();
      until(() -> memory.sessions().usedBytes() > ROW_BYTES / 2);
      assertThat(client.query(WIDE)).endsWith("ERROR 53000", "ready I");
      assertThat(client.query("COPY (" + WIDE + ") TO STDOUT")).endsWith("ERROR 53000", "ready I");
      assertThat(client.value("SELECT 1")).isEqualTo("1");
    }
    until(() -> memory.sessions().usedBytes() < 1 << 20);
    assertThat(client.value(WIDE).length()).isGreaterThan(ROW_BYTES);
    until(() -> memory.sessions().usedBytes() < 1 << 20);
  }

  @Test
  void anIdleSubscriberPaysNoLongerForARowThatItHasRead() throws Exception {
    client.message('Q', "SUBSCRIBE (SELECT lpad(label, 1500000) FROM numbers WHERE n = 1)").send();
    String message;
    do {
      message = client.next();
      assertThat(message).doesNotStartWith("ERROR");
    } while (message.length() < 1_500_000);

    until(() -> memory.sessions().usedBytes() < 1 << 20);
    assertThat(cluster.holds.get()).as("the subscription still runs").isOne();
  }

  @Test
  void wideAndNarrowRowsKeepTheirOrder() throws IOException {
    String rows = "SELECT g, repeat('x', g % 2 * 300000) FROM generate_series(1, 4) g";
    String wide = "x".repeat(300_000);
    assertThat(client.query(rows).stream().map(message -> message.replace(wide, "wide")))
        .containsExactlyElementsOf(
            client.query(rows.replace("'x'", "'wide'").replace(" * 300000", "")));
  }
}
