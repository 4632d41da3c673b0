package io.tidemark.connectors.kafka.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.connectors.SourceOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The endpoint here grants tokens for an hour. */
class TokenEndpointTest {
  private final AtomicInteger issued = new AtomicInteger();
  private final HttpServer server;
  private final TokenEndpoint endpoint;
  private volatile boolean down;

  TokenEndpointTest() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::issue);
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    endpoint =
        new TokenEndpoint(
            new SourceOptions(
                Map.of("sasl_username", "ann", "sasl_password", "x", "sasl_token_url", url)));
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aTokenServesUntilItExpiresWhileTheEndpointIsDown() throws IOException {
    assertThat(tokenAfter(0)).isEqualTo("1");
    down = true;

    assertThat(tokenAfter(59)).isEqualTo("1");
    assertThatThrownBy(() -> tokenAfter(61)).hasMessageContaining("503");
  }

  @Test
  void aTokenThatMayHaveBeenRevokedIsRenewedAfterFiveMinutes() throws IOException {
    assertThat(tokenAfter(0)).isEqualTo("1");
    assertThat(tokenAfter(4)).isEqualTo("1");
    assertThat(tokenAfter(6)).isEqualTo("2");
  }

  @Test
  void invalidExtensionsAreNotQuoted() {
    Map<String, String> options =
        Map.of(
            "sasl_username",
            "ann",
            "sasl_password",
            "x",
            "sasl_token_url",
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "sasl_extensions",
            "pool:s3cret");

    assertThatThrownBy(() -> new TokenEndpoint(new SourceOptions(options)))
        .hasMessageContaining("sasl_extensions")
        .hasMessageNotContaining("s3cret");
  }

  private String tokenAfter(int minutes) throws IOException {
    return endpoint.token(System.nanoTime() + TimeUnit.MINUTES.toNanos(minutes));
  }

  private void issue(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(down ? 503 : 200, 0);
      String answer =
          "{\"access_token\":\"%d\",\"expires_in\":3600}".formatted(issued.incrementAndGet());
      exchange.getResponseBody().write(answer.getBytes(UTF_8));
    }
  }
}
