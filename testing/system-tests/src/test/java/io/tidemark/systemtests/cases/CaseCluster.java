package io.tidemark.systemtests.cases;

import io.tidemark.systemtests.operations.FakeRegistry;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;

/** A cluster, a Kafka broker and a registry, which run cases one after the other. */
final class CaseCluster implements AutoCloseable {
  private final KafkaBroker kafka;
  private final FakeRegistry registry;
  private final LocalCluster cluster;

  CaseCluster(Path dir) throws IOException {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    registry = new FakeRegistry();
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
  }

  /** Throws an {@link AssertionError} that names the first step with another result. */
  void run(Path file) throws Exception {
    try (CaseRun run = new CaseRun(cluster, new Topics(kafka, registry, file))) {
      for (Step step : Step.allIn(file)) {
        try {
          run.take(step);
        } catch (Exception | AssertionError e) {
          throw new AssertionError(
              "%s:%d: %s".formatted(file.getFileName(), step.line(), e.getMessage()), e);
        }
      }
    }
  }

  @Override
  public void close() {
    cluster.close();
    registry.close();
    kafka.close();
  }
}
