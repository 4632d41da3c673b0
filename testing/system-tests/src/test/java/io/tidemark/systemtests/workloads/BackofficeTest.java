package io.tidemark.systemtests.workloads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackofficeTest {
  @Test
  void allTablesAreRightWhilePaymentsExpire(@TempDir Path dir) {
    // These events span 400 seconds, which is more than card_velocity looks back.
    String arguments = "bench backoffice --events=200000 --rate=500 --keys=20000 --seed=1";
    String testbed = " --shards=16 --memory=1g --allow-missing-copies --dir=" + dir;
    String output =
        Commands.run(Commands.tidemark((arguments + testbed).split(" ", -1))).checkedOutput();

    assertThat(output).contains("Main job's tables: 0 wrong");
    assertThat(output.lines().filter(line -> line.matches("\\w+: [1-9][\\d,]* rows right")))
        .as(output)
        .hasSize(4);
  }
}
