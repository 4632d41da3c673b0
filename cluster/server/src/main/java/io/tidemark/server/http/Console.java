package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.core.BaseConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.util.PSQLState;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The console's files, and its calls. Those run SQL as an ordinary client of the node's gateway, so
 * the console has no rights and checks no password of its own.
 */
final class Console {

  private static final int MAX_RESULT_BYTES = 4 << 20;
  private static final int MAX_CALLS = 8;

  /** Longer than a gateway waits to learn whether a cancelled write had no effect. */
  private static final Duration BETWEEN_CANCELS = Duration.ofSeconds(6);

  private static final Pattern BASIC = Pattern.compile("Basic ([A-Za-z0-9+/]{2,2000}={0,2})");

  /** A kind of call. Each has its own places, so long statements never keep the overview out. */
  enum Call {
    OVERVIEW(5, 100_000),
    STATEMENT(300, 1000),

    /**
     * Runs nothing, and tells whether the SQL surely only reads. A browser asks beforehand, since a
     * run that it cancels has no answer.
     */
    CHECK(5, 0);

    private final int timeoutSeconds;
    private final int maxRows;

    Call(int timeoutSeconds, int maxRows) {
      this.timeoutSeconds = timeoutSeconds;
      this.maxRows = maxRows;
    }
  }

  private final HttpPort.Sql gateway;
  private final boolean secure;
  private final Map<Call, Semaphore> places =
      Stream.of(Call.values()).collect(toMap(call -> call, _ -> new Semaphore(MAX_CALLS)));

  Console(HttpPort.Sql gateway, boolean secure) {
    this.gateway = gateway;
    this.secure = secure;
  }

  static HttpReply file(String name, String type) throws IOException {
    try (InputStream in = requireNonNull(Console.class.getResourceAsStream(name), name)) {
      return new HttpReply(HTTP_OK, type + "; charset=utf-8", in.readAllBytes());
    }
  }

  /**
   * Runs the request's SQL in a session of its own, and cancels it if the browser hangs up. Another
   * site's page cannot send the login's header, so it is needed even where any password does.
   */
  HttpReply run(Call call, HttpRequest request) {
    Optional<String[]> login = login(request.authorization());
    if (login.isEmpty()) {
      return HttpReply.text(
          HTTP_UNAUTHORIZED, "send a user and a password by basic authentication");
    }
    Semaphore free = requireNonNull(places.get(call));
    if (!free.tryAcquire()) {
      return HttpReply.text(
          HTTP_UNAVAILABLE, "the console is running too many statements; try again");
    }
    ObjectNode answer =
        JsonMapper.shared().createObjectNode().put("node", gateway.node().toString());
    CompletableFuture<?> givenUp =
        request.abandoned().copy().completeOnTimeout(null, call.timeoutSeconds, TimeUnit.SECONDS);
    try {
      run(login.get(), request, call.maxRows, givenUp, answer);
    } catch (SQLException e) {
      answer.put("sqlstate", e.getSQLState()).put("error", e.getMessage());
    } finally {
      givenUp.cancel(false);
      free.release();
    }
    return new HttpReply(
        HTTP_OK, "application/json", JsonMapper.shared().writeValueAsBytes(answer));
  }

  /** The driver hangs up on a result that is too large. A read then starts over with fewer rows. */
  private void run(
      String[] login,
      HttpRequest request,
      int maxRows,
      CompletableFuture<?> givenUp,
      ObjectNode answer)
      throws SQLException {
    boolean onlyReads = false;
    try (BaseConnection connection = connect(login[0], login[1])) {
      onlyReads = WholeScript.check(request.body());
      answer.put("onlyReads", onlyReads);
      if (maxRows > 0 && !request.abandoned().isDone()) {
        var _ = givenUp.thenRunAsync(() -> cancel(connection), Thread::startVirtualThread);
        Results.run(connection, request.body(), onlyReads, maxRows, answer.putArray("results"));
      }
    } catch (SQLException e) {
      if (!onlyReads
          || maxRows <= 1
          || !PSQLState.COMMUNICATION_ERROR.getState().equals(e.getSQLState())) {
        throw e;
      }
      run(login, request, maxRows / 10, givenUp, answer);
    }
  }

  /** Repeats until the run has ended, since a cancel that comes before its statement is lost. */
  static void cancel(BaseConnection connection) {
    try {
      while (!connection.isClosed()) {
        connection.cancelQuery();
        Thread.sleep(BETWEEN_CANCELS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (SQLException _) {
      // The statement has ended by itself.
    }
  }

  private static Optional<String[]> login(String authorization) {
    Matcher basic = BASIC.matcher(authorization);
    return basic.matches() && basic.group(1).length() % 4 == 0
        ? Optional.of(new String(Base64.getDecoder().decode(basic.group(1)), UTF_8).split(":", 2))
            .filter(parts -> parts.length == 2)
        : Optional.empty();
  }

  private BaseConnection connect(String user, String password) throws SQLException {
    InetAddress host =
        gateway.address().getAddress().isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : gateway.address().getAddress();
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setServerNames(new String[] {host.getHostAddress()});
    source.setPortNumbers(new int[] {gateway.address().getPort()});
    source.setDatabaseName("tidemark");
    source.setSslMode(secure ? "require" : "disable");
    source.setMaxResultBuffer(Integer.toString(MAX_RESULT_BYTES));
    return source.getConnection(user, password).unwrap(BaseConnection.class);
  }
}
