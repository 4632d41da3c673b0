package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.rights.User;
import io.tidemark.types.NodeMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one user, or a client without a login, can take of a gateway. */
class ReserveTest extends GatewayFixture {
  private final List<WireClient> opened = new ArrayList<>();

  @Override
  GatewayLimits limits() {
    return new GatewayLimits(1, 1, new NodeMemory(4 << 20, false), 8);
  }

  @BeforeEach
  void addReader() {
    cluster.catalog = cluster.catalog.withUser("reader", new User("reader", false, null, false, 1));
  }

  @AfterEach
  void closeAll() throws IOException {
    for (WireClient each : opened) {
      each.close();
    }
  }

  @Test
  void connectionsThatDoNotLogInGiveWayToSessionsAndLogins() throws IOException {
    for (int i = 0; i < 400; i++) {
      open().raw(10_000).send();
    }

    assertThat(opened.getFirst().next()).contains("53000");
    assertThat(client.value("SELECT 1 /* " + "x".repeat(20_000) + " */")).isEqualTo("1");
    assertThat(reader().value("SELECT 1")).isEqualTo("1");
  }

  @Test
  void readersLeaveMemoryForAnAdministratorToLogIn() throws IOException {
    String answer;
    do {
      WireClient next = open();
      logIn(next).send();
      answer = next.next();
    } while (!answer.contains("53000"));

    opened.add(connect());
    assertThat(opened.getLast().value("SELECT 1")).isEqualTo("1");
  }

  @Test
  void readersLeavePlacesForScans() throws Exception {
    cluster.shardsSilent = true;
    for (int scans = 1; scans <= 7; scans++) {
      int before = cluster.reads.size();
      reader().message('Q', "SELECT * FROM notes").send();
      until(() -> cluster.reads.size() > before);
    }

    assertThat(reader().query("SELECT * FROM notes")).contains("ERROR 53000");
    int before = cluster.reads.size();
    client.message('Q', "SELECT * FROM notes").send();
    until(() -> cluster.reads.size() > before);
    client.cancel(client.cancelKey());
    assertThat(client.untilReady()).contains("ERROR 57014");
  }

  @Test
  void readersLeaveEpochsForTransactions() throws IOException {
    String begin = "BEGIN; SELECT count(*) FROM numbers";
    while (!reader().query(begin).contains("ERROR 53000")) {}

    assertThat(client.query(begin)).doesNotContain("ERROR 53000");
  }

  @Test
  void readersLeavePins() throws IOException {
    WireClient reader = reader();
    while (!reader.query("SELECT pin_epoch()").contains("ERROR 53000")) {}

    assertThat(client.query("SELECT pin_epoch()")).doesNotContain("ERROR 53000");
  }

  @Test
  void theNamesOfStatementsCount() throws IOException {
    assertThat(client.parse("a".repeat(200_000), "SELECT 1").sync()).doesNotContain("ERROR 53000");
    List<String> answers = new ArrayList<>();
    for (String letter : List.of("b", "c")) {
      answers.addAll(client.parse(letter.repeat(200_000), "SELECT 1").sync());
    }
    assertThat(answers).contains("ERROR 53000");
  }

  @Test
  void aPlanThatIsFarLargerThanItsTextCountsOnceForAllWhoKeepIt() throws IOException {
    String wide =
        "SELECT " + "*, ".repeat(20) + "* FROM (SELECT " + "*, ".repeat(10) + "* FROM notes) AS ";
    for (int i = 0; i < 30; i++) {
      assertThat(client.parse("same" + i, wide + "t").sync()).doesNotContain("ERROR 53000");
    }
    client.query("DEALLOCATE ALL");
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      answers.addAll(client.parse("own" + i, wide + "t" + i).sync());
    }
    assertThat(answers).contains("ERROR 53000");

    client.query("DEALLOCATE ALL");
    assertThat(client.parse("again", wide + "u").sync()).doesNotContain("ERROR 53000");
  }

  @Test
  void aPortalKeepsItsStatementCharged() throws IOException {
    client.query("BEGIN");
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      String sql = "SELECT 1 /* " + "x".repeat(20_000) + " */";
      answers.addAll(client.parse("", sql).bind("p" + i, "").sync());
    }
    assertThat(answers).containsAnyOf("ERROR 53000", "ERROR 54000");

    client.query("ROLLBACK");
    assertThat(client.value("SELECT 1 /* " + "x".repeat(20_000) + " */")).isEqualTo("1");
  }

  @Test
  void eachSuspendedPortalCountsItsOperators() throws IOException {
    client.query("BEGIN");
    client.parse("s", "SELECT " + "g, ".repeat(100) + "g FROM generate_series(1, 2) g").sync();
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      answers.addAll(client.bind("p" + i, "s").execute("p" + i, 1).sync());
    }
    assertThat(answers).contains("ERROR 53000");

    client.query("ROLLBACK");
    assertThat(client.bind("", "s").execute("", 0).sync()).doesNotContain("ERROR 53000");
  }

  @Test
  void aPortalCountsWhatItsParametersTake() throws IOException {
    client.query("BEGIN");
    client.parse("s", "SELECT cardinality($1::text[])").sync();
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      answers.addAll(client.bind("p" + i, "s", "{" + "a,".repeat(10_000) + "a}").sync());
    }
    assertThat(answers).containsAnyOf("ERROR 53000", "ERROR 54000");
  }

  @Test
  void anOpenTransactionWaitsWhileItsGatewayCannotHearOfRevocations() throws Exception {
    WireClient reader = reader();
    reader.query("BEGIN; SELECT count(*) FROM numbers");
    String epoch = reader.value("SELECT current_epoch()");

    cluster.cutOff = true;
    reader.message('Q', "SELECT current_epoch()").send();
    until(() -> cluster.refusedConfirmations.get() > 1);
    cluster.cutOff = false;
    assertThat(reader.untilReady()).anyMatch(line -> line.endsWith(epoch)).endsWith("ready T");

    reader.query("SET statement_timeout = 300");
    cluster.cutOff = true;
    assertThat(reader.query("SELECT count(*) FROM numbers"))
        .containsExactly("ERROR 57014", "ready E");
  }

  @Test
  void anOpenTransactionWaitsOnlyForItsRightsWhileAServingNodeCatchesUp() throws Exception {
    WireClient reader = reader();
    reader.query("SET statement_timeout = 10000");
    reader.query("BEGIN; SELECT count(*) FROM numbers");

    cluster.lacksRows = true;
    assertThat(reader.value("SELECT count(*) FROM numbers")).isEqualTo("5");

    // The user is dropped.
    cluster.catalogAtNextConfirmation = new Catalog(100, 1002, List.of(FakeCluster.NUMBERS));
    assertThat(reader.query("SELECT count(*) FROM numbers"))
        .containsExactly("ERROR 28000", "ready E");
  }

  private static WireClient logIn(WireClient client) {
    return client.untyped(3 << 16, "user", "reader", "database", "tidemark", "");
  }

  private WireClient open() throws IOException {
    opened.add(new WireClient(gateway.address()));
    return opened.getLast();
  }

  private WireClient reader() throws IOException {
    WireClient reader = open();
    assertThat(logIn(reader).untilReady()).endsWith("ready I");
    return reader;
  }
}
