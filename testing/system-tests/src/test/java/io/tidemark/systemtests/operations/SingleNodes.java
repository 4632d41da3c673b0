package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** For tests that start each node themselves. A node has SQL at an offset, and peers one above. */
abstract class SingleNodes {
  @TempDir Path dir;

  final int port = FreePorts.range(12);
  private final List<Process> processes = new ArrayList<>();

  /** Returns the option {@code --coordinators} for the nodes that start next. */
  abstract String coordinators();

  @AfterEach
  void stopAll() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  Process start(String name, int offset, String folder, String... options) throws IOException {
    ProcessBuilder node =
        Commands.tidemark(
            "node",
            "--name=" + name,
            "--cluster-id=shop",
            "--data-dir=" + dir.resolve(folder),
            "--coordinators=" + coordinators(),
            "--sql=" + (port + offset),
            "--listen=" + (port + offset + 1),
            "--shards=4",
            "--memory=512m");
    node.command().addAll(List.of(options));
    processes.add(
        node.redirectErrorStream(true)
            .redirectOutput(dir.resolve(folder + ".log").toFile())
            .start());
    return processes.getLast();
  }

  String awaitSql(int offset, String sql) throws SQLException {
    return Waiting.firstAnswer(() -> query(offset, sql), "08001", "57P03");
  }

  String query(int offset, String sql) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/tidemark?user=tidemark".formatted(port + offset))) {
      return run(connection, sql);
    }
  }
}
