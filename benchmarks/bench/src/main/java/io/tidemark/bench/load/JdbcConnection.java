package io.tidemark.bench.load;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.bench.wire.WireClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the mix's queries through pgjdbc, with its default settings, on virtual threads. */
final class JdbcConnection implements QueryConnection {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private interface Call {
    void run() throws SQLException;
  }

  private final Gateway gateway;
  private final Map<Query.Kind, String> sql;
  private @Nullable EventLoop loop;
  private volatile @Nullable Connection connection;

  JdbcConnection(Gateway gateway, Map<Query.Kind, String> sql) {
    this.gateway = gateway;
    this.sql = sql;
  }

  @Override
  public void open(EventLoop replies, WireClient.Reply opened) {
    loop = replies;
    start(() -> connection = gateway.connect(PATIENCE), opened);
  }

  @Override
  public void send(Query query, @Nullable List<String> rows, WireClient.Reply reply) {
    Connection open = requireNonNull(connection);
    String text = requireNonNull(sql.get(query.kind()));
    start(
        () -> {
          if (query.prepared()) {
            try (PreparedStatement statement =
                open.prepareStatement(text.replaceAll("\\$\\d", "?"))) {
              bind(query, statement);
              read(statement.executeQuery(), rows);
            }
          } else {
            try (Statement statement = open.createStatement()) {
              read(statement.executeQuery(query.filledIn(text)), rows);
            }
          }
        },
        reply);
  }

  @Override
  public Gateway gateway() {
    return gateway;
  }

  @Override
  public boolean isOpen() {
    try {
      return connection != null && !connection.isClosed();
    } catch (SQLException _) {
      return false;
    }
  }

  @Override
  public void close() {
    Connection open = connection;
    if (open != null) {
      start(open::close, _ -> {});
    }
  }

  private void start(Call call, WireClient.Reply reply) {
    EventLoop replies = requireNonNull(loop);
    Thread.startVirtualThread(() -> {
      String error = errorOf(call);
      if (!replies.isShuttingDown()) {
        replies.execute(() -> reply.done(error));
      }
    });
  }

  private static @Nullable String errorOf(Call call) {
    try {
      call.run();
      return null;
    } catch (SQLException e) {
      return e.getSQLState() + " " + e.getMessage();
    }
  }

  private static void bind(Query query, PreparedStatement statement) throws SQLException {
    List<Query.Type> types = query.kind().parameterTypes();
    for (int i = 0; i < types.size(); i++) {
      IntStream keys = IntStream.of(query.keys());
      statement.setObject(
          i + 1,
          switch (types.get(i)) {
            case BIGINT -> (long) query.keys()[i];
            case BIGINT_ARRAY -> keys.asLongStream().toArray();
            case TEXT -> query.parameters().get(i);
            case TEXT_ARRAY -> keys.mapToObj(Query::storefront).toArray(String[]::new);
            case TIMESTAMPTZ -> OffsetDateTime.parse(query.parameters().get(i));
          });
    }
  }

  private static void read(ResultSet result, @Nullable List<String> rows) throws SQLException {
    while (rows != null && result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        row.add(Objects.requireNonNullElse(result.getString(column), "NULL"));
      }
      rows.add(row.toString());
    }
  }
}
