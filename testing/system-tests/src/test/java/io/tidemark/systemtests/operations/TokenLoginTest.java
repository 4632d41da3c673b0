package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** A source and a sink log in with OAUTHBEARER, at a broker that takes unsigned tokens. */
@Timeout(120)
class TokenLoginTest {
  private static final int LIFE_SECONDS = 6;

  private final AtomicInteger issued = new AtomicInteger();
  private volatile boolean down = true;

  @Test
  void theyWaitForTheEndpointAndOutliveTheirTokens(@TempDir Path dir) throws Exception {
    int port = FreePorts.range(3);
    Map<String, String> settings =
        Map.of(
            "listeners",
            "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,TOKENS://127.0.0.1:%d"
                .formatted(port, port + 1, port + 2),
            "listener.security.protocol.map",
            "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,TOKENS:SASL_PLAINTEXT",
            "sasl.enabled.mechanisms",
            "OAUTHBEARER",
            "connections.max.reauth.ms",
            "60000",
            "listener.name.tokens.oauthbearer.sasl.jaas.config",
            "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;");
    HttpServer endpoint =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::issue);
    endpoint.start();
    String options =
        """
        connector = 'kafka', brokers = '127.0.0.1:%d', topic = 'loop', format = 'json',
        security_protocol = 'sasl_plaintext', sasl_mechanism = 'OAUTHBEARER', sasl_username = 'ann',
        sasl_password = 's3cret', sasl_token_url = 'http://127.0.0.1:%d/token', sasl_scope = 'read write',
        sasl_extensions = 'logicalCluster=a, identityPoolId=b'
        """
            .formatted(port + 2, endpoint.getAddress().getPort());
    try (KafkaBroker kafka =
            KafkaBroker.start(
                new KafkaBroker.Options(
                    dir.resolve("kafka"), port, port + 1, 512, null, settings));
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL.withNodes(1));
        Connection sql = cluster.connect(0)) {
      kafka.createTopic("loop", 1);
      run(sql, "CREATE SOURCE back (n INT) WITH (%s)".formatted(options));
      await(sql, "SELECT error LIKE '%cannot get a token%503%' FROM tidemark.sources", "t");
      down = false;
      run(sql, "CREATE TABLE numbers (n INT PRIMARY KEY); INSERT INTO numbers VALUES (1)");
      run(
          sql,
          "CREATE SINK forth FROM numbers WITH (%s, envelope = 'upsert', key = 'n', parallelism = 1)"
              .formatted(options));
      run(sql, "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM back");
      await(sql, "TABLE total", "1");

      int before = issued.get();
      Thread.sleep(Duration.ofSeconds(LIFE_SECONDS + 1));
      run(sql, "INSERT INTO numbers VALUES (2)");

      await(sql, "TABLE total", "3");
      assertThat(issued).hasValueGreaterThan(before);
      assertThat(Files.readString(cluster.members().getFirst().logFile())).doesNotContain("s3cret");
    } finally {
      endpoint.stop(0);
    }
  }

  private void issue(HttpExchange exchange) throws IOException {
    try (exchange) {
      String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (down
          || !form.equals("grant_type=client_credentials&scope=read+write")
          || !exchange
              .getRequestHeaders()
              .getFirst("Authorization")
              .startsWith("Basic " + base64("ann:s3cret"))) {
        exchange.sendResponseHeaders(down ? 503 : 401, -1);
        return;
      }
      issued.incrementAndGet();
      String claims =
          "{\"sub\":\"ann\",\"exp\":%d}".formatted(Instant.now().getEpochSecond() + LIFE_SECONDS);
      exchange.sendResponseHeaders(200, 0);
      JsonMapper.shared()
          .writeValue(
              exchange.getResponseBody(),
              Map.of(
                  "access_token",
                  base64("{\"alg\":\"none\"}") + "." + base64(claims) + ".",
                  "expires_in",
                  LIFE_SECONDS));
    }
  }

  private static String base64(String text) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
  }
}
