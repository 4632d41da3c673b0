package io.tidemark.server.cli;

import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Option;

/** Options that say how a command logs in to a running cluster. It reads psql's variables. */
@SuppressWarnings("NullAway.Init") // picocli fills in the options.
final class GatewayOptions {
  @Option(
      names = "--gateway",
      defaultValue = "127.0.0.1:5440",
      paramLabel = "[HOST:]PORT",
      converter = HostAndPort.Converter.class,
      description = "Where SQL is served. Default: ${DEFAULT-VALUE}.")
  HostAndPort address;

  @Option(
      names = "--user",
      defaultValue = "${env:PGUSER:-tidemark}",
      description =
          "An administrator. Give the password in PGPASSWORD, and the gateway's certificate in PGSSLROOTCERT.")
  String user;

  DataSource dataSource() {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://" + address + "/tidemark");
    source.setUser(user);
    source.setPassword(System.getenv("PGPASSWORD"));
    String certificate = System.getenv("PGSSLROOTCERT");
    if (certificate != null) {
      source.setSslMode("verify-full");
      source.setSslRootCert(certificate);
    } else if (!address.isLoopback()) {
      // The driver would otherwise give the password to whoever answers and asks for it.
      source.setChannelBinding("require");
    }
    return source;
  }
}
