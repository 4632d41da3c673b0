package io.tidemark.bench.overload;

import java.io.IOException;

/**
 * Runs a shell command that slows a node down, for the rest of the run.
 *
 * @param command gets the node's process id as {@code $NODE_PID}, and must undo its work on SIGTERM
 */
record Slowdown(String command) implements Trouble {
  /** Lets the whole process run for 5 ms in every 20. */
  static final Slowdown QUARTER_SPEED =
      new Slowdown(
          """
          trap 'kill -CONT $NODE_PID; exit' TERM INT HUP
          while kill -STOP $NODE_PID; do sleep 0.015; kill -CONT $NODE_PID; sleep 0.005; done
          """);

  @Override
  public void inflict(Stage stage) throws IOException, InterruptedException {
    if (stage.victim().isEmpty()) {
      Stage.announce("Slow a worker down now");
      return;
    }
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", command).inheritIO();
    shell.environment().put("NODE_PID", Long.toString(stage.victim().orElseThrow()));
    stage.cluster().orElseThrow().troubles().begin("slowdown");
    Process process = shell.start();
    try {
      throw new IOException("the command that slows a node ended early, with " + process.waitFor());
    } finally {
      process.destroy();
    }
  }
}
