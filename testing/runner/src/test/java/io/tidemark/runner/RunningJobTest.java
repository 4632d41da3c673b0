package io.tidemark.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However a test goes wrong, the run must fail and name it. */
class RunningJobTest {
  @TempDir Path home;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Test @Disabled void b() {}                              | 1 passed, 0 failed, 1 skipped | SKIPPED some.Sample#b()
          @Test void b() { assert false : "wrong"; }               | 1 passed, 1 failed, 0 skipped | AssertionError: wrong
          @RepeatedTest(3) void b() { throw new Error("again"); }  | 1 passed, 3 failed, 0 skipped | again
          @BeforeAll static void b() { throw new Error("early"); } | 0 passed, 1 failed, 0 skipped | early
          @AfterAll static void b() { throw new Error("late"); }   | 1 passed, 1 failed, 0 skipped | late
          @Test void b() { System.exit(0); }                       | 1 passed, 1 failed, 0 skipped | ended with status 0
          @AfterAll static void b() { System.exit(70); }           | 1 passed, 1 failed, 0 skipped | ended with status 70
          """)
  void theSummarySaysWhatHappened(String member, String totals, String message) throws Exception {
    Checkout checkout = checkoutWith(member);
    Path results = checkout.startNewResults();

    RunningJob job =
        new RunningJob(
            Job.plan(checkout.tests(), new Costs(Map.of())).getFirst(),
            checkout,
            results,
            List.of());
    while (job.isAlive()) {
      Thread.sleep(20);
    }
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    Report report = new Report(new PrintStream(printed, true, UTF_8), 1, true);
    report.add(job.end());
    report.finish(results);

    assertThat(printed.toString(UTF_8)).contains(message).endsWith(totals + "\n");
    assertThat(report.passed()).isEqualTo(totals.contains("0 failed"));
  }

  @Test
  void aClassWhoseMethodsCannotBeListedFailsTheListing() throws Exception {
    Checkout checkout =
        checkoutWith(
            """
            @Nested @org.junit.jupiter.params.ParameterizedClass
            @org.junit.jupiter.params.provider.ValueSource(ints = 1)
            class Inner { Inner(int n) {} @Test void b() {} }
            """);

    assertThatThrownBy(checkout::tests).hasMessageContaining("could not list the tests");
  }

  private Checkout checkoutWith(String member) throws IOException {
    Path module = home.resolve("group/module");
    Path source = Files.createDirectories(module.resolve("src/test/java")).resolve("Sample.java");
    Files.writeString(
        source,
        "package some; import org.junit.jupiter.api.*; class Sample { @Test void a() {} %s }"
            .formatted(member));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-d",
                    module.resolve("target/test-classes").toString(),
                    source.toString()))
        .isZero();
    Files.createFile(module.resolve("target/test.classpath"));
    return new Checkout(home, List.of());
  }
}
