package io.tidemark.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseTest {
  @Test
  void archiveRunsTheDemoAndTheMainJobWhereverItIsUnpacked(@TempDir Path dir) throws Exception {
    String archive =
        Commands.run(Commands.home().resolve("bin/release").toString(), dir.toString())
            .checkedOutput()
            .strip();
    Path home = Files.createDirectory(dir.resolve("some folder"));
    Commands.run("tar", "-xzf", archive, "--strip-components=1", "-C", home.toString())
        .checkedOutput();
    try (Stream<String> lines =
        Files.lines(home.resolve("lib/cluster/server/target/runtime.classpath"))) {
      assertThat(lines).noneMatch(line -> line.contains(":/"));
    }

    assertThat(archive)
        .endsWith(run(home, "--version").strip().replace("Tidemark ", "-") + ".tar.gz");
    assertThat(home.resolve("bin/tidemark.service")).isRegularFile();
    assertThat(run(home, "demo", "--seconds=2", "--base-port=" + FreePorts.range(30)))
        .contains("Revenue", "psql");
    assertThat(
            run(
                home,
                "bench",
                "marrowgate",
                "--rate=5000",
                "--keys=10000",
                "--connections=16",
                "--warmup=1",
                "--seconds=3",
                "--memory=1g",
                "--shards=16",
                "--allow-missing-copies",
                "--dir=" + dir))
        .contains("all answers right");
  }

  private static String run(Path home, String... arguments) {
    ProcessBuilder call = new ProcessBuilder(home.resolve("bin/tidemark").toString());
    call.command().addAll(List.of(arguments));
    call.environment().remove("TIDEMARK_BUILD");
    call.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return Commands.run(call).checkedOutput();
  }
}
