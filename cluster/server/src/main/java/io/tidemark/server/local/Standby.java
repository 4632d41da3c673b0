package io.tidemark.server.local;

import io.tidemark.server.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a node's next process start and warm up while the present one still serves. The command that
 * restarts the node says when to take over, by writing the new process's id into the node's file.
 *
 * @param commandPid the process of that command
 */
public record Standby(long commandPid, Path pidFile) {
  private static final Duration POLL = Duration.ofMillis(20);

  /** Reads the value of the {@link #option}. */
  public static Standby parse(String text) {
    String[] parts = text.split(":", 2);
    return new Standby(Long.parseLong(parts[0]), Path.of(parts[1]));
  }

  String option() {
    return "--standby=" + commandPid + ":" + pidFile;
  }

  /** Returns the file by which the new process says that it is ready. */
  Path readyFile() {
    return pidFile.resolveSibling(pidFile.getFileName() + ".ready-" + commandPid);
  }

  /**
   * Warms the new process up, and waits until the node is its own. It throws as soon as the command
   * has ended without that, since the next command's process warms up in the same folder.
   */
  public void awaitTurn(Runnable warmUp) throws IOException, InterruptedException {
    CompletableFuture<Void> warm =
        CompletableFuture.runAsync(warmUp, Thread.ofPlatform().name("warm-up")::start);
    await(warm::isDone);
    warm.join();
    Files.createFile(readyFile());
    try {
      await(() -> Files.readString(pidFile).equals(ProcessHandle.current().pid() + "\n"));
    } finally {
      Files.deleteIfExists(readyFile());
    }
  }

  private interface Condition {
    boolean holds() throws IOException;
  }

  private void await(Condition condition) throws IOException, InterruptedException {
    while (true) {
      boolean isAbandoned = ProcessHandle.of(commandPid).isEmpty();
      if (condition.holds()) {
        return;
      }
      if (isAbandoned) {
        throw new CommandFailure("the restart has ended, so this process does not take over");
      }
      Thread.sleep(POLL);
    }
  }
}
