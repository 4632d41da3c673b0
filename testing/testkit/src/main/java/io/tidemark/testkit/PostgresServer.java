package io.tidemark.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A scratch PostgreSQL server, the oracle for SQL's meaning: time zone UTC, collation C. */
public final class PostgresServer implements AutoCloseable {
  private static final Path DEBIAN_PROGRAMS = Path.of("/usr/lib/postgresql/15/bin");
  private static final boolean ROOT = System.getProperty("user.name").equals("root");
  private static final String UNPRIVILEGED_USER = "nobody";

  private final Path dir;
  private final int port = FreePorts.range(1);
  private final Thread stopAtExit = new Thread(this::stop, "stop-postgres");

  private final String settings;

  private PostgresServer(Path dir, String options) {
    settings =
        "-p %d -h 127.0.0.1 -k '' -c timezone=UTC -c fsync=off -c work_mem=64MB -c jit=off %s"
            .formatted(port, options);
    this.dir = dir;
  }

  /** Returns the path of one of PostgreSQL's programs, such as psql or pgbench. */
  public static String program(String name) {
    Path debian = DEBIAN_PROGRAMS.resolve(name);
    return Files.isExecutable(debian) ? debian.toString() : name;
  }

  /** Starts a server in a folder of its own, which closing removes. */
  public static PostgresServer start() throws IOException {
    return start("");
  }

  /** Starts a server with further options, such as {@code -c name=value}. */
  public static PostgresServer start(String options) throws IOException {
    PostgresServer server =
        new PostgresServer(Files.createTempDirectory("tidemark-postgres-"), options);
    server.own();
    server.run(
        "initdb",
        "--username=postgres",
        "--auth=trust",
        "--encoding=UTF8",
        "--locale=C",
        "--no-sync");
    return server.begin();
  }

  /** Starts a server on a copy of a stopped one's folder. */
  public static PostgresServer startFrom(Path folder, String options) throws IOException {
    PostgresServer server =
        new PostgresServer(Files.createTempDirectory("tidemark-postgres-"), options);
    Commands.run("cp", "-R", folder + "/.", server.dir.toString()).checkedOutput();
    server.own();
    return server.begin();
  }

  private void own() {
    if (ROOT) {
      Commands.run("chown", "-R", UNPRIVILEGED_USER, dir.toString()).checkedOutput();
    }
  }

  private PostgresServer begin() {
    Runtime.getRuntime().addShutdownHook(stopAtExit);
    startAgain();
    return this;
  }

  /** Stops it in one of pg_ctl's modes, and keeps its folder. */
  public void shutDown(String mode) {
    run("pg_ctl", "stop", "--wait", "--mode=" + mode);
  }

  public void startAgain() {
    run("pg_ctl", "start", "--wait", "--log=server.log", "--options=" + settings);
  }

  public Path folder() {
    return dir;
  }

  /** Keeps all later connections on these CPUs, as taskset lists them. */
  public void confineTo(String cpus) throws IOException {
    String pid = Files.readAllLines(dir.resolve("postmaster.pid")).getFirst();
    Commands.run("taskset", "--cpu-list", "--pid", cpus, pid).checkedOutput();
  }

  public int port() {
    return port;
  }

  /** Returns a URL to which further parameters can be appended with {@code &}. */
  public String jdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
  }

  public Connection connect() throws SQLException {
    Connection connection = DriverManager.getConnection(jdbcUrl());
    // The driver sets the session to this JVM's time zone.
    try (var statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE 'UTC'");
    }
    return connection;
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(stopAtExit);
    stop();
  }

  private void stop() {
    run("pg_ctl", "stop", "--wait", "--mode=immediate");
    Commands.run("rm", "-rf", dir.toString()).checkedOutput();
  }

  private void run(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (ROOT) {
      // PostgreSQL refuses to run as root.
      command.addAll(List.of("/sbin/runuser", "-u", UNPRIVILEGED_USER, "--"));
    }
    command.addAll(List.of(program(program), "--pgdata=" + dir));
    command.addAll(List.of(arguments));
    Commands.run(new ProcessBuilder(command).directory(dir.toFile())).checkedOutput();
  }
}
