package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static io.tidemark.systemtests.operations.StoredArchives.resource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens what releases have stored of every kind of relation, operator and accumulator, with
 * segments, logs, users, a pin and the topics that go with them, and goes on updating it. {@code
 * -Dstore=VERSION} adds an archive of this build, or of the one in {@code -Dstore.build}. An
 * archive that has been released is never changed.
 */
@Timeout(300)
class StoredStateTest {
  private static final Path STORED = StoredArchives.HOME.resolve("every-state");
  private static final int STORED_EVENTS = 1500;
  private static final int ALL_EVENTS = 1900;
  private static final long STORED_MILLIS = 1_700_000_000_000L;

  /** Enough commits for the coordinators to have a snapshot. */
  private static final int COMMITS = 550;

  private static final String EVENTS =
      """
      SELECT n::bigint AS id, (n %% 7)::int AS k, CASE WHEN n %% 17 > 0 THEN 'name ' || n %% 13 END AS name,
        (n * 37 %% 1009 / 4.0)::numeric(8, 2) AS price,
        CASE n %% 3 WHEN 0 THEN n * 1.5 WHEN 1 THEN n * 0.125 ELSE n * 1e20 END AS weight,
        (n / 8.0)::float8 AS ratio, n * INTERVAL '1 minute' AS span,
        TIMESTAMPTZ '2024-01-01 00:00+00' + n * INTERVAL '17 minutes' AS at
      FROM generate_series(%d, %d) AS n
      """;
  private static final String INSERT_ROWS =
      """
      INSERT INTO t SELECT id, k, id %% 3 = 0, name, 'é' || k, CASE WHEN id %% 11 > 0 THEN price END, weight, ratio, ratio, span,
        at::date, at::timestamp, at, md5(id::text)::uuid, ('\\x00' || md5(k::text))::bytea FROM (%s) AS e
      """;
  private static final List<String> OTHER_QUERIES =
      List.of(
          "TABLE t",
          "TABLE unkeyed",
          "SELECT sku, k, units FROM items",
          "TABLE cheap",
          "TABLE by_seller",
          "TABLE skipping",
          "SELECT id, md5(filler) FROM spread_ballast",
          "SELECT id FROM t WHERE name = 'name 3'",
          "SELECT sku FROM items ORDER BY units DESC, sku LIMIT 5",
          "SELECT * FROM failing_group WHERE small = 4",
          "SELECT view, sqlstate, input_row FROM tidemark.skipped_rows",
          "SELECT source, partition_id, event_offset, payload FROM tidemark.rejected_events",
          "SELECT source, partition_id, next_offset FROM tidemark.source_offsets");

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(STORED);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void clusterAndBackupOpenWholeAndGoOn(Path archive) throws Exception {
    try (LocalCluster cluster = StoredArchives.start(archive, dir);
        KafkaBroker kafka = StoredArchives.startKafka(dir)) {
      try (Connection sql = cluster.connect(1)) {
        StoredScript.accept(sql, marked(archive, "folder"));
        checkPin(sql, archive);
        send(sql, kafka, STORED_EVENTS + 1, ALL_EVENTS);
        checkAndGoOn(cluster, sql, kafka);
      }
      cluster.killAll();
      cluster.restart();
      try (Connection sql = cluster.connect(2)) {
        checkPin(sql, archive);
        checkViews(sql);
      }
      cluster.down();

      try (LocalCluster restored = StoredArchives.restore(dir);
          Connection sql = restored.connect(1)) {
        StoredScript.accept(sql, marked(archive, "backup"));
        checkAndGoOn(restored, sql, kafka);
        evolveWithoutHistory(sql, kafka);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("archives")
  void clusterOpensWholeAfterKillsDuringItsMigration(Path archive) throws Exception {
    // The first leader logs the migration between the first two, and ends it after the third.
    try (LocalCluster cluster =
            StoredArchives.startAfterKills(
                archive, dir, "joins the coordinators", "Leader: ", "commits its first epoch");
        KafkaBroker kafka = StoredArchives.startKafka(dir);
        Connection sql = cluster.connect(1)) {
      // A leader that takes over in the midst no longer knows which release had run last.
      List<String> marked = StoredScript.marked(sql);
      assertThat(marked)
          .containsAll(marked(archive, "folder"))
          .isSubsetOf(marked(archive, "backup"));
      StoredScript.accept(sql, marked);
      checkPin(sql, archive);
      send(sql, kafka, STORED_EVENTS + 1, ALL_EVENTS);
      checkAndGoOn(cluster, sql, kafka);
      evolveWithoutHistory(sql, kafka);
    }
  }

  private static List<String> marked(Path archive, String form) throws IOException {
    return resource("every-state.marks")
        .lines()
        .map(line -> line.split(": ", 2))
        .filter(parts -> parts.length == 2 && !parts[0].startsWith("#"))
        .filter(parts -> (StoredArchives.releaseOf(archive) + " " + form).matches(parts[0]))
        .flatMap(parts -> Arrays.stream(parts[1].split(" ", -1)))
        .distinct()
        .toList();
  }

  /** A pin keeps its marks, since the state may have been repaired before it was accepted. */
  private void checkPin(Connection sql, Path archive) throws Exception {
    List<String> pinned = Files.readAllLines(dir.resolve("pinned.txt"));
    run(sql, "SET read_epoch = " + pinned.getFirst());
    assertThat(StoredScript.marked(sql))
        .containsAll(marked(archive, "folder"))
        .isSubsetOf(marked(archive, "backup"));
    List<String> refused =
        Rows.of(
            sql,
            "SELECT name FROM tidemark.relations WHERE state = 'failing' AND name NOT LIKE 'failing%'");
    for (String line : pinned.subList(1, pinned.size())) {
      String query = line.substring(0, line.lastIndexOf(": "));
      if (refused.stream().anyMatch(name -> query.matches(".* " + name + "( .*)?"))) {
        assertThatThrownBy(() -> run(sql, query), query).hasMessageContaining("may be wrong");
      } else {
        assertThat(digestOf(sql, query)).isEqualTo(line);
      }
    }
    run(sql, "RESET read_epoch");
  }

  private void checkAndGoOn(LocalCluster cluster, Connection sql, KafkaBroker kafka)
      throws Exception {
    assertThat(contents(sql, false)).isEqualTo(Files.readAllLines(dir.resolve("rows.txt")));
    for (String failing : List.of("failing_group", "failing_join")) {
      assertThatThrownBy(() -> run(sql, "TABLE " + failing)).hasMessageContaining("by zero");
    }
    assertThat(Rows.of(sql, "SELECT name FROM tidemark.users")).contains("admin", "reader");
    String url = cluster.jdbcUrl(0).replace("user=tidemark", "user=reader&password=stored");
    try (Connection reader = DriverManager.getConnection(url)) {
      assertThatThrownBy(() -> run(reader, "DELETE FROM t"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("42501"));
    }

    // Two of the later records change their keys' partition.
    run(sql, "ALTER SOURCE items SET (key_order = 'record_time')");
    for (String source : List.of("events", "items")) {
      run(sql, "ALTER SOURCE %s SET (brokers = '%s')".formatted(source, kafka.address()));
      run(sql, "ALTER SOURCE %s RESUME".formatted(source));
    }
    awaitEvents(sql, ALL_EVENTS);
    checkViews(sql);
    assertThat(Rows.of(sql, "SELECT sku FROM items WHERE sku IN ('deleted', 'back')"))
        .containsExactly("back");

    run(sql, "DELETE FROM t WHERE price > 200 OR id % 5 = 0 OR id < 3 OR name = 'name 9'");
    run(sql, "UPDATE t SET name = 'name 3', price = price + 1, weight = 1 WHERE id % 4 = 1");
    run(sql, "DELETE FROM unkeyed WHERE note = 'note 0' OR k = 2");
    run(sql, INSERT_ROWS.formatted(EVENTS.formatted(401, 440)));
    run(sql, "INSERT INTO unkeyed VALUES (1, 'note 1'), (2, 'a note')");
    checkViews(sql);
    assertThat(Rows.of(sql, "TABLE failing_group"))
        .isEqualTo(Rows.of(sql, "SELECT small, sum(1000 / (id - 5)) FROM t GROUP BY small"));
    assertThat(Rows.of(sql, "TABLE failing_join")).isNotEmpty();
    assertThat(Rows.of(sql, "TABLE tidemark.skipped_rows")).isEmpty();
    assertThat(Rows.of(sql, "SELECT id FROM t WHERE name = 'name 3'"))
        .isEqualTo(Rows.of(sql, "SELECT id FROM t WHERE name || '' = 'name 3'"));
  }

  private void evolveWithoutHistory(Connection sql, KafkaBroker kafka) throws Exception {
    kafka.expire("events", ALL_EVENTS);
    Map<String, String> wider = new TreeMap<>(views());
    wider
        .keySet()
        .retainAll(
            Set.of(
                "stream_sums",
                "stream_extremes",
                "stream_large_sets",
                "stream_windows",
                "joined_groups",
                "united",
                "stream_join",
                "stream_latest",
                "stream_top",
                "stream_ties",
                "appended",
                "two_streams",
                "stream_anti_join",
                "climbing",
                "timed_stream"));
    wider.replaceAll((_, query) -> "SELECT q.*, 1 AS extra FROM (%s) AS q".formatted(query));
    run(
        sql,
        "ALTER SOURCE events ADD COLUMN channel text; ALTER SOURCE items ADD note text; ALTER TABLE unkeyed ADD seen int DEFAULT 1");
    run(sql, "UPDATE unkeyed SET seen = 2 WHERE k = 1");
    assertThat(Rows.of(sql, "SELECT DISTINCT k = 1, seen FROM unkeyed"))
        .containsExactlyInAnyOrder("f|1", "t|2");
    List<String> script = new ArrayList<>();
    wider.forEach((name, query) ->
        script.add("CREATE OR REPLACE MATERIALIZED VIEW %s AS %s".formatted(name, query)));
    run(sql, String.join(";", script));
    send(sql, kafka, ALL_EVENTS + 1, ALL_EVENTS + 50);
    awaitEvents(sql, ALL_EVENTS + 50);
    checkViews(sql, wider, ALL_EVENTS + 50);
  }

  private void checkViews(Connection sql) throws Exception {
    checkViews(sql, views(), ALL_EVENTS);
  }

  /** Compares each view with its query, over events that are computed anew. */
  private static void checkViews(Connection sql, Map<String, String> views, int events)
      throws Exception {
    run(sql, "BEGIN");
    for (var view : views.entrySet()) {
      String query =
          "WITH events AS (%s) %s".formatted(EVENTS.formatted(1, events), view.getValue());
      assertThat(Rows.of(sql, "TABLE " + view.getKey()))
          .as(view.getKey())
          .isNotEmpty()
          .isEqualTo(Rows.of(sql, query));
    }
    run(sql, "COMMIT");
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = ".+")
  void store() throws Exception {
    Files.writeString(
        dir.resolve("views.txt"),
        resource("views.txt").replace("$SOON", Instant.now().plusSeconds(180).toString()));
    try (KafkaBroker kafka = StoredArchives.startKafka(dir);
        LocalCluster cluster = StoredArchives.startToStore(dir);
        Connection sql = cluster.connect(0)) {
      kafka.createTopic("events", 1);
      kafka.createTopic("items", 2);
      for (String statement : resource("relations.sql").strip().split(";\n", -1)) {
        run(sql, statement.replace("$BROKERS", kafka.address()));
      }
      for (var view : views().entrySet()) {
        run(sql, "CREATE MATERIALIZED VIEW %s AS %s".formatted(view.getKey(), view.getValue()));
      }
      run(sql, "CREATE INDEX ON stream_sums (prices)");
      run(sql, INSERT_ROWS.formatted(EVENTS.formatted(1, 380)));
      run(
          sql,
          "INSERT INTO unkeyed SELECT n % 5, 'note ' || n % 3 FROM generate_series(1, 40) AS n");
      run(sql, "INSERT INTO ballast SELECT n, repeat('a', 8000) FROM generate_series(1, 64) AS n");
      send(sql, kafka, 1, 1400);
      awaitEvents(sql, 1400);
      await(sql, "SELECT sum(count) FROM by_seller", "300");

      List<String> pinned = new ArrayList<>(List.of(run(sql, "SELECT pin_epoch()")));
      run(sql, "SET read_epoch = " + pinned.getFirst());
      pinned.addAll(contents(sql, true));
      run(sql, "RESET read_epoch");
      Files.write(dir.resolve("pinned.txt"), pinned);

      run(sql, "UPDATE t SET price = price + 2 WHERE id % 6 = 0");
      fillSegments(sql);
      run(sql, INSERT_ROWS.formatted(EVENTS.formatted(381, 400)));
      run(sql, "DELETE FROM t WHERE id % 50 = 7");
      send(sql, kafka, 1401, STORED_EVENTS);
      awaitEvents(sql, STORED_EVENTS);
      run(sql, "ALTER SOURCE events PAUSE");
      run(sql, "ALTER SOURCE items PAUSE");
      Files.write(dir.resolve("rows.txt"), contents(sql, false));
      StoredArchives.backUp(cluster, dir);
      cluster.killAll();
    }
    StoredArchives.pack(
        dir,
        STORED.resolve(System.getProperty("store") + ".tar.gz"),
        "rows.txt",
        "pinned.txt",
        "views.txt",
        "kafka/logs");
  }

  /** Writes until each copy has a segment, and an archive of the pin. */
  private void fillSegments(Connection sql) throws Exception {
    for (int commit = 0; commit < COMMITS; commit++) {
      run(sql, "UPDATE ballast SET filler = '%d' WHERE id = 1".formatted(commit));
    }
    // The log may always hold the last seconds' writes, so faster ones would only make it larger.
    for (int round = 0; segmentCount() < 3 * 4 * 2; round++) {
      run(
          sql,
          "UPDATE ballast SET filler = repeat('%c', 8000) WHERE id %% 4 = %d"
              .formatted('b' + round % 3, round % 4));
      Thread.sleep(1000);
    }
  }

  private long segmentCount() throws IOException {
    long count = 0;
    for (String node : List.of("node1", "node2", "node3")) {
      try (Stream<Path> files = Files.list(dir.resolve("cluster/" + node + "/shards"))) {
        count += files.filter(file -> file.toString().endsWith(".segment")).count();
      }
    }
    return count;
  }

  /** Sends some events and one that is rejected, and for each of them a change of an item. */
  private static void send(Connection sql, KafkaBroker kafka, int from, int to)
      throws SQLException {
    String json =
        """
        SELECT '{"id": ' || id || ', "k": ' || k || coalesce(', "name": "' || name || '"', '') || ', "price": ' || price
          || ', "weight": ' || weight || ', "ratio": ' || ratio || ', "span": "' || span || '", "at": "' || at || '"}'
        FROM (%s) AS e
        """
            .formatted(EVENTS.formatted(from, to));
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      List<ProducerRecord<String, String>> records = new ArrayList<>();
      if (from == 1) {
        records.add(new ProducerRecord<>("events", "no event"));
      }
      for (String event : Rows.of(sql, json)) {
        records.add(new ProducerRecord<>("events", event));
      }
      for (int n = from; n <= to; n++) {
        String item = n % 9 == 0 ? null : "{\"k\": %d, \"units\": %d}".formatted(n % 7, n % 61);
        records.add(new ProducerRecord<>("items", 0, STORED_MILLIS, "sku " + n % 40, item));
      }
      // Only the stored tombstones tell that one of these later records is out of date.
      boolean later = from > STORED_EVENTS;
      for (String sku : List.of("deleted", "back")) {
        long millis = STORED_MILLIS + (!later ? 0 : sku.equals("back") ? 1 : -1);
        records.add(
            new ProducerRecord<>(
                "items", later ? 1 : 0, millis, sku, later ? "{\"k\": 1, \"units\": 1}" : null));
      }
      records.forEach(record -> {
        var _ = producer.send(record);
      });
    }
  }

  private static void awaitEvents(Connection sql, int count) throws Exception {
    int sends = count > ALL_EVENTS ? 4 : count == ALL_EVENTS ? 3 : count == STORED_EVENTS ? 2 : 1;
    await(
        sql,
        "SELECT sum(next_offset) FROM tidemark.source_offsets WHERE source IN ('events', 'items')",
        Integer.toString(1 + 2 * count + 2 * sends));
    // From 0.4.0 on, a view over two sources refuses reads while one of them has a backlog.
    await(sql, "SELECT count(*) FROM tidemark.relations WHERE state = 'behind'", "0");
  }

  /** Returns a line for each query: its text, and the number and a digest of its rows. */
  private List<String> contents(Connection sql, boolean withTimedViews) throws Exception {
    List<String> queries = new ArrayList<>(OTHER_QUERIES);
    views().keySet().stream()
        .filter(view -> withTimedViews || !view.startsWith("timed_"))
        .forEach(view -> queries.add("TABLE " + view));
    List<String> lines = new ArrayList<>();
    for (String query : queries) {
      lines.add(digestOf(sql, query));
    }
    return lines;
  }

  private static String digestOf(Connection sql, String query) throws SQLException {
    List<String> rows = Rows.of(sql, query);
    assertThat(rows).as(query).isNotEmpty();
    return "%s: %d rows, %08x".formatted(query, rows.size(), rows.hashCode());
  }

  private Map<String, String> views() throws IOException {
    return StoredArchives.views(dir);
  }
}
