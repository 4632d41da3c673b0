package io.tidemark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Field;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.Tuple;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Takes a script's results one by one. JDBC would first keep them all, however many NULLs they
 * have, and would drop them at an error.
 */
final class Results extends ResultHandlerBase {
  private static final int MAX_VALUES = 250_000;

  private final ArrayNode results;
  private final int maxRows;
  private final List<ObjectNode> uncommitted = new ArrayList<>();
  private int values;
  private boolean hasCommitted;

  private Results(ArrayNode results, int maxRows) {
    this.results = results;
    this.maxRows = maxRows;
  }

  /** Runs a script, and adds its results. An error says so if part of the script has committed. */
  static void run(
      BaseConnection connection, String script, boolean onlyReads, int maxRows, ArrayNode results)
      throws SQLException {
    Results handler = new Results(results, maxRows);
    QueryExecutor driver = connection.getQueryExecutor();
    try {
      driver.execute(
          driver.createQuery(script, false, false).query,
          null,
          handler,
          maxRows + 1,
          0,
          QueryExecutor.QUERY_ONESHOT
              | QueryExecutor.QUERY_SUPPRESS_BEGIN
              | QueryExecutor.QUERY_NO_BINARY_TRANSFER);
    } catch (SQLException e) {
      throw new SQLException(
          e.getMessage() + (onlyReads ? "" : handler.effectOf(e)), e.getSQLState(), e);
    }
  }

  private String effectOf(SQLException failure) {
    // The driver hangs up on a result that is too large, when the gateway may have gone on already.
    if (String.valueOf(failure.getSQLState()).startsWith("08")) {
      return " Changes may have taken effect, so check before you run it again.";
    }
    return hasCommitted
        ? " The run had passed a COMMIT, and what came before that has taken effect."
        : "";
  }

  @Override
  public void handleWarning(SQLWarning warning) {}

  @Override
  public void handleCommandStatus(String status, long changed, long oid) {
    uncommitted.add(results.addObject().put("changed", changed));
    if (status.equals("COMMIT")) {
      hasCommitted = true;
      uncommitted.clear();
    } else if (status.equals("ROLLBACK")) {
      uncommitted.forEach(result -> result.put("changed", 0).put("rolledBack", true));
      uncommitted.clear();
    }
  }

  @Override
  public void handleResultRows(
      Query query, Field[] fields, List<Tuple> tuples, @Nullable ResultCursor cursor) {
    ObjectNode result = results.addObject();
    ArrayNode columns = result.putArray("columns");
    for (Field field : fields) {
      columns.add(field.getColumnLabel());
    }
    values += fields.length;
    ArrayNode rows = result.putArray("rows");
    for (Tuple tuple : tuples) {
      if (rows.size() == maxRows || values > MAX_VALUES) {
        break;
      }
      values += 1 + fields.length;
      ArrayNode row = rows.addArray();
      for (int i = 0; i < fields.length; i++) {
        byte[] value = tuple.get(i);
        row.add(value == null ? null : new String(value, UTF_8));
      }
    }
    result.put("more", rows.size() < tuples.size());
  }
}
