package io.tidemark.gateway.session;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.Map;

/** A session's prepared statements by name. The unnamed one has the empty name. */
public final class PreparedStatements {
  private static final int MAX_STATEMENTS = 10_000;

  private final Map<String, Prepared> byName = new HashMap<>();

  public Prepared get(String name) {
    Prepared statement = byName.get(name);
    if (statement == null) {
      throw missing(name);
    }
    return statement;
  }

  /** Makes sure that a statement can take the name. */
  public void makeRoomFor(String name) {
    if (name.isEmpty()) {
      close(name);
    } else if (byName.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    } else if (byName.size() >= MAX_STATEMENTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + MAX_STATEMENTS + " prepared statements");
    }
  }

  public void put(String name, Prepared statement) {
    byName.put(name, statement);
  }

  public void close(String name) {
    byName.remove(name);
  }

  public void deallocate(String name) {
    if (byName.remove(name) == null) {
      throw missing(name);
    }
  }

  public void deallocateAll() {
    byName.keySet().removeIf(name -> !name.isEmpty());
  }

  private static SqlException missing(String name) {
    return new SqlException(
        SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
  }
}
