package io.tidemark.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tidemark.runtime.system.SystemDisk;
import io.tidemark.server.CommandFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Starts nodes so that they outlive this command and its terminal. They share one session, because
 * Linux divides the CPU evenly among sessions and heeds priorities only within each. Apart, one
 * node's lanes would hold up another's queries.
 */
final class NodeSession implements AutoCloseable {
  private static final String SETSID = "/usr/bin/setsid";

  private final Writer script;
  private final BufferedReader reports;

  /** What the shell has said of each node, under a name such as {@code node1.pid}. */
  private final Map<String, String> reported = new HashMap<>();

  NodeSession(Path folder) throws IOException {
    Process shell =
        new ProcessBuilder(Files.isExecutable(Path.of(SETSID)) ? SETSID : "nohup", "sh")
            .directory(folder.toFile())
            .redirectError(Redirect.DISCARD)
            .start();
    script = shell.outputWriter(UTF_8);
    reports = shell.inputReader(UTF_8);
    // Logs and crash reports can quote rows and statements.
    script.write("umask 077\n");
  }

  void start(NodeProcess node, boolean warmUp) throws IOException {
    launch(node, node.command(warmUp));
    register(node);
  }

  /**
   * Starts a process that does not count as the node's until it is {@linkplain #register
   * registered}.
   */
  void launch(NodeProcess node, List<String> command) throws IOException {
    SystemDisk.createDurably(node.logFolder());
    SystemDisk.hideContents(node.logFolder());
    Files.createDirectories(node.pidFile().getParent());
    String pid = node.config().name() + ".pid";
    script.write(
        "(%s </dev/null >>%s 2>&1 & echo %s $!; wait $!; echo %s $?) &\n"
            .formatted(
                command.stream().map(NodeSession::quoted).collect(joining(" ")),
                quoted(node.logFile().toString()),
                quoted(pid),
                quoted(node.config().name() + ".exit")));
    script.flush();
    while (!reported.containsKey(pid)) {
      readReport();
    }
  }

  void register(NodeProcess node) throws IOException {
    Files.writeString(node.pidFile(), reported.get(node.config().name() + ".pid") + "\n");
  }

  Optional<String> exitStatus(NodeProcess node) throws IOException {
    while (reports.ready()) {
      readReport();
    }
    return Optional.ofNullable(reported.get(node.config().name() + ".exit"));
  }

  /** Leaves the nodes running. */
  @Override
  public void close() throws IOException {
    script.close();
  }

  private void readReport() throws IOException {
    String line = reports.readLine();
    if (line == null) {
      throw new CommandFailure("the shell that starts the nodes has ended");
    }
    String[] words = line.split(" ", 2);
    reported.put(words[0], words[1]);
  }

  private static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }
}
