package io.tidemark.systemtests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two teams and an outsider get the same rows and errors as on PostgreSQL. Their sessions go
 * through different gateways.
 */
@Timeout(300)
class TeamsTest {

  private static Servers servers;

  private final Map<String, Connection> ours = new HashMap<>();
  private final Map<String, Connection> theirs = new HashMap<>();

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    servers = Servers.start(dir);
    try (Connection postgres = servers.postgres().connect()) {
      Answer.of(postgres, "CREATE USER tidemark SUPERUSER");
      Answer.of(postgres, "CREATE DATABASE tidemark OWNER tidemark");
    }
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  @AfterEach
  void disconnect() throws SQLException {
    for (Connection each : Iterables.concat(ours.values(), theirs.values())) {
      each.close();
    }
    ours.clear();
    theirs.clear();
  }

  /** Each line is a user's name and a statement, or a command for psql. */
  @ParameterizedTest
  @ValueSource(strings = {"teams.txt", "tools.txt"})
  void theScriptGivesTheSameAnswers(String script) throws Exception {
    List<String> differences = new ArrayList<>();
    for (String line : Resources.readLines(Resources.getResource(script), StandardCharsets.UTF_8)) {
      if (line.equals("restart")) {
        disconnect();
        servers.cluster().down();
        servers.cluster().restart();
      } else if (!line.isBlank() && !line.startsWith("#")) {
        difference(line).ifPresent(differences::add);
      }
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void randomGrantsAndStatementsGiveTheSameAnswers() throws Exception {
    List<String> differences = new ArrayList<>();
    int first = Integer.getInteger("seed", 1);
    for (int seed = first; seed < first + Integer.getInteger("seeds", 2); seed++) {
      for (String line : new RandomTeams(seed).script(500)) {
        difference(line).ifPresent(differences::add);
      }
      disconnect();
    }
    assertThat(differences).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "1, 1", "0, 0", ",1", "2,", "-1, 0", "1, -1"})
  void aLateralSubqueryTakesParametersAsCounts(@Nullable Long limit, @Nullable Long offset)
      throws SQLException {
    List<List<String>> answers = new ArrayList<>();
    for (Connection each : List.of(servers.postgres().connect(), servers.cluster().connect(0))) {
      List<String> rows = new ArrayList<>();
      try (each;
          PreparedStatement query =
              each.prepareStatement(
                  """
                  SELECT g, top.n FROM generate_series(0, 3) g LEFT JOIN LATERAL (
                    SELECT n FROM generate_series(1, 8) n WHERE n % 3 = g ORDER BY n DESC
                    LIMIT ? OFFSET ?) top ON true
                  ORDER BY 1, 2\
                  """)) {
        query.setObject(1, limit, Types.BIGINT);
        query.setObject(2, offset, Types.BIGINT);
        try (ResultSet result = query.executeQuery()) {
          while (result.next()) {
            rows.add(result.getString(1) + " " + result.getString(2));
          }
        }
      } catch (SQLException e) {
        rows.add(e.getSQLState());
      }
      answers.add(rows);
    }
    assertThat(answers.getLast()).isEqualTo(answers.getFirst());
  }

  @Test
  void loneWritesWithReturningEachGetANumberOfTheirOwn() throws Exception {
    try (Connection admin = servers.cluster().connect(0)) {
      Answer.of(
          admin,
          "CREATE TABLE public.counter (k int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)");
    }
    List<Callable<List<Integer>>> clients = new ArrayList<>();
    for (int client = 0; client < 6; client++) {
      int node = client % servers.nodes();
      String sql =
          client < 4
              ? "UPDATE counter SET n = n + 1 WHERE k = 1 RETURNING n"
              : "INSERT INTO counter VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = counter.n + 1 RETURNING n";
      clients.add(() -> {
        List<Integer> numbers = new ArrayList<>();
        try (Connection own = servers.cluster().connect(node);
            PreparedStatement next = own.prepareStatement(sql)) {
          while (numbers.size() < 8) {
            try (ResultSet row = next.executeQuery()) {
              numbers.add(row.next() ? row.getInt(1) : 0);
            } catch (SQLException e) {
              assertThat(e.getSQLState()).isEqualTo("40001");
            }
          }
        }
        return numbers;
      });
    }
    List<Integer> all = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<Integer>> each : threads.invokeAll(clients)) {
        all.addAll(each.get());
      }
    }
    assertThat(all)
        .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 48).boxed().toList());
  }

  private Optional<String> difference(String line) throws IOException {
    String user = line.substring(0, line.indexOf(':'));
    String sql = line.substring(user.length() + 1).strip();
    int node = Math.floorMod(user.hashCode(), servers.nodes());
    String expected = outcome(theirs, servers.postgres().port(), user, sql);
    String actual = outcome(ours, servers.cluster().sqlPort(node), user, sql);
    System.out.println(line + " -- " + expected);
    return withoutMessage(expected).equals(withoutMessage(actual))
        ? Optional.empty()
        : Optional.of("%n%s%n  PostgreSQL: %s%n  Tidemark: %s".formatted(line, expected, actual));
  }

  private static String withoutMessage(String outcome) {
    return outcome.startsWith("ERROR ") ? outcome.substring(0, "ERROR 42501".length()) : outcome;
  }

  private static String outcome(Map<String, Connection> sessions, int port, String user, String sql)
      throws IOException {
    if (sql.startsWith("\\")) {
      return Commands.run(
              PostgresServer.program("psql"),
              "-XAt",
              "-c",
              sql,
              "postgresql://%s@127.0.0.1:%d/tidemark".formatted(user, port))
          .checkedOutput();
    }
    try {
      if (!sessions.containsKey(user)) {
        sessions.put(
            user,
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/tidemark?user=%s".formatted(port, user)));
      }
    } catch (SQLException e) {
      return "ERROR " + e.getSQLState() + " " + e.getMessage();
    }
    return switch (Answer.of(sessions.get(user), sql).sorted()) {
      case Answer.Failure(String state, String message) -> "ERROR " + state + " " + message;
      // PostgreSQL counts the rows of a new materialized view.
      case Answer.Rows rows -> sql.startsWith("CREATE") ? "done" : rows.rows().toString();
    };
  }
}
