package io.tidemark.server.local;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;

/** Connects to a gateway on this machine, with the password in PGPASSWORD if it asks for one. */
public final class LocalSql {

  private LocalSql() {}

  public static Connection connect(int port, Duration timeout) throws SQLException {
    return connect(
        new InetSocketAddress(InetAddress.ofLiteral(ClusterDescription.HOST), port), timeout);
  }

  /** Says why a gateway does not answer yet, and throws if waiting cannot help. */
  static String obstacle(SQLException failure) {
    if (RefusedLogin.isCauseOf(failure)) {
      throw new RefusedLogin(failure);
    }
    return String.valueOf(failure.getMessage());
  }

  /** Takes a timeout of zero for none. */
  static Connection connect(InetSocketAddress address, Duration timeout) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/tidemark?user=tidemark&%s&socketTimeout=%d"
            .formatted(
                address.getHostString(),
                address.getPort(),
                address.getAddress().isLoopbackAddress()
                    ? "sslmode=disable"
                    : "channelBinding=require",
                timeout.toSeconds()),
        null,
        System.getenv("PGPASSWORD"));
  }
}
