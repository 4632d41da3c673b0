package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.sql.ParsedStatement;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rights and relations change while a statement or a commit is on its way. */
class RacingRightsTest extends GatewayFixture {
  private WireClient ann;

  @BeforeEach
  void logIn() throws IOException {
    change("CREATE ROLE reader; CREATE ROLE guest; CREATE USER ann IN ROLE reader, guest");
    change("GRANT ALL ON SCHEMA public TO PUBLIC; GRANT ALL ON numbers, notes TO reader");
    ann = new WireClient(gateway.address());
    ann.untyped(3 << 16, "user", "ann", "database", "tidemark", "");
    assertThat(ann.untilReady()).endsWith("ready I");
  }

  @AfterEach
  void logOut() throws IOException {
    ann.close();
  }

  @Test
  void aQueryThatADropOvertakesReadsItsEpochOrTheNext() throws IOException {
    String query = "SELECT count(*) FROM numbers";
    change("CREATE VIEW five AS SELECT 5::bigint AS n; GRANT SELECT ON five TO ann");
    assertThat(overtaken(query, "DROP TABLE numbers")).contains("row 5");

    String shortQuery = "SELECT n FROM five";
    for (int i = 0; i < 100; i++) {
      assertThat(ann.value(shortQuery)).isEqualTo("5");
    }
    assertThat(
            overtaken(
                shortQuery,
                "DROP VIEW five; CREATE VIEW five AS SELECT 5::bigint AS n; GRANT SELECT ON five TO ann"))
        .contains("row 5");
  }

  @Test
  void aQueryThatARevokeOvertakesIsRefused() throws IOException {
    assertThat(overtaken("TABLE numbers", "REVOKE reader FROM ann")).contains("ERROR 42501");
  }

  @Test
  void writesNeedTheirRightsAfterTheBackfill() throws Exception {
    cluster.changeOutcome = new CompletableFuture<>();
    assertThat(
            ann.query(
                "BEGIN; CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM notes; TRUNCATE notes"))
        .endsWith("ready T");
    ann.message('Q', "COMMIT").send();
    until(() -> !cluster.ddl.isEmpty());
    change("REVOKE TRUNCATE ON notes FROM reader");
    cluster.changeOutcome.complete(null);
    assertThat(ann.untilReady()).contains("ERROR 42501");
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void aLoneWriteLosesItsPermitWithItsRight() throws IOException {
    assertThat(ann.query("TRUNCATE notes")).doesNotContain("ERROR 42501");
    cluster.lastPermit.renew().join();
    change("REVOKE TRUNCATE ON notes FROM reader");
    assertThat(cluster.lastPermit.renew().handle((_, failure) -> failure).join())
        .hasMessageContaining("permission denied");
  }

  @Test
  void aQuerysPortalNeedsTheRightsOfItsBind() throws IOException {
    ann.query("BEGIN; SET LOCAL ROLE reader");
    ann.parse("", "SELECT n FROM numbers").bind("first", "").bind("second", "").sync();
    ann.query("SET LOCAL ROLE guest");
    assertThat(ann.execute("first", 1).sync()).contains("row 1");
    assertThat(ann.execute("first", 1).sync()).contains("row 2");
    change("REVOKE reader FROM ann");
    assertThat(ann.execute("second", 1).sync()).contains("ERROR 42501");
  }

  /** Makes a change after the query's epoch has been chosen. */
  private List<String> overtaken(String query, String script) throws IOException {
    CompletableFuture<Runnable> confirmation = new CompletableFuture<>();
    cluster.interceptor.set(confirmation);
    ann.message('Q', query).send();
    Runnable confirm = confirmation.join();
    change(script);
    confirm.run();
    return ann.untilReady();
  }

  private void change(String script) {
    Catalog catalog = cluster.catalog;
    for (ParsedStatement statement : ParsedStatement.parseAll(script)) {
      Statement.Ddl ddl = (Statement.Ddl) statement.bind(catalog, List.of()).statement();
      catalog = Transactions.applyAtOnce(catalog, ddl, List.of());
    }
    cluster.catalog = catalog;
  }
}
