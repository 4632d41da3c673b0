package io.tidemark.systemtests.limits;

import static io.tidemark.systemtests.limits.Bystander.assertFails;
import static io.tidemark.systemtests.limits.Bystander.run;
import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.FreePorts;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Operators see and end the sessions of every gateway, and no client holds old rows without limit.
 */
@Timeout(120)
class SessionsTest extends SmallClusterTest {
  @Test
  void anIdleTransactionOnAnotherGatewayIsListedAndEnded() throws Exception {
    try (Connection idle = small.cluster.connect(2)) {
      String pid = run(idle, "SELECT pg_backend_pid()");
      run(idle, "BEGIN");
      run(idle, "SELECT n FROM bystander");
      assertThat(
              small.run(
                  """
                  SELECT concat_ws('|', state, query, usename, backend_xmin > 0, backend_start < xact_start, xact_start <= query_start)
                  FROM pg_stat_activity WHERE pid = %s\
                  """
                      .formatted(pid)))
          .isEqualTo("idle in transaction|SELECT n FROM bystander|tidemark|t|t|t");
      assertThat(small.run("SELECT gateway FROM tidemark.sessions WHERE pid = " + pid))
          .isEqualTo("node3");
      assertThat(small.run("SELECT state FROM pg_stat_activity WHERE pid = pg_backend_pid()"))
          .isEqualTo("active");

      assertThat(
              small.run(
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction' AND pid = "
                      + pid))
          .isEqualTo("t");
      assertFails(idle, "COMMIT", "57P01", "administrator command");
      assertThat(small.run("SELECT pg_terminate_backend(%s)".formatted(pid))).isEqualTo("f");
    }
  }

  @Test
  void aScanOutsideATransactionShowsTheEpochThatItHolds() throws Exception {
    try (Connection slow = small.cluster.connect(2)) {
      String pid = run(slow, "SELECT pg_backend_pid()");
      String holds = "SELECT epoch IS NOT NULL FROM tidemark.sessions WHERE pid = " + pid;
      CopyOut rows =
          slow.unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT repeat('x', 1000) || g FROM bystander, generate_series(1, 50000) AS g) TO STDOUT");
      assertThat(rows.readFromCopy()).isNotNull();
      assertThat(small.run(holds)).isEqualTo("t");

      while (rows.readFromCopy() != null) {}
      assertThat(small.run(holds)).isEqualTo("f");
    }
  }

  @Test
  void aStatementOnAnotherGatewayIsCancelled() throws Exception {
    small.run(
        "CREATE SOURCE unread (n int) WITH (connector = 'kafka', brokers = '127.0.0.1:%d', topic = 't', format = 'json')"
            .formatted(FreePorts.range(1)));
    try (Connection waiting = small.cluster.connect(2)) {
      String pid = run(waiting, "SELECT pg_backend_pid()");
      FutureTask<Boolean> cancelled =
          new FutureTask<>(
              () ->
                  assertFails(
                      waiting, "SELECT wait_for_offset('unread', 0, 0)", "57014", "user request"),
              true);
      Thread.ofPlatform().start(cancelled);
      eventually()
          .until(() ->
              small.run("SELECT state FROM pg_stat_activity WHERE pid = " + pid).equals("active"));
      assertThat(small.run("SELECT pg_cancel_backend(%s)".formatted(pid))).isEqualTo("t");
      cancelled.get();
      assertThat(run(waiting, "SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void secretsAndOtherSessionsAreHiddenFromThoseWhoMayNotSeeThem() throws Exception {
    try (Connection other = small.cluster.connect(1)) {
      String pid = run(other, "SELECT pg_backend_pid()");
      run(other, "CREATE USER reader PASSWORD 'a long way round'");
      assertThat(small.run("SELECT query FROM pg_stat_activity WHERE pid = " + pid))
          .startsWith("<hidden");
      try (Connection reader =
          DriverManager.getConnection(
              small.cluster.jdbcUrl(0).replace("user=tidemark", "user=reader"))) {
        assertFails(reader, "SELECT query FROM pg_stat_activity", "42501", "only administrators");
        assertFails(
            reader,
            "SELECT pg_terminate_backend(%s)".formatted(pid),
            "42501",
            "only administrators may");
      }
    }
  }

  @Test
  void anIdleTransactionEndsByItselfButNotBeforeAPinWould() throws Exception {
    try (Connection idle = small.cluster.connect(0)) {
      String pid = run(idle, "SELECT pg_backend_pid()");
      assertThat(run(idle, "SHOW idle_in_transaction_session_timeout")).isEqualTo("12min");
      run(idle, "SET idle_in_transaction_session_timeout = 200");
      Thread.sleep(400);
      run(idle, "BEGIN; SELECT n FROM bystander");
      eventually()
          .until(() ->
              small.run("SELECT count(*) FROM pg_stat_activity WHERE pid = " + pid).equals("0"));
      assertFails(idle, "COMMIT", "25P03", "idle-in-transaction timeout");
    }
  }

  @Test
  void oneGatewaysTransactionsHoldOnlySoManyEpochs() throws Exception {
    small.run("CREATE TABLE ticks (n int)");
    List<Connection> holders = new ArrayList<>();
    try {
      for (int i = 0; i <= 256; i++) {
        holders.add(small.cluster.connect(2));
        small.run("INSERT INTO ticks VALUES (1)");
        run(holders.getLast(), "BEGIN");
        if (i < 256) {
          run(holders.getLast(), "SELECT count(*) FROM ticks");
        }
      }
      assertFails(holders.getLast(), "SELECT count(*) FROM ticks", "53000", "hold 256 epochs");
      assertThat(run(holders.getFirst(), "SELECT count(*) FROM ticks")).isEqualTo("1");

      run(holders.getFirst(), "COMMIT");
      run(holders.getLast(), "ROLLBACK; BEGIN");
      assertThat(run(holders.getLast(), "SELECT count(*) FROM ticks")).isEqualTo("257");
      small.assertUnharmed("256 idle transactions");
    } finally {
      for (Connection holder : holders) {
        holder.close();
      }
    }
  }
}
