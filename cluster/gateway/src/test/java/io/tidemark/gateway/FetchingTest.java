package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.rights.SessionRow;
import java.io.IOException;
import java.util.List;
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

  @Test
  void aFetchThatTheClientGivesUpLeavesItsCursorBehindItsRows() throws IOException {
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT n FROM numbers");
    for (String step : List.of("NEXT 1", "2 2", "NEXT 4")) {
      String[] parts = step.split(" ", -1);
      assertThat(
              client.parse("", "FETCH " + parts[0] + " FROM c").bind("", "").execute("", 1).sync())
          .contains("row " + parts[1]);
    }
    assertThat(client.value("FETCH c")).isEqualTo("5");
  }

  @Test
  void aFetchBesideASuspendedOneStartsBehindItsRows() throws IOException {
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 20000)");
    client.parse("", "FETCH 10000 FROM c").bind("first", "").execute("first", 1).sync();
    assertThat(client.value("FETCH c")).isEqualTo("10001");
    assertThat(client.execute("first", 1).sync()).contains("row 2");
    assertThat(client.value("FETCH c")).isEqualTo("10002");
    assertThat(client.execute("first", 0).sync())
        .contains("ERROR 55000")
        .doesNotContain("row 10003");
  }

  @Test
  void aPortalReadsItsLiteralsInTheZoneOfItsBind() throws IOException {
    client.query("BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'");
    client
        .parse("", "SELECT timestamptz '2026-03-01 20:00Z' >= '2026-03-02'")
        .bind("day", "")
        .sync();
    client.query("SET LOCAL TimeZone = 'America/Lima'");
    assertThat(client.execute("day", 0).sync()).contains("row t");
  }

  @Test
  void aPortalGoesByThePathOfItsBind() throws IOException {
    client.query("BEGIN");
    client.parse("", "SELECT n FROM numbers").bind("found", "").sync();
    client.query("SET LOCAL search_path = elsewhere");
    assertThat(client.execute("found", 1).sync()).contains("row 1");
  }

  @Test
  void aPortalIsNotRunAtAnotherPinThanThatOfItsBind() throws IOException {
    String pin = client.value("SELECT pin_epoch()");
    client.query("BEGIN");
    client.parse("", "SELECT n FROM numbers").bind("present", "").sync();
    client.query("SET LOCAL read_epoch = " + pin);
    assertThat(client.execute("present", 1).sync()).contains("ERROR 55000");
  }

  /** Counted from the start of its query, since both times are converted by a moving clock. */
  private long idleSinceMicros() {
    SessionRow session = cluster.sessions.carryOut(SessionOrder.LIST).join().getFirst();
    return session.changedMicros() - session.queryMicros();
  }
}
