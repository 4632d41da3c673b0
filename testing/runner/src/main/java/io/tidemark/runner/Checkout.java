package io.tidemark.runner;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A tree that Maven has built: finds its tests, and says how to start a JVM for them.
 *
 * @param jvmOptions further options for those JVMs
 */
record Checkout(Path home, List<String> jvmOptions) {
  private static final String TEST_CLASSES = "target/test-classes";
  private static final String LATEST = "target/tests/latest";

  /** Returns the folder for the latest run's logs and results. */
  Path latestResults() {
    return home.resolve(LATEST);
  }

  /** Gives this run a folder of its own, so that the logs of an earlier failure stay. */
  Path startNewResults() throws IOException {
    Path link = home.resolve(LATEST);
    Path name = Path.of(Instant.now().truncatedTo(ChronoUnit.MILLIS).toString().replace(":", ""));
    Files.createDirectories(link.resolveSibling(name));
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, name);
    return link.resolveSibling(name);
  }

  /** Asks JUnit for the tests of every module. */
  List<TestClass> tests() throws IOException {
    try (Stream<Path> folders =
        Files.find(home, 2, (folder, _) -> Files.isDirectory(folder.resolve("src/test/java")))) {
      return folders.sorted().toList().parallelStream()
          .flatMap(module -> testsOf(module).stream())
          .toList();
    }
  }

  private List<TestClass> testsOf(Path module) {
    try {
      Path list = Files.createTempFile("tidemark-tests-", ".txt");
      if (junit(module, "list", module.resolve(TEST_CLASSES), list)
              .inheritIO()
              .start()
              .onExit()
              .join()
              .exitValue()
          != 0) {
        throw new IllegalStateException("could not list the tests of " + module);
      }
      Map<String, List<TestMethod>> byClass =
          Files.readAllLines(list).stream()
              .map(TestMethod::parse)
              .collect(
                  Collectors.groupingBy(
                      method -> TestMethod.classOf(method.id()),
                      TreeMap::new,
                      Collectors.toList()));
      Files.delete(list);
      return byClass.entrySet().stream()
          .map(entry -> new TestClass(module, entry.getKey(), entry.getValue()))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns a call of {@link JunitMain}, in the surroundings that pom.xml gives Surefire's tests.
   */
  ProcessBuilder junit(Path module, String verb, Path input, Path output) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin/java").toString());
    command.addAll(
        List.of(
            "-ea",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Duser.timezone=UTC",
            "-Dtidemark.home=" + home));
    command.addAll(jvmOptions);
    command.addAll(
        List.of(
            "-cp",
            classPath(module),
            JunitMain.class.getName(),
            verb,
            input.toString(),
            output.toString()));
    ProcessBuilder call = new ProcessBuilder(command).directory(module.toFile());
    call.environment().put("TIDEMARK_BUILD", home.toString());
    return call;
  }

  private static String classPath(Path module) throws IOException {
    return String.join(
        File.pathSeparator,
        module.resolve(TEST_CLASSES).toString(),
        module.resolve("target/classes").toString(),
        Files.readString(module.resolve("target/test.classpath")).strip(),
        System.getProperty("java.class.path"));
  }
}
