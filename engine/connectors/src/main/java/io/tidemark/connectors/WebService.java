package io.tidemark.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** A service that a source or a sink calls over HTTP. Its calls never block. */
public final class WebService {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  private final String url;
  private final Optional<String> authorization;
  private final Optional<SSLContext> tls;
  private @Nullable HttpClient client;

  /**
   * Reads the options that name its URL and the authorities to trust.
   *
   * @param login a user and a password, with a colon between
   * @param loginOptions where those belong, for an error
   */
  public WebService(
      SourceOptions options,
      String urlOption,
      String authoritiesOption,
      Optional<String> login,
      String loginOptions) {
    url = options.text(urlOption);
    // Not quoted, since it may hold a password.
    if (!url.matches("https?://[\\w.-]+(:\\d{1,5})?(/[\\w./~-]*)?")
        || URI.create(url).getHost() == null) {
      throw SourceOptions.error(
          "option \"%s\" must be a URL such as https://host:8081; a login goes in %s"
              .formatted(urlOption, loginOptions));
    }
    authorization =
        login.map(both -> "Basic " + Base64.getEncoder().encodeToString(both.getBytes(UTF_8)));
    tls = options.optionalText(authoritiesOption).map(pem -> trusting(pem, authoritiesOption));
  }

  public String url() {
    return url;
  }

  public CompletableFuture<HttpResponse<String>> send(HttpRequest.Builder request) {
    authorization.ifPresent(value -> request.header("Authorization", value));
    return client()
        .sendAsync(
            request.timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofString(), MAX_ANSWER_BYTES))
        .orTimeout(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private synchronized HttpClient client() {
    if (client == null) {
      HttpClient.Builder builder =
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
      tls.ifPresent(builder::sslContext);
      client = builder.build();
    }
    return client;
  }

  private static SSLContext trusting(String pem, String option) {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))) {
        trusted.setCertificateEntry("authority " + trusted.size(), certificate);
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException _) {
      throw SourceOptions.error(
          "option \"%s\" must hold certificates in PEM format".formatted(option));
    }
  }
}
