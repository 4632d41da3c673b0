package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.catalog.Catalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * A short query that arrives whole, with its plan known, gets what the full protocol would give.
 */
class ShortPathTest extends GatewayFixture {
  private static final String EPOCH = "SELECT current_epoch()";
  private static final String POINT_READ = "SELECT label FROM notes WHERE n = 1";

  @Test
  void everyExchangeIsAnsweredAsTheConversationAnswersIt() throws IOException {
    List<UnaryOperator<WireClient>> exchanges =
        List.of(
            c -> c.message('Q', "SELECT 7 / 1, 'a'"),
            c -> c.message('Q', "SELECT 7 / 0, 'a'"),
            c -> c.message('Q', "SELECT $1::int"),
            c -> c.message('Q', POINT_READ),
            c -> c.message('Q', "SELECT repeat('x', 40000)"),
            c -> c.message('Q', "SELECT repeat('x', 400000)"),
            c -> c.message('Q', "SELECT repeat('x', 400000)::int"),
            c -> c.bind("", "divide", "2").execute("", 0).message('S'),
            c -> c.bind("", "divide", "0").execute("", 0).message('S'),
            c -> c.bind("", "divide", "two").execute("", 0).message('S'),
            c -> c.bind("", "divide").execute("", 0).message('S'),
            c -> c.bind("", "missing").execute("", 0).message('S'),
            c -> c.bind("", "divide", "2").execute("other", 0).message('S'),
            c -> c.bind("", "divide", "2").message('D', 'P', "").execute("", 1).message('S'),
            c -> c.bind("", "divide", "2").message('D', 'S', "divide").execute("", 2).message('S'),
            c -> c.run("SELECT 41").message('S'),
            c -> c.run("SELECT 42").message('S'),
            c -> c.bind("", "").execute("", 0).message('S'),
            c -> c.message('D', 'S', "").bind("", "").execute("", 0).message('S'),
            c -> c.message('C', 'S', "divide").parse("divide", "SELECT 9 / $1::int").message('S'));
    try (WireClient slow = connect()) {
      for (WireClient each : List.of(slow, client)) {
        each.parse("divide", "SELECT 6 / $1::int").sync();
      }
      for (int round = 0; round < 3; round++) {
        for (UnaryOperator<WireClient> exchange : exchanges) {
          // A Flush in front changes no answer, and makes it no short request.
          List<String> expected = exchange.apply(slow.message('H')).untilReady();
          // A long reply turns the short path off for some requests.
          for (int repeat = 0; repeat < 20; repeat++) {
            assertThat(exchange.apply(client).untilReady()).isEqualTo(expected);
          }
        }
      }
    }
  }

  @Test
  void eachQueryConfirmsItsOwnEpoch() throws IOException {
    for (int i = 0; i < 5; i++) {
      long before = cluster.epoch.get();
      assertThat(Long.parseLong(client.value(EPOCH))).isGreaterThan(before);
    }
  }

  @Test
  void aQueryThatArrivesBehindAWaitingOneIsAnsweredAfterIt() throws Exception {
    client.query(EPOCH);
    Runnable confirmation = sendUnconfirmed(EPOCH);
    client.message('Q', "SELECT 'second'").send();
    confirmation.run();
    assertThat(client.untilReady().get(1)).matches("row \\d+");
    assertThat(client.untilReady()).contains("row second");
    assertThat(client.value("SELECT 'third'")).isEqualTo("third");
  }

  @Test
  void aCancelAndATimeoutEndAWaitingQuery() throws Exception {
    cluster.shardsSilent = true;
    client.parse("", POINT_READ).sync();
    client.bind("", "").execute("", 0).message('S').send();
    until(() -> !cluster.reads.isEmpty());
    client.cancel(client.cancelKey());
    assertThat(client.untilReady()).endsWith("ERROR 57014", "ready I");
    client.query("SET statement_timeout = 20");
    assertThat(client.bind("", "").execute("", 0).sync()).endsWith("ERROR 57014", "ready I");
  }

