package io.tidemark.server.local;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;

/** Connects to a gateway on this machine, with the password in PGPASSWORD if it asks for one. */
public final class LocalSql {
  private LocalSql() {}

  public static Connection connect(int port, Duration timeout) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/tidemark?user=tidemark&sslmode=disable&socketTimeout=%d"
            .formatted(ClusterDescription.HOST, port, timeout.toSeconds()),
        null,
        System.getenv("PGPASSWORD"));
  }
}
