package io.tidemark.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Starts nodes so that they outlive this command and its terminal. They share one session, because
 * Linux divides the CPU evenly among sessions and heeds priorities only within each. Apart, one
 * node's lanes would hold up another's queries.
 */
final class NodeSession {
  private static final String SETSID = "/usr/bin/setsid";

  private NodeSession() {}

  /** Returns once each node's process id is in its file. */
  static void start(List<NodeProcess> nodes, Path folder) throws IOException {
    Process shell =
        new ProcessBuilder(Files.isExecutable(Path.of(SETSID)) ? SETSID : "nohup", "sh")
            .directory(folder.toFile())
            .redirectError(Redirect.DISCARD)
            .start();
    try (Writer script = shell.outputWriter(UTF_8);
        BufferedReader started = shell.inputReader(UTF_8)) {
      for (NodeProcess node : nodes) {
        Files.createDirectories(node.logFile().getParent());
        Files.createDirectories(node.pidFile().getParent());
        Files.deleteIfExists(node.exitFile());
        script.write(starting(node));
        script.flush();
        if (started.readLine() == null) {
          throw new CommandFailure("cannot start " + node.config().name());
        }
      }
    }
  }

  private static String starting(NodeProcess node) {
    return "(%s </dev/null >>%s 2>&1 & echo $! >%s; echo; wait $!; echo $? >%s) &\n"
        .formatted(
            node.command().stream().map(NodeSession::quoted).collect(joining(" ")),
            quoted(node.logFile()),
            quoted(node.pidFile()),
            quoted(node.exitFile()));
  }

  private static String quoted(Path file) {
    return quoted(file.toAbsolutePath().toString());
  }

  private static String quoted(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }
}
