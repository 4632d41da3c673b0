package io.tidemark.bench.load;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.bench.wire.Messages;
import io.tidemark.bench.wire.WireClient;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs the mix's queries through the benchmark's own client. */
final class WireConnection implements QueryConnection {
  private final WireClient client;
  private final Map<Query.Kind, String> sql;

  WireConnection(Gateway gateway, Map<Query.Kind, String> sql) {
    client = new WireClient(gateway);
    this.sql = sql;
  }

  @Override
  public void open(EventLoop loop, WireClient.Reply opened) {
    client.open(
        loop,
        error -> {
          if (error == null) {
            client.send(this::prepare, null, opened);
          } else {
            opened.done(error);
          }
        });
  }

  @Override
  public void send(Query query, @Nullable List<String> rows, WireClient.Reply reply) {
    client.send(out -> write(query, out), rows, reply);
  }

  @Override
  public Gateway gateway() {
    return client.gateway();
  }

  @Override
  public boolean isOpen() {
    return client.isOpen();
  }

  @Override
  public void close() {
    client.close();
  }

  private void write(Query query, ByteBuf out) {
    if (query.prepared()) {
      Messages.execute(out, query.kind().label(), query.parameters());
    } else {
      Messages.query(out, query.filledIn(requireNonNull(sql.get(query.kind()))));
    }
  }

  private void prepare(ByteBuf out) {
    sql.forEach((kind, text) -> {
      if (kind != Query.Kind.LEADERBOARD) {
        Messages.parse(
            out,
            kind.label(),
            text,
            kind.parameterTypes().stream().mapToInt(type -> type.oid).toArray());
      }
    });
    Messages.sync(out);
  }
}
