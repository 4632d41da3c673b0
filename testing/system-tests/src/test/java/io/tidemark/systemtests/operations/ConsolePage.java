package io.tidemark.systemtests.operations;

import static io.tidemark.testkit.Waiting.eventually;

import io.tidemark.testkit.Commands;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The console in a headless browser. The test's own timeout ends each wait. */
record ConsolePage(ChromeDriver browser) implements AutoCloseable {
  static ConsolePage start(Path profile) {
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
            "--user-data-dir=" + profile));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ConsolePage(
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
            options));
  }

  private static File onPath(String program) {
    return new File(Commands.run("sh", "-c", "command -v " + program).checkedOutput().strip());
  }

  void logIn(String user, String password) throws InterruptedException {
    awaitText("login", "Password");
    type("user", user);
    type("password", password);
    browser.findElement(By.cssSelector("#login button")).click();
  }

  void query(String sql) {
    type("sql", sql);
    element("run").click();
  }

  WebElement element(String id) {
    return browser.findElement(By.id(id));
  }

  /** Returns the texts of some elements, read at one moment since the page keeps replacing them. */
  List<String> texts(String selector) {
    Object found =
        browser.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(each => each.textContent)",
            selector);
    return ((List<?>) found).stream().map(String::valueOf).toList();
  }

  void awaitText(String id, String text) {
    eventually().until(() -> element(id).getText().contains(text));
  }

  /** Returns all that the page holds, shown or hidden, with what is typed in the query box. */
  String contents() {
    return browser.getPageSource() + element("sql").getDomProperty("value");
  }

  void type(String id, String text) {
    element(id).clear();
    element(id).sendKeys(text);
  }

  @Override
  public void close() {
    browser.quit();
  }
}
