package io.tidemark.server.cli;

import io.tidemark.server.demo.Demo;
import io.tidemark.server.local.ClusterDescription;
import io.tidemark.server.local.ClusterLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the demo in a folder of its own. */
@Command(
    name = "demo",
    description = "Runs a marketplace's pipelines on a local cluster and shows live figures.",
    sortOptions = false)
final class DemoCommand implements Callable<Integer> {
  private static final int SHARDS = 32;
  private static final long NODE_MEMORY_BYTES = 1L << 30;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      converter = Positive.class,
      description = "All ports lie in P to P + 30. Default: ${DEFAULT-VALUE}.")
  int basePort = ClusterDescription.DEFAULT_BASE_PORT;

  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = Positive.class,
      description = "Events a second. Default: ${DEFAULT-VALUE}.")
  int eventsPerSecond = 10_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      converter = Positive.class,
      description = "How long to show figures. Default: until Ctrl-C.")
  int seconds = Integer.MAX_VALUE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var cluster =
        ClusterDescription.of(
            UUID.randomUUID().toString(),
            ClusterDescription.DEFAULT_NODES,
            basePort,
            NODE_MEMORY_BYTES,
            SHARDS,
            null,
            ClusterLayout.onThisMachine(ClusterDescription.DEFAULT_NODES, basePort));
    new Demo(cluster, eventsPerSecond).run(Duration.ofSeconds(seconds));
    return 0;
  }
}
