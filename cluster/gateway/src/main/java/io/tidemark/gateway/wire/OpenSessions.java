package io.tidemark.gateway.wire;

import io.netty.channel.EventLoop;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.rights.SessionRow;
import io.tidemark.router.Cluster;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A gateway's sessions, by the secret keys with which their clients can cancel statements. */
public final class OpenSessions implements Cluster.Sessions {
  private static final int MAX_SESSIONS = 50_000;

  private final Map<Long, Connection> byKey = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();

  /** Each gateway starts somewhere else, so that a process id names one session of the cluster. */
  private final AtomicInteger serial = new AtomicInteger(random.nextInt());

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

  static int pidOf(long key) {
    return (int) (key >> Integer.SIZE);
  }

  @Override
  public CompletableFuture<List<SessionRow>> carryOut(SessionOrder order) {
    Set<Integer> pids = Set.copyOf(order.pids());
    Map<EventLoop, List<Connection>> byLoop =
        byKey.entrySet().stream()
            .filter(session ->
                order.verb() == SessionOrder.Verb.LIST || pids.contains(pidOf(session.getKey())))
            .map(Map.Entry::getValue)
            .collect(Collectors.groupingBy(Connection::loop));
    return byLoop.entrySet().stream()
        .map(group ->
            CompletableFuture.supplyAsync(
                () ->
                    group.getValue().stream()
                        .flatMap(session -> session.carryOut(order.verb()).stream())
                        .toList(),
                group.getKey()))
        .reduce(
            CompletableFuture.completedFuture(List.of()),
            (some, more) ->
                some.thenCombine(more, (a, b) -> Stream.concat(a.stream(), b.stream()).toList()));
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
