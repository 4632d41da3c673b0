package io.tidemark.systemtests.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks one of the Promela models in the folder {@code model}. */
final class Spin {
  private static final Pattern VIOLATION = Pattern.compile("assertion violated (\\w+)");

  private Spin() {}

  /**
   * Searches all states, and returns the first promise that is broken, if any is.
   *
   * @param macros definitions for the preprocessor, such as {@code EPOCHS=2}
   */
  static Optional<String> brokenPromise(String model, List<String> macros) throws IOException {
    Path dir = Files.createTempDirectory("tidemark-spin-");
    try {
      List<String> generate = new ArrayList<>(List.of("spin"));
      macros.forEach(macro -> generate.add("-D" + macro));
      generate.addAll(
          List.of("-a", Commands.home().resolve("testing/spin/" + model + ".pml").toString()));
      run(dir, generate);
      run(dir, List.of("gcc", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"));
      return verdict(run(dir, List.of("./pan", "-n", "-w21", "-m100000")));
    } finally {
      Commands.run("rm", "-rf", dir.toString()).checkedOutput();
    }
  }

  private static Optional<String> verdict(String report) {
    Matcher violation = VIOLATION.matcher(report);
    if (violation.find()) {
      return Optional.of(violation.group(1));
    }
    // Spin also counts no errors when it has cut its search short.
    assertThat(report).contains("errors: 0").doesNotContain("too small", "not completed");
    return Optional.empty();
  }

  private static String run(Path dir, List<String> command) {
    return Commands.run(new ProcessBuilder(command).directory(dir.toFile())).checkedOutput();
  }
}
