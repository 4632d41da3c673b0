package io.tidemark.systemtests.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs scripted cases, one after the other, on one cluster with a real Kafka broker. The property
 * {@code cases} names another folder, and {@code case} picks files by a glob. The README beside the
 * cases describes their steps.
 */
@Tag("essential")
class CasesTest {
  @TempDir static Path dir;
  private static CaseCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new CaseCluster(dir);
  }

  @AfterAll
  static void stop() {
    cluster.close();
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
        .map(file -> dynamicTest(file.getFileName().toString(), () -> cluster.run(file)));
  }
}
