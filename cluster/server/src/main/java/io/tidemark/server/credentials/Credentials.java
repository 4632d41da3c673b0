package io.tidemark.server.credentials;

import static java.util.Objects.requireNonNull;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidemark.gateway.auth.Security;
import io.tidemark.plan.rights.Password;
import io.tidemark.runtime.net.PeerTls;
import io.tidemark.runtime.system.SystemDisk;
import io.tidemark.server.CommandFailure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;

/** A folder of credentials. Every node of a cluster has a replica. */
public record Credentials(Path folder) {
  private static final String NODE_CERTIFICATE = "node.crt";
  private static final String NODE_KEY = "node.key";
  private static final String TRUSTED_NODES = "trusted-nodes.crt";
  private static final String SERVER_CERTIFICATE = "server.crt";
  private static final String SERVER_KEY = "server.key";
  private static final String VERIFIER = "tidemark.scram";
  private static final String METRICS_TOKEN = "metrics.token";
  private static final int SECRET_BYTES = 18;

  /**
   * Creates the folder with new credentials, and returns the built-in user's password.
   *
   * @param hosts the names and addresses by which clients reach gateways
   */
  public String create(List<String> hosts) throws IOException, GeneralSecurityException {
    if (Files.exists(folder)) {
      throw new CommandFailure(folder + " exists; name a new folder");
    }
    SystemDisk.createDurably(requireNonNull(folder.toAbsolutePath().getParent()));
    Files.createDirectory(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    SelfSigned node = SelfSigned.create("Tidemark node", List.of());
    write(NODE_CERTIFICATE, node.certificate());
    write(NODE_KEY, node.key());
    write(TRUSTED_NODES, node.certificate());
    SelfSigned server = SelfSigned.create("Tidemark", hosts);
    write(SERVER_CERTIFICATE, server.certificate());
    write(SERVER_KEY, server.key());
    write(METRICS_TOKEN, newSecret());
    String password = newSecret();
    write(VERIFIER, Password.hash(password).toVerifier());
    new SystemDisk(folder).syncFolder();
    return password;
  }

  public Path serverCertificateFile() {
    return folder.resolve(SERVER_CERTIFICATE);
  }

  public PeerTls peerTls() {
    return read(
        NODE_KEY,
        key -> new PeerTls(folder.resolve(NODE_CERTIFICATE), key, folder.resolve(TRUSTED_NODES)));
  }

  public Security security() {
    Password password =
        read(
            VERIFIER,
            file ->
                Password.parseVerifier(Files.readString(file).strip())
                    .orElseThrow(() -> new IOException("it is not a SCRAM-SHA-256 verifier")));
    return read(SERVER_KEY, _ -> Security.of(serverKey(), serverChain(), password));
  }

  public SSLContext https() {
    return read(
        SERVER_KEY,
        _ ->
            ((JdkSslContext)
                    SslContextBuilder.forServer(serverKey(), serverChain())
                        .sslProvider(SslProvider.JDK)
                        .build())
                .context());
  }

  private PrivateKey serverKey() {
    return read(SERVER_KEY, file -> SelfSigned.parseKey(Files.readString(file)));
  }

  private X509Certificate[] serverChain() {
    return read(
        SERVER_CERTIFICATE,
        file -> {
          try (InputStream pem = Files.newInputStream(file)) {
            return CertificateFactory.getInstance("X.509")
                .generateCertificates(pem)
                .toArray(X509Certificate[]::new);
          }
        });
  }

  public String metricsToken() {
    return read(METRICS_TOKEN, file -> Files.readString(file).strip());
  }

  private void write(String name, String text) throws IOException {
    Path file = folder.resolve(name);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text, StandardOpenOption.SYNC);
  }

  private <T> T read(String name, Reader<T> reader) {
    try {
      return reader.read(folder.resolve(name));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new CommandFailure(
          "cannot use the credentials in %s: %s".formatted(folder.resolve(name), e));
    }
  }

  private static String newSecret() {
    byte[] bytes = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  private interface Reader<T> {
    T read(Path file) throws IOException, GeneralSecurityException;
  }
}
