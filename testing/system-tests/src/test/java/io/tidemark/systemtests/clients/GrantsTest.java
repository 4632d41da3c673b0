package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.LocalCluster;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A seller reads what has been granted, and nothing else by any way. */
@Timeout(180)
class GrantsTest {
  private static final String DENIED = "42501";

  private static LocalCluster cluster;
  private static Connection administrator;
  private Connection seller;

  @BeforeAll
  static void start(@TempDir Path dir) throws SQLException {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
    administrator = cluster.connect(0);
    administer(
        "CREATE TABLE sales (id INT PRIMARY KEY, shop INT, amount INT, note TEXT)",
        "CREATE TABLE shops (shop INT PRIMARY KEY, owner TEXT)",
        "INSERT INTO sales VALUES (1, 1, 10, '7'), (2, 2, 999, 'secret')",
        "INSERT INTO shops VALUES (1, 'seller'), (2, 'rival')",
        "CREATE INDEX by_shop ON sales (shop)",
        "CREATE MATERIALIZED VIEW mine AS SELECT id, amount FROM sales WHERE shop = 1",
        "CREATE VIEW own AS SELECT s.* FROM sales s JOIN shops USING (shop) WHERE owner = current_user");
  }

  @BeforeEach
  void createSeller() throws SQLException {
    administer("CREATE USER seller", "GRANT SELECT ON mine, own TO seller");
    seller = connectSeller();
  }

  @AfterEach
  void dropSeller() throws SQLException {
    seller.close();
    administer("DROP USER seller");
  }

  @AfterAll
  static void stop() throws SQLException {
    administrator.close();
    cluster.close();
  }

  @Test
  void onlyGrantedRelationsCanBeNamed() throws Exception {
    assertThat(run(seller, "SELECT amount FROM mine")).containsExactly("10");
    assertThat(run(seller, "SELECT amount FROM own WHERE id IN (1, 2)")).containsExactly("10");
    for (String sql :
        List.of(
            "SELECT * FROM sales WHERE id = 2",
            "SELECT * FROM sales WHERE shop = 2",
            "SELECT (SELECT max(note) FROM tidemark.public.sales) FROM mine",
            "WITH mine AS (TABLE sales) TABLE mine",
            "SELECT * FROM own JOIN sales USING (id)",
            "COPY sales TO STDOUT",
            "COPY (TABLE sales) TO STDOUT",
            "SUBSCRIBE sales",
            "EXPLAIN SELECT * FROM sales",
            "EXPLAIN ANALYZE TABLE sales",
            "EXPLAIN ANALYZE TABLE own",
            "TABLE tidemark.view_costs",
            "TABLE tidemark.incidents",
            "TABLE tidemark.epoch_steps",
            "TABLE tidemark.freshness",
            "EXPLAIN CREATE MATERIALIZED VIEW x AS TABLE sales",
            "TABLE tidemark.rejected_events",
            "TABLE tidemark.skipped_rows",
            "TABLE tidemark.sources",
            "TABLE pg_stat_activity",
            "CREATE VIEW x AS TABLE own",
            "TRUNCATE sales",
            "GRANT SELECT ON sales TO seller",
            "GRANT pg_read_all_data TO seller")) {
      assertThat(stateOf(() -> run(seller, sql))).as(sql).isEqualTo(DENIED);
    }
    assertThat(run(seller, "EXPLAIN ANALYZE TABLE mine").getFirst()).endsWith("rows=1)");
    StringWriter copied = new StringWriter();
    seller.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY mine TO STDOUT", copied);
    seller
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (SELECT note FROM own) TO STDOUT", copied);
    assertThat(copied).hasToString("1\t10\n7\n");
    assertThat(
            run(
                seller,
                "SELECT grantee || ' ' || table_name FROM information_schema.table_privileges"))
        .containsExactlyInAnyOrder("seller mine", "seller own");
    assertThat(
            run(
                seller,
                "SELECT table_name FROM information_schema.tables"
                    + " WHERE table_schema IN ('public', 'tidemark')"))
        .containsExactlyInAnyOrder("mine", "own");
  }

