package io.tidemark.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.runner.Outcome.Status;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Calls JUnit in a JVM that has one module's class path. */
final class JunitMain {
  private JunitMain() {}

  /** Takes {@code list CLASSES_FOLDER METHODS_FILE}, or {@code run METHODS_FILE OUTCOMES_FILE}. */
  static void main(String[] arguments) throws IOException {
    Path input = Path.of(arguments[1]);
    try (PrintStream output = new PrintStream(arguments[2], UTF_8)) {
      if (arguments[0].equals("list")) {
        list(input, output);
      } else {
        var methods =
            Files.readAllLines(input).stream().map(DiscoverySelectors::selectMethod).toList();
        LauncherFactory.create().execute(request(methods), new Recorder(output));
      }
    }
    // A test may have left threads running.
    System.exit(0);
  }

  private static void list(Path classes, PrintStream output) {
    TestPlan plan =
        LauncherFactory.create()
            .discover(request(DiscoverySelectors.selectClasspathRoots(Set.of(classes))));
    for (TestIdentifier engine : plan.getRoots()) {
      for (TestIdentifier test : plan.getDescendants(engine)) {
        if (isMethod(test)) {
          List<String> tags = test.getTags().stream().map(TestTag::getName).toList();
          output.println(new TestMethod(idOf(test), tags).line());
        } else if (plan.getDescendants(test).stream().noneMatch(JunitMain::isMethod)) {
          throw new IllegalStateException(
              "JUnit lists no methods of %s, so its tests would never run. If it is a @ParameterizedClass, use subclasses instead."
                  .formatted(idOf(test)));
        }
      }
    }
  }

  private static boolean isMethod(TestIdentifier test) {
    return test.getSource().orElse(null) instanceof MethodSource;
  }

  private static LauncherDiscoveryRequest request(List<? extends DiscoverySelector> selectors) {
    return LauncherDiscoveryRequestBuilder.request().selectors(selectors).build();
  }

  private static String idOf(TestIdentifier test) {
    return switch (test.getSource().orElse(null)) {
      case MethodSource method ->
          "%s#%s(%s)"
              .formatted(
                  method.getClassName(), method.getMethodName(), method.getMethodParameterTypes());
      case ClassSource type -> type.getClassName();
      case null, default -> test.getUniqueId();
    };
  }

  /**
   * Writes each outcome at once, so that a crash loses none. It also marks the tests in the log.
   */
  private static final class Recorder implements TestExecutionListener {
    private final PrintStream outcomes;
    private final Map<TestIdentifier, Long> startNanos = new ConcurrentHashMap<>();

    Recorder(PrintStream outcomes) {
      this.outcomes = outcomes;
    }

    @Override
    public void executionStarted(TestIdentifier test) {
      startNanos.put(test, System.nanoTime());
      System.out.printf("=== %s %s %.200s%n", Instant.now(), idOf(test), test.getDisplayName());
    }

    @Override
    public void executionSkipped(TestIdentifier test, String reason) {
      write(Status.SKIPPED, test, reason);
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
      Status status =
          switch (result.getStatus()) {
            case SUCCESSFUL -> test.isTest() ? Status.PASSED : Status.ENDED;
            case ABORTED -> Status.SKIPPED;
            case FAILED -> Status.FAILED;
          };
      // JUnit swallows what a listener throws, so nothing that could throw comes before this.
      write(status, test, result.getThrowable().map(Recorder::describe).orElse(""));
      result
          .getThrowable()
          .ifPresent(failure -> {
            System.out.println("=== " + status + " " + idOf(test));
            failure.printStackTrace(System.out);
          });
    }

    private static String describe(Throwable failure) {
      return failure.getCause() == null
          ? "%.600s".formatted(failure)
          : "%.400s, caused by %.300s".formatted(failure, failure.getCause());
    }

    private void write(Status status, TestIdentifier test, String message) {
      long now = System.nanoTime();
      double seconds = (now - startNanos.getOrDefault(test, now)) / 1e9;
      String title = "%.200s".formatted(test.getDisplayName());
      outcomes.println(new Outcome(status, idOf(test), title, seconds, message).line());
      outcomes.flush();
    }
  }
}
