package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.ds.PGSimpleDataSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The console's files, and its one call. That runs SQL as an ordinary client of the node's gateway,
 * so the console has no rights and checks no password of its own.
 */
final class Console {
  private static final int MAX_SQL_BYTES = 1 << 20;
  private static final int MAX_ROWS = 1000;
  private static final int MAX_RESULT_BYTES = 4 << 20;
  private static final int TIMEOUT_SECONDS = 300;
  private static final int MAX_CALLS = 8;
  private static final Pattern BASIC = Pattern.compile("Basic ([A-Za-z0-9+/]{2,2000}={0,2})");

  private final InetSocketAddress gateway;
  private final boolean secure;
  private final Semaphore calls = new Semaphore(MAX_CALLS);

  Console(InetSocketAddress gateway, boolean secure) {
    this.gateway = gateway;
    this.secure = secure;
  }

  static Reply file(String name, String type) throws IOException {
    try (InputStream in = requireNonNull(Console.class.getResourceAsStream(name), name)) {
      return new Reply(HTTP_OK, type + "; charset=utf-8", in.readAllBytes());
    }
  }

  /** Another site's page cannot send the header, so it is needed even where any password does. */
  Reply run(String authorization, InputStream body) throws IOException {
    Optional<String[]> login = login(authorization);
    if (login.isEmpty()) {
      return Reply.text(HTTP_UNAUTHORIZED, "send a user and a password by basic authentication");
    }
    byte[] sql = body.readNBytes(MAX_SQL_BYTES + 1);
    if (sql.length > MAX_SQL_BYTES) {
      return Reply.text(HTTP_ENTITY_TOO_LARGE, "the console takes at most 1 MiB of SQL");
    }
    if (!calls.tryAcquire()) {
      return Reply.text(HTTP_UNAVAILABLE, "the console is running too many statements; try again");
    }
    ObjectNode answer = JsonMapper.shared().createObjectNode();
    try (Connection connection = connect(login.get()[0], login.get()[1]);
        Statement statement = connection.createStatement()) {
      execute(statement, new String(sql, UTF_8), answer.putArray("results"));
    } catch (SQLException e) {
      answer.put("sqlstate", e.getSQLState()).put("error", e.getMessage());
    } finally {
      calls.release();
    }
    return new Reply(HTTP_OK, "application/json", JsonMapper.shared().writeValueAsBytes(answer));
  }

  private static Optional<String[]> login(String authorization) {
    Matcher basic = BASIC.matcher(authorization);
    return basic.matches() && basic.group(1).length() % 4 == 0
        ? Optional.of(new String(Base64.getDecoder().decode(basic.group(1)), UTF_8).split(":", 2))
            .filter(parts -> parts.length == 2)
        : Optional.empty();
  }

  private Connection connect(String user, String password) throws SQLException {
    InetAddress host =
        gateway.getAddress().isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : gateway.getAddress();
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setServerNames(new String[] {host.getHostAddress()});
    source.setPortNumbers(new int[] {gateway.getPort()});
    source.setDatabaseName("tidemark");
    source.setSslMode(secure ? "require" : "disable");
    source.setMaxResultBuffer(Integer.toString(MAX_RESULT_BYTES));
    return source.getConnection(user, password);
  }

  private static void execute(Statement statement, String sql, ArrayNode results)
      throws SQLException {
    statement.setEscapeProcessing(false);
    statement.setMaxRows(MAX_ROWS + 1);
    statement.setQueryTimeout(TIMEOUT_SECONDS);
    for (boolean hasRows = statement.execute(sql);
        hasRows || statement.getLargeUpdateCount() >= 0;
        hasRows = statement.getMoreResults()) {
      if (hasRows) {
        describe(statement.getResultSet(), results.addObject());
      } else {
        results.addObject().put("changed", statement.getLargeUpdateCount());
      }
    }
  }

  private static void describe(ResultSet rows, ObjectNode result) throws SQLException {
    ArrayNode columns = result.putArray("columns");
    for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
      columns.add(rows.getMetaData().getColumnLabel(i));
    }
    ArrayNode values = result.putArray("rows");
    while (values.size() < MAX_ROWS && rows.next()) {
      ArrayNode row = values.addArray();
      for (int i = 1; i <= columns.size(); i++) {
        row.add(rows.getString(i));
      }
    }
    result.put("more", rows.next());
  }
}
