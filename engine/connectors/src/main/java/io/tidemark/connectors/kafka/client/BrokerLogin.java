package io.tidemark.connectors.kafka.client;

import io.tidemark.connectors.SourceOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.security.authenticator.DefaultLogin;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslClientProvider;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * How to encrypt connections to brokers and log in to them. Keys and certificates stand in the
 * options themselves, so that no node needs a file. Kafka's own settings are not passed through,
 * since some of them load classes.
 */
public final class BrokerLogin {
  private final Map<String, Object> settings = new HashMap<>();

  public BrokerLogin(SourceOptions options) {
    String protocol =
        options.choice("security_protocol", "PLAINTEXT", "SSL", "SASL_PLAINTEXT", "SASL_SSL");
    settings.put(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, protocol);
    if (protocol.startsWith("SASL")) {
      logInWith(options);
    }
    if (protocol.endsWith("SSL")) {
      encryptWith(options);
      try {
        channels(new LogContext()).close();
      } catch (KafkaException _) {
        // Kafka's message could quote the key.
        throw SourceOptions.error(
            "ssl_ca and ssl_certificate must be certificates in PEM format, and ssl_key an unencrypted PKCS #8 key");
      }
    }
  }

  /** Returns a copy of the settings for one of Kafka's own clients. They hold secrets. */
  public Map<String, Object> clientSettings() {
    return new HashMap<>(settings);
  }

  ChannelBuilder channels(LogContext log) {
    ConfigDef known =
        new ConfigDef()
            .define(
                CommonClientConfigs.SECURITY_PROTOCOL_CONFIG,
                ConfigDef.Type.STRING,
                ConfigDef.Importance.HIGH,
                "")
            .withClientSslSupport()
            .withClientSaslSupport();
    return ClientUtils.createChannelBuilder(
        new AbstractConfig(known, settings, /* doLog= */ false), Time.SYSTEM, log);
  }

  private void logInWith(SourceOptions options) {
    String mechanism =
        options.choice("sasl_mechanism", "PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512", "OAUTHBEARER");
    Class<?> module = mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
    settings.put(SaslConfigs.SASL_MECHANISM, mechanism);
    if (mechanism.equals("OAUTHBEARER")) {
      logInWithTokens(options);
      return;
    }
    settings.put(
        SaslConfigs.SASL_JAAS_CONFIG,
        "%s required username=%s password=%s;"
            .formatted(
                module.getName(),
                quoted(options.text("sasl_username")),
                quoted(options.text("sasl_password"))));
  }

  private void logInWithTokens(SourceOptions options) {
    var _ = new TokenEndpoint(options);
    OAuthBearerSaslClientProvider.initialize();
    settings.put(SaslConfigs.SASL_CLIENT_CALLBACK_HANDLER_CLASS, TokenCallbacks.class);
    // This login and its module do nothing but carry the options.
    settings.put(SaslConfigs.SASL_LOGIN_CLASS, DefaultLogin.class);
    settings.put(
        SaslConfigs.SASL_JAAS_CONFIG,
        TokenEndpoint.OPTIONS.stream()
            .flatMap(name ->
                options.optionalText(name).map(value -> name + "=" + quoted(value)).stream())
            .collect(
                Collectors.joining(" ", PlainLoginModule.class.getName() + " required ", ";")));
  }

  private void encryptWith(SourceOptions options) {
    options
        .optionalText("ssl_ca")
        .ifPresent(authorities -> {
          settings.put(SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG, "PEM");
          settings.put(SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG, authorities);
        });
    options
        .optionalText("ssl_certificate")
        .ifPresent(chain -> {
          settings.put(SslConfigs.SSL_KEYSTORE_TYPE_CONFIG, "PEM");
          settings.put(SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG, chain);
          settings.put(SslConfigs.SSL_KEYSTORE_KEY_CONFIG, options.text("ssl_key"));
        });
  }

  private static String quoted(String text) {
    return '"'
        + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n").replace("\r", "\\r")
        + '"';
  }
}
