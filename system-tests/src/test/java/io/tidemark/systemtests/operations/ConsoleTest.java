package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The HTTP port of a cluster with credentials, as a browser and as monitoring see it. */
@Timeout(90)
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=f()>";

  @TempDir static Path dir;
  private static SecuredCluster cluster;

  @BeforeAll
  static void start() throws SQLException {
    cluster = SecuredCluster.start(dir);
    try (Connection sql = cluster.connect(0, "tidemark", cluster.password())) {
      run(
          sql,
          "CREATE SOURCE orders (item_id BIGINT) WITH (connector = 'marketplace', stream = 'orders', rate = '1000', start = '%s')"
              .formatted(Instant.now()));
      run(sql, "CREATE MATERIALIZED VIEW \"%s\" AS SELECT count(*) FROM orders".formatted(MARKUP));
      run(sql, "CREATE USER reader PASSWORD 'pässword'");
      run(sql, "SELECT pin_epoch()");
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void browserLogsInSeesTheClusterAndRunsQueries() throws InterruptedException {
    WebDriver browser = openBrowser();
    try {
      browser.get(url(0, "/"));
      awaitText(browser, "login", "Password");
      logIn(browser, "reader", "guess");
      awaitText(browser, "trouble", "password authentication failed");
      logIn(browser, "reader", "pässword");

      awaitText(browser, "graph", MARKUP);
      awaitText(browser, "staleness", " s");
      awaitText(browser, "nodes", "node3");
      awaitText(browser, "sources", "running");
      awaitText(browser, "pins", "pin_epoch()");

      query(browser, "SELECT '%s' AS \"<b>\"".formatted(MARKUP));
      awaitText(browser, "results", "<b>\n" + MARKUP);
      query(browser, "SELECT * FROM generate_series(1, 5000)");
      awaitText(browser, "results", "The first 1000 rows");
      query(browser, "DROP SOURCE orders CASCADE");
      awaitText(browser, "results", "42501");
      assertThat(browser.findElements(By.cssSelector("img, b"))).isEmpty();
    } finally {
      browser.quit();
    }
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
    for (int node = 0; node < 3; node++) {
      while (!get(node, "/ready", "").endsWith("200")) {
        Thread.sleep(100);
      }
    }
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

  private static WebDriver openBrowser() {
    ChromeOptions options = new ChromeOptions().setBinary(onPath("chromium"));
    options.setAcceptInsecureCerts(true);
    options.addArguments(
        List.of(
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost",
            "--user-data-dir=" + dir.resolve("browser")));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
        options);
  }

  private static File onPath(String program) {
    return new File(Commands.run("sh", "-c", "command -v " + program).checkedOutput().strip());
  }

  private static void logIn(WebDriver browser, String user, String password) {
    type(browser, "user", user);
    type(browser, "password", password);
    browser.findElement(By.cssSelector("#login button")).click();
  }

  private static void query(WebDriver browser, String sql) {
    type(browser, "sql", sql);
    browser.findElement(By.id("run")).click();
  }

  private static void type(WebDriver browser, String id, String text) {
    browser.findElement(By.id(id)).clear();
    browser.findElement(By.id(id)).sendKeys(text);
  }

  private static void awaitText(WebDriver browser, String id, String text)
      throws InterruptedException {
    while (!browser.findElement(By.id(id)).getText().contains(text)) {
      Thread.sleep(100);
    }
  }
}
