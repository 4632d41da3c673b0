package io.tidemark.systemtests.workloads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NexmarkTest {
  @Test
  void everyQueryGivesPostgresAnswer(@TempDir Path dir) {
    // At 2,000 events a second, these span several windows and sessions.
    String arguments = "bench nexmark --events=70000 --rate=2000 --warmup=0 --seed=1 --shards=16";
    String output =
        Commands.run(
                Commands.tidemark(
                    (arguments + " --memory=1g --allow-missing-copies --dir=" + dir)
                        .split(" ", -1)))
            .checkedOutput();

    assertThat(output.lines().filter(line -> line.matches("q\\d+ .*; [1-9][\\d,]* rows right")))
        .as(output)
        .hasSize(22);
  }
}
