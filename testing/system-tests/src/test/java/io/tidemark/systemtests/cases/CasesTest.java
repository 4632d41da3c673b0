package io.tidemark.systemtests.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.tidemark.systemtests.operations.FakeRegistry;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs scripted cases, one after the other, on one cluster with a real Kafka broker. The property
 * {@code cases} names another folder, and {@code case} picks files by a glob. The README beside the
 * cases describes their steps.
 */
class CasesTest {
  @TempDir static Path dir;
  private static KafkaBroker kafka;
  private static FakeRegistry registry;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    registry = new FakeRegistry();
    cluster = LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    registry.close();
    kafka.close();
  }

  @TestFactory
  Stream<DynamicTest> eachCaseGivesItsResult() throws IOException {
    Path folder = Path.of(System.getProperty("cases", "src/test/resources/cases"));
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> found =
        Files.newDirectoryStream(folder, System.getProperty("case", "*") + ".case")) {
      found.forEach(files::add);
    }
    assertThat(files).as("the cases in %s", folder).isNotEmpty();
    return files.stream()
        .sorted()
        .map(file -> dynamicTest(file.getFileName().toString(), () -> run(file)));
  }

  private static void run(Path file) throws Exception {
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
}
