package io.tidemark.bench.load;

import io.netty.channel.EventLoop;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.bench.wire.WireClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps connections open with the mix's statements prepared. It belongs to one event loop. */
final class ConnectionPool {
  private static final long RECONNECT_PAUSE_MILLIS = 200;

  private final EventLoop loop;
  private final List<Gateway> gateways;
  private final boolean pgjdbc;
  private final Runnable onIdle;
  private final Map<Query.Kind, String> sql = new EnumMap<>(Query.Kind.class);
  private final Deque<QueryConnection> idle = new ArrayDeque<>();
  private int nextGateway;

  ConnectionPool(
      EventLoop loop,
      List<Query.Kind> kinds,
      List<Gateway> gateways,
      boolean pgjdbc,
      Runnable onIdle) {
    this.pgjdbc = pgjdbc;
    this.loop = loop;
    this.gateways = gateways;
    this.onIdle = onIdle;
    for (Query.Kind kind : kinds) {
      sql.put(kind, Scripts.query(kind.label()));
    }
  }

  /** Opens connections one after the other, and fails if any cannot be opened. */
  void fill(int count, CompletableFuture<Void> filled) {
    if (count == 0) {
      filled.complete(null);
      return;
    }
    open(error -> {
      if (error == null) {
        fill(count - 1, filled);
      } else {
        filled.completeExceptionally(new IOException("cannot connect and prepare: " + error));
      }
    });
  }

  /** Takes the connection that has been idle longest, so that all of them carry traffic. */
  @Nullable QueryConnection take() {
    QueryConnection client;
    while ((client = idle.poll()) != null && !client.isOpen()) {
      reconnect();
    }
    return client;
  }

  void giveBack(QueryConnection client) {
    idle.add(client);
    onIdle.run();
  }

  void close() {
    idle.forEach(QueryConnection::close);
  }

  private void reconnect() {
    if (loop.isShuttingDown()) {
      return;
    }
    WireClient.Reply retry =
        error -> {
          if (error != null) {
            reconnect();
          }
        };
    var _ = loop.schedule(() -> open(retry), RECONNECT_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void open(WireClient.Reply opened) {
    Gateway gateway = gateways.get(nextGateway++ % gateways.size());
    QueryConnection client =
        pgjdbc ? new JdbcConnection(gateway, sql) : new WireConnection(gateway, sql);
    client.open(
        loop,
        error -> {
          if (error == null) {
            giveBack(client);
          } else {
            client.close();
          }
          opened.done(error);
        });
  }
}
