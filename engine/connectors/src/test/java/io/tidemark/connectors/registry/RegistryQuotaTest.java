package io.tidemark.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.connectors.SourceOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How the sources and sinks of one node share a registry that limits its requests. */
class RegistryQuotaTest {
  private static final Schema SCHEMA = Schema.create(Schema.Type.INT);

  private final HttpServer server;
  private final List<String> logins = new CopyOnWriteArrayList<>();
  private final AtomicInteger refusals = new AtomicInteger();
  private final AtomicInteger id = new AtomicInteger(1);

  RegistryQuotaTest() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aQuestionThatIsOverTheQuotaIsAskedAgainAndSlowsAllSources() {
    refusals.set(1);

    assertThat(registry().probe()).succeedsWithin(Duration.ofMinutes(5));
    assertThat(logins).hasSize(2);
    assertThat(registry("topic", "other").isSlowed()).isTrue();
  }

  @Test
  void aRegistryThatKeepsRefusingIsNotTakenToLackTheSubject() {
    refusals.set(Integer.MAX_VALUE);

    assertThatThrownBy(() -> new SubjectVersions(registry(), "t-value", "AVRO").ask())
        .hasMessageContaining("status 429");
  }

  @Test
  void theSlicesOfASinkShareTheRegistrationOfItsSchema() {
    assertThat(registry().register("t-value", SCHEMA)).isEqualTo(1);
    id.set(2);

    List<CompletableFuture<Integer>> slices =
        IntStream.range(0, 16).mapToObj(_ -> registry()).toList().stream()
            .map(registry ->
                CompletableFuture.supplyAsync(
                    () -> registry.register("t-value", SCHEMA), Thread::startVirtualThread))
            .toList();

    // None gets an answer that is older than its question.
    assertThat(slices).allSatisfy(slice -> assertThat(slice.join()).isEqualTo(2));
    assertThat(logins).hasSizeLessThan(8);
  }

  @Test
  void noLoginGetsTheAnswerToAnother() {
    registry().register("t-value", SCHEMA);

    Stream.of("a", "b")
        .map(user ->
            CompletableFuture.supplyAsync(
                () ->
                    registry("registry_username", user, "registry_password", "secret")
                        .register("t-value", SCHEMA),
                Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(logins).hasSize(3).doesNotHaveDuplicates();
  }

  private SchemaRegistry registry(String... more) {
    Map<String, String> options = new HashMap<>();
    options.put("registry", "http://127.0.0.1:" + server.getAddress().getPort());
    options.put("topic", "t");
    for (int i = 0; i < more.length; i += 2) {
      options.put(more[i], more[i + 1]);
    }
    return new SchemaRegistry(new SourceOptions(options), false);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      logins.add(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
      byte[] body = ("{\"id\": " + id + "}").getBytes(UTF_8);
      exchange.sendResponseHeaders(refusals.getAndDecrement() > 0 ? 429 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
