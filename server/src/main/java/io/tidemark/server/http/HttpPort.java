package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tidemark.client.Cluster;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.server.credentials.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves a node's probes and metrics, and on a gateway the console. */
public final class HttpPort implements AutoCloseable {
  private static final Pattern LOOPBACK =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

  static {
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
  }

  private final HttpServer server;
  private final Probes probes;
  private final Metrics metrics;
  private final @Nullable Console console;
  private final @Nullable String metricsToken;

  /** The gateway of the same node. */
  public record Sql(Cluster cluster, InetSocketAddress address) {}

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
    probes = new Probes(platform, cluster);
    metrics = new Metrics(probes, cluster);
    console = sql == null ? null : new Console(sql.address(), credentials != null);
    metricsToken = credentials == null ? null : credentials.metricsToken();
    try {
      server =
          credentials == null ? HttpServer.create(address, 0) : secureServer(address, credentials);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot serve HTTP on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer secureServer(InetSocketAddress address, Credentials credentials)
      throws IOException {
    HttpsServer secure = HttpsServer.create(address, 0);
    secure.setHttpsConfigurator(new HttpsConfigurator(credentials.https()));
    return secure;
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Reply reply = replyTo(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", reply.type());
      headers.set(
          "Content-Security-Policy",
          "default-src 'self'; frame-ancestors 'none'; form-action 'none'");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(reply.status(), reply.body().length);
      exchange.getResponseBody().write(reply.body());
    }
  }

  private Reply replyTo(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getRequestHeaders();
    String authorization = requireNonNullElse(headers.getFirst("Authorization"), "");
    // Otherwise any web page could point its own name at 127.0.0.1, and run SQL here.
    if (metricsToken == null
        && !LOOPBACK.matcher(requireNonNullElse(headers.getFirst("Host"), "")).matches()) {
      return Reply.text(HTTP_FORBIDDEN, "a node without credentials answers only as localhost");
    }
    return switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath()) {
      case "GET /health" -> probes.health();
      case "GET /ready" -> probes.readiness();
      case "GET /metrics" ->
          maySeeMetrics(authorization)
              ? metrics.scrape()
              : Reply.text(HTTP_UNAUTHORIZED, "send metrics.token as a bearer token");
      case String _ when console == null ->
          Reply.text(HTTP_NOT_FOUND, "only gateways have the console");
      case "GET /" -> Console.file("index.html", "text/html");
      case "GET /console.js" -> Console.file("console.js", "text/javascript");
      case "GET /graph.js" -> Console.file("graph.js", "text/javascript");
      case "GET /console.css" -> Console.file("console.css", "text/css");
      case "POST /sql" -> requireNonNull(console).run(authorization, exchange.getRequestBody());
      default -> Reply.text(HTTP_NOT_FOUND, "not found");
    };
  }

  private boolean maySeeMetrics(String authorization) {
    return metricsToken == null
        || MessageDigest.isEqual(
            authorization.getBytes(UTF_8), ("Bearer " + metricsToken).getBytes(UTF_8));
  }
}