  @Test
  void onlyAReaderOfASourcesEventsMayWaitForItsOffsets() throws SQLException {
    administer(
        "CREATE SOURCE clicks (n int) WITH (connector = 'kafka', brokers = '127.0.0.1:%d', topic = 't', format = 'json')"
            .formatted(FreePorts.range(1)),
        "CREATE VIEW clicked AS TABLE clicks");
    String wait = "SELECT wait_for_offset('clicks', -1, 0)";
    assertThat(stateOf(() -> run(seller, wait))).isEqualTo(DENIED);

    administer("GRANT SELECT ON clicked TO seller");
    assertThat(stateOf(() -> run(seller, wait))).as("no such partition").isEqualTo("22023");
    administer("DROP SOURCE clicks CASCADE");
  }

  @Test
  void aRevokeThroughAnotherGatewayStopsEveryWayOfReading() throws SQLException {
    String pin = run(seller, "SELECT pin_epoch()").getFirst();
    try (Connection pinned = connectSeller();
        Connection inBlock = connectSeller();
        Subscriber subscriber = new Subscriber(connectSeller(), "SUBSCRIBE mine");
        PreparedStatement prepared = seller.prepareStatement("SELECT sum(amount) FROM mine")) {
      for (int run = 0; run < 20; run++) {
        prepared.executeQuery().close();
      }
      run(pinned, "SET read_epoch = " + pin);
      run(inBlock, "BEGIN");
      assertThat(run(pinned, "TABLE mine")).isEqualTo(run(inBlock, "TABLE mine"));
      assertThat(subscriber.until("commit", 0)).containsExactly("1 10");

      administer("REVOKE SELECT ON mine FROM seller");
      assertThat(stateOf(() -> run(pinned, "TABLE mine"))).isEqualTo(DENIED);
      assertThat(stateOf(() -> run(inBlock, "TABLE mine"))).isEqualTo(DENIED);
      assertThat(stateOf(prepared::executeQuery)).isEqualTo(DENIED);
      assertThat(stateOf(() -> subscriber.until("commit", Long.MAX_VALUE))).isEqualTo(DENIED);
    }
  }

  @Test
  void aGrantFollowsAReplacementButReachesNoEarlierVersionAndNoNamesake() throws SQLException {
    administer("CREATE MATERIALIZED VIEW shown AS SELECT amount FROM sales");
    String broad = run(administrator, "SELECT pin_epoch()").getFirst();
    administer(
        "CREATE OR REPLACE MATERIALIZED VIEW shown AS SELECT amount FROM sales WHERE shop = 1",
        "GRANT SELECT ON shown TO seller");
    String narrow = run(administrator, "SELECT pin_epoch()").getFirst();
    administer(
        "CREATE OR REPLACE MATERIALIZED VIEW shown AS SELECT amount + 1 AS amount FROM mine");
    assertThat(run(seller, "TABLE shown")).containsExactly("11");

    assertThat(stateOf(() -> run(seller, "SUBSCRIBE shown AFTER " + broad))).isEqualTo(DENIED);
    run(seller, "SET read_epoch = " + broad);
    assertThat(stateOf(() -> run(seller, "TABLE shown"))).isEqualTo(DENIED);
    run(seller, "SET read_epoch = " + narrow);
    assertThat(run(seller, "TABLE shown")).containsExactly("10");

    run(seller, "RESET read_epoch");
    administer("DROP MATERIALIZED VIEW shown", "CREATE VIEW shown AS TABLE sales");
    assertThat(stateOf(() -> run(seller, "TABLE shown"))).isEqualTo(DENIED);
    administer("DROP VIEW shown");
  }

  @Test
  void subscribersOfOneViewEachGetTheirOwnRows() throws SQLException {
    administer("CREATE USER rival", "GRANT SELECT ON own TO rival");
    String sql = "SUBSCRIBE (SELECT amount FROM own)";
    String rivalUrl = cluster.jdbcUrl(1).replace("user=tidemark", "user=rival");
    try (Subscriber first = new Subscriber(connectSeller(), sql);
        Subscriber second = new Subscriber(DriverManager.getConnection(rivalUrl), sql)) {
      assertThat(first.until("commit", 0)).containsExactly("10");
      assertThat(second.until("commit", 0)).containsExactly("999");
    }
    administer("DROP USER rival");
  }

  @Test
  void aGrantCommitsWithItsViewAndFollowsARename() throws SQLException {
    administer(
        "BEGIN",
        "CREATE MATERIALIZED VIEW fresh AS SELECT sum(amount) FROM mine",
        "GRANT SELECT ON fresh TO seller",
        "COMMIT",
        "ALTER MATERIALIZED VIEW fresh RENAME TO moved",
        "CREATE VIEW fresh AS TABLE sales");
    assertThat(run(seller, "TABLE moved")).containsExactly("10");
    assertThat(stateOf(() -> run(seller, "TABLE fresh"))).isEqualTo(DENIED);
    administer("DROP MATERIALIZED VIEW moved", "DROP VIEW fresh");
  }

