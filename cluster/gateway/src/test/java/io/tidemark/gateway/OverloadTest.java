package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.router.Pressure;
import io.tidemark.types.NodeMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OverloadTest extends GatewayFixture {
  private static final String POINT_READ = "SELECT label FROM notes WHERE n = 1";
  private static final String SCAN = "SELECT * FROM notes";

  private final NodeMemory memory = new NodeMemory(4 << 20, false);

  @Override
  GatewayLimits limits() {
    return new GatewayLimits(1, 1, memory, 1);
  }

  @Test
  void overloadRefusesNewQueriesButNotTransactionsOrSettings() throws IOException {
    try (WireClient inTransaction = connect()) {
      inTransaction.query("BEGIN; " + POINT_READ);
      client.query("SET application_name = 'a'");
      client.query("SELECT count(*) FROM numbers");
      cluster.pressure = Pressure.STRAINED;
      while (!client.query(POINT_READ).contains("ERROR 53000")) {}
      while (!client.run(POINT_READ).sync().contains("ERROR 53000")) {}
      for (int i = 0; i < 100; i++) {
        assertThat(inTransaction.query(POINT_READ)).doesNotContain("ERROR 53000");
        assertThat(client.query("SET application_name = 'a'")).doesNotContain("ERROR 53000");
        assertThat(client.value("SELECT count(*) FROM numbers")).isEqualTo("5");
      }
    }
  }

  @Test
  void aScanKeepsItsPlaceAndItsPagesOnlyWhileItsClientIsThere() throws Exception {
    try (WireClient scanner = connect()) {
      scanner.message('Q', SCAN).send();
      until(() -> !cluster.reads.isEmpty());
      assertThat(client.query(SCAN)).contains("ERROR 53000");
      assertThat(client.query(POINT_READ)).doesNotContain("ERROR 53000");
    }
    until(() -> cluster.reads.getFirst().isCancelled());
    client.query("SET statement_timeout = 20");
    assertThat(client.query(SCAN)).contains("ERROR 57014");
    assertThat(cluster.reads).allMatch(CompletableFuture::isCancelled);
  }

  @Test
  void openTransactionsShareOneBound() throws IOException {
    try (WireClient other = connect()) {
      assertThat(writeKilobytes(other, 600)).doesNotContain("ERROR 53000");
      assertThat(writeKilobytes(client, 600)).contains("ERROR 53000");
      client.query("ROLLBACK");
      other.query("ROLLBACK");
      assertThat(writeKilobytes(client, 600)).doesNotContain("ERROR 53000");
      assertThat(client.query("COMMIT")).doesNotContain("ERROR 53000");
      assertThat(cluster.writes).hasSize(1);
    }
  }

  @Test
  void aStatementThatCouldNeverFitIsRefusedBeforeItIsParsed() throws IOException {
    assertThat(client.query("SELECT 1 IN (" + "1,".repeat(10_000) + "1)")).contains("ERROR 54000");
    assertThat(client.value("SELECT 1")).isEqualTo("1");
  }

  @Test
  void aNewTextNeedsRoomWhileItWaitsForItsPlan() throws IOException {
    String text = "SELECT 1 AS c%d" + " UNION ALL SELECT 1".repeat(100);
    memory.queries().reserve(memory.queries().limitBytes() * 5 / 4);
    List<String> answers = new ArrayList<>();
    // A text that is planned before its session looks has not waited.
    for (int i = 0; i < 200 && !answers.contains("ERROR 53000"); i++) {
      answers = client.query(text.formatted(i));
    }
    assertThat(answers).contains("ERROR 53000");
    assertThat(client.value("SELECT 1")).isEqualTo("1");
  }

  @Test
  void connectionsAreRefusedOnceTheMemoryIsTaken() throws IOException {
    List<WireClient> opened = new ArrayList<>();
    String answer;
    do {
      opened.add(new WireClient(gateway.address()));
      opened.getLast().startup("tidemark").send();
      answer = opened.getLast().next();
    } while (!answer.contains("53000") && opened.size() < 400);
    assertThat(opened.size()).isBetween(300, 399);
    assertThat(client.value("SELECT 1")).isEqualTo("1");
    for (WireClient each : opened) {
      each.close();
    }
  }

  private static List<String> writeKilobytes(WireClient writer, int count) throws IOException {
    List<String> answers = new ArrayList<>(writer.query("BEGIN"));
    for (int n = 0; n < count / 5; n++) {
      answers.addAll(
          writer.query("INSERT INTO notes VALUES (%d, '%s')".formatted(n, "x".repeat(5000))));
    }
    return answers;
  }
}
