package io.tidemark.bench.wire;

import io.tidemark.testkit.Logins;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** Where SQL is served. */
public record Gateway(String host, int port) {
  /** The name of both the user and the database. */
  static final String ACCOUNT = "tidemark";

  private static final int TIMEOUT_SECONDS = 30;

  /** Reads {@code host:port}. */
  public static Gateway parse(String address) {
    int colon = address.lastIndexOf(':');
    if (colon < 1) {
      throw new IllegalArgumentException("expected host:port");
    }
    return new Gateway(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }

  /** Opens a connection on which a statement fails if the gateway stays silent for this long. */
  public Connection connect(Duration patience) throws SQLException {
    return Logins.connect(
        "jdbc:postgresql://%s:%d/%s?user=%s&loginTimeout=%d&socketTimeout=%d"
            .formatted(host, port, ACCOUNT, ACCOUNT, TIMEOUT_SECONDS, patience.toSeconds()));
  }
}
