package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.router.Cluster;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.server.credentials.Credentials;
import io.tidemark.types.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves a node's probes and metrics, and on a gateway the console. */
public final class HttpPort implements AutoCloseable {
  private static final Pattern LOOPBACK =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

  private final HttpListener listener;
  private final HealthProbes probes;
  private final MetricsPage metrics;
  private final @Nullable Console console;
  private final @Nullable String metricsToken;

  /** The gateway of the same node. */
  public record Sql(NodeId node, Cluster cluster, InetSocketAddress address) {}

  /**
   * Starts listening.
   *
   * @throws UncheckedIOException if the address cannot be bound
   */
  public HttpPort(
      InetSocketAddress address,
      SystemPlatform platform,
      @Nullable Sql sql,
      @Nullable Credentials credentials) {
    Cluster cluster = sql == null ? null : sql.cluster();
    probes = new HealthProbes(platform, cluster);
    metrics = new MetricsPage(probes, cluster);
    console = sql == null ? null : new Console(sql, credentials != null);
    metricsToken = credentials == null ? null : credentials.metricsToken();
    listener =
        new HttpListener(address, credentials == null ? null : credentials.https(), this::replyTo);
  }

  @Override
  public void close() {
    listener.close();
  }

  private HttpReply replyTo(HttpRequest request) throws IOException {
    // Otherwise any web page could point its own name at 127.0.0.1, and run SQL here.
    if (metricsToken == null && !LOOPBACK.matcher(request.host()).matches()) {
      return HttpReply.text(HTTP_FORBIDDEN, "a node without credentials answers only as localhost");
    }
    return switch (request.method() + " " + request.path()) {
      case "GET /health" -> probes.health();
      case "GET /ready" -> probes.readiness();
      case "GET /metrics" ->
          maySeeMetrics(request.authorization())
              ? metrics.scrape()
              : HttpReply.text(HTTP_UNAUTHORIZED, "send metrics.token as a bearer token");
      case String _ when console == null ->
          HttpReply.text(HTTP_NOT_FOUND, "only gateways have the console");
      case "GET /" -> Console.file("index.html", "text/html");
      case "GET /console.js" -> Console.file("console.js", "text/javascript");
      case "GET /plot.js" -> Console.file("plot.js", "text/javascript");
      case "GET /costs.js" -> Console.file("costs.js", "text/javascript");
      case "GET /graph.js" -> Console.file("graph.js", "text/javascript");
      case "GET /console.css" -> Console.file("console.css", "text/css");
      case "POST /overview" -> requireNonNull(console).run(Console.Call.OVERVIEW, request);
      case "POST /only-reads" -> requireNonNull(console).run(Console.Call.CHECK, request);
      case "POST /sql" -> requireNonNull(console).run(Console.Call.STATEMENT, request);
      default -> HttpReply.text(HTTP_NOT_FOUND, "not found");
    };
  }

  private boolean maySeeMetrics(String authorization) {
    return metricsToken == null
        || MessageDigest.isEqual(
            authorization.getBytes(UTF_8), ("Bearer " + metricsToken).getBytes(UTF_8));
  }
}