  @Test
  void aTableThatIsDroppedBeforeTheConfirmationIsGone() throws IOException {
    client.query(POINT_READ);
    client.query(POINT_READ);
    cluster.catalogAtNextConfirmation = new Catalog(2, 1002, List.of(FakeCluster.NUMBERS));
    assertThat(client.query(POINT_READ)).containsExactly("ERROR 42P01", "ready I");
  }

  @Test
  void aClientThatReadsLateGetsEveryReplyInOrder() throws Exception {
    String sql = "SELECT %d, repeat('x', 30000)";
    client.query(sql.formatted(0));
    int count = 400;
    for (int i = 0; i < count; i++) {
      client.message('Q', sql.formatted(i)).send();
      Thread.sleep(1);
    }
    for (int i = 0; i < count; i++) {
      assertThat(client.untilReady().get(1)).startsWith("row " + i + "|x");
    }
  }

  @Test
  void aLoneClientIsHeardAgainAfterACrowdHasMadeTheLoopKeepABeat() throws Exception {
    List<WireClient> crowd = new ArrayList<>();
    while (crowd.size() < 500) {
      crowd.add(connect());
    }
    for (int round = 0; round < 10; round++) {
      for (WireClient each : crowd) {
        each.message('Q', POINT_READ).send();
      }
      for (WireClient each : crowd) {
        assertThat(each.untilReady()).contains("SELECT 0");
      }
    }
    for (WireClient each : crowd) {
      each.close();
    }
    Thread.sleep(400);
    assertThat(client.value("SELECT 1")).isEqualTo("1");
  }

  @Test
  void lookUpsThatRunTogetherEachGetTheirOwnAnswer() throws Exception {
    cluster.stored = new HeapShard();
    client.query(
        "INSERT INTO notes SELECT n, n || repeat('x', CASE n WHEN 13 THEN 40000 ELSE n END) FROM generate_series(1, 50) n");
    List<BiFunction<WireClient, String, WireClient>> exchanges =
        List.of(
            (c, key) -> c.message('Q', "SELECT label FROM notes WHERE n = " + key),
            (c, key) -> c.message('Q', "SELECT n FROM notes WHERE n IN (2, 3, %s)".formatted(key)),
            (c, key) -> c.run("SELECT 60 / (n - 6) FROM notes WHERE n = " + key).message('S'),
            (c, key) -> c.bind("", "one", key).message('D', 'P', "").execute("", 0).message('S'),
            (c, key) -> c.bind("", "one", key).execute("", 1).message('S'));
    List<WireClient> crowd = new ArrayList<>();
    client.parse("one", "SELECT label, n FROM notes WHERE n = $1").sync();
    while (crowd.size() < 70) {
      crowd.add(connect());
      crowd.getLast().parse("one", "SELECT label, n FROM notes WHERE n = $1").sync();
    }
    for (int round = 0; round < 2 * exchanges.size(); round++) {
      List<List<String>> expected = new ArrayList<>();
      for (int i = 0; i < crowd.size(); i++) {
        var exchange = exchanges.get((round + i / 20) % exchanges.size());
        expected.add(exchange.apply(client.message('H'), "" + i).untilReady());
      }
      for (int i = 0; i < crowd.size(); i++) {
        var _ = exchanges.get((round + i / 20) % exchanges.size()).apply(crowd.get(i), "" + i);
      }
      for (WireClient each : crowd) {
        each.send();
      }
      for (int i = 0; i < crowd.size(); i++) {
        assertThat(crowd.get(i).untilReady()).isEqualTo(expected.get(i));
      }
    }
    assertThat(client.value("SELECT label FROM notes WHERE n = 2")).isEqualTo("2xx");
    for (WireClient each : crowd) {
      each.close();
    }
  }

  private Runnable sendUnconfirmed(String sql) throws IOException {
    CompletableFuture<Runnable> confirmation = new CompletableFuture<>();
    cluster.interceptor.set(confirmation);
    client.message('Q', sql).send();
    return confirmation.join();
  }
}
