package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.state.TableLock;
import io.tidemark.query.write.WaitingPins;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.NodeMemory;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SubscribeTest extends GatewayFixture {
  @Override
  GatewayLimits limits() {
    return new GatewayLimits(1, 1, new NodeMemory(32 << 20, false), 4);
  }

  @Test
  void aSlowSubscriberIsCutOffAndTheOthersGoOn() throws Exception {
    try (WireClient slow = connect()) {
      slow.message('Q', "SUBSCRIBE numbers").send();
      client.message('Q', "SUBSCRIBE numbers").send();
      untilCommit(client);
      // This is several times what the sockets and the gateway may hold.
      for (int round = 0; round < 150; round++) {
        cluster.rowCount = round % 2 == 0 ? 4005 : 5;
        cluster.epoch.incrementAndGet();
        assertThat(untilCommit(client)).hasSize(4000);
      }
      assertThat(cluster.holds.get()).isOne();
      assertThat(slow.untilReady().reversed().get(1)).contains("53000");
    }
  }

  @Test
  void newcomersDoNotWaitForWholeRoundsOfTheOthersLookUps() throws Exception {
    int established = 50;
    List<WireClient> all = new ArrayList<>();
    try {
      while (all.size() < 3 * established) {
        all.add(connect());
      }
      for (int n = 0; n < established; n++) {
        all.get(n).message('Q', "SUBSCRIBE (SELECT * FROM notes WHERE n = " + n + ")").send();
        nextEpoch(all.get(n));
      }
      // From here on, epochs count the look-ups, and so the next round is always due.
      cluster.atEachLocalRead =
          () -> {
            cluster.epoch.incrementAndGet();
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
          };
      for (int n = established; n < all.size(); n++) {
        all.get(n).message('Q', "SUBSCRIBE (SELECT * FROM numbers WHERE n = " + n + ")").send();
      }
      List<WireClient> newcomers = all.subList(established, all.size());
      for (WireClient newcomer : newcomers) {
        newcomer.next();
      }
      long allHaveCome = cluster.epoch.get();

      for (WireClient newcomer : newcomers) {
        assertThat(nextEpoch(newcomer) - allHaveCome).isLessThan(5L * established);
      }
    } finally {
      cluster.atEachLocalRead = () -> {};
      for (WireClient each : all) {
        each.close();
      }
    }
  }

  @Test
  void copiesThatShareAPlanKeepTheirOwnConstantsAndOptions() throws Exception {
    for (int n = 1; n <= 5; n++) {
      char delimiter = ",,|;,".charAt(n - 1);
      String copy =
          "COPY (SUBSCRIBE (SELECT * FROM numbers WHERE n = %d)) TO STDOUT (DELIMITER '%c')"
              .formatted(n, delimiter);
      try (WireClient own = connect()) {
        own.message('Q', copy).send();
        assertThat(untilCommit(own))
            .last()
            .asString()
            .contains("insert" + delimiter + n + delimiter + "number " + n);
      }
    }
  }

  @Test
  void aKeptResultIsReadAgainIfTheShardsAreSlowToFindTheChanges() throws Exception {
    cluster.scanner = ForkJoinPool.commonPool();
    cluster.stored = new HeapShard();
    client.message('Q', "SUBSCRIBE (SELECT label FROM notes WHERE label <> '')").send();
    nextEpoch(client);
    try (WireClient writer = connect()) {
      writer.query("INSERT INTO notes VALUES (1, 'flagged')");
      cluster.epoch.incrementAndGet();

      assertThat(untilCommit(client)).singleElement().asString().contains("insert", "flagged");
      until(() -> cluster.reads.getFirst().isCancelled());
    } finally {
      cluster.reads.forEach(read -> read.cancel(false));
    }
  }

  @Test
  void failedConfirmationsOnlyDelayTheChanges() throws Exception {
    client.message('Q', "SUBSCRIBE (SELECT label FROM numbers WHERE n > 4)").send();
    assertThat(untilCommit(client)).last().asString().contains("insert", "number 5");
    cluster.cutOff = true;
    cluster.rowCount = 6;
    cluster.epoch.incrementAndGet();
    cluster.cutOff = false;
    assertThat(untilCommit(client)).singleElement().asString().contains("insert", "number 6");
  }

  @Test
  void aResumedStreamStartsNoEarlierThanWhatWasServed() throws Exception {
    try (WireClient other = connect()) {
      String pin = other.value("SELECT pin_epoch()");
      client.message('Q', "SUBSCRIBE numbers").send();
      untilCommit(client);
      CompletableFuture<Runnable> overtaken = new CompletableFuture<>();
      cluster.interceptor.set(overtaken);
      cluster.epoch.incrementAndGet();
      overtaken.join();
      cluster.epoch.addAndGet(1000);
      long served = Long.parseLong(other.value("SELECT current_epoch()"));

      other.message('Q', "SUBSCRIBE numbers AFTER " + pin).send();
      other.next();
      overtaken.join().run();

      String first = other.next();
      assertThat(first).contains("commit");
      assertThat(Long.parseLong(first.replaceAll("\\D", ""))).isGreaterThanOrEqualTo(served);
    }
  }

  @Test
  void stalenessEndsAStreamEvenIfNoEpochComes() throws Exception {
    client.query("SET max_staleness = '2s'");
    client.message('Q', "SUBSCRIBE numbers").send();
    untilCommit(client);
    cluster.staleness = Duration.ofSeconds(3);
    assertThat(client.untilReady().reversed().get(1)).contains("57P03");
  }

  @Test
  @Timeout(20)
  void stalenessIsJudgedByWhatAPlainViewReadsNow() throws Exception {
    Relation other =
        new Relation.Virtual(
            new RelationId(1002), RelationHeader.inPublic("others"), FakeCluster.NUMBERS.columns());
    Catalog base = new Catalog(1, 1003, List.of(FakeCluster.NUMBERS, other));
    cluster.catalog = with(base, "CREATE VIEW shown AS SELECT * FROM numbers");
    cluster.staleness = Duration.ofSeconds(3);
    cluster.fresh = Set.of(FakeCluster.NUMBERS.id());
    client.query("SET max_staleness = '2s'");
    client.message('Q', "SUBSCRIBE shown").send();
    untilCommit(client);

    cluster.catalog = with(base.asVersion(10), "CREATE VIEW shown AS SELECT * FROM others");
    cluster.rowCount = 6;
    cluster.epoch.incrementAndGet();

    assertThat(client.untilReady().reversed().get(1)).contains("57P03");
  }

  @Test
  void noEpochInTheMiddleOfALargeWriteIsPinned() throws Exception {
    cluster.errors = List.of(new TableLock(FakeCluster.NOTES.id(), 1));
    client.message('Q', "SUBSCRIBE numbers PIN EVERY '1s'").send();
    untilCommit(client);
    cluster.rowCount = 6;
    cluster.epoch.incrementAndGet();
    untilCommit(client);
    assertThat(cluster.pinCount).hasValue(0);
  }

  @Test
  void aPinThatWaitsForALargeWriteTellsTheShard() throws Exception {
    cluster.errors = List.of(new TableLock(FakeCluster.NOTES.id(), 1));
    client.message('Q', "SUBSCRIBE numbers PIN EVERY '1min'").send();
    until(() -> cluster.epoch.incrementAndGet() > 0 && !cluster.writes.isEmpty());
    assertThat(cluster.writes.getFirst()).isEqualTo(WaitingPins.request());
  }

  @Test
  void aPinThatALimitRefusesEndsTheStream() throws Exception {
    cluster.pinOutcome =
        CompletableFuture.failedFuture(
            new SqlException(SqlState.INSUFFICIENT_RESOURCES, "too many epochs are pinned"));
    assertThat(client.query("SUBSCRIBE numbers PIN EVERY '1s'").toString()).contains("53000");
  }

  @Test
  void aTransactionThatHasReadGivesUpItsEpoch() throws Exception {
    client.query("BEGIN; SELECT * FROM numbers");
    client.parse("", "SUBSCRIBE numbers").bind("", "").execute("", 1).sync();
    assertThat(cluster.holds.get()).as("the feed's").isOne();
    assertThat(client.query("SELECT * FROM numbers").toString()).contains("72000");
  }

  @Test
  void aCancelLeavesTheSessionUsable() throws Exception {
    client.message('Q', "SUBSCRIBE numbers").send();
    untilCommit(client);
    client.cancel(client.cancelKey());
    assertThat(client.untilReady().reversed().get(1)).contains("57014");
    assertThat(client.value("SELECT 1")).isEqualTo("1");
  }

  @Test
  void itRefusesAnEpochThatIsNotPinnedAndATransactionThatHasWritten() throws Exception {
    assertThat(client.query("SUBSCRIBE numbers AFTER 1").toString()).contains("72000");
    assertThat(
            client.query("BEGIN; INSERT INTO notes VALUES (1, 'a'); SUBSCRIBE numbers").toString())
        .contains("25001");
  }

  @Test
  void eachSubscriberReadsItsOwnSession() throws Exception {
    String query =
        "SUBSCRIBE (SELECT concat_ws('/', current_setting('application_name'), current_user,"
            + " left(version(), 4)) FROM numbers WHERE n = 5)";
    try (WireClient other = connect()) {
      client.query("SET application_name = 'shop'");
      other.query("SET application_name = 'till'");
      client.message('Q', query).send();
      assertThat(client.next()).doesNotContain("ERROR");
      assertThat(client.next()).contains("insert", "shop/tidemark/Post");
      other.message('Q', query).send();
      assertThat(untilCommit(other)).last().asString().contains("insert", "till/tidemark/Post");
    }
  }

  @Test
  void aReplacedViewMayReadOnlyWhatItsSubscriptionHasReadOfTheSession() throws Exception {
    Catalog base = new Catalog(1, 1003, List.of(FakeCluster.NUMBERS));
    String view = "CREATE VIEW shown AS SELECT %s AS who FROM numbers WHERE n = 5";
    String name = "current_setting('application_name')";
    cluster.catalog = with(base, view.formatted(name + " || current_user"));
    client.query("SET application_name = 'shop'");
    client.message('Q', "SUBSCRIBE shown").send();
    assertThat(client.next()).doesNotContain("ERROR");
    assertThat(client.next()).contains("insert", "shoptidemark");

    cluster.catalog = with(base.asVersion(10), view.formatted("current_user || " + name));
    cluster.epoch.incrementAndGet();
    assertThat(untilCommit(client)).last().asString().contains("insert", "tidemarkshop");

    cluster.catalog = with(base.asVersion(20), view.formatted("current_setting('TimeZone')"));
    cluster.epoch.incrementAndGet();
    assertThat(client.untilReady().reversed().get(1)).contains("0A000");
  }

  @Test
  void aConstantTakesTheTypeThatAReplacedViewGivesIt() throws Exception {
    Catalog base = new Catalog(1, 1003, List.of(FakeCluster.NUMBERS));
    String view = "CREATE VIEW due AS SELECT label, %s '2026-01-03' AS x FROM numbers WHERE n = 5";
    cluster.catalog = with(base, view.formatted("date"));
    client
        .message(
            'Q', "COPY (SUBSCRIBE (SELECT label FROM due WHERE x < '2026-01-03 12:00')) TO STDOUT")
        .send();
    nextEpoch(client);

    cluster.catalog = with(base.asVersion(10), view.formatted("timestamp"));
    cluster.epoch.incrementAndGet();
    assertThat(untilCommit(client)).singleElement().asString().contains("insert", "number 5");
  }

  private static Catalog with(Catalog catalog, String definition) {
    Statement bound =
        ParsedStatement.parseAll(definition).getFirst().bind(catalog, List.of()).statement();
    return Transactions.applyAtOnce(catalog, (Statement.Ddl) bound, List.of());
  }

  private static long nextEpoch(WireClient subscriber) throws IOException {
    String next = subscriber.next();
    for (; !next.contains("commit"); next = subscriber.next()) {
      assertThat(next).doesNotContain("error", "closed");
    }
    return Long.parseLong(next.replaceAll("\\D", ""));
  }

  /** Returns the messages up to the first commit that follows any. */
  private static List<String> untilCommit(WireClient subscriber) throws IOException {
    List<String> messages = new ArrayList<>();
    for (String next = subscriber.next();
        !next.contains("commit") || messages.isEmpty();
        next = subscriber.next()) {
      assertThat(next).doesNotContain("error", "closed");
      if (!next.contains("commit")) {
        messages.add(next);
      }
    }
    return messages;
  }
}
