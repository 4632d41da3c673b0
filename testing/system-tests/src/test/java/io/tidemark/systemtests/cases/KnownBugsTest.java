package io.tidemark.systemtests.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * The expected failures: each open bug's reproductions must still show it. {@code -Dbugs=REGEX}
 * picks bugs by their ids, and runs all their reproductions instead of only the quick ones.
 */
class KnownBugsTest {
  private static final Path FOLDER = Commands.home().resolve("testing/known-bugs");
  private static final Pattern ISSUE = Pattern.compile("(?m)^\\| ([A-Z]\\d+) \\|");
  private static final Duration SCRIPT_TIMEOUT = Duration.ofMinutes(20);
  private static final int PORTS = 400;

  @TempDir static Path dir;
  private static CaseCluster cluster;
  private static int firstPort;

  /** As the folder's README defines them. */
  private enum Kind {
    QUICK,
    SLOW,
    RACY,
    MANUAL
  }

  private record Reproduction(String bug, Kind kind, String file) {
    static Reproduction parse(String line) {
      String[] words = line.split(" +", 3);
      return new Reproduction(words[0], Kind.valueOf(words[1].toUpperCase(Locale.ROOT)), words[2]);
    }

    boolean isChosen() {
      String bugs = System.getProperty("bugs");
      return bugs == null ? kind == Kind.QUICK : kind != Kind.MANUAL && bug.matches(bugs);
    }
  }

  @BeforeAll
  static void start() throws IOException {
    cluster = new CaseCluster(dir);
    firstPort = FreePorts.range(PORTS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void theManualDescribesExactlyTheOpenBugs() throws IOException {
    String page = Files.readString(Commands.home().resolve("docs/known-issues.md"));

    assertThat(ISSUE.matcher(page).results().map(found -> found.group(1)))
        .containsExactlyElementsOf(open().stream().map(Reproduction::bug).distinct().toList());
  }

  @Test
  void eachReproductionBelongsToAnOpenBug() throws IOException {
    List<String> listed = open().stream().map(Reproduction::file).toList();

    try (Stream<Path> files = Files.walk(FOLDER)) {
      assertThat(
              files
                  .filter(Files::isRegularFile)
                  .map(FOLDER::relativize)
                  .filter(file -> file.getNameCount() > 1 && !file.startsWith("hunts"))
                  .map(Path::toString))
          .isSubsetOf(listed);
    }
  }

  @TestFactory
  Stream<DynamicTest> eachOpenBugStillShows() throws IOException {
    return open().stream()
        .filter(Reproduction::isChosen)
        .map(each -> dynamicTest(each.bug + " " + each.file, () -> expectFailure(each)));
  }

  private static void expectFailure(Reproduction reproduction) {
    Path file = FOLDER.resolve(reproduction.file);
    String fixed =
        "%s seems fixed; give it a test, and take it off the list".formatted(reproduction.bug);
    assertThat(file).exists();
    if (reproduction.file.endsWith(".case")) {
      assertThatExceptionOfType(AssertionError.class)
          .as(fixed)
          .isThrownBy(() -> cluster.run(file))
          .satisfies(failure -> System.out.println(reproduction.bug + ": " + failure.getMessage()));

      return;
    }
    Commands.Result result = Commands.run(script(file), SCRIPT_TIMEOUT);
    System.out.print(reproduction.bug + ": " + result.output());
    assertThat(result.output() + result.errors()).doesNotContain("could not run", "Traceback");
    if (reproduction.kind != Kind.RACY) {
      assertThat(result.status()).as(fixed).isOne();
    }
  }

  private static ProcessBuilder script(Path file) {
    ProcessBuilder call = new ProcessBuilder("python3", "-B", file.toString());
    call.environment().put("JAVA_HOME", System.getProperty("java.home"));
    call.environment().put("PYTHONPATH", FOLDER.toString());
    call.environment().put("RIG_PORTS", firstPort + "-" + (firstPort + PORTS));
    return call.directory(Commands.home().toFile());
  }

  private static List<Reproduction> open() throws IOException {
    return Files.readAllLines(FOLDER.resolve("open.txt")).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(Reproduction::parse)
        .toList();
  }
}
