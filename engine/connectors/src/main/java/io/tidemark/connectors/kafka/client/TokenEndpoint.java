package io.tidemark.connectors.kafka.client;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.WebService;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Gets access tokens by OAuth's grant for client credentials, and keeps each for half its life, or
 * five minutes at most.
 */
final class TokenEndpoint {
  static final List<String> OPTIONS =
      List.of(
          "sasl_username",
          "sasl_password",
          "sasl_token_url",
          "sasl_token_ca",
          "sasl_scope",
          "sasl_extensions");

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
  private static final long ASSUMED_LIFE_SECONDS = 60;
  private static final long LONGEST_LIFE_SECONDS = 600;

  private final WebService service;
  private final String form;
  private final Map<String, String> extensions = new TreeMap<>();
  private CompletableFuture<String> token = new CompletableFuture<>();
  private long renewNanos = System.nanoTime();
  private long expiryNanos = renewNanos;

  /** Throws a {@link SqlException} if an option is wrong. It contacts nobody. */
  TokenEndpoint(SourceOptions options) {
    String login =
        URLEncoder.encode(options.text("sasl_username"), UTF_8)
            + ":"
            + URLEncoder.encode(options.text("sasl_password"), UTF_8);
    service =
        new WebService(
            options,
            "sasl_token_url",
            "sasl_token_ca",
            Optional.of(login),
            "sasl_username and sasl_password");
    form =
        "grant_type=client_credentials"
            + options
                .optionalText("sasl_scope")
                .map(scope -> "&scope=" + URLEncoder.encode(scope, UTF_8))
                .orElse("");
    for (String entry :
        options
            .optionalText("sasl_extensions")
            .map(all -> List.of(all.split(",", -1)))
            .orElse(List.of())) {
      if (!entry.strip().matches("[A-Za-z]+=\\p{Graph}+")) {
        throw options.invalid(
            "sasl_extensions", "name=value, or several of them with commas between");
      }
      String[] parts = entry.strip().split("=", 2);
      extensions.put(parts[0], parts[1]);
    }
  }

  Map<String, String> extensions() {
    return extensions;
  }

  /**
   * Returns a token, and blocks if it has to ask for one. While the endpoint fails, the last one
   * serves until it expires.
   */
  synchronized String token(long nowNanos) throws IOException {
    if (nowNanos - renewNanos >= 0) {
      long askedNanos = System.nanoTime();
      try {
        JsonNode answer = ask();
        long life = answer.path("expires_in").asLong(ASSUMED_LIFE_SECONDS);
        token = CompletableFuture.completedFuture(answer.path("access_token").asString());
        expiryNanos = nowNanos + TimeUnit.SECONDS.toNanos(life);
        // Brokers may stop taking a token early, as when its key is revoked, and nobody tells us.
        renewNanos = nowNanos + TimeUnit.SECONDS.toNanos(Math.min(life, LONGEST_LIFE_SECONDS)) / 2;
      } catch (IOException e) {
        if (!token.isDone() || nowNanos - expiryNanos >= 0) {
          token = CompletableFuture.failedFuture(e);
        }
        renewNanos = nowNanos + (System.nanoTime() - askedNanos) + PAUSE_AFTER_FAILURE.toNanos();
      }
    }
    if (token.isCompletedExceptionally()) {
      throw new IOException(
          "cannot get a token from %s: %s"
              .formatted(service.url(), token.exceptionNow().getMessage()));
    }
    return token.resultNow();
  }

  /** No message quotes the answer, which may hold a token. */
  private JsonNode ask() throws IOException {
    try {
      HttpResponse<String> response =
          service
              .send(
                  HttpRequest.newBuilder(URI.create(service.url()))
                      .header("Content-Type", "application/x-www-form-urlencoded")
                      .header("Accept", "application/json")
                      .POST(HttpRequest.BodyPublishers.ofString(form)))
              .join();
      if (response.statusCode() != HTTP_OK) {
        throw new IOException("it answers with status " + response.statusCode());
      }
      JsonNode answer = JsonMapper.shared().readTree(response.body());
      if (!answer.path("access_token").isString()) {
        throw new IOException("its answer has no access_token");
      }
      return answer;
    } catch (CompletionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (JacksonException _) {
      throw new IOException("its answer is not JSON");
    }
  }
}
