package io.tidemark.connectors.kafka.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceOptions;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.auth.SaslExtensions;
import org.apache.kafka.common.security.auth.SaslExtensionsCallback;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerTokenCallback;
import org.apache.kafka.common.security.oauthbearer.internals.secured.BasicOAuthBearerToken;
import org.jspecify.annotations.Nullable;

/**
 * Gives Kafka a token whenever a connection logs in. Kafka's own handler asks while the client is
 * being made, which would block a lane and fail it if the endpoint were down.
 */
public final class TokenCallbacks implements AuthenticateCallbackHandler {
  /** By their options. All of a node's connections with one login share a token. */
  private static final Map<Map<String, String>, WeakReference<TokenEndpoint>> ENDPOINTS =
      new HashMap<>();

  private @Nullable TokenEndpoint endpoint;

  @Override
  public void configure(
      Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {
    Map<String, String> options = new HashMap<>();
    entries
        .getFirst()
        .getOptions()
        .forEach((name, value) -> options.put(name, String.valueOf(value)));
    synchronized (ENDPOINTS) {
      ENDPOINTS.values().removeIf(unused -> unused.refersTo(null));
      WeakReference<TokenEndpoint> shared = ENDPOINTS.get(options);
      endpoint = shared == null ? null : shared.get();
      if (endpoint == null) {
        endpoint = new TokenEndpoint(new SourceOptions(options));
        ENDPOINTS.put(options, new WeakReference<>(endpoint));
      }
    }
  }

  @Override
  public void handle(Callback[] callbacks) throws IOException, UnsupportedCallbackException {
    TokenEndpoint from = requireNonNull(endpoint);
    for (Callback callback : callbacks) {
      switch (callback) {
        // Only brokers look inside a token.
        case OAuthBearerTokenCallback wanted ->
            wanted.token(
                new BasicOAuthBearerToken(
                    from.token(System.nanoTime()), Set.of(), Long.MAX_VALUE, "", null));
        case SaslExtensionsCallback wanted ->
            wanted.extensions(new SaslExtensions(from.extensions()));
        default -> throw new UnsupportedCallbackException(callback);
      }
    }
  }

  @Override
  public void close() {}
}
