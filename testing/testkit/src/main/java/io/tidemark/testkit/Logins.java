package io.tidemark.testkit;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** How tools log in to a cluster that has credentials: by the variables that psql reads. */
public final class Logins {
  public static final @Nullable String PASSWORD = System.getenv("PGPASSWORD");

  /** The file with the gateways' certificate. TLS is required if it is named. */
  public static final @Nullable String CERTIFICATE = System.getenv("PGSSLROOTCERT");

  private Logins() {}

  public static Connection connect(String url) throws SQLException {
    Properties login = new Properties();
    if (PASSWORD != null) {
      login.setProperty("password", PASSWORD);
    }
    if (CERTIFICATE != null) {
      login.setProperty("sslmode", "verify-ca");
      login.setProperty("sslrootcert", CERTIFICATE);
    }
    return DriverManager.getConnection(url, login);
  }
}
