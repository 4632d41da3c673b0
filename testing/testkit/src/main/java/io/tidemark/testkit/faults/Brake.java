package io.tidemark.testkit.faults;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;

/**
 * Stops and continues a process. One shell sends all signals, since starting a program for each
 * would take longer than the shortest stops. It lets the process go on when this JVM ends.
 */
final class Brake {
  private final long pid;
  private final Process shell;
  private final PrintWriter commands;

  Brake(long pid) {
    if (pid <= 0) {
      throw new IllegalArgumentException("the node is not running");
    }
    this.pid = pid;
    try {
      shell = new ProcessBuilder("sh").redirectError(ProcessBuilder.Redirect.DISCARD).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    commands = new PrintWriter(shell.outputWriter(), true);
    commands.println("trap '' INT; trap 'kill -s CONT " + pid + "' EXIT");
  }

  void hold(boolean stopped) {
    commands.println("kill -s " + (stopped ? "STOP " : "CONT ") + pid);
  }

  /** Returns once the process runs again. */
  void release() {
    commands.close();
    var _ = shell.onExit().join();
  }
}
