package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Tag("timed-under-load")
class FaultsUnderLoadTest {
  @Test
  void everyPromiseIsKept(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    ProcessBuilder check =
        Commands.tidemark(
            "check",
            "local",
            "--dir=" + dir.resolve("run"),
            "--kinds=kill-leader,isolate-leader,pause,old-disk,kill-all",
            "--faults=5",
            "--seed=1",
            "--rate=4000",
            "--keys=2000");

    assertThat(Commands.run(check).checkedOutput())
        .contains("5 faults")
        .doesNotContain("not tested");
  }
}
