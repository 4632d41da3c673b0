package io.tidemark.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StandbyTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itGivesUpInTheMiddleOfItsWarmUpIfItsCommandEnds(@TempDir Path dir) throws Exception {
    Process command = new ProcessBuilder("cat").start();
    Standby standby = new Standby(command.pid(), Files.writeString(dir.resolve("n.pid"), "1\n"));
    CompletableFuture<Void> warm = new CompletableFuture<>();
    Runnable warmUp =
        () -> {
          command.destroy();
          warm.join();
        };
    try {
      assertThatThrownBy(() -> standby.awaitTurn(warmUp)).hasMessageContaining("restart has ended");
      assertThat(standby.readyFile()).doesNotExist();
    } finally {
      warm.complete(null);
    }
  }
}
