package io.tidemark.bench.backlog;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Rows in any order, as lines of COPY's text format, which can be read more than once. */
public interface Rows {
  void forEach(Consumer<String> action) throws SQLException;

  static Rows of(Connection connection, String query) {
    return action -> {
      CopyOut copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (" + query + ") TO STDOUT");
      for (byte[] line; (line = copy.readFromCopy()) != null; ) {
        action.accept(new String(line, 0, line.length - 1, StandardCharsets.UTF_8));
      }
    };
  }
}