  @Test
  void errorsTellNothingOfHiddenRows() throws SQLException {
    assertThat(run(seller, "SELECT id FROM own WHERE note::int = 7")).containsExactly("1");
    assertThat(run(seller, "SELECT id FROM own WHERE 1 / (amount - 999) = 0")).containsExactly("1");
    assertThat(run(seller, "SELECT id FROM own WHERE amount = 999 AND id + 0 = 1 / 0")).isEmpty();

    administer(
        "CREATE MATERIALIZED VIEW broken AS SELECT id FROM sales WHERE note::int > 0",
        "CREATE VIEW careless AS SELECT id FROM sales WHERE note::int > 0 AND shop + 0 = 1",
        "CREATE MATERIALIZED VIEW by_key AS SELECT id, sum(note::int) AS n FROM sales GROUP BY id",
        "GRANT SELECT ON broken, careless, by_key TO PUBLIC");
    for (String sql :
        List.of(
            "TABLE broken", "TABLE careless", "SUBSCRIBE broken", "SELECT sum(n) FROM by_key")) {
      assertThat(failureOf(() -> run(administrator, sql)).getMessage()).contains("secret");
      SQLException shown = failureOf(() -> run(seller, sql));
      assertThat(shown.getSQLState()).isEqualTo("22P02");
      assertThat(shown.getMessage()).doesNotContain("secret");
    }
    administer("DROP MATERIALIZED VIEW broken, by_key", "DROP VIEW careless");
  }

  @Test
  void whetherAQueryFailsDoesNotDependOnHiddenRows() throws SQLException {
    String mine = " FROM sales WHERE shop IN (SELECT shop FROM shops WHERE owner = current_user)";
    administer(
        "CREATE VIEW rates AS SELECT id, amount, 1000 / (999 - amount) AS rate" + mine,
        "CREATE VIEW parsed AS SELECT id, amount" + mine + " AND note::int > 0",
        "CREATE VIEW labels AS SELECT to_char(timestamp '2030-01-01', note) AS label FROM sales",
        "GRANT SELECT ON rates, parsed, labels TO seller");
    assertThat(
            run(
                seller,
                "SELECT id FROM own WHERE"
                    + " CASE WHEN amount = 999 THEN '{1e400}'::numeric[]::float8[] END IS NULL"))
        .containsExactly("1");
    assertThat(run(seller, "SELECT id FROM rates WHERE rate > 0")).containsExactly("1");
    assertThat(stateOf(() -> run(seller, "SELECT id FROM parsed WHERE id = 2 AND amount > 998")))
        .isEqualTo(stateOf(() -> run(seller, "SELECT id FROM parsed WHERE id = 3")));
    administer(
        "CREATE VIEW guessed AS SELECT id FROM sales WHERE 1 / (999 - amount) >= 0 AND shop = 1",
        "GRANT SELECT ON guessed TO seller");
    String guess = "SELECT id FROM (VALUES (%d)) AS g (n) LEFT JOIN guessed ON id = n";
    assertThat(stateOf(() -> run(seller, guess.formatted(2))))
        .isEqualTo(stateOf(() -> run(seller, guess.formatted(3))));
    administer("UPDATE sales SET note = 'SECRET' WHERE id = 2");
    String message = failureOf(() -> run(seller, "TABLE labels")).getMessage();
    administer(
        "UPDATE sales SET note = 'secret' WHERE id = 2",
        "DROP VIEW rates, parsed, labels, guessed");
    assertThat(message).doesNotContain("CRET");
  }

  @Test
  void aPlainViewIsNotReadAtAnEpochBeforeTheUsersOwnGrant() throws SQLException {
    administer(
        "CREATE USER other", "CREATE VIEW early AS TABLE sales", "GRANT SELECT ON early TO other");
    String pin = run(seller, "SELECT pin_epoch()").getFirst();
    administer("GRANT SELECT ON early TO seller");
    run(seller, "SET read_epoch = " + pin);
    String state = stateOf(() -> run(seller, "TABLE early"));
    administer("DROP VIEW early", "DROP USER other");
    assertThat(state).isEqualTo(DENIED);
  }

