package io.tidemark.server.local;

import static java.net.HttpURLConnection.HTTP_OK;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tidemark.server.CommandFailure;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLContext;

/** Waits for nodes that were just started to serve SQL. */
final class Readiness {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final int LOG_LINES_SHOWN = 15;

  private Readiness() {}

  static void await(NodeSession session, List<NodeProcess> started, Duration timeout)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    for (NodeProcess node : started) {
      for (Optional<String> obstacle = probe(node);
          obstacle.isPresent() && !wasRemoved(session, node);
          obstacle = probe(node)) {
        checkNoneExited(session, started);
        if (System.nanoTime() - start > timeout.toNanos()) {
          throw failure(
              node,
              "runs, but does not serve after %d s: %s"
                  .formatted(timeout.toSeconds(), obstacle.get()));
        }
        Thread.sleep(100);
      }
    }
  }

  /** Waits until a node's next process is ready to take over. */
  static void await(NodeSession session, NodeProcess node, Standby next, Duration timeout)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (!Files.exists(next.readyFile())) {
      checkNoneExited(session, List.of(node));
      if (System.nanoTime() - start > timeout.toNanos()) {
        throw failure(
            node,
            "goes on, since its next process is not ready after %d s"
                .formatted(timeout.toSeconds()));
      }
      Thread.sleep(100);
    }
  }

  private static void checkNoneExited(NodeSession session, List<NodeProcess> started)
      throws IOException {
    for (NodeProcess node : started) {
      Optional<String> status = session.exitStatus(node);
      if (status.isPresent() && !wasRemoved(session, node)) {
        throw failure(node, "exited with status " + status.get());
      }
    }
  }

  private static boolean wasRemoved(NodeSession session, NodeProcess node) throws IOException {
    return session.exitStatus(node).equals(Optional.of("0"));
  }

  /** Returns what keeps a gateway from answering a query, or another node from listening. */
  private static Optional<String> probe(NodeProcess node) {
    if (!node.servesSql()) {
      return node.listens() ? Optional.empty() : Optional.of("it has not opened its port");
    }
    try (Connection connection = LocalSql.connect(node.config().sqlAddress(), PROBE_TIMEOUT);
        var statement = connection.createStatement()) {
      statement.execute("SELECT current_epoch()");
      return Optional.empty();
    } catch (SQLException e) {
      return Optional.of(LocalSql.obstacle(e));
    }
  }

  /**
   * Returns what a gateway's {@code /ready} has against it, or an empty string. That takes no
   * password, and nothing secret is sent, so the certificate is not checked.
   */
  static String obstacleWithoutLogin(NodeProcess gateway) {
    try {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
        HttpResponse<String> page =
            client
                .sendAsync(
                    HttpRequest.newBuilder(gateway.readyPage()).timeout(PROBE_TIMEOUT).build(),
                    HttpResponse.BodyHandlers.ofString())
                .join();
        return page.statusCode() == HTTP_OK ? "" : page.body();
      }
    } catch (CompletionException | GeneralSecurityException e) {
      return e.toString();
    }
  }

  private static CommandFailure failure(NodeProcess node, String what) throws IOException {
    List<String> log = Files.readAllLines(node.logFile(), StandardCharsets.ISO_8859_1);
    List<String> end = log.subList(Math.max(0, log.size() - LOG_LINES_SHOWN), log.size());
    return new CommandFailure(
        "%s %s%n%s ends with:%n%s"
            .formatted(node.config().name(), what, node.logFile(), String.join("\n", end)));
  }
}
