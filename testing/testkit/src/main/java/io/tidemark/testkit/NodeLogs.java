package io.tidemark.testkit;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Shows why a node has died. Its folder is gone by the time that anybody reads a test's report. */
public final class NodeLogs {
  private static final int LINES = 40;

  private NodeLogs() {}

  /** Returns the last lines of a log. */
  public static String endOf(Path log) {
    try {
      List<String> lines =
          new String(Files.readAllBytes(log), StandardCharsets.UTF_8).lines().toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - LINES), lines.size()));
    } catch (IOException e) {
      return "The log cannot be read: " + e;
    }
  }

  static void printEnd(String node, Path log) {
    System.err.printf("%s has ended by itself. Its log ends with:%n%s%n", node, endOf(log));
  }

  /** A process that nobody has waited for is still listed, but has no command any more. */
  static boolean hasEnded(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isEmpty();
  }
}
