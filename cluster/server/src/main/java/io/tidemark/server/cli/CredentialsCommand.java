package io.tidemark.server.cli;

import io.tidemark.server.credentials.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates what a cluster needs to listen beyond loopback. */
@Command(
    name = "credentials",
    description =
        "Creates a cluster's keys and certificates, and prints its administrator's password.")
@SuppressWarnings("NullAway.Init") // picocli fills in the options.
final class CredentialsCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A new folder for them.")
  Path dir;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The names and addresses by which clients reach gateways, besides loopback.")
  List<String> hosts = List.of();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Credentials credentials = new Credentials(dir);
    String password =
        credentials.create(
            Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1")).toList());
    System.err.printf(
        "Copy %s to every node, and start each with --credentials. Give clients %s.%n"
            + "The password of the user tidemark is stored nowhere, so keep it:%n",
        dir, credentials.serverCertificateFile());
    System.out.println(password);
    return 0;
  }
}
