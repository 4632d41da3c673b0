package io.tidemark.checker;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.HistoryFile;
import io.tidemark.checker.workload.Load;
import io.tidemark.checker.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "record",
    description =
        "Runs the load against any cluster and records it. It replaces the tables check_*.")
final class RecordCommand implements Callable<Integer> {
  @Option(names = "--gateways", required = true, split = ",", paramLabel = "HOST:PORT")
  private List<String> gateways = new ArrayList<>();

  @Option(
      names = "--brokers",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Kafka, as both this machine and the nodes reach it.")
  private String brokers = "";

  @Option(
      names = "--history",
      required = true,
      paramLabel = "FILE",
      description = "The file to write.")
  private Path file = Path.of("");

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long the load runs. Default: ${DEFAULT-VALUE}.")
  private long seconds = 300;

  @Mixin private Load load = new Load();

  @Override
  public Integer call() throws IOException {
    try (HistoryFile history = new HistoryFile(file)) {
      Workload.run(
          gateways,
          brokers,
          load,
          history,
          () -> {
            System.out.println("The load runs for " + seconds + " s. Heal all faults before then.");
            Clock.sleepMillis(seconds * 1000);
          });
    }
    return 0;
  }
}