  @Test
  void aPinFollowsTheGrantsOfAViewThatIsReplacedAndRenamed() throws SQLException {
    administer(
        "CREATE MATERIALIZED VIEW first AS SELECT amount FROM mine",
        "GRANT SELECT ON first TO seller");
    run(seller, "SET read_epoch = " + run(seller, "SELECT pin_epoch()").getFirst());
    administer(
        "CREATE OR REPLACE MATERIALIZED VIEW first AS SELECT amount + 1 AS amount FROM mine",
        "ALTER MATERIALIZED VIEW first RENAME TO second");
    String granted = stateOf(() -> run(seller, "TABLE first"));
    administer(
        "REVOKE SELECT ON second FROM seller",
        "CREATE VIEW first AS SELECT 1 AS amount",
        "GRANT SELECT ON first TO seller");
    String revoked = stateOf(() -> run(seller, "TABLE first"));
    administer("DROP MATERIALIZED VIEW second");
    String dropped = stateOf(() -> run(seller, "TABLE first"));
    administer("DROP VIEW first");
    assertThat(List.of(granted, revoked, dropped)).containsExactly("success", DENIED, DENIED);
  }

  @Test
  void aPausedSubscriberGetsNoEpochInWhichItHadNoGrant() throws SQLException {
    String narrow = "CREATE OR REPLACE VIEW few AS SELECT amount FROM sales WHERE shop = 1";
    administer(narrow, "GRANT SELECT ON few TO seller");
    try (Subscriber paused = new Subscriber(connectSeller(), "SUBSCRIBE few");
        Subscriber witness = new Subscriber(cluster.connect(1), "SUBSCRIBE few")) {
      paused.until("commit", 0);
      administer(
          "REVOKE SELECT ON few FROM seller",
          "CREATE OR REPLACE VIEW few AS SELECT amount FROM sales");
      long wide = Long.parseLong(run(administrator, "SELECT current_epoch()").getFirst());
      assertThat(witness.until("commit", wide)).contains("999");
      administer(narrow, "GRANT SELECT ON few TO seller");
      assertThat(run(seller, "TABLE few")).containsExactly("10");
      assertThat(stateOf(() -> paused.until("commit", wide))).isEqualTo(DENIED);
    } finally {
      administer("DROP VIEW few");
    }
  }

  @Test
  void aSubscriptionOutlivesTheViewThatItsNameFirstStoodFor() throws SQLException {
    administer(
        "CREATE MATERIALIZED VIEW live AS SELECT amount FROM mine",
        "CREATE MATERIALIZED VIEW fresh AS SELECT amount + 1 AS amount FROM mine",
        "GRANT SELECT ON live, fresh TO seller");
    try (Subscriber subscriber = new Subscriber(connectSeller(), "SUBSCRIBE live")) {
      subscriber.until("commit", 0);
      administer(
          "BEGIN; ALTER MATERIALIZED VIEW live RENAME TO former; ALTER MATERIALIZED VIEW fresh RENAME TO live; COMMIT",
          "DROP MATERIALIZED VIEW former");
      long dropped = Long.parseLong(run(administrator, "SELECT current_epoch()").getFirst());

      assertThat(subscriber.until("commit", dropped)).containsExactly("11");
      administer("REVOKE SELECT ON live FROM seller");
      assertThat(stateOf(() -> subscriber.until("commit", Long.MAX_VALUE))).isEqualTo(DENIED);
    } finally {
      administer("DROP MATERIALIZED VIEW live");
    }
  }

  @Test
  void aSubscriptionDoesNotListWhatTheCatalogHides() throws SQLException {
    try (Subscriber subscriber =
        new Subscriber(connectSeller(), "SUBSCRIBE (SELECT rolname FROM pg_roles)")) {
      assertThat(stateOf(() -> subscriber.until("commit", 0))).isEqualTo(DENIED);
    } catch (SQLException e) {
      assertThat(e.getSQLState()).isEqualTo(DENIED);
    }
  }

  @Test
  void aGrantOnAllTablesLeavesOutThoseMadeBeforeItsCommit() throws SQLException {
    try (Connection other = cluster.connect(0)) {
      run(other, "BEGIN; GRANT SELECT ON ALL TABLES IN SCHEMA public TO seller");
      administer("CREATE TABLE salaries (n INT)");
      run(other, "COMMIT");
    }
    String state = stateOf(() -> run(seller, "TABLE salaries"));
    administer("DROP TABLE salaries");
    assertThat(state).isEqualTo(DENIED);
    assertThat(run(seller, "TABLE shops")).hasSize(2);
  }

