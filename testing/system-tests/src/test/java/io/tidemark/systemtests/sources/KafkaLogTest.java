package io.tidemark.systemtests.sources;

import static io.tidemark.systemtests.sources.KafkaCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that are compacted, change their leader, or hold stray times. */
@Timeout(120)
@Tag("timed")
class KafkaLogTest extends TwoBrokers {
  @Test
  void aDeleteThatIsCompactedAwayInAPauseStopsTheSource() throws Exception {
    readTwoKeys("paused", 100);
    pause("paused");
    await(() -> site.source("state", "paused"), "paused");
    Thread.sleep(1000);
    put("paused", "a", null);
    compactUntilGone("paused", "a");
    site.run("ALTER SOURCE paused RESUME");
    await(() -> site.source("state", "paused"), "stopped");
    assertThat(site.source("error", "paused")).contains("partition 0", "delete.retention.ms");

    assertThatThrownBy(() -> site.run("ALTER SOURCE paused RESUME"))
        .hasMessageContainingAll("cannot go on", "delete.retention.ms");
    keepDeletes("paused", 3_600_000);
    assertThatThrownBy(() -> site.run("ALTER SOURCE paused RESUME"))
        .hasMessageContainingAll("cannot go on", "delete.retention.ms");
    site.run("ALTER SOURCE paused RESUME WITH (history = 'available')");
    site.await("SELECT k FROM paused_rows", "a,b,filler");
    assertThat(gapsOf("paused")).isEqualTo("0|2|" + endOf("paused"));
  }

  @Test
  void soDoesOneInAPartitionThatHadNoRecordBefore() throws Exception {
    readTwoKeys("grown", 100);
    site.run("SET max_staleness = '1s'");
    site.await("SELECT k FROM grown_rows", "a,b");
    site.run("RESET max_staleness");
    pause("grown");
    site.admin
        .createPartitions(Map.of("grown", NewPartitions.increaseTo(2, List.of(List.of(1)))))
        .all()
        .get();
    TopicPartition added = new TopicPartition("grown", 1);
    try (var producer = site.producer(Map.of())) {
      producer.send(new ProducerRecord<>("grown", 1, "a", null)).get();
      await(
          () -> {
            producer.send(new ProducerRecord<>("grown", 1, "filler", "{\"n\": 0}")).get();
            return keys(added).contains("a");
          },
          false);
    }

    site.run("ALTER SOURCE grown RESUME");

    await(() -> site.source("state", "grown"), "stopped");
    assertThat(site.source("error", "grown")).contains("partition 1", "delete.retention.ms");
  }

  @Test
  void soDoesOneWhoseTopicKeepsDeletesForLongerAgain() throws Exception {
    readTwoKeys("raised", 100);
    pause("raised");
    put("raised", "a", null);
    compactUntilGone("raised", "a");
    keepDeletes("raised", 3_600_000);

    site.run("ALTER SOURCE raised RESUME");

    await(() -> site.source("state", "raised"), "stopped");
  }

  /** The cleaner fixes a delete's end when it first meets it, by the setting of that time. */
  @Test
  void soDoesOneThatGoesOnlyAfterTheSettingWasRaised() throws Exception {
    readTwoKeys("doomed", 12_000);
    pause("doomed");
    put("doomed", "a", null);
    await(
        () -> {
          put("doomed", "filler", 0);
          return keys("doomed").stream().filter("a"::equals).count() < 2;
        },
        true);
    keepDeletes("doomed", 3_600_000);
    Thread.sleep(12_000);
    compactUntilGone("doomed", "a");

    site.run("ALTER SOURCE doomed RESUME");

    await(() -> site.source("state", "doomed"), "stopped");
    assertThat(site.source("error", "doomed")).contains("before that was raised");
  }

