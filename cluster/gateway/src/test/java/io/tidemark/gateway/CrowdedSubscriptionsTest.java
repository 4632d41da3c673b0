package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.admission.Admission;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CrowdedSubscriptionsTest extends GatewayFixture {
  private static final String SCAN = "SUBSCRIBE (SELECT count(*) FROM notes WHERE n <> %d)";

  @Test
  void aNewcomerWhoseTurnDoesNotComeIsRefusedForOverload() throws Exception {
    List<WireClient> others = new ArrayList<>();
    try {
      while (others.size() < 12) {
        others.add(connect());
        others.getLast().message('Q', SCAN.formatted(others.size())).send();
        others.getLast().next();
      }
      assertThat(client.query(SCAN.formatted(0))).endsWith("ERROR 53000", "ready I");
    } finally {
      for (WireClient each : others) {
        each.close();
      }
      until(() -> {
        cluster.reads.forEach(read -> read.completeExceptionally(Admission.REFUSAL));
        return cluster.holds.get() == 0;
      });
    }
  }
}
