package io.tidemark.gateway.wire;

import io.tidemark.gateway.planning.SqlText;
import io.tidemark.gateway.session.Session;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the statements that a pipeline will execute before its Sync, without handling any. */
final class PipelineLookahead {
  private PipelineLookahead() {}

  /** Works as {@link EarlyCommit.Lookahead#statements} does. */
  static @Nullable List<EarlyCommit.Later> statements(Client client, SqlException unknown) {
    Session session = client.session();
    ClientInput ahead = client.in().peek();
    Map<String, SqlText> parsed = new HashMap<>();
    Map<String, SqlText> bound = new HashMap<>();
    List<EarlyCommit.Later> executed = new ArrayList<>();
    boolean awaitsAnswer = false;
    for (int type = ahead.nextType(); type != ClientInput.NONE; type = ahead.nextType()) {
      Message message = ahead.take();
      switch (type) {
        case Message.SYNC -> {
          return executed;
        }
        case Message.PARSE -> {
          String name = message.string();
          String sql = message.string();
          parsed.put(name, session.parse(sql, ExtendedQuery.readDeclaredTypes(message)));
        }
        case Message.BIND -> {
          String portal = message.string();
          String name = message.string();
          SqlText text = parsed.get(name);
          bound.put(portal, text != null ? text : session.statements().get(name).text());
        }
        case Message.EXECUTE -> {
          SqlText text = bound.get(message.string());
          if (text == null) {
            throw unknown;
          }
          executed.add(new EarlyCommit.Later(text, 0));
        }
        case Message.FLUSH -> awaitsAnswer = true;
        case Message.DESCRIBE, Message.CLOSE -> {}
        default -> throw unknown;
      }
    }
    if (awaitsAnswer || client.in().isFull()) {
      throw unknown;
    }
    return null;
  }
}
