package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.plan.state.WorkLeft;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call on the session does what it says, or its statement fails. */
class SessionCallsTest extends GatewayFixture {
  private static final String WAIT = "wait_for_offset('orders', 0, 41)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 FROM %s",
        "WITH first AS (SELECT %s) SELECT n FROM first, numbers",
        "SELECT count(*) FROM (SELECT %s) once",
        "SELECT EXISTS (SELECT %s)",
        "INSERT INTO notes SELECT 1, 'a' FROM %s",
        "COPY (SELECT 1 FROM %s) TO STDOUT"
      })
  void aCallWhoseValueIsNotSelectedIsRefused(String form) throws IOException {
    for (String call : List.of(WAIT, "pin_epoch()", "set_config('max_staleness', '1s', false)")) {
      assertThat(client.query(form.formatted(call))).startsWith("ERROR 0A000");
    }
  }

  @Test
  void callsWhoseValuesAreSelectedAreMade() throws IOException {
    assertThat(client.value("SELECT lower(set_config('application_name', 'A', false))"))
        .isEqualTo("a");
    assertThat(
            client.value(
                "WITH w AS (SELECT set_config('application_name', 'b', false) c) SELECT c FROM w"))
        .isEqualTo("b");
    assertThat(client.value("SELECT pin_epoch() - pin_epoch()")).isEqualTo("0");
  }

  @Test
  void aCopyReadsItsSession() throws IOException {
    client.query("SET application_name = 'TimeZone'");
    String zone = "current_setting(current_setting('application_name'))";
    assertThat(
            client.query(
                "COPY (SELECT %s || n FROM numbers WHERE n = 5) TO STDOUT".formatted(zone)))
        .anyMatch(message -> message.contains("UTC5"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"current_setting(label)", "pin_epoch()", "backup_origin()"})
  void aCallForEachRowIsNotSupported(String call) throws IOException {
    assertThat(client.query("SELECT %s FROM numbers".formatted(call))).startsWith("ERROR 0A000");
  }

  @Test
  void setConfigTakesNullsAsPostgresDoes() throws IOException {
    String pin = client.value("SELECT set_config('read_epoch', pin_epoch()::text, NULL)");
    assertThat(client.value("SELECT current_epoch()")).isEqualTo(pin);
    client.query("SELECT set_config('read_epoch', NULL, false)");
    assertThat(client.value("SELECT current_epoch()")).isNotEqualTo(pin);
    assertThat(client.query("SELECT set_config(NULL, 'a', false)")).contains("ERROR 22004");
  }

  @Test
  void aWaitForNoOffsetFails() throws IOException {
    assertThat(client.query("SELECT wait_for_offset('orders', 0, NULL)")).contains("ERROR 22004");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s, pin_epoch()", "pin_epoch(), %s", "%s, current_epoch() + 1"})
  void aWaitDoesNotShareItsStatementWithTheEpochFromBeforeIt(String list) throws IOException {
    client.query("SET statement_timeout = '5s'");
    assertThat(client.query("SELECT " + list.formatted(WAIT))).startsWith("ERROR 0A000");
  }

  @Test
  void whatALaterEpochWouldEndIsNotWorthARetryUnderAPin() throws IOException {
    cluster.errors = List.of(new RelationStatus.AheadOfTime(FakeCluster.NOTES.id(), "it is early"));
    assertThat(client.query("SELECT * FROM notes")).contains("ERROR 57P03");

    client.query("SET read_epoch = " + client.value("SELECT pin_epoch()"));
    assertThat(client.query("SELECT * FROM notes")).contains("ERROR 55000");
    assertThat(client.query("SELECT * FROM notes WHERE n = 1")).contains("ERROR 55000");
  }

  @Test
  void aWaitUnderAPinThatLacksTheEventFails() throws IOException {
    client.query("SET read_epoch = " + client.value("SELECT pin_epoch()"));
    client.query("SET statement_timeout = '5s'");
    assertThat(client.query("SELECT " + WAIT)).contains("ERROR 55000");
  }

  @Test
  void aCancelledReleaseHasAnUnknownOutcome() throws Exception {
    String pin = client.value("SELECT pin_epoch()");
    cluster.pinOutcome = new CompletableFuture<>();
    client.message('Q', "SELECT release_epoch(" + pin + ")").send();
    until(() -> cluster.pinCount.get() == 0);
    client.cancel(client.cancelKey());
    assertThat(client.untilReady()).contains("ERROR 40003");
  }

  @Test
  @Timeout(20)
  void aCancelledPinIsGivenBack() throws Exception {
    cluster.pinOutcome = new CompletableFuture<>();
    client.message('Q', "SELECT pin_epoch()").send();
    until(() -> cluster.pinCount.get() == 1);
    client.cancel(client.cancelKey());
    assertThat(client.untilReady()).contains("ERROR 57014");
    cluster.pinOutcome.complete(null);
    until(() -> cluster.pinCount.get() == 0);
  }

  @Test
  void aSessionGivesBackNoMorePinsThanItTook() throws IOException {
    String pin = client.value("SELECT pin_epoch()");
    try (WireClient other = connect()) {
      other.query("SET read_epoch = " + pin);
      other.query("SELECT pin_epoch()");
    }
    assertThat(client.value("SELECT release_epoch(" + pin + ")")).isEqualTo("t");
    assertThat(client.value("SELECT release_epoch(" + pin + ")")).isEqualTo("f");
    assertThat(cluster.pinCount).hasValue(1);
  }

  @Test
  void aSessionKeepsItsPinWhateverAnotherReleases() throws Exception {
    String pin = client.value("SELECT pin_epoch()");
    try (WireClient other = connect()) {
      assertThat(other.value("SELECT release_epoch(" + pin + ")")).isEqualTo("t");
      other.query("SELECT pin_epoch()");
    }
    client.query("SET read_epoch = " + pin);
    assertThat(client.value("SELECT current_epoch()")).isEqualTo(pin);

    client.query("SELECT release_epoch(" + pin + ")");
    assertThat(client.query("SELECT current_epoch()")).contains("ERROR 72000");
    until(cluster.claims::isEmpty);
  }

  @Test
  void aPinThatFindsNoWholeEpochEndsWithARetryableError() throws Exception {
    cluster.errors = List.of(new WorkLeft.Behind(FakeCluster.NOTES.id(), 0, 1));
    long before = cluster.epoch.get();
    client.message('Q', "SELECT pin_epoch()").send();
    // Its patience is a hundred looks, however long they take.
    until(() -> cluster.epoch.get() >= before + 100 || cluster.pinCount.get() > 0);
    assertThat(client.untilReady()).contains("ERROR 57P03");
    assertThat(cluster.pinCount).hasValue(0);
  }

  @Test
  void anEpochIsPinnedOnlyIfAllOfItCanBeRead() throws Exception {
    for (RelationStatus passing :
        List.of(
            new WorkLeft.Bursting(FakeCluster.NOTES.id(), 0, 1),
            new TableLock(FakeCluster.NOTES.id(), 1))) {
      cluster.errors = List.of(passing);
      assertThat(client.query("BEGIN; SELECT * FROM numbers; SELECT pin_epoch()"))
          .contains("ERROR 57P03");
      client.query("ROLLBACK");

      long before = cluster.epoch.get();
      client.message('Q', "SELECT pin_epoch()").send();
      until(() -> cluster.epoch.get() > before + 1 || cluster.pinCount.get() > 0);
      assertThat(cluster.pinCount).hasValue(0);
      cluster.errors = List.of();
      assertThat(client.untilReady()).contains("SELECT 1");
      cluster.pinCount.set(0);
    }
  }
}
