package io.tidemark.systemtests.sources;

import static io.tidemark.systemtests.sources.KafkaCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that have lost what a source has read, and logs that only look as if they had. */
@Timeout(120)
@Tag("timed")
class KafkaTruncationTest extends TwoBrokers {
  /** The last copy has no record of the leader epoch under which the source last read. */
  @Test
  void aNewCopyOfACompactedLogIsNoTruncation() throws Exception {
    readTwoKeys("moved", 3_600_000);
    move("moved", 2);
    put("moved", "b", 3);
    site.await("SELECT k, n FROM moved_rows", "a|1,b|3");
    pause("moved");
    move("moved", 1);
    put("moved", "b", 4);
    await(
        () -> {
          put("moved", "filler", 0);
          return keys("moved").stream().filter("b"::equals).count();
        },
        1L);
    move("moved", 2);
    site.run("ALTER SOURCE moved RESUME");
    site.await("SELECT k, n FROM moved_rows", "a|1,b|4,filler|0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void newLeadersAreNoGapThoughTheLastRecordReadIsCompacted(String firstKey) throws Exception {
    String name = "rolled_" + firstKey;
    createCompacted(name, 3_600_000, List.of(1, 2));
    site.createSource(name, "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW %s_sum AS SELECT sum(n) FROM %s".formatted(name, name));
    String sum = "TABLE " + name + "_sum";
    put(name, firstKey, 1);
    site.await(sum, "1");
    put(name, "b", 10);
    site.await(sum, "11");
    pause(name);
    elect(name, List.of(2, 1));
    put(name, "b", 100);
    elect(name, List.of(1, 2));
    compactUntilOnlyOneIsLeft(name, "b");
    site.run("ALTER SOURCE " + name + " RESUME");
    site.await(sum, "111");
  }

  @Test
  void aTruncationInAPauseIsRememberedWhenRetentionHasRemovedItsTraces() throws Exception {
    create(new NewTopic("covered", Map.of(0, List.of(2))));
    put("covered", "", 1);
    site.createSource("covered", "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW covered_sum AS SELECT sum(n) FROM covered");
    pause("covered");
    truncateLog("covered", 0);
    put("covered", "", 10);
    put("covered", "", 100);
    await(() -> site.query("SELECT wait_for_offset('covered', 0, 0)"), "error 55000");
    site.cluster.killAll();
    site.kafka.expire("covered", 1);
    site.restart();

    site.run("ALTER SOURCE covered RESUME");
    await(() -> site.source("state", "covered"), "stopped");
    assertThatThrownBy(() -> site.run("ALTER SOURCE covered RESUME"))
        .hasMessageContaining("truncated");
    assertThat(site.lastRows("covered", "TABLE covered_sum")).isEqualTo("1");
  }

  @Test
  void soIsOneThatACopyOfTheCompactedLogDoesNotShow() throws Exception {
    create(
        new NewTopic("copied", Map.of(0, List.of(2)))
            .configs(Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0")));
    put("copied", "a", 1);
    long firstRecord = Files.size(firstSegment("copied"));
    put("copied", "c", 2);
    site.createSource("copied", "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW copied_sum AS SELECT sum(n) FROM copied");
    pause("copied");
    truncateLog("copied", firstRecord);
    put("copied", "b", 10);
    put("copied", "b", 100);
    await(() -> site.query("SELECT wait_for_offset('copied', 0, 0)"), "error 55000");
    set("copied", "segment.ms", "1");
    compactUntilOnlyOneIsLeft("copied", "b");
    move("copied", 1);

    site.run("ALTER SOURCE copied RESUME");
    await(() -> site.source("state", "copied"), "stopped");
    assertThat(site.source("error", "copied")).contains("truncated");
  }

  /** The copy dates the new leader by its first record that is left, at the source's offset. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butEventsMayHaveGoneWithTheLastRecordRead(boolean inAnOutage) throws Exception {
    String name = "traceless_" + inAnOutage;
    createCompacted(name, 3_600_000, List.of(2));
    put(name, "a", 1);
    site.createSource(name, "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW %s_sum AS SELECT sum(n) FROM %s".formatted(name, name));
    if (inAnOutage) {
      site.cluster.killAll();
    } else {
      pause(name);
    }
    truncateLog(name, 0);
    put(name, "b", 10);
    put(name, "b", 100);
    if (!inAnOutage) {
      await(() -> site.query("SELECT wait_for_offset('%s', 0, 0)".formatted(name)), "error 55000");
    }
    compactUntilOnlyOneIsLeft(name, "b");
    move(name, 1);
    if (inAnOutage) {
      site.restart();
    } else {
      site.run("ALTER SOURCE " + name + " RESUME");
    }
    await(() -> site.source("state", name), "stopped");
    assertThat(site.lastRows(name, "TABLE " + name + "_sum")).isEqualTo("1");

    site.run("ALTER SOURCE " + name + " RESUME WITH (history = 'available')");
    if (inAnOutage) {
      site.await("TABLE " + name + "_sum", "101");
    } else {
      // The leader has seen the truncation itself, which is more than a gap.
      await(() -> site.source("state", name), "stopped");
      assertThat(site.source("error", name)).contains("truncated");
      assertThat(site.lastRows(name, "TABLE " + name + "_sum")).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewLeaderAndAnExpiredLastRecordInOneOutageStopTheSource(boolean hasMore) throws Exception {
    String name = "unwatched_" + hasMore;
    sumOneEvent(name);
    site.cluster.killAll();
    truncateLog(name, 0);
    put(name, "", 10);
    site.kafka.expire(name, 1);
    if (hasMore) {
      put(name, "", 100);
    }
    site.restart();

    await(() -> site.source("state", name), "stopped");
    assertThatThrownBy(() -> site.run("ALTER SOURCE " + name + " RESUME"))
        .hasMessageContainingAll(
            "while nobody watched",
            "ALTER SOURCE public." + name + " RESUME WITH (history = 'available')");
    assertThat(site.lastRows(name, "TABLE " + name + "_sum")).isEqualTo("1");

    site.run("ALTER SOURCE " + name + " RESUME WITH (history = 'available')");
    put(name, "", 1000);
    site.await("TABLE " + name + "_sum", hasMore ? "1101" : "1001");
  }

  /**
   * A quiet topic that had expired gets a new leader. That is also all that shows if its log then
   * lost its tail, grew back and expired to the same offset within the outage.
   */
  @Test
  void eitherAloneDoesNot() throws Exception {
    sumOneEvent("expired_first");
    site.kafka.expire("expired_first", 1);
    sumOneEvent("led_first");
    move("led_first", 1);
    // A RESUME waits for a new look at the topic, and the pause for a commit after that.
    for (String name : List.of("expired_first", "led_first", "expired_first", "led_first")) {
      site.run("SELECT wait_for_offset('%s', 0, 0)".formatted(name));
      site.run("ALTER SOURCE " + name + " RESUME");
    }
    pause("led_first");
    site.cluster.killAll();
    move("expired_first", 1);
    site.kafka.expire("led_first", 1);
    site.restart();

    site.run("ALTER SOURCE led_first RESUME");
    for (String name : List.of("expired_first", "led_first")) {
      put(name, "", 10);
      site.await("TABLE " + name + "_sum", "11");
    }
  }

  /** The word of a compacted log's leader is no proof, but the record that a reader finds is. */
  @Test
  void norDoesALaterExpiryIfTheNewLeaderOfACompactedLogHadTheRecord() throws Exception {
    sumOneEvent("cleaned");
    set("cleaned", "cleanup.policy", "compact,delete");
    site.cluster.killAll();
    move("cleaned", 1);
    site.restart();
    lookAndCommit("cleaned");
    site.kafka.expire("cleaned", 1);
    lookAndCommit("cleaned");
    site.cluster.killAll();
    site.restart();

    put("cleaned", "b", 10);
    site.await("TABLE cleaned_sum", "11");
  }

  /** A RESUME waits for a new look at the topic, and each new view for commits after that. */
  private static void lookAndCommit(String name) throws Exception {
    site.run("ALTER SOURCE " + name + " RESUME");
    site.run("CREATE MATERIALIZED VIEW looked WITH (history = 'available') AS TABLE " + name);
    site.run("DROP MATERIALIZED VIEW looked");
  }

  @Test
  void inAnOutageOnlyAnUpsertSourcePassesANewLeaderAndACompactedLastRecord() throws Exception {
    readTwoKeys("twofold", 3_600_000);
    site.run(
        "CREATE SOURCE twofold_events (n INT) WITH (connector = 'kafka', brokers = '%s', topic = 'twofold', format = 'json')"
            .formatted(site.kafka.address()));
    site.run("CREATE MATERIALIZED VIEW twofold_sum AS SELECT sum(n) FROM twofold_events");
    site.run("SELECT wait_for_offset('twofold', 0, 1)");
    site.cluster.killAll();
    move("twofold", 2);
    put("twofold", "b", 3);
    compactUntilOnlyOneIsLeft("twofold", "b");
    site.restart();

    site.await("SELECT n FROM twofold_rows WHERE k = 'b'", "3");
    await(() -> site.source("state", "twofold_events"), "stopped");
    assertThat(site.source("error", "twofold_events")).contains("while nobody watched");
  }

  private static void sumOneEvent(String name) throws Exception {
    create(new NewTopic(name, Map.of(0, List.of(2))));
    put(name, "", 1);
    site.createSource(name, "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW %s_sum AS SELECT sum(n) FROM %s".formatted(name, name));
  }

  @Test
  void aViewDoesNotMoveToASourceThatHasReadOtherEventsAtTheSameOffsets() throws Exception {
    create(new NewTopic("regrown", Map.of(0, List.of(2))));
    put("regrown", "", 1);
    site.createSource("regrown", "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW regrown_sum AS SELECT sum(n) FROM regrown");
    pause("regrown");
    truncateLog("regrown", 0);
    assertThatThrownBy(
            () -> site.run("CREATE MATERIALIZED VIEW regrown_max AS SELECT max(n) FROM regrown"))
        .hasMessageContaining("truncated");
    put("regrown", "", 10);
    put("regrown", "", 100);
    await(() -> site.query("SELECT wait_for_offset('regrown', 0, 0)"), "error 55000");
    site.run(
        "CREATE SOURCE regrown_anew (n INT) WITH (connector = 'kafka', brokers = '%s', topic = 'regrown', format = 'json')"
            .formatted(site.kafka.address()));
    String move =
        "CREATE OR REPLACE MATERIALIZED VIEW regrown_sum %s AS SELECT sum(n) FROM regrown_anew";

    assertThatThrownBy(() -> site.run(move.formatted(""))).hasMessageContaining("truncated");
    site.run("ALTER SOURCE regrown RESUME");
    await(() -> site.source("state", "regrown"), "stopped");
    assertThatThrownBy(() -> site.run(move.formatted(""))).hasMessageContaining("truncated");
    assertThat(site.lastRows("regrown", "TABLE regrown_sum")).isEqualTo("1");

    site.run(move.formatted("WITH (history = 'discard')"));
    assertThat(site.query("TABLE regrown_sum")).isEqualTo("110");
  }

  @Test
  void norDoesItIfTheLogCannotBeReadAtTheOldSourcesOffsets() throws Exception {
    create(new NewTopic("trimmed", Map.of(0, List.of(1))));
    put("trimmed", "", 1);
    site.createSource("trimmed", "n INT", site.kafka.address(), "");
    site.run("CREATE MATERIALIZED VIEW trimmed_sum AS SELECT sum(n) FROM trimmed");
    pause("trimmed");
    put("trimmed", "", 10);
    site.run(
        "CREATE SOURCE trimmed_anew (n INT) WITH (connector = 'kafka', brokers = '%s', topic = 'trimmed', format = 'json')"
            .formatted(site.kafka.address()));
    site.run("CREATE MATERIALIZED VIEW trimmed_all AS SELECT sum(n) FROM trimmed_anew");
    site.await("TABLE trimmed_all", "11");
    site.kafka.expire("trimmed", 2);
    String move = "CREATE OR REPLACE MATERIALIZED VIEW trimmed_sum AS SELECT sum FROM trimmed_all";

    assertThatThrownBy(() -> site.run(move))
        .hasMessageContainingAll("nothing shows", "offset 1 is not in the log");
    assertThat(site.query("TABLE trimmed_sum")).isEqualTo("1");

    site.run("ALTER SOURCE trimmed RESUME WITH (history = 'available')");
    put("trimmed", "", 100);
    site.await("TABLE trimmed_sum", "101");
    site.run(move);
    assertThat(site.query("TABLE trimmed_sum")).isEqualTo("111");
  }

  private static Path firstSegment(String topic) {
    return second.logDir().resolve(topic + "-0/00000000000000000000.log");
  }

  /** Has the second broker lose all but the first bytes of a topic. */
  private static void truncateLog(String topic, long bytes) throws Exception {
    second.kill();
    try (FileChannel file = FileChannel.open(firstSegment(topic), StandardOpenOption.WRITE)) {
      file.truncate(bytes);
    }
    second.restart();
  }

  /** Has the first of a topic's replicas lead it. */
  private static void elect(String topic, List<Integer> brokers) throws Exception {
    assign(topic, brokers);
    await(
        () -> {
          site.admin
              .electLeaders(ElectionType.PREFERRED, Set.of(new TopicPartition(topic, 0)))
              .partitions()
              .get();
          return leaderOf(topic);
        },
        brokers.getFirst());
  }
}
