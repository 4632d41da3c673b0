package io.tidemark.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import io.tidemark.connectors.SourceOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Properties;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.jdbc.SslMode;
import org.postgresql.ssl.NonValidatingFactory;
import org.postgresql.ssl.WrappedFactory;

/**
 * Makes the driver's TLS sockets from a source's options, which hold PEM text and name no files.
 */
public final class PemSockets extends WrappedFactory {
  private static final String MODE = "ssl_mode";
  private static final String AUTHORITIES = "ssl_ca";
  private static final String CERTIFICATE = "ssl_certificate";
  private static final String KEY = "ssl_key";

  /** The driver calls this with the properties that {@link #configure} has set. */
  public PemSockets(Properties login) throws GeneralSecurityException, IOException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys(login), trust(login), null);
    factory = context.getSocketFactory();
  }

  /** Beyond this machine, whoever answers must by default prove that it is the host. */
  static void configure(SourceOptions options, String host, Properties login) {
    boolean isLocal =
        host.equalsIgnoreCase("localhost")
            || (InetAddresses.isInetAddress(host)
                && InetAddresses.forString(host).isLoopbackAddress());
    String mode =
        options.choice(MODE, "verify-full", "verify-ca", "require", "prefer", "allow", "disable");
    PGProperty.SSL_MODE.set(
        login, isLocal && options.optionalText(MODE).isEmpty() ? "prefer" : mode);
    PGProperty.SSL_FACTORY.set(login, PemSockets.class.getName());
    options.optionalText(AUTHORITIES).ifPresent(pem -> login.setProperty(AUTHORITIES, pem));
    options
        .optionalText(CERTIFICATE)
        .ifPresent(pem -> {
          login.setProperty(CERTIFICATE, pem);
          login.setProperty(KEY, options.text(KEY));
        });
    try {
      var _ = new PemSockets(login);
    } catch (GeneralSecurityException | IOException | IllegalArgumentException _) {
      throw SourceOptions.error(
          "ssl_ca and ssl_certificate must be certificates in PEM format, and ssl_key an unencrypted PKCS #8 key");
    }
  }

  /** Returns what to add to the report of a failure to connect. */
  static String hintFor(SQLException failure) {
    return String.valueOf(failure.getMessage()).matches("(?s).*(SSL|hostnameverifier).*")
        ? " (ssl_ca names the server's authority, and ssl_mode says how much is checked)"
        : "";
  }

  /** As in libpq, authorities that are given are always checked. Null stands for the JDK's. */
  private static TrustManager @Nullable [] trust(Properties login)
      throws GeneralSecurityException, IOException {
    String pem = login.getProperty(AUTHORITIES);
    if (pem == null) {
      return SslMode.VERIFY_CA.value.equals(PGProperty.SSL_MODE.getOrDefault(login))
              || SslMode.VERIFY_FULL.value.equals(PGProperty.SSL_MODE.getOrDefault(login))
          ? null
          : new TrustManager[] {new NonValidatingFactory.NonValidatingTM()};
    }
    KeyStore store = emptyStore();
    for (Certificate authority : certificates(pem)) {
      store.setCertificateEntry("authority " + store.size(), authority);
    }
    TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
    managers.init(store);
    return managers.getTrustManagers();
  }

  private static KeyManager[] keys(Properties login) throws GeneralSecurityException, IOException {
    String pem = login.getProperty(CERTIFICATE);
    if (pem == null) {
      return new KeyManager[0];
    }
    Certificate[] chain = certificates(pem);
    byte[] key =
        Base64.getMimeDecoder().decode(login.getProperty(KEY).replaceAll("-----.*?-----", ""));
    KeyStore store = emptyStore();
    store.setKeyEntry(
        "client",
        KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(key)),
        new char[0],
        chain);
    KeyManagerFactory managers =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    managers.init(store, new char[0]);
    return managers.getKeyManagers();
  }

  private static Certificate[] certificates(String pem) throws CertificateException {
    Certificate[] all =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))
            .toArray(Certificate[]::new);
    if (all.length == 0) {
      throw new CertificateException("there is no certificate");
    }
    return all;
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