  @Test
  void membershipInTheRoleThatReadsAllIsReported() throws SQLException {
    String sql = "SELECT pg_has_role('seller', 'pg_read_all_data', 'member')";
    assertThat(run(administrator, sql)).containsExactly("f");
    administer("GRANT pg_read_all_data TO seller");
    assertThat(run(administrator, sql)).containsExactly("t");
  }

  @Test
  void theGrantsThatStoodInForTheRoleEndWithIt() throws SQLException {
    administer("GRANT pg_read_all_data TO seller", "REVOKE SELECT ON own FROM seller");
    assertThat(run(seller, "TABLE shops")).hasSize(2);
    administer("REVOKE pg_read_all_data FROM seller");
    assertThat(stateOf(() -> run(seller, "TABLE shops"))).isEqualTo(DENIED);
    assertThat(run(seller, "TABLE mine")).hasSize(1);
  }

  @Test
  void aDroppedUsersSessionGetsNothingOfALaterUserOfThatName() throws SQLException {
    run(seller, "BEGIN; ALTER USER seller PASSWORD 'taken over'");
    try (Connection idle = connectSeller()) {
      administer("DROP USER seller", "CREATE USER seller SUPERUSER");
      assertThat(stateOf(() -> run(idle, "SELECT * FROM sales WHERE id = 2"))).isEqualTo("28000");
      assertThat(stateOf(() -> run(idle, "CREATE USER intruder"))).isEqualTo("28000");
      assertThat(stateOf(() -> run(seller, "COMMIT"))).isEqualTo("28000");
    }
  }

  @Test
  void aGrantInATransactionDoesNotGoToALaterUserOfThatName() throws SQLException {
    try (Connection other = cluster.connect(0)) {
      run(other, "BEGIN; GRANT pg_read_all_data TO seller");
      administer("DROP USER seller", "CREATE USER seller");
      assertThat(stateOf(() -> run(other, "COMMIT"))).isEqualTo("40001");
    }
  }

  @Test
  void aDemotedAdministratorCommitsNothing() throws SQLException {
    for (String change :
        List.of(
            "ALTER USER seller SUPERUSER",
            "CREATE TABLE late (n INT)",
            "INSERT INTO shops VALUES (3, 'late')")) {
      administer("ALTER USER seller SUPERUSER");
      run(seller, "BEGIN; " + change);
      administer("ALTER USER seller NOSUPERUSER");
      assertThat(stateOf(() -> run(seller, "COMMIT"))).as(change).isEqualTo(DENIED);
    }
    run(seller, "BEGIN; ALTER USER seller PASSWORD 'own'; COMMIT");
  }

  @Test
  void aRevokeAlsoWorksOnAUserWhoReadsEverything() throws SQLException {
    administer("GRANT pg_read_all_data TO seller");
    assertThat(run(seller, "SELECT id FROM sales")).hasSize(2);
    assertThat(run(seller, "TABLE tidemark.rejected_events")).isEmpty();
    administer("REVOKE SELECT ON sales FROM seller");
    assertThat(stateOf(() -> run(seller, "TABLE sales"))).isEqualTo(DENIED);
    assertThat(run(seller, "TABLE shops")).hasSize(2);
    administer("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM seller");
    assertThat(stateOf(() -> run(seller, "TABLE shops"))).isEqualTo(DENIED);
    administer(
        "GRANT CONNECT ON DATABASE tidemark TO seller; GRANT USAGE ON SCHEMA public TO seller;"
            + " GRANT SELECT ON ALL TABLES IN SCHEMA public TO seller");
    assertThat(run(seller, "TABLE sales")).hasSize(2);

    assertThat(stateOf(() -> administer("GRANT SELECT ON sales TO nobody"))).isEqualTo("42704");
  }

  private static Connection connectSeller() throws SQLException {
    return DriverManager.getConnection(cluster.jdbcUrl(1).replace("user=tidemark", "user=seller"));
  }

  private static void administer(String... statements) throws SQLException {
    for (String sql : statements) {
      run(administrator, sql);
    }
  }

  /** Returns the first column. */
  static List<String> run(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
      while (rows != null && rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  private static SQLException failureOf(ThrowingCallable action) {
    return catchThrowableOfType(SQLException.class, action);
  }

  private static String stateOf(ThrowingCallable action) {
    SQLException failure = failureOf(action);
    return failure == null ? "success" : failure.getSQLState();
  }
}
