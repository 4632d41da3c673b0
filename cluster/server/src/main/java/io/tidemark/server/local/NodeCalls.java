package io.tidemark.server.local;

import io.tidemark.protocol.NodeVerb;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;

/** Calls the SQL functions that change a cluster's nodes. */
public final class NodeCalls {
  private NodeCalls() {}

  /** Returns once the change has been carried out. */
  public static void call(Connection connection, NodeVerb verb, List<String> nodes)
      throws SQLException {
    List<String> arguments =
        verb == NodeVerb.REPLACE_NODE ? nodes : List.of(String.join(",", nodes));
    String sql =
        "SELECT %s(%s)"
            .formatted(verb, String.join(", ", Collections.nCopies(arguments.size(), "?")));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < arguments.size(); i++) {
        statement.setString(i + 1, arguments.get(i));
      }
      statement.execute();
    }
  }
}
