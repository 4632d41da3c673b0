package io.tidemark.systemtests.clients;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.PostgresServer;
import java.nio.file.Path;
import java.util.List;

/** Runs psql and pgbench against a port on loopback. */
final class PostgresTools {
  /** Where {@code bin/tidemark test} installs other clients. */
  static final Path INSTALLED = Path.of(System.getProperty("user.home"), ".cache/tidemark");

  private PostgresTools() {}

  static Commands.Result run(String program, int port, String... arguments) {
    return Commands.run(call(program, port, arguments));
  }

  static ProcessBuilder call(String program, int port, String... arguments) {
    ProcessBuilder call = new ProcessBuilder(PostgresServer.program(program));
    call.command().addAll(List.of("-h", "127.0.0.1", "-p", "" + port, "-U", "tidemark"));
    call.command().addAll(List.of(arguments));
    call.environment().put("PGDATABASE", "tidemark");
    return call;
  }

  /** Returns the bare rows of a query string that must succeed. */
  static String psql(int port, String sql) {
    return run("psql", port, "-XqAt", "-c", sql).checkedOutput().strip();
  }
}
