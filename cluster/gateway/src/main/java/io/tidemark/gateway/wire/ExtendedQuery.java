package io.tidemark.gateway.wire;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.format.BinaryFormat;
import io.tidemark.gateway.planning.SqlText;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Prepared;
import io.tidemark.gateway.session.Session;
import io.tidemark.types.Batch;
import io.tidemark.types.InputLimit;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WireType;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Handles Parse, Bind, Describe, Execute and Close, and keeps a connection's portals. */
final class ExtendedQuery {
  private static final int MAX_PORTALS = 1000;
  private static final int PORTAL_BYTES = 1024;
  private static final int VECTOR_BYTES = 200;
  private static final int NULL_LENGTH = -1;

  private final Client client;
  private final Session session;
  private final Capacity.Account memory;
  private final Map<String, Portal> portals = new HashMap<>(2);

  ExtendedQuery(Client client) {
    this.client = client;
    session = client.session();
    memory = session.services().capacity().newAccount();
  }

  Task parse(Message message) {
    String name = message.string();
    String sql = message.string();
    List<SqlType> declared = readDeclaredTypes(message);
    session.statements().makeRoomFor(name);
    SqlText text = session.parse(sql, declared);
    return new Preparing(
        name, new Planning(session, text, 0, client.in().nextType() == Message.BIND));
  }

  void bind(Message message) {

    String name = message.string();
    String statementName = message.string();
    Prepared statement = session.statements().get(statementName);
    Vector[] parameters =
        readParameters(message, statement.parameterTypes(), session.variables().current().zone());
    FormatCodes results = FormatCodes.read(message);
    message.end();
    if (statement.columns() != null) {
      results.checkCovers(statement.columns().size(), "columns");
    }
    makeRoomForPortal(name);
    long bytes =
        (long) Character.BYTES * name.length()
            + Arrays.stream(parameters).mapToLong(ExtendedQuery::bytesOf).sum();
    // The usual portal is part of what every connection is charged.
    long charge = name.isEmpty() && bytes < PORTAL_BYTES ? 0 : PORTAL_BYTES + bytes;
    memory.add(charge);
    Runnable release = session.statements().retain(statementName);
    portals.put(name, new Portal(client, statement, release, parameters, results, charge));
    client.out().signal(MessageWriter.Signal.BIND_COMPLETE);
  }

  void describe(Message message) {
    if (message.namesPortal()) {
      String name = message.string();
      // psycopg learns a declared cursor's columns in this way.
      session
          .cursors()
          .columnsOf(name)
          .filter(_ -> !portals.containsKey(name))
          .ifPresentOrElse(
              columns -> client.out().rowDescription(columns, FormatCodes.TEXT),
              () -> portal(name).describe());
    } else {
      Prepared statement = session.statements().get(message.string());
      client.out().parameterDescription(statement.parameterTypes());
      client.out().rowDescription(statement.columns(), FormatCodes.TEXT);
    }
  }

  Task execute(Message message) {
    Portal portal = portal(message.string());
    int maxRows = message.int32();
    message.end();
    return portal.execute(maxRows);
  }

  void close(Message message) {
    if (message.namesPortal()) {
      closePortal(message.string());
    } else {
      session.statements().close(message.string());
    }
    client.out().signal(MessageWriter.Signal.CLOSE_COMPLETE);
  }

  void closePortals() {
    portals.forEach((_, portal) -> portal.close());
    portals.clear();
    memory.clear();
  }

  /** Reads the rest of a Parse message. */
  static List<SqlType> readDeclaredTypes(Message message) {
    SqlType[] declared = new SqlType[message.uint16()];
    Arrays.setAll(declared, _ -> WireType.parameterType(message.int32()));
    message.end();
    return List.of(declared);
  }

  static Vector[] readParameters(Message message, List<SqlType> types, Zone zone) {
    FormatCodes formats = FormatCodes.read(message);
    int count = message.uint16();
    if (count != types.size()) {
      throw Message.violation(
          "bind message supplies %d parameters, but the prepared statement requires %d"
              .formatted(count, types.size()));
    }
    formats.checkCovers(count, "parameters");
    Vector[] parameters = Batch.vectorsOf(types);
    InputLimit limit = new InputLimit();
    for (int i = 0; i < count; i++) {
      int length = message.int32();
      if (length == NULL_LENGTH) {
        parameters[i].addNull();
      } else if (formats.isBinary(i)) {
        BinaryFormat.read(types.get(i), message.slice(length), parameters[i]);
      } else {
        TextFormat.parse(types.get(i), message.bytes(length), 0, length, zone, parameters[i]);
      }
      limit.countLast(parameters[i]);
    }
    return parameters;
  }

  private static long bytesOf(Vector parameter) {
    return VECTOR_BYTES + parameter.variableBytes(0) + InputLimit.wideBytes(parameter, 0);
  }

  private Portal portal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  private void makeRoomForPortal(String name) {
    if (name.isEmpty()) {
      closePortal(name);
    } else if (portals.containsKey(name)) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    } else if (portals.size() >= MAX_PORTALS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + MAX_PORTALS + " portals");
    }
  }

  private void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
      memory.add(-portal.chargedBytes());
    }
  }

  /** Plans a statement to learn its types, which hold for as long as it is prepared. */
  private final class Preparing implements Task {
    private final String name;
    private final Planning planning;

    Preparing(String name, Planning planning) {
      this.name = name;
      this.planning = planning;
    }

    @Override
    public boolean advance() {
      if (!planning.advance()) {
        return false;
      }
      session.textDone();
      Prepared statement = prepared();
      if (planning.statementCount() == 0) {
        session.statements().put(name, statement);
      } else {
        session.statements().put(name, statement, planning.plan());
      }
      client.out().signal(MessageWriter.Signal.PARSE_COMPLETE);
      close();
      return true;
    }

    @Override
    public void close() {
      planning.close();
    }

    private Prepared prepared() {
      if (planning.statementCount() > 1) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
      }
      if (planning.statementCount() == 0) {
        return new Prepared(planning.text(), List.of(), null);
      }
      return planning.constants() == null
          ? Prepared.of(planning.text(), planning.plan())
          : new Prepared(planning.text(), List.of(), planning.plan().columns());
    }
  }
}
