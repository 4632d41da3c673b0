package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.rights.SessionRow;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A client that fetches rows is neither idle nor stalled. */
class FetchingTest extends GatewayFixture {
  @Test
  void eachFetchFromACursorEndsTheSessionsIdleTime() throws IOException {
    client.query("BEGIN");
    client.parse("", "SELECT * FROM numbers").bind("cursor", "").execute("cursor", 1).sync();
    long before = idleSinceMicros();

    for (int i = 0; i < 3; i++) {
      client.execute("cursor", 1).sync();
    }

    assertThat(idleSinceMicros()).isGreaterThan(before);
  }

  /** Counted from the start of its query, since both times are converted by a moving clock. */
  private long idleSinceMicros() {
    SessionRow session = cluster.sessions.carryOut(SessionOrder.LIST).join().getFirst();
    return session.changedMicros() - session.queryMicros();
  }
}
