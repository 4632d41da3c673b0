package io.tidemark.server.local;

import io.tidemark.server.CommandFailure;
import java.sql.SQLException;
import java.util.Set;

/** Says that a gateway does not take the password in PGPASSWORD. */
final class RefusedLogin extends CommandFailure {
  /** The driver's SQLSTATE for a missing password, and the gateway's for a wrong one. */
  private static final Set<String> STATES = Set.of("08004", "28P01");

  RefusedLogin(SQLException refusal) {
    super(
        "cannot log in to the running nodes. Put the password of the user tidemark in PGPASSWORD. "
            + refusal.getMessage());
  }

  static boolean isCauseOf(SQLException failure) {
    return STATES.contains(String.valueOf(failure.getSQLState()));
  }
}
