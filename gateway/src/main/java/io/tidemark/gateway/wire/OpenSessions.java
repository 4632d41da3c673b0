package io.tidemark.gateway.wire;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A gateway's sessions, by the secret keys with which their clients can cancel statements. */
public final class OpenSessions {
  private static final int MAX_SESSIONS = 50_000;

  private final Map<Long, Connection> byKey = new ConcurrentHashMap<>();
  private final AtomicInteger serial = new AtomicInteger();
  private final SecureRandom random = new SecureRandom();

  /** Returns the connection's key: what clients take for a process id, and then the secret. */
  long add(Connection connection) {
    if (byKey.size() >= MAX_SESSIONS) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
    }
    long id = serial.incrementAndGet() & Integer.MAX_VALUE;
    long key = id << Integer.SIZE | Integer.toUnsignedLong(random.nextInt());
    byKey.put(key, connection);
    return key;
  }

  void remove(long key) {
    byKey.remove(key);
  }

  /** Ends so many more sessions, each as soon as it is between statements and transactions. */
  public void retire(long count) {
    byKey.values().stream()
        .filter(session -> !session.isRetiring())
        .limit(count)
        .forEach(Connection::retire);
  }

  public int size() {
    return byKey.size();
  }

  /** Cancels a session's statement, from any thread, and then runs {@code afterwards}. */
  void cancel(long key, Runnable afterwards) {
    Connection connection = byKey.get(key);
    if (connection == null) {
      afterwards.run();
    } else {
      connection.cancel(afterwards);
    }
  }
}
