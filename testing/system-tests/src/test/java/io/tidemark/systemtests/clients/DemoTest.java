package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoTest {
  private static final String STARTING = "Starting 3 nodes in ";

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void showsFiguresAndAPsqlLineThatWorksAndThenCleansUp() throws Exception {
    Process demo =
        Commands.tidemark("demo", "--base-port=" + FreePorts.range(30), "--seconds=120")
            .redirectErrorStream(true)
            .start();
    try (BufferedReader output = demo.inputReader()) {
      Path dir = Path.of(readUntil(output, STARTING + ".*").getLast().substring(STARTING.length()));
      List<String> screen;
      do {
        screen = readUntil(output, " *psql .*");
      } while (screen.stream().filter(line -> line.matches("( +-?[\\d.]+){3,}")).count() < 10);
      assertThat(String.join("\n", screen)).contains("Stock", "Revenue", "Fraud");
      assertThat(Commands.run("sh", "-c", screen.getLast()).checkedOutput()).contains("(5 rows)");

      List<ProcessHandle> nodes = new ArrayList<>();
      for (String node : List.of("node1", "node2", "node3")) {
        String pid = Files.readString(dir.resolve("pids").resolve(node + ".pid")).strip();
        nodes.add(ProcessHandle.of(Long.parseLong(pid)).orElseThrow());
      }
      assertThat(nodes).allMatch(node -> node.info().arguments().isPresent());
      demo.toHandle().destroy();
      readUntil(output, "Stopped the nodes.*");
      demo.waitFor();
      assertThat(nodes).allMatch(node -> node.info().arguments().isEmpty());
      assertThat(dir).doesNotExist();
    } finally {
      demo.destroy();
    }
  }

  private static List<String> readUntil(BufferedReader output, String pattern) throws IOException {
    List<String> lines = new ArrayList<>();
    do {
      String line = output.readLine();
      assertThat(line).as("the demo ended after %s", lines).isNotNull();
      lines.add(line);
    } while (!lines.getLast().matches(pattern));
    return lines;
  }
}
