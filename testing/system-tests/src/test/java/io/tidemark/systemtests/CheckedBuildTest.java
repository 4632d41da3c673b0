package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** These checks take minutes on a few CPUs, so a full run has them beside the other tests. */
@Tag("essential")
class CheckedBuildTest {
  @Test
  void allCodePassesTheFormatterErrorProneAndNullAway(@TempDir Path dir) {
    ProcessBuilder build =
        new ProcessBuilder(Commands.home() + "/testing/runner/checked-build", dir.toString());
    build.environment().put("JAVA_HOME", System.getProperty("java.home"));

    Commands.Result result = Commands.run(build, Duration.ofMinutes(30));

    assertThat(result.status()).as("%s%s", result.output(), result.errors()).isZero();
  }
}
