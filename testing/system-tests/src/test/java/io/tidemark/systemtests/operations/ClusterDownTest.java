package io.tidemark.systemtests.operations;

import static io.tidemark.testkit.Waiting.eventually;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.LocalCluster;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster down} beside another command on the same folder. */
class ClusterDownTest {
  @TempDir Path dir;

  /** The test plays a {@code cluster restart}, which holds the lock and starts a node again. */
  @Test
  void itAlsoStopsANodeThatAnotherCommandStartsMeanwhile() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(
                dir, LocalCluster.Options.SMALL.withNodes(1), Map.of(), "--no-warm-up");
        FileChannel lockFile = FileChannel.open(dir.resolve("cluster.lock"), WRITE)) {
      LocalCluster.Member node = cluster.members().getFirst();
      ProcessHandle first = ProcessHandle.of(node.pid().orElseThrow()).orElseThrow();
      ProcessBuilder standIn = standInFor(first);
      FileLock lock = lockFile.lock();
      CompletableFuture<?> down =
          CompletableFuture.runAsync(cluster::down, Thread::startVirtualThread);
      eventually().until(() -> first.info().arguments().isEmpty());
      assertThatThrownBy(() -> down.get(1, SECONDS)).isInstanceOf(TimeoutException.class);

      Process second = standIn.start();
      try {
        Files.writeString(
            dir.resolve("pids/" + node.name() + ".pid"), String.valueOf(second.pid()));
        lock.release();
        down.get();
        assertThat(second.waitFor(30, SECONDS)).isTrue();
      } finally {
        second.destroyForcibly();
      }
    }
  }

  /** Returns a process that does nothing, and has the arguments by which a node is recognised. */
  private static ProcessBuilder standInFor(ProcessHandle node) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "read line", "node"));
    Arrays.stream(node.info().arguments().orElseThrow())
        .filter(argument -> argument.matches("--(name|cluster-id)=.*"))
        .forEach(command::add);
    return new ProcessBuilder(command);
  }
}
