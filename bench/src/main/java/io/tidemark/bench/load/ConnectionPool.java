package io.tidemark.bench.load;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.bench.wire.Messages;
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
  private static final int BIGINT = 20;
  private static final int BIGINT_ARRAY = 1016;
  private static final long RECONNECT_PAUSE_MILLIS = 200;

  private final EventLoop loop;
  private final List<Gateway> gateways;
  private final Runnable onIdle;
  private final Map<Query.Kind, String> sql = new EnumMap<>(Query.Kind.class);
  private final Deque<WireClient> idle = new ArrayDeque<>();
  private int nextGateway;

  ConnectionPool(EventLoop loop, List<Gateway> gateways, Runnable onIdle) {
    this.loop = loop;
    this.gateways = gateways;
    this.onIdle = onIdle;
    for (Query.Kind kind : Query.Kind.values()) {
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
  @Nullable WireClient take() {
    WireClient client;
    while ((client = idle.poll()) != null && !client.isOpen()) {
      reconnect();
    }
    return client;
  }

  void giveBack(WireClient client) {
    idle.add(client);
    onIdle.run();
  }

  void write(Query query, ByteBuf out) {
    if (query.prepared()) {
      Messages.execute(out, query.kind().label(), query.parameter());
    } else {
      Messages.query(out, requireNonNull(sql.get(query.kind())).replace("$1", query.parameter()));
    }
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
    WireClient client = new WireClient(gateways.get(nextGateway++ % gateways.size()));
    WireClient.Reply prepared =
        error -> {
          if (error == null) {
            giveBack(client);
          } else {
            client.close();
          }
          opened.done(error);
        };
    client.open(
        loop,
        error -> {
          if (error == null) {
            client.send(this::prepare, null, prepared);
          } else {
            prepared.done(error);
          }
        });
  }

  private void prepare(ByteBuf out) {
    sql.forEach((kind, text) -> {
      if (kind != Query.Kind.LEADERBOARD) {
        int type = kind == Query.Kind.BASKET_CHECK ? BIGINT_ARRAY : BIGINT;
        Messages.parse(out, kind.label(), text, type);
      }
    });
    Messages.sync(out);
  }
}
