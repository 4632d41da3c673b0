package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochTest extends GatewayFixture {
  private static final String EPOCH = "SELECT current_epoch()";

  @Test
  void aPipelineReadsOneEpochUntilItsSync() throws IOException {
    client.run("SELECT current_epoch()").message('H');
    String first = List.of(client.next(), client.next(), client.next(), client.next()).get(2);
    assertThat(client.run("SELECT current_epoch()").sync()).contains(first);
    assertThat(client.run("SELECT current_epoch()").sync()).doesNotContain(first);
  }

  @Test
  void aStringMayAskForAnotherEpochButThenChangesNothing() throws IOException {
    String pin = client.value("SELECT pin_epoch()");
    String read =
        "SELECT set_config('read_epoch', '%s', false); SELECT current_epoch(); RESET read_epoch; "
            .formatted(pin);
    assertThat(client.query(read + "SELECT current_epoch()"))
        .containsSequence("row " + pin, "SELECT 1", "RESET")
        .endsWith("row " + cluster.epoch.get(), "SELECT 1", "ready I");
    assertThat(client.query(read + "DELETE FROM notes")).contains("ERROR 0A000");
    assertThat(cluster.writes).isEmpty();
    assertThat(client.query(read + "SELECT release_epoch(" + pin + ")"))
        .endsWith("row t", "SELECT 1", "ready I");
  }

  @Test
  void eachTransactionConfirmsItsEpoch() throws IOException {
    client.parse("s", EPOCH).sync();
    for (int i = 0; i < 3; i++) {
      long next = cluster.epoch.get() + 1;
      assertThat(client.bind("", "s").execute("", 0).message('H').next()).isEqualTo("bound");
      assertThat(client.next()).isEqualTo("row " + next);
      assertThat(client.sync()).startsWith("SELECT 1");
    }
  }

  @Test
  void messagesThatArriveTogetherShareOneConfirmation() throws IOException {
    client.run(EPOCH).sync();
    long before = cluster.epoch.get();
    client.run(EPOCH).run(EPOCH).sync();
    assertThat(cluster.epoch).hasValue(before + 1);
  }

  @Test
  void aQueryPipelinedBehindAWriteConfirmsAgain() throws IOException {
    client.query(EPOCH);
    client
        .message('Q', EPOCH)
        .message('Q', "INSERT INTO notes VALUES (1, 'a')")
        .message('Q', EPOCH);
    String first = client.untilReady().get(1);
    client.untilReady();
    assertThat(client.untilReady().get(1)).isNotEqualTo(first).isEqualTo("row " + cluster.epoch);
  }

  @Test
  void aTransactionHoldsTheEpochOfItsFirstRead() throws IOException {
    client.query("BEGIN");
    assertThat(cluster.holds).hasValue(0);
    String first = client.value(EPOCH);
    cluster.epoch.addAndGet(10);
    assertThat(client.value(EPOCH)).isEqualTo(first);
    assertThat(cluster.holds).hasValue(1);
    client.query("COMMIT");
    assertThat(cluster.holds).hasValue(0);
    assertThat(client.value(EPOCH)).isNotEqualTo(first);
  }

  @Test
  void aPinKeepsItsDefinitionsUntilItIsReleased() throws IOException {
    String pin = client.value("SELECT pin_epoch()");
    cluster.catalog = new Catalog(2, 1002, List.of());
    try (WireClient other = connect()) {
      assertThat(other.query("SELECT count(*) FROM numbers")).startsWith("ERROR 42P01");
      other.query("SET read_epoch = " + pin);
      assertThat(other.value("SELECT count(*) FROM numbers")).isEqualTo("5");
      assertThat(other.value(EPOCH)).isEqualTo(pin);
      assertThat(other.query("INSERT INTO notes VALUES (1, 'a')")).startsWith("ERROR 25006");
      assertThat(client.value("SELECT release_epoch(" + pin + ")")).isEqualTo("t");
      assertThat(other.query(EPOCH)).startsWith("ERROR 72000");
      other.query("RESET read_epoch");
      assertThat(other.value(EPOCH)).isNotEqualTo(pin);
    }
  }

  @Test
  void readEpochCannotChangeUnderATransaction() throws IOException {
    assertThat(client.query("BEGIN; SELECT 1; SET read_epoch = 1"))
        .endsWith("ERROR 25001", "ready E");
  }

  @Test
  void waitingForAnOffsetLeavesATransactionFreeToReadIt() throws Exception {
    client.query("BEGIN");
    client.message('Q', "SELECT wait_for_offset('orders', 0, 41)").send();
    until(() -> cluster.offsetWaits.size() == 1);
    assertThat(cluster.holds).hasValue(0);
    long arrival = cluster.epoch.addAndGet(10);
    cluster.offsetWaits.getFirst().complete(null);
    assertThat(client.untilReady()).endsWith("SELECT 1", "ready T");
    assertThat(Long.parseLong(client.value(EPOCH))).isGreaterThan(arrival);
  }

  @Test
  void hangingUpStopsTheWaitForAnOffset() throws Exception {
    client.message('Q', "SELECT wait_for_offset('orders', 0, 41)").send();
    until(() -> cluster.offsetWaits.size() == 1);
    client.close();
    until(cluster.offsetWaits.getFirst()::isCancelled);
  }

  @Test
  void staleTablesAreRefusedOnRequest() throws IOException {
    cluster.staleness = Duration.ofSeconds(3);
    client.query("SET max_staleness = '2s'");
    assertThat(client.query("SELECT * FROM numbers")).startsWith("ERROR 57P03");
    client.query("SET max_staleness = '1min'");
    assertThat(client.query("SELECT * FROM numbers")).endsWith("SELECT 5", "ready I");
    assertThat(client.query("SET max_staleness = 'soon'")).startsWith("ERROR 22023");
  }

  @Test
  void aCutOffGatewayAnswersNoQueryButKeepsItsSessions() throws IOException {
    client.query("SELECT * FROM numbers");
    cluster.cutOff = true;
    assertThat(client.query("BEGIN; SELECT * FROM numbers"))
        .containsExactly("BEGIN", "ERROR 57P03", "ready E");
    assertThat(client.query("ROLLBACK")).containsExactly("ROLLBACK", "ready I");
  }

  @Test
  void aPreparedStatementFollowsTheCatalogWhileItsResultKeepsItsTypes() throws IOException {
    client.parse("s", "SELECT * FROM numbers WHERE n = $1").sync();
    List<Column> columns = FakeCluster.NUMBERS.columns();
    replaceNumbers(2, columns);
    assertThat(client.bind("", "s", "1").execute("", 0).sync()).contains("row 1|number 1");
    replaceNumbers(3, List.of(new Column("n", SqlType.INTEGER), columns.get(1)));
    assertThat(client.bind("", "s", "1").execute("", 0).sync()).contains("ERROR 0A000");
  }

  private void replaceNumbers(int version, List<Column> columns) {
    Relation table =
        new Relation.Virtual(
            new RelationId(2000 + version), RelationHeader.inPublic("numbers"), columns);
    cluster.catalog = new Catalog(version, 3000, List.of(table));
  }

  @Test
  void aPreparedStatementIsRefusedOnceItsColumnsHaveOtherNames() throws IOException {
    Column available = new Column("available", SqlType.BIGINT);
    Column label = FakeCluster.NUMBERS.columns().get(1);
    client.parse("s", "SELECT * FROM numbers").sync();
    replaceNumbers(2, List.of(available, label));
    assertThat(client.bind("", "s").execute("", 0).sync()).contains("ERROR 0A000");
    assertThat(client.lastRoutine()).isEqualTo("RevalidateCachedQuery");
  }

  @Test
  void aWriteDoesNotStoreStaleRows() throws IOException {
    cluster.staleness = Duration.ofSeconds(3);
    client.query("SET max_staleness = '2s'");
    assertThat(client.query("INSERT INTO notes SELECT * FROM numbers")).startsWith("ERROR 57P03");
    assertThat(client.query("BEGIN; INSERT INTO notes SELECT * FROM numbers"))
        .contains("ERROR 57P03");
    assertThat(cluster.writes).isEmpty();
  }
}