  @Test
  void compactionDuringAnOutageDoesNotPassForATransactionsFence() throws Exception {
    createCompacted("fenced", 3_600_000, List.of(1));
    set("fenced", "cleanup.policy", "delete");
    put("fenced", "b", 1);
    site.createSource("fenced", "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW fenced_sum AS SELECT sum(n) FROM fenced");
    site.cluster.killAll();
    put("fenced", "a", 10);
    try (var producer = site.producer(Map.of("transactional.id", "fenced"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("fenced", "a", "{\"n\": 100}")).get();
      producer.commitTransaction();
    }
    set("fenced", "cleanup.policy", "compact");
    compactUntilOnlyOneIsLeft("fenced", "a");
    set("fenced", "cleanup.policy", "delete");

    site.restart();

    await(() -> site.source("state", "fenced"), "stopped");
    site.run("ALTER SOURCE fenced RESUME WITH (history = 'available')");
    site.await("TABLE fenced_sum", "101");
  }

  @Test
  void aDeleteThatIsCompactedAwayAfterABackupStopsTheRestoredSource() throws Exception {
    readTwoKeys("restored", 100);
    Path backup = dir.resolve("backup");
    Commands.run(
            Commands.tidemark("backup", "--gateway=" + site.cluster.sqlPort(0), "--dir=" + backup))
        .checkedOutput();
    put("restored", "a", null);
    compactUntilGone("restored", "a");
    try (LocalCluster restored =
            LocalCluster.start(
                dir.resolve("restored"),
                LocalCluster.Options.SMALL.withNodes(1),
                Map.of(),
                "--restore=" + backup);
        Connection sql = restored.connect(0)) {
      String state =
          "SELECT state FROM tidemark.sources WHERE name = 'restored' AND error LIKE '%delete.retention.ms%'";
      await(() -> KafkaCluster.query(sql, state), "stopped");
    }
  }

  @Test
  void aPausedSourceGoesOnPastCompactionInOneStatement() throws Exception {
    readTwoKeys("waived", 0);
    pause("waived");
    await(() -> site.source("state", "waived"), "paused");
    Thread.sleep(1000);
    put("waived", "a", null);
    compactUntilGone("waived", "a");
    site.run("ALTER SOURCE waived RESUME WITH (history = 'available')");
    site.await("SELECT k FROM waived_rows", "a,b,filler");
    assertThat(gapsOf("waived")).isEqualTo("0|2|" + endOf("waived"));
  }

  @Test
  void aDeleteThatIsCompactedAwayInAnOutageStopsTheSource() throws Exception {
    readTwoKeys("outage", 100);
    site.cluster.killAll();
    put("outage", "a", null);
    compactUntilGone("outage", "a");
    site.restart();
    await(() -> site.source("state", "outage"), "stopped");
    assertThat(site.source("error", "outage")).contains("delete.retention.ms");
  }

  @Test
  void soDoesOneWhoseTopicKeptDeletesBrieflyOnlyInTheOutage() throws Exception {
    readTwoKeys("dipped", 3_600_000);
    site.cluster.killAll();
    try {
      doomDeleteOfA("dipped");
      compactUntilGone("dipped", "a");
    } finally {
      site.restart();
    }
    await(() -> site.source("state", "dipped"), "stopped");
    assertThat(site.source("error", "dipped")).contains("nobody could watch");
  }

  /** A freeze that takes over 5 s on a busy machine counts as an outage, and stops it as one. */
  @Test
  void orOnlyWhileAllNodesWereFrozenForAMoment() throws Exception {
    readTwoKeys("blinked", 3_600_000);
    pause("blinked");
    IntStream.range(0, 3).forEach(site.cluster::pause);
    try {
      doomDeleteOfA("blinked");
    } finally {
      IntStream.range(0, 3).forEach(site.cluster::resume);
    }
    compactUntilGone("blinked", "a");

    site.run("ALTER SOURCE blinked RESUME");
    await(() -> site.source("state", "blinked"), "stopped");
    assertThat(site.source("error", "blinked"))
        .containsAnyOf("lacks 1 of the stored keys, such as (a)", "nobody could watch");
  }

  /** Lowers the setting for only as long as the cleaner needs to meet a delete. */
  private static void doomDeleteOfA(String topic) throws Exception {
    keepDeletes(topic, 1);
    put(topic, "a", null);
    await(
        () -> {
          put(topic, "filler", 0);
          return keys(topic).stream().filter("a"::equals).count() < 2;
        },
        true);
    keepDeletes(topic, 3_600_000);
  }

  /** The log is edited, so that only the comparison of keys can tell, however busy the machine. */
  @Test
  void aKeyThatHasVanishedStopsTheSourceWhateverTheSettingsSay() throws Exception {
    create(
        new NewTopic("robbed", Map.of(0, List.of(1))).configs(Map.of("cleanup.policy", "compact")));
    Path segment = site.kafka.logDir().resolve("robbed-0/00000000000000000000.log");
    put("robbed", "b", 1);
    long value = Files.size(segment);
    put("robbed", "a", 2);
    site.createSource(
        "robbed", "k TEXT PRIMARY KEY, n INT", site.kafka.address(), ", envelope = 'upsert'");
    site.run("CREATE MATERIALIZED VIEW robbed_rows AS SELECT k FROM robbed");
    pause("robbed");
    long delete = Files.size(segment);
    put("robbed", "a", null);
    put("robbed", "c", 3);
    hideBatch(segment, value);
    hideBatch(segment, delete);

    site.run("ALTER SOURCE robbed RESUME");
    await(() -> site.source("state", "robbed"), "stopped");
    assertThat(site.source("error", "robbed")).contains("lacks 1 of the stored keys, such as (a)");
    assertThat(site.lastRows("robbed", "TABLE robbed_rows")).isEqualTo("a,b");

    site.run("ALTER SOURCE robbed RESUME WITH (history = 'available')");
    site.await("TABLE robbed_rows", "a,b,c");
    // A gap that has taken no further key is passed, and one that has is not.
    pause("robbed");
    long overwritten = Files.size(segment);
    put("robbed", "d", 4);
    put("robbed", "d", 5);
    hideBatch(segment, overwritten);
    site.run("ALTER SOURCE robbed RESUME");
    site.await("TABLE robbed_rows", "a,b,c,d");

    long row = Files.size(segment);
    put("robbed", "e", 6);
    site.await("TABLE robbed_rows", "a,b,c,d,e");
    pause("robbed");
    long laterDelete = Files.size(segment);
    put("robbed", "e", null);
    put("robbed", "f", 7);
    hideBatch(segment, row);
    hideBatch(segment, laterDelete);
    site.run("ALTER SOURCE robbed RESUME");
    await(() -> site.source("state", "robbed"), "stopped");
    assertThat(site.source("error", "robbed")).contains("lacks 2 of the stored keys", "(e)");

    // The acceptance is for those rows, and not for a later one of the same key and value.
    site.run("ALTER SOURCE robbed RESUME WITH (history = 'available')");
    site.await("TABLE robbed_rows", "a,b,c,d,e,f");
    pause("robbed");
    long passed = Files.size(segment);
    put("robbed", "g", 8);
    put("robbed", "g", 9);
    hideBatch(segment, passed);
    site.run("ALTER SOURCE robbed RESUME");
    site.await("TABLE robbed_rows", "a,b,c,d,e,f,g");
    long again = Files.size(segment);
    put("robbed", "e", 6);
    put("robbed", "h", 10);
    site.await("TABLE robbed_rows", "a,b,c,d,e,f,g,h");
    pause("robbed");
    long secondDelete = Files.size(segment);
    put("robbed", "e", null);
    put("robbed", "i", 11);
    hideBatch(segment, again);
    hideBatch(segment, secondDelete);
    site.run("ALTER SOURCE robbed RESUME");
    await(() -> site.source("state", "robbed"), "stopped");
    assertThat(site.source("error", "robbed")).contains("lacks 2 of the stored keys", "(e)");
  }

  /** The reader waits at the first gap, and passes the second, which has come behind its survey. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsAreNotServedAfterAGapUntilTheKeysHaveBeenCompared(boolean hidesDelete) throws Exception {
    String name = "trusted_" + hidesDelete;
    create(new NewTopic(name, Map.of(0, List.of(1))).configs(Map.of("cleanup.policy", "compact")));
    Path segment = site.kafka.logDir().resolve(name + "-0/00000000000000000000.log");
    put(name, "b", 1);
    long value = Files.size(segment);
    put(name, "a", 2);
    site.createSource(
        name, "k TEXT PRIMARY KEY, n INT", site.kafka.address(), ", envelope = 'upsert'");
    site.run("CREATE MATERIALIZED VIEW %s_rows AS SELECT k FROM %s".formatted(name, name));
    String rows = "TABLE " + name + "_rows";
    try (var open = site.producer(Map.of("transactional.id", name))) {
      open.initTransactions();
      // Each transaction keeps the reader from what follows it, while that is edited.
      for (String key : List.of("c", "d")) {
        open.beginTransaction();
        open.send(new ProducerRecord<>(name, key, "{}")).get();
        long hidden = Files.size(segment);
        boolean deletes = hidesDelete && key.equals("d");
        put(name, deletes ? "a" : key, null);
        put(name, key, 3);
        hideBatch(segment, hidden);
        if (deletes) {
          hideBatch(segment, value);
        }
        open.commitTransaction();
        if (key.equals("c")) {
          site.await(rows, "a,b,c");
        }
      }
    }

    if (hidesDelete) {
      await(
          () -> {
            assertThat(site.query(rows)).isNotEqualTo("a,b,c,d");
            return site.source("state", name);
          },
          "stopped");
      assertThat(site.lastRows(name, rows)).isIn("error 57P03", "a,b,c");
      site.run("ALTER SOURCE " + name + " RESUME WITH (history = 'available')");
    }
    site.await(rows, "a,b,c,d");
  }

  @Test
  void compactionInAPauseIsHarmlessWhileDeletesAreKept() throws Exception {
    readTwoKeys("kept", 3_600_000);
    pause("kept");
    Thread.sleep(1000);
    put("kept", "b", 3);
    put("kept", "b", null);
    await(
        () -> {
          put("kept", "filler", 0);
          return keys("kept").stream().filter("b"::equals).count();
        },
        1L);
    site.run("ALTER SOURCE kept RESUME");
    site.await("SELECT k FROM kept_rows", "a,filler");
  }

  @Test
  void aCompactedTopicIsReadForTheFirstTimeAndFollowed() throws Exception {
    createCompacted("first", 0, List.of(1));
    site.createSource(
        "first", "k TEXT PRIMARY KEY, n INT", site.kafka.address(), ", envelope = 'upsert'");
    put("first", "a", 1);
    put("first", "b", 2);
    put("first", "a", null);
    compactUntilGone("first", "a");
    Thread.sleep(2500);
    site.run("CREATE MATERIALIZED VIEW first_rows AS SELECT k, n FROM first");
    assertThat(site.query("SELECT k FROM first_rows")).isEqualTo("b,filler");

    put("first", "b", null);
    site.await("SELECT k FROM first_rows", "filler");
    // Each record is read before the next one lets compaction remove it.
    AtomicInteger filler = new AtomicInteger();
    await(
        () -> {
          put("first", "filler", filler.incrementAndGet());
          site.await("SELECT n FROM first_rows", filler.toString());
          return keys("first").contains("b");
        },
        false);
    put("first", "c", 3);
    site.await("SELECT k FROM first_rows", "c,filler");
    assertThat(site.source("state", "first")).isEqualTo("running");
  }

  @Test
  void aSourceThatOnlyAppendsStopsWhereCompactionHasTakenUnreadEvents() throws Exception {
    createCompacted("thinned", 0, List.of(1));
    put("thinned", "b", 1);
    site.createSource("thinned", "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW thinned_sum AS SELECT sum(n) FROM thinned");
    pause("thinned");
    put("thinned", "a", 10);
    put("thinned", "a", null);
    compactUntilGone("thinned", "a");

    site.run("ALTER SOURCE thinned RESUME");
    await(() -> site.source("state", "thinned"), "stopped");
    assertThatThrownBy(() -> site.run("ALTER SOURCE thinned RESUME"))
        .hasMessageContaining("events that views count");
    site.run("ALTER SOURCE thinned RESUME WITH (history = 'available')");
    assertThat(gapsOf("thinned")).isEqualTo("0|1|" + endOf("thinned"));
    put("thinned", "c", 100);
    site.await("TABLE thinned_sum", "101");

    site.run(
        "CREATE SOURCE thin (n INT) WITH (connector = 'kafka', brokers = '%s', topic = 'thinned', format = 'json')"
            .formatted(site.kafka.address()));
    String first = "CREATE MATERIALIZED VIEW thin_sum %s AS SELECT sum(n) FROM thin";
    assertThatThrownBy(() -> site.run(first.formatted("")))
        .hasMessageContaining("compaction has removed events");
    site.run(first.formatted("WITH (history = 'available')"));
    assertThat(site.query("TABLE thin_sum")).isEqualTo("101");
  }

  @Test
  void aGapStopsAnUpsertSourceIfNobodyCouldWatchForHowLongDeletesWereKept() throws Exception {
    readTwoKeys("unwatched", 3_600_000);
    move("unwatched", 2);
    pause("unwatched");
    Commands.run("sh", "-c", "kill -s STOP " + second.pid()).checkedOutput();
    try {
      Thread.sleep(5500);
    } finally {
      Commands.run("sh", "-c", "kill -s CONT " + second.pid()).checkedOutput();
    }
    put("unwatched", "c", 1);
    put("unwatched", "c", 2);
    await(
        () -> {
          put("unwatched", "filler", 0);
          return keys("unwatched").stream().filter("c"::equals).count();
        },
        1L);

    site.run("ALTER SOURCE unwatched RESUME");
    await(() -> site.source("state", "unwatched"), "stopped");
    assertThat(site.source("error", "unwatched")).contains("nobody could watch");
    site.run("ALTER SOURCE unwatched RESUME WITH (history = 'available')");
    site.await("SELECT k FROM unwatched_rows", "a,b,c,filler");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEventThatKafkaHasLostBeforeATransactionStopsTheSource(boolean skips) throws Exception {
    String name = "damaged_" + skips;
    create(new NewTopic(name, Map.of(0, List.of(1))));
    put(name, "", 1);
    site.createSource(name, "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW %s_sum AS SELECT sum(n) FROM %s".formatted(name, name));
    pause(name);
    Path segment = site.kafka.logDir().resolve(name + "-0/00000000000000000000.log");
    long secondBatch = Files.size(segment);
    put(name, "", 10);
    try (var producer = site.producer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      producer.beginTransaction();
      var _ = producer.send(new ProducerRecord<>(name, "{\"n\": 100}"));
      producer.commitTransaction();
    }
    hideBatch(segment, secondBatch);
    site.run("ALTER SOURCE " + name + " RESUME");
    await(() -> site.source("state", name), "stopped");
    assertThat(site.source("error", name)).contains("the broker may also have lost them");
    assertThat(site.lastRows(name, "TABLE " + name + "_sum")).isEqualTo("1");

    if (skips) {
      assertThatThrownBy(() -> site.run("ALTER SOURCE " + name + " RESUME"))
          .hasMessageContaining(
              "ALTER SOURCE public.%1$s SET (missing_offsets = 'skip'); ALTER SOURCE public.%1$s RESUME"
                  .formatted(name));
      site.run("ALTER SOURCE " + name + " SET (missing_offsets = 'skip')");
      site.run("ALTER SOURCE " + name + " RESUME");
      site.run("CREATE MATERIALIZED VIEW later AS SELECT sum(n) FROM " + name);
      site.await("TABLE later", "101");
    } else {
      site.run("ALTER SOURCE " + name + " RESUME WITH (history = 'available')");
    }
    site.await("TABLE " + name + "_sum", "101");
  }

  @Test
  void aDeposedLeaderProvesNoFreshness() throws Exception {
    create(new NewTopic("deposed", Map.of(0, List.of(2, 1))));
    site.createSource("deposed", "n INT", second.address(), "");
    site.run("CREATE MATERIALIZED VIEW deposed_total AS SELECT sum(n) AS n FROM deposed");
    put("deposed", "", 1);
    site.await("SELECT n FROM deposed_total", "1");

    controllerLink.cut(true);
    try {
      await(() -> leaderOf("deposed"), 1);
      await(() -> sendToFirstBroker("deposed", "{\"n\": 10}"), true);
      Thread.sleep(2100);
      site.run("SET max_staleness = '2s'");
      await(
          () -> {
            String answer = site.query("SELECT n FROM deposed_total");
            assertThat(answer).isIn("11", "error 57P03");
            return answer;
          },
          "11");
    } finally {
      site.run("RESET max_staleness");
      controllerLink.cut(false);
      await(() -> site.admin.describeCluster().nodes().get().size(), 2);
    }
  }

  /**
   * A producer that happens to ask the deposed broker would wait there for ever, so it gives up.
   */
  private static boolean sendToFirstBroker(String topic, String event) throws Exception {
    try (var producer = site.producer(Map.of())) {
      if (producer.partitionsFor(topic).getFirst().leader().id() != 1) {
        return false;
      }
      producer.send(new ProducerRecord<>(topic, event)).get();
      return true;
    }
  }

  @Test
  void lagIsUnknownWhileABrokerIsSilent() throws Exception {
    create(new NewTopic("silent", Map.of(0, List.of(1), 1, List.of(2))));
    site.createSource("silent", "n INT", site.kafka.address(), "");
    await(() -> site.source("state, lag_events", "silent"), "running|0");
    Commands.run("sh", "-c", "kill -s STOP " + second.pid()).checkedOutput();
    try {
      await(() -> site.source("state, lag_events", "silent"), "unreachable|null");
    } finally {
      Commands.run("sh", "-c", "kill -s CONT " + second.pid()).checkedOutput();
    }
    await(() -> site.source("state, lag_events", "silent"), "running|0");
  }

  @Test
  void oneRecordStampedAheadDoesNotHoldItsPartitionBack() throws Exception {
    for (String name : List.of("steady", "stray")) {
      create(new NewTopic(name, Map.of(0, List.of(1))));
    }
    int seconds = 1800;
    long start = System.currentTimeMillis() - 7_200_000;
    for (int n = 0; n <= seconds; n++) {
      long time = start + 1000L * n;
      String event = "{\"n\": " + n + "}";
      var _ = site.producer.send(new ProducerRecord<>("steady", 0, time, "", event));
      var _ =
          site.producer.send(
              new ProducerRecord<>("stray", 0, n == 20 ? time + 1_800_000 : time, "", event));
    }
    site.producer.flush();
    for (String name : List.of("steady", "stray")) {
      site.createSource(name, "n INT", site.kafka.address(), "");
      site.run("ALTER SOURCE " + name + " PAUSE");
    }
    site.run(
        "CREATE MATERIALIZED VIEW reached AS SELECT 'steady' AS s, max(n) AS n FROM steady"
            + " UNION ALL SELECT 'stray', max(n) FROM stray");
    site.run("ALTER SOURCE stray RESUME; ALTER SOURCE steady RESUME");
    String spread = "SELECT min(coalesce(n, 0)), max(coalesce(n, 0)) FROM reached";
    String[] ends;
    do {
      ends = site.query(spread).split("\\|");
      assertThat(ends).hasSize(2);
      assertThat(Integer.parseInt(ends[1]) - Integer.parseInt(ends[0])).isLessThan(seconds / 3);
    } while (Integer.parseInt(ends[0]) < seconds);
  }

  @Test
  void aViewDoesNotMoveToASourceThatHasMissedADeleteInAnotherPartition() throws Exception {
    readTwoKeys("spread", 3_600_000);
    site.run("ALTER SOURCE spread SET (key_order = 'record_time')");
    var grown = NewPartitions.increaseTo(2, List.of(List.of(1)));
    site.admin.createPartitions(Map.of("spread", grown)).all().get();
    try (var producer = site.producer(Map.of())) {
      producer.send(new ProducerRecord<>("spread", 1, "a", null)).get();
      site.await("SELECT k FROM spread_rows", "b");
      pause("spread");
      keepDeletes("spread", 100);
      await(
          () -> {
            producer.send(new ProducerRecord<>("spread", 1, "k" + System.nanoTime(), "{}")).get();
            return keys(new TopicPartition("spread", 1)).contains("a");
          },
          false);
    }
    keepDeletes("spread", 3_600_000);
    site.run(
        "CREATE SOURCE anew (k TEXT PRIMARY KEY, n INT) WITH (connector = 'kafka', brokers = '%s', topic = 'spread', format = 'json', envelope = 'upsert')"
            .formatted(site.kafka.address()));

    assertThatThrownBy(() ->
            site.run("CREATE OR REPLACE MATERIALIZED VIEW spread_rows AS SELECT k, n FROM anew"))
        .hasMessageContaining("compaction has removed records before source anew could read them");
  }

  /** No checksum covers a batch's offset, and one that is too low is passed over. */
  private static void hideBatch(Path segment, long position) throws Exception {
    try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(Long.BYTES), position);
    }
  }

  private static void keepDeletes(String topic, int millis) throws Exception {
    set(topic, "delete.retention.ms", "" + millis);
  }

  private static String gapsOf(String source) {
    return site.query(
        "SELECT partition_id, from_offset, to_offset FROM tidemark.source_gaps WHERE source = '%s'"
            .formatted(source));
  }

  private static long endOf(String topic) {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (var consumer = consumer()) {
      return consumer.endOffsets(List.of(partition)).get(partition);
    }
  }
}
