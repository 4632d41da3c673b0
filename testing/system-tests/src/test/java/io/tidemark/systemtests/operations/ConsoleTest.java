package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.KafkaBroker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** The HTTP port of a cluster with credentials, as a browser and as monitoring see it. */
@Timeout(90)
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=f()>";

  @TempDir static Path dir;
  private static SecuredCluster cluster;
  private static ConsolePage page;
  private static Instant started;

  @BeforeAll
  static void start() throws SQLException {
    cluster = SecuredCluster.start(dir);
    started = Instant.now();
    page = ConsolePage.start(dir.resolve("browser"));
    try (Connection sql = cluster.connect(0, "tidemark", cluster.password())) {
      run(
          sql,
          "CREATE SOURCE orders (item_id BIGINT) WITH (connector = 'marketplace', stream = 'orders', rate = '1000', start = '%s')"
              .formatted(started));
      run(sql, "CREATE MATERIALIZED VIEW \"%s\" AS SELECT count(*) FROM orders".formatted(MARKUP));
      run(sql, "CREATE USER reader PASSWORD 'pässword'");
      run(sql, "GRANT pg_read_all_data TO reader");
      run(sql, "SELECT pin_epoch()");
    }
  }

  @AfterAll
  static void stop() {
    page.close();
    cluster.close();
  }

  @Test
  void browserLogsInSeesTheClusterAndRunsQueries() throws InterruptedException {
    page.browser().get(url(0, "/"));
    page.logIn("reader", "guess");
    page.awaitText("trouble", "password authentication failed");
    page.logIn("reader", "pässword");

    page.awaitText("graph", MARKUP);
    page.awaitText("staleness", " s");
    page.awaitText("nodes", "node3");
    page.awaitText("sources", "running");
    page.awaitText("pins", "pin_epoch()");
    page.awaitText("who", "reader on node1");

    page.query("SELECT '%s' AS \"<b>\"".formatted(MARKUP));
    page.awaitText("results", "<b>\n" + MARKUP);
    page.query("SELECT * FROM generate_series(1, 5000)");
    page.awaitText("results", "The first 1000 rows");
    page.query("DROP SOURCE orders CASCADE");
    page.awaitText("results", "42501");
    assertThat(page.browser().findElements(By.cssSelector("img, b"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void figuresAreMarkedStaleWhileTheyCannotBeRenewed(boolean ownNode) throws InterruptedException {
    open("reader", "pässword");
    List<Integer> frozen = ownNode ? List.of(0) : List.of(1, 2);
    frozen.forEach(cluster.nodes()::pause);
    try {
      page.awaitText("trouble", "These figures are stale");
      assertThat(page.element("dashboard").getDomAttribute("class")).isEqualTo("outdated");
    } finally {
      frozen.forEach(cluster.nodes()::resume);
    }
    awaitAllReady();
    eventually()
        .until(() -> !page.element("trouble").getText().contains("These figures are stale"));
  }

  @Test
  void aUserWithoutGrantsGetsTheQueryBoxAndNoOverview() throws Exception {
    administer("CREATE USER seller PASSWORD 'own rows'");
    page.browser().get(url(0, "/"));
    page.logIn("seller", "own rows");
    page.awaitText("who", "seller on node1");
    page.awaitText("trouble", "permission denied");
    page.query("TABLE tidemark.rejected_events");
    page.awaitText("results", "42501");
    assertThat(page.element("nodes").getText()).doesNotContain("node3");
    page.awaitText("costs", "permission denied");
    page.awaitText("dayTrouble", "permission denied");
    page.query("TABLE tidemark.incidents");
    page.awaitText("results", "42501");

    administer("GRANT SELECT ON tidemark.view_costs TO seller");
    page.awaitText("costs", "cpu_seconds");
  }

  @Test
  void aUserWithoutGrantsOnSinksAndBackupsKeepsTheOverview() throws Exception {
    administer(
        "CREATE USER watcher PASSWORD 'old grants'",
        "GRANT SELECT ON ALL TABLES IN SCHEMA tidemark TO watcher",
        "REVOKE SELECT ON tidemark.sinks, tidemark.backups FROM watcher");

    open("watcher", "old grants");

    page.awaitText("sources", "running");
    page.awaitText("sinks", "Unknown");
    page.awaitText("backups", "Unknown");
    page.awaitText("trouble", "permission denied");
  }

  @Test
  void aFirstOverviewThatFailsDoesNotUndoTheLogin() throws Exception {
    page.browser().get(url(0, "/"));
    page.awaitText("login", "Password");
    page.browser()
        .executeScript(
            """
            const usual = window.fetch;
            window.fetch = (path, request) => {
              window.fetch = usual;
              return usual(path, {...request, body: 'SELECT 1 / 0'});
            };
            """);

    page.logIn("reader", "pässword");

    page.awaitText("nodes", "node3");
  }

  @Test
  void undoBringsNothingBackAfterALogout() throws Exception {
    open("reader", "pässword");
    page.awaitText("who", "reader");
    page.query("SELECT 'private'");
    page.awaitText("results", "private");
    page.element("logout").click();
    page.awaitText("login", "Password");

    page.element("password").click();
    for (String key : List.of("z", "y")) {
      for (int press = 0; press < 12; press++) {
        page.browser().switchTo().activeElement().sendKeys(Keys.chord(Keys.CONTROL, key));
        assertThat(page.element("password").getDomProperty("value")).isEmpty();
        assertThat(page.contents()).doesNotContain("private");
      }
    }
  }

  @Test
  void nothingTypedInTheUserBoxOutlastsALogout() throws Exception {
    page.browser().get(url(0, "/"));
    page.awaitText("login", "Password");
    page.element("user").sendKeys("misplaced");
    page.element("user").sendKeys(Keys.chord(Keys.CONTROL, "a"), "reader");
    page.element("password").sendKeys("pässword", Keys.ENTER);
    page.awaitText("who", "reader");
    page.element("logout").click();
    page.awaitText("login", "Password");

    page.element("password").click();
    for (String key : List.of("z", "y")) {
      for (int press = 0; press < 12; press++) {
        page.browser().switchTo().activeElement().sendKeys(Keys.chord(Keys.CONTROL, key));
        assertThat(page.element("user").getDomProperty("value")).isEqualTo("tidemark");
      }
    }
  }

  @Test
  void aDoubleClickOnRunWritesOnceAndCancelsNothing() throws Exception {
    administer("CREATE TABLE presses (n INTEGER)");
    open("tidemark", cluster.password());
    page.query("INSERT INTO presses VALUES (1)");
    page.awaitText("results", "Rows changed: 1");
    // The second click of a double click, and a held key, after a run that was quicker than they.
    page.browser()
        .executeScript(
            """
            const usual = {bubbles: true, cancelable: true};
            document.getElementById('run').dispatchEvent(new MouseEvent('click', {...usual, detail: 2}));
            document.getElementById('sql').dispatchEvent(
              new KeyboardEvent('keydown', {...usual, key: 'Enter', ctrlKey: true, repeat: true}));
            """);
    page.awaitText("results", "Rows changed: 1");
    assertThat(post("SELECT count(*) FROM presses")).contains("[[\"1\"]]");

    page.type("sql", "SELECT wait_for_offset('orders', 0, 1000000000)");
    new Actions(page.browser()).doubleClick(page.element("run")).pause(500).perform();
    assertThat(page.element("results").getText()).isEmpty();
    page.element("cancel").click();
    page.awaitText("results", "Cancelled");
    assertThat(page.element("results").getText()).doesNotContain("taken effect");

    page.type("sql", "SELECT release_epoch(1); SELECT wait_for_offset('orders', 0, 1000000000)");
    new Actions(page.browser()).click(page.element("run")).pause(500).perform();
    page.element("cancel").click();
    page.awaitText("results", "may have taken effect");
  }

  @Test
  void changesThatWereRolledBackAreNotCalledDone() throws Exception {
    administer("CREATE TABLE drafts (n INTEGER)");
    open("tidemark", cluster.password());

    page.query(
        """
        BEGIN; INSERT INTO drafts VALUES (1), (2); COMMIT;
        INSERT INTO drafts VALUES (3); BEGIN; INSERT INTO drafts VALUES (4); ROLLBACK\
        """);

    page.awaitText("results", "Rows changed: 2");
    assertThat(page.element("results").getText())
        .contains("Rolled back")
        .doesNotContain("Rows changed: 1");
    assertThat(post("SELECT count(*) FROM drafts")).contains("[[\"2\"]]");
  }

  @Test
  void aWideResultIsShownInPages() throws Exception {
    open("reader", "pässword");

    page.query("SELECT %s n FROM generate_series(1, 1000) n".formatted("n,".repeat(99)));

    page.awaitText("results", "Rows: 1000");
    assertThat(
            page.browser().executeScript("return document.querySelectorAll('#results td').length"))
        .isEqualTo(5000L);
    page.browser().findElement(By.xpath("//button[.='Next']")).click();
    assertThat(page.browser().findElement(By.cssSelector("#results td")).getText()).isEqualTo("51");
  }

  @Test
  void aSuspendedViewHidesNoOthersFreshness() throws Exception {
    administer(
        "CREATE TABLE hot (k INTEGER)",
        """
        CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM hot a
          JOIN hot b USING (k) JOIN hot c USING (k) JOIN hot d USING (k) JOIN hot e USING (k)\
        """,
        "INSERT INTO hot SELECT 1 FROM generate_series(1, 10000)");
    try {
      open("reader", "pässword");
      page.awaitText("trouble", "pairs is suspended");
      assertThat(page.element("staleness").getText()).matches("[\\d.]+ s, 1 unknown");
    } finally {
      administer("DROP TABLE hot CASCADE");
    }
  }

  @Test
  void noEdgeRunsBehindARelationThatItDoesNotJoin() throws Exception {
    administer(
        "CREATE TABLE prices (item_id BIGINT PRIMARY KEY)",
        "CREATE MATERIALIZED VIEW first AS SELECT item_id, count(*) FROM prices GROUP BY 1",
        "CREATE MATERIALIZED VIEW second AS SELECT item_id FROM first",
        "CREATE MATERIALIZED VIEW third AS SELECT item_id FROM second JOIN prices USING (item_id)");
    open("reader", "pässword");
    page.awaitText("graph", "third");

    Object hiddenEdges =
        page.browser()
            .executeScript(
                """
                const graph = document.getElementById('graph').getBoundingClientRect();
                const boxes = [...document.querySelectorAll('rect')].map(box => box.getBoundingClientRect());
                const behind = ({x, y}) => boxes.some(box => x + graph.x > box.left + 3
                  && x + graph.x < box.right - 3 && y + graph.y > box.top && y + graph.y < box.bottom);
                return [...document.querySelectorAll('path')].filter(path => Array.from({length: 100},
                  (_, i) => path.getPointAtLength(path.getTotalLength() * i / 100)).some(behind)).length;
                """);

    assertThat(page.browser().findElements(By.tagName("path"))).hasSizeGreaterThan(4);
    assertThat(hiddenEdges).isEqualTo(0L);
  }

  @Test
  void runThatDependsOnAnotherIsRefused() throws Exception {
    administer("CREATE TABLE stock (units INTEGER)", "INSERT INTO stock VALUES (700)");
    open("tidemark", cluster.password());

    page.query("-- restock\nBEGIN; UPDATE stock SET units = 1;");
    page.awaitText("results", "BEGIN needs its COMMIT");
    page.query("commit");
    page.awaitText("results", "COMMIT needs its BEGIN");
    page.query("ROLLBACK");
    page.awaitText("results", "ROLLBACK needs its BEGIN");
    page.query("SET max_staleness = '1s'");
    page.awaitText("results", "SET needs the statements");
    page.query("BEGIN; UPDATE stock SET units = units + 7; COMMIT; SELECT units FROM stock");
    page.awaitText("results", "707");
  }

  @Test
  void aNestedCommentHidesNoBeginAndAnErrorTellsOfAnEarlierCommit() throws Exception {
    administer("CREATE TABLE sales (id INTEGER PRIMARY KEY)");
    open("tidemark", cluster.password());

    page.query("/* a /* b */ c */ BEGIN; INSERT INTO sales VALUES (1)");
    page.awaitText("results", "BEGIN needs its COMMIT");
    page.query("BEGIN; INSERT INTO sales VALUES (1); COMMIT; SELECT 1 / (id - 1) FROM sales");
    page.awaitText("results", "what came before that has taken effect");
  }

  @Test
  void aRunOfManyNullsIsCutShort() {
    String script =
        "SELECT %s NULL FROM generate_series(1, 1000);".formatted("NULL,".repeat(199)).repeat(3);

    String answer = post(script);

    assertThat(answer).contains("\"more\":false", "\"more\":true").hasSizeLessThan(1_500_000);
  }

  @Test
  void aRunThatFailsHasNoEffectOrSaysThatItMay() throws SQLException {
    administer("CREATE TABLE lines (n INTEGER)");
    String insert = "INSERT INTO lines VALUES (1);";

    assertThat(post(insert.repeat(300) + "INSERT INTO lines VALUES ('x')")).contains("54000");
    assertThat(post(insert.repeat(249) + "INSERT INTO lines VALUES ('x')")).contains("22P02");
    assertThat(post("SELECT count(*) FROM lines")).contains("[[\"0\"]]");
    assertThat(post(insert + "SELECT repeat('x', 5000000)")).contains("may have taken effect");
    assertThat(post("SELECT PIN_EPOCH(); SELECT repeat('x', 5000000)"))
        .contains("may have taken effect");
  }

  @Test
  void noScriptIsParsedWithoutALogin() {
    String login = "tidemark:" + cluster.password();

    assertThat(post("/only-reads", "COMMIT", "-H", "Authorization:")).contains("send a user");
    assertThat(post("/only-reads", "COMMIT", "-u", "tidemark:guess"))
        .contains("28P01")
        .doesNotContain("BEGIN", "onlyReads");
    assertThat(post("/only-reads", "SELECT 1 / 0", "-u", login))
        .contains("\"onlyReads\":true")
        .doesNotContain("error", "results");
    assertThat(post("/only-reads", "DROP SOURCE orders CASCADE", "-u", login))
        .contains("\"onlyReads\":false")
        .doesNotContain("error", "results");
  }

  @Test
  void aNodeThatIsDownIsListedWithTheShardsThatLackItsCopy() throws InterruptedException {
    open("reader", "pässword");
    cluster.nodes().pause(2);
    try {
      page.awaitText("trouble", "Node node3 is down");
      page.awaitText("trouble", "shards commit on only two copies");
    } finally {
      cluster.nodes().resume(2);
    }
    awaitAllReady();
    eventually().until(() -> !page.element("trouble").getText().contains("two copies"));
  }

  @Test
  void aViewWithFailingRowsIsListedAsTrouble() throws Exception {
    administer(
        "CREATE TABLE lots (units INTEGER)",
        "CREATE MATERIALIZED VIEW shares AS SELECT 1 / units AS share FROM lots",
        "CREATE MATERIALIZED VIEW top_lot AS SELECT units FROM lots ORDER BY 1 / units LIMIT 1",
        "CREATE MATERIALIZED VIEW top_count AS SELECT count(*) FROM top_lot",
        "CREATE MATERIALIZED VIEW ratio AS SELECT count(*) / sum(units) AS ratio FROM lots",
        "INSERT INTO lots VALUES (0)");
    try {
      open("reader", "pässword");
      page.awaitText("trouble", "shares fails for 1 of its rows");
      page.awaitText("trouble", "top_count is failing");
      page.awaitText("trouble", "ratio fails for 1 of its rows");
      page.awaitText("staleness", "4 failing");
      assertThat(page.texts("#graph .stale title"))
          .contains("shares", "top_lot", "top_count", "ratio");
    } finally {
      administer("DROP TABLE lots CASCADE");
    }
  }

  @Test
  void aSourceThatRejectsItsEventsIsListedAsTroubleAndSoIsAPause() throws Exception {
    try (KafkaBroker broker = KafkaBroker.start(dir.resolve("garbled"));
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", broker.address()),
                new StringSerializer(),
                new StringSerializer())) {
      broker.createTopic("garbled", 1);
      producer.send(new ProducerRecord<>("garbled", "not JSON")).get();
      administer(
          "CREATE SOURCE garbled (n BIGINT) WITH (connector = 'kafka', brokers = '%s', topic = 'garbled', format = 'json', on_error = 'reject')"
              .formatted(broker.address()),
          "CREATE MATERIALIZED VIEW garbled_sum AS SELECT n, sum(n) FROM garbled GROUP BY n");
      open("reader", "pässword");

      page.awaitText("trouble", "Source garbled has rejected 1 of its events");
      assertThat(page.texts("#graph .stale title")).contains("garbled");

      administer(
          "CREATE SINK garbled_out FROM garbled_sum WITH (connector = 'kafka', brokers = '%s', topic = 'out', format = 'json', envelope = 'debezium', key = 'n')"
              .formatted(createdTopic(broker, "out")));
      eventually().until(() -> boxOf("garbled_out").matches("sink, [\\d.]+ s"));
      // A sink ages only while it owes a change.
      administer("ALTER SINK garbled_out PAUSE");
      page.awaitText("trouble", "Sink garbled_out is paused");
      producer.send(new ProducerRecord<>("garbled", "{\"n\": 1}")).get();
      administer("SELECT wait_for_offset('garbled', 0, 1)", "ALTER SOURCE garbled PAUSE");

      page.awaitText("trouble", "Source garbled is paused");
      page.awaitText("trouble", "Sink garbled_out is paused");
      assertThat(boxOf("garbled")).startsWith("source, paused");
      assertThat(page.texts("#graph .stale title")).contains("garbled_out");
      eventually()
          .until(() -> boxOf("garbled_out").matches("sink, paused, ([3-9]|\\d\\d+)\\.\\d+ s"));
    } finally {
      administer("DROP SOURCE IF EXISTS garbled CASCADE");
    }
  }

  private static String createdTopic(KafkaBroker broker, String topic) throws Exception {
    broker.createTopic(topic, 1);
    return broker.address();
  }

  private static String boxOf(String relation) {
    int place = page.texts("#graph title").indexOf(relation);
    return place < 0 ? "" : page.texts("#graph .note").get(place);
  }

  @Test
  void aViewBehindAThousandOtherRelationsIsWatched() throws Exception {
    administer(
        "CREATE TABLE crowd (n INTEGER)",
        IntStream.range(0, 1010)
            .mapToObj("CREATE VIEW crowd_%d AS TABLE crowd"::formatted)
            .collect(Collectors.joining(";")),
        "CREATE SOURCE last (item_id BIGINT) WITH (connector = 'marketplace', stream = 'orders', rate = '10', start = '%s')"
            .formatted(started),
        "CREATE MATERIALIZED VIEW last_count AS SELECT count(*) FROM last",
        "ALTER SOURCE last PAUSE");
    try {
      open("reader", "pässword");

      page.awaitText("trouble", "trail by more than 2 s: last_count");
    } finally {
      administer("DROP TABLE crowd CASCADE", "DROP SOURCE last CASCADE");
    }
  }

  @Test
  void aSelectionInAStatusTableOutlastsItsRenewal() throws InterruptedException {
    open("reader", "pässword");
    page.awaitText("pins", "pin_epoch()");
    String pin = page.texts("#pins td").getFirst();
    page.browser()
        .executeScript("getSelection().selectAllChildren(document.querySelector('#pins td'))");

    String epoch = page.element("epoch").getText();
    eventually().until(() -> !page.element("epoch").getText().equals(epoch));

    assertThat(page.browser().executeScript("return getSelection().toString()")).isEqualTo(pin);
  }

  @Test
  void costsAreRankedByTheLastMinuteAndNotSinceTheStart() {
    page.browser().get(url(0, "/"));

    Object ranked =
        page.browser()
            .executeAsyncScript(
                """
                import('./costs.js').then(({RecentCosts}) => {
                  const costs = new RecentCosts();
                  const rank = (rows, millis) => costs.rank({columns: ['name', 'cpu_seconds'], rows}, millis);
                  rank([['old', '0']], 0);
                  rank([['old', '900']], 100000);
                  arguments[0](rank([['old', '901'], ['new', '5']], 110000).rows.join(' '));
                })
                """);

    assertThat(ranked).isEqualTo("new,0.500,5 old,0.100,901");
  }

  @Test
  void aReadOfTooManyBytesGivesItsFirstRows() {
    assertThat(post("SELECT repeat('x', 100000) FROM generate_series(1, 100)"))
        .contains("\"more\":true")
        .doesNotContain("error");
    assertThat(post("SELECT repeat('x', 5000000)"))
        .contains("error")
        .doesNotContain("taken effect");
  }

  @Test
  void aStaleSpellIsPlottedWithItsCauseAndViewsAreRankedByCost() throws Exception {
    administer(
        "CREATE SOURCE rested (item_id BIGINT) WITH (connector = 'marketplace', stream = 'orders', rate = '500', start = '%s')"
            .formatted(Instant.now()),
        "CREATE MATERIALIZED VIEW cheap AS SELECT count(*) FROM rested",
        "CREATE MATERIALIZED VIEW dear AS SELECT max(md5(repeat(item_id::text, 1000))) FROM rested");
    try {
      open("reader", "pässword");
      administer("SELECT wait_for_offset('rested', 0, 20)", "ALTER SOURCE rested PAUSE");

      page.awaitText("incidents", "goes on stale rested the source was paused");
      assertThat(page.texts("#day .bar.stale")).isNotEmpty();
      assertThat(page.texts("#day .incident"))
          .anyMatch(text -> text.endsWith("the source was paused"));
      eventually()
          .until(() -> page.texts("#costs td:first-child").toString().matches(".*dear.*cheap.*"));
      page.awaitText("costs", MARKUP);
      assertThat(
              get(
                  0,
                  "/metrics",
                  "Bearer " + Files.readString(cluster.keys().resolve("metrics.token"))))
          .contains(
              "tidemark_open_incidents{kind=\"stale\",subject=\"rested\"} 1",
              "tidemark_view_cpu_seconds{name=\"dear\"}");
      assertThat(page.browser().findElements(By.tagName("img"))).isEmpty();
      page.element("logout").click();
      assertThat(page.contents()).doesNotContain("rested", "dear");
    } finally {
      administer("DROP SOURCE rested CASCADE");
    }
  }

  @Test
  void eventsThatWaitAtAStoppedBrokerAreUnknown() throws Exception {
    try (KafkaBroker broker = KafkaBroker.start(dir.resolve("kafka"))) {
      broker.createTopic("clicks", 1);
      administer(
          "CREATE SOURCE clicks (url TEXT) WITH (connector = 'kafka', brokers = '%s', topic = 'clicks', format = 'json')"
              .formatted(broker.address()),
          "CREATE MATERIALIZED VIEW click_count AS SELECT count(*) FROM clicks");
      open("reader", "pässword");
      eventually().until(() -> page.element("lag").getText().matches("[\\d,]+"));

      broker.kill();

      page.awaitText("trouble", "Source clicks is unreachable");
      assertThat(page.element("lag").getText()).isEqualTo("unknown");
    } finally {
      administer("DROP SOURCE IF EXISTS clicks CASCADE");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nextLoginSeesNothingOfTheLastUser(boolean forced) throws Exception {
    administer(
        "DROP USER IF EXISTS ada",
        "CREATE USER ada PASSWORD 'old'",
        "GRANT pg_read_all_data TO ada");
    open("ada", "old");
    page.query("SELECT upper('confidential')");
    page.awaitText("results", "CONFIDENTIAL");

    if (forced) {
      administer("ALTER USER ada PASSWORD 'new'");
    } else {
      page.element("logout").click();
    }
    page.awaitText("login", "Password");
    cluster.nodes().pause(0);
    try {
      page.logIn("reader", "guess");
      page.awaitText("trouble", "does not answer");

      assertThat(page.element("dashboard").isDisplayed()).isFalse();
      assertThat(page.contents())
          .doesNotContainIgnoringCase("confidential")
          .doesNotContain("node3");
    } finally {
      cluster.nodes().resume(0);
    }
    awaitAllReady();
  }

  @Test
  void cancelledAndAbandonedStatementsGiveTheirPlacesBack() throws InterruptedException {
    String endless = "SELECT wait_for_offset('orders', 0, 1000000000)";
    for (int i = 0; i < 9; i++) {
      open("reader", "pässword");
      page.query(endless);
    }
    page.element("cancel").click();
    page.awaitText("results", "Cancelled");

    page.query("SELECT 6 * 7");
    page.awaitText("results", "42");
  }

  @Test
  void metricsNeedTheTokenAndDescribeTheNodeAndTheCluster() throws Exception {
    String token = Files.readString(cluster.keys().resolve("metrics.token"));

    assertThat(get(1, "/metrics", "Bearer guess")).endsWith("401");
    assertThat(get(0, "/metrics", "Bearer " + token))
        .contains(
            "tidemark_source_state{name=\"orders\",state=\"running\"} 1",
            "tidemark_staleness_seconds{kind=\"materialized view\",name=\"" + MARKUP,
            "tidemark_shards_led{name=\"node2\"}",
            "tidemark_decision{name=\"weight\",node=\"node2\"}",
            "tidemark_request_seconds_count",
            "jvm_memory_used_bytes");
  }

  @Test
  void nodeThatIsCutOffIsAliveButNotReady() throws InterruptedException {
    cluster.nodes().pause(1);
    cluster.nodes().pause(2);
    try {
      assertThat(get(0, "/ready", "")).contains("cannot confirm an epoch").endsWith("503");
      assertThat(get(0, "/health", "")).endsWith("200");
    } finally {
      cluster.nodes().resume(1);
      cluster.nodes().resume(2);
    }
    awaitAllReady();
  }

  @Test
  void idleConnectionsKeepNoProbeOut() throws IOException {
    List<Socket> idle = new ArrayList<>();
    try {
      for (int i = 0; i < 600; i++) {
        idle.add(new Socket(InetAddress.getLoopbackAddress(), cluster.nodes().sqlPort(0) + 2));
      }
      assertThat(get(0, "/health", "")).endsWith("200");
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  private static String post(String script) {
    return post("/sql", script, "-u", "tidemark:" + cluster.password());
  }

  private static String post(String path, String script, String loginOption, String login) {
    return Commands.run(
            "curl",
            "-sS",
            "--noproxy",
            "*",
            "--cacert",
            cluster.certificate().toString(),
            loginOption,
            login,
            "--data-binary",
            script,
            url(0, path))
        .checkedOutput();
  }

  private static String url(int node, String path) {
    return "https://localhost:" + (cluster.nodes().sqlPort(node) + 2) + path;
  }

  /** Returns the body, and the status behind it. */
  private static String get(int node, String path, String authorization) {
    return Commands.run(
            "curl",
            "-sS",
            "--noproxy",
            "*",
            "--cacert",
            cluster.certificate().toString(),
            "-H",
            "Authorization: " + authorization,
            "-w",
            "%{http_code}",
            url(node, path))
        .checkedOutput();
  }

  private static void open(String user, String password) throws InterruptedException {
    page.browser().get(url(0, "/"));
    page.logIn(user, password);
    page.awaitText("nodes", "node3");
  }

  private static void administer(String... statements) throws SQLException {
    try (Connection sql = cluster.connect(0, "tidemark", cluster.password())) {
      for (String statement : statements) {
        run(sql, statement);
      }
    }
  }

  private static void awaitAllReady() {
    for (int node : List.of(0, 1, 2)) {
      eventually().until(() -> get(node, "/ready", "").endsWith("200"));
    }
  }
}
