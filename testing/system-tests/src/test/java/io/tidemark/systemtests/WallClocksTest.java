package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.tngtech.archunit.ArchConfiguration;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A test that sleeps or reads the machine's clock can fail just because the machine is busy. So
 * tests wait for conditions, and assert times on the simulated clock. Only those with CPUs of their
 * own may go by the real one.
 */
class WallClocksTest {
  private static final String LIST = "known-wall-clocks.txt";
  private static final Pattern WALL_CLOCK =
      Pattern.compile(
          """
          java.lang.Thread.sleep | java.util.concurrent.TimeUnit.sleep
          | java.util.concurrent.locks.LockSupport.park(Nanos|Until)
          | java.lang.System.(nanoTime|currentTimeMillis) | java.time.\\w+.(now|system\\w*)
          | com.google.common.base.Stopwatch.create\\w+
          | com.google.common.util.concurrent.Uninterruptibles.sleep\\w+
          | org.junit.jupiter.api.Assertions.assertTimeout\\w*
          """,
          Pattern.COMMENTS);

  private static Map<String, Long> found;
  private static Map<String, Long> known;

  @BeforeAll
  static void count() throws IOException {
    known =
        Resources.readLines(Resources.getResource(LIST), UTF_8).stream()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(" ", -1))
            .collect(toMap(words -> words[0], words -> Long.valueOf(words[1])));
    ArchConfiguration.get().setResolveMissingDependenciesFromClassPath(false);
    try (Stream<Path> folders = Files.find(Commands.home(), 2, (folder, _) -> hasTests(folder))) {
      List<Path> tests = folders.map(module -> module.resolve("target/test-classes")).toList();
      found =
          new ClassFileImporter()
              .importPaths(tests).stream()
                  .filter(type -> !mayUseRealTime(outermost(type)))
                  .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                  .filter(WallClocksTest::usesWallClock)
                  .collect(
                      groupingBy(call -> nameOf(call.getOriginOwner()), TreeMap::new, counting()));
    } finally {
      ArchConfiguration.get().reset();
    }
  }

  @Test
  void noTestHasANewSleepOrWallClock() {
    assertThat(found.entrySet())
        .filteredOn(each -> each.getValue() > known.getOrDefault(each.getKey(), 0L))
        .as("wait with Waiting.eventually(), or use the simulation's clock; these exceed %s", LIST)
        .isEmpty();
  }

  @Test
  void theListHasOnlyWhatIsLeft() {
    assertThat(known.entrySet())
        .filteredOn(each -> each.getValue() > found.getOrDefault(each.getKey(), 0L))
        .as("lower or delete these lines of %s", LIST)
        .isEmpty();
  }

  private static boolean hasTests(Path module) {
    return Files.isDirectory(module.resolve("src/test/java"))
        && Files.isDirectory(module.resolve("target/test-classes"));
  }

  private static boolean usesWallClock(JavaAccess<?> call) {
    return WALL_CLOCK.matcher(call.getTargetOwner().getName() + "." + call.getName()).matches();
  }

  private static boolean mayUseRealTime(JavaClass type) {
    return type.getPackageName().endsWith(".benchmark")
        || type.getClassHierarchy().stream()
            .flatMap(each -> each.tryGetAnnotationOfType(Tag.class).stream())
            .anyMatch(tag -> tag.value().startsWith("timed"));
  }

  /** Has the module's package and no other, so that a class can move within its module. */
  private static String nameOf(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2] + "." + outermost(type).getSimpleName();
  }

  private static JavaClass outermost(JavaClass type) {
    return type.getEnclosingClass().map(WallClocksTest::outermost).orElse(type);
  }
}
