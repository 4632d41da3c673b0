package io.tidemark.gateway.session;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.planning.TextMemory;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A session's prepared statements by name. The unnamed one has the empty name. */
public final class PreparedStatements implements AutoCloseable {
  private static final int MAX_STATEMENTS = 10_000;

  /** An application's connections prepare the same statements, and share what is made of them. */
  private static final int SHARED_STATEMENTS = 32;

  private static final int BYTES_PER_PARAMETER = 16;

  /** A statement is charged for as long as its name or a portal refers to it. */
  private final class Entry {
    final Prepared statement;
    private final long bytes;
    private final Runnable releasePlan;
    private int users = 1;

    Entry(Prepared statement, long bytes, Runnable releasePlan) {
      this.statement = statement;
      this.bytes = bytes;
      this.releasePlan = releasePlan;
    }

    void release() {
      if (--users == 0) {
        memory.add(-bytes);
        releasePlan.run();
      }
    }
  }

  private final Map<String, Entry> byName = new HashMap<>();
  private final Capacity capacity;
  private final Capacity.Account memory;
  private int closings;

  PreparedStatements(Capacity capacity) {
    this.capacity = capacity;
    memory = capacity.newAccount();
  }

  public Prepared get(String name) {
    return entry(name).statement;
  }

  /** Keeps a statement charged even if it is closed, and returns what ends that. */
  public Runnable retain(String name) {
    Entry entry = entry(name);
    entry.users++;
    return entry::release;
  }

  private Entry entry(String name) {
    Entry entry = byName.get(name);
    if (entry == null) {
      throw missing(name);
    }
    return entry;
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

  /** Adds a statement as the other form does, and counts the plan that it keeps too. */
  public void put(String name, Prepared statement, Plan plan) {
    Runnable release = statement.text().statements().resultNow().getFirst().keep(plan, capacity);
    try {
      put(name, statement, release);
    } catch (SqlException e) {
      release.run();
      throw e;
    }
  }

  /** Adds a statement under a name that {@link #makeRoomFor} has freed. */
  public void put(String name, Prepared statement) {
    put(name, statement, () -> {});
  }

  private void put(String name, Prepared statement, Runnable release) {
    String sql = statement.text().sql();
    boolean shared = PlanCache.keeps(sql) && byName.size() < SHARED_STATEMENTS;
    long bytes =
        (shared ? 0 : TextMemory.of(sql))
            + (long) Character.BYTES * name.length()
            + (long) BYTES_PER_PARAMETER * statement.parameterTypes().size();
    memory.add(bytes);
    byName.put(name, new Entry(statement, bytes, release));
  }

  public void close(String name) {
    Entry entry = byName.remove(name);
    if (entry != null) {
      entry.release();
      closings += name.isEmpty() ? 0 : 1;
    }
  }

  /** Returns a number that changes whenever a statement with a name is closed. */
  public int closings() {
    return closings;
  }

  public void deallocate(String name) {
    if (!byName.containsKey(name)) {
      throw missing(name);
    }
    close(name);
  }

  public void deallocateAll() {
    byName.keySet().stream().filter(name -> !name.isEmpty()).toList().forEach(this::close);
  }

  @Override
  public void close() {
    List.copyOf(byName.keySet()).forEach(this::close);
  }

  private static SqlException missing(String name) {
    return new SqlException(
        SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
  }
}
