package io.tidemark.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A small machine runs what it can, and leaves nothing out in silence. */
class FitTest {
  private static final Job CHEAP = job("Cheap", new Cost(10, 20, 500), 0);
  private static final Job DEAR = job("Dear", new Cost(100, 400, 500), 0);
  private static final Job CHECKS = job("Checks", new Cost(200, 600, 500), 0, "essential");
  private static final Job TIMED = job("Timed", new Cost(10, 20, 500), 4);
  private static final Job LARGE = job("Large", new Cost(10, 20, 9000), 0);
  private static final List<Job> ALL = List.of(DEAR, TIMED, CHECKS, LARGE, CHEAP);

  @Test
  void aLargeMachineRunsAll() {
    Fit fit = Fit.of(ALL, machine(4, 16_000), Optional.of(Duration.ofMinutes(10)));

    assertThat(fit.fitting()).containsExactlyInAnyOrderElementsOf(ALL);
    assertThat(fit.leftOut()).isEmpty();
  }

  @Test
  void aSmallOneLeavesOutWhatNeedsMoreCpusOrMemory() {
    Fit fit = Fit.of(ALL, machine(2, 8000), Optional.empty());

    assertThat(fit.fitting()).containsExactlyInAnyOrder(CHEAP, DEAR, CHECKS);
    assertThat(fit.leftOut())
        .containsOnly(
            entry(TIMED, "needs 4 CPUs of its own"), entry(LARGE, "needs 9000 MiB of memory"));
  }

  @Test
  void shortTimeGoesToTheChecksAndThenToTheCheapest() {
    Fit fit =
        Fit.of(List.of(DEAR, CHECKS, CHEAP), machine(2, 8000), Optional.of(Duration.ofMinutes(10)));

    assertThat(fit.fitting()).containsExactlyInAnyOrder(CHECKS, CHEAP);
    assertThat(fit.leftOut()).containsOnly(entry(DEAR, "needs more time"));
  }

  @Test
  void manyCheapTestsInOneJobComeBeforeOneThatCostsLessThanAllOfThem() {
    List<TestMethod> methods =
        IntStream.range(0, 100).mapToObj(n -> new TestMethod("Many#m" + n, List.of())).toList();
    List<TestClass> classes = List.of(new TestClass(Path.of("module"), "Many", methods));
    Job many = new Job("Many", classes, new Cost(200, 600, 500), 0);

    Fit fit = Fit.of(List.of(DEAR, many), machine(2, 8000), Optional.of(Duration.ofMinutes(10)));

    assertThat(fit.fitting()).containsExactly(many);
  }

  @ParameterizedTest
  @CsvSource({"false, INCOMPLETE", "true, FAILED"})
  void theReportNamesWhatWasLeftOut(boolean mustRunAll, String verdict, @TempDir Path results)
      throws IOException {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    Report report = new Report(new PrintStream(printed, true, UTF_8), 0, mustRunAll);

    report.leaveOut(TIMED, "needs 4 CPUs of its own");
    report.finish(results);

    assertThat(printed.toString(UTF_8))
        .contains("LEFT OUT Timed needs 4 CPUs of its own", verdict + ": 1 test methods");
    assertThat(results.resolve("tests.txt")).content().contains("Timed#m()\t\tLEFT_OUT");
    assertThat(report.passed()).isEqualTo(!mustRunAll);
  }

  private static Job job(String name, Cost cost, int ownCpus, String... tags) {
    List<TestMethod> methods = List.of(new TestMethod(name + "#m()", List.of(tags)));
    return new Job(name, List.of(new TestClass(Path.of("module"), name, methods)), cost, ownCpus);
  }

  private static Machine machine(int cpus, long memoryMib) {
    return new Machine(IntStream.range(0, cpus).boxed().toList(), memoryMib, true);
  }
}
