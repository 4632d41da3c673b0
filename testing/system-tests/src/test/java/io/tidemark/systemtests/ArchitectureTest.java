package io.tidemark.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.io.Resources;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.TimeSlice;
import io.tidemark.server.node.Roles;
import io.tidemark.testkit.Commands;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maven lets a module use whatever its dependencies use. These rules say what it may. */
class ArchitectureTest {
  private static final int MOST_IN_A_CYCLE = 5;
  private static final int MOST_LINES_IN_A_PACKAGE = 6500;
  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tidemark");

  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      textBlock =
          """
          types:       types
          plan:        types
          expression:  types plan
          sql:         types plan expression
          runtime:     types
          consensus:   types runtime
          storage:     types runtime
          dataflow:    types plan expression runtime storage
          connectors:  types plan runtime
          query:       types plan expression runtime storage dataflow
          protocol:    types plan runtime
          coordinator: types plan runtime protocol consensus connectors
          worker:      types plan runtime protocol storage dataflow connectors query
          router:      types plan runtime protocol storage dataflow query
          gateway:     types plan expression sql query runtime router
          upgrade:     types plan expression sql dataflow protocol coordinator
          """)
  void moduleUsesOnlyThoseBelowIt(String module, String allowed) {
    String[] packages = packages(module + " " + allowed);
    classes()
        .that()
        .resideInAPackage("io.tidemark.%s..".formatted(module))
        .should()
        .onlyDependOnClassesThat(
            JavaClass.Predicates.resideInAnyPackage(packages)
                .or(JavaClass.Predicates.resideOutsideOfPackage("io.tidemark..")))
        .check(CODE);
  }

  @Test
  void onlyTheStartOfTheRolesKnowsTheUpgrade() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.tidemark.upgrade..")
        .and()
        .doNotBelongToAnyOf(Roles.class)
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.tidemark.upgrade..")
        .check(CODE);
  }

  @Test
  void noPackagesUseEachOtherInACycle() {
    slices().matching("io.tidemark.(**)").should().beFreeOfCycles().check(CODE);
  }

  @Test
  void noNewCycleHasOverFiveClasses() throws IOException {
    List<Set<String>> known =
        Stream.of(
                Resources.toString(Resources.getResource("known-cycles.txt"), UTF_8)
                    .split("\n\n", -1))
            .filter(paragraph -> !paragraph.startsWith("#"))
            .map(paragraph -> Set.of(paragraph.strip().split("\\s+", -1)))
            .toList();

    assertThat(ClassCycles.beyond(MOST_IN_A_CYCLE, known, ClassCycles.usesIn(CODE)))
        .as("these classes all use each other; pass one of them less, or an interface")
        .isEmpty();
  }

  @Test
  void aKnownCycleMayGainFewClassesAndSwallowNoOther() {
    List<Set<String>> known = List.of(Set.of("A", "B", "C", "D"), Set.of("W", "X", "Y"));

    assertThat(ClassCycles.beyond(2, known, ring("MN"))).isEmpty();
    assertThat(ClassCycles.beyond(2, known, ring("ABC"))).isEmpty();
    assertThat(ClassCycles.beyond(2, known, ring("ABCDMN"))).isEmpty();
    assertThat(ClassCycles.beyond(2, known, ring("MNO"))).containsExactly(Set.of("M", "N", "O"));
    assertThat(ClassCycles.beyond(2, known, ring("ABCDMNO"))).hasSize(1);
    assertThat(ClassCycles.beyond(2, known, ring("ABCDWXY"))).hasSize(1);
  }

  @Test
  void noPackageHasOver6500Lines() throws IOException {
    Map<Path, Integer> lines = new TreeMap<>();
    for (String group : List.of("lib", "engine", "cluster")) {
      PathMatcher product = FileSystems.getDefault().getPathMatcher("glob:*/src/main/java/**.java");
      Path root = Commands.home().resolve(group);
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.filter(each -> product.matches(root.relativize(each))).toList()) {
          lines.merge(file.getParent(), Files.readAllLines(file).size(), Integer::sum);
        }
      }
    }

    assertThat(lines).isNotEmpty();
    assertThat(Maps.filterValues(lines, count -> count > MOST_LINES_IN_A_PACKAGE))
        .as("split these packages by their jobs")
        .isEmpty();
  }

  @Test
  void onlyHistoryAsksWhereALogStarts() {
    noClasses()
        .that()
        .resideInAPackage("io.tidemark.coordinator..")
        .and()
        .doNotBelongToAnyOf(History.class)
        .should()
        .callMethod(SourceMonitor.Found.class, "starts")
        .check(CODE);
  }

  @Test
  void onlySourceStateAsksWhetherASourceIsPaused() {
    noClasses()
        .that()
        .resideInAPackage("io.tidemark.coordinator..")
        .and()
        .doNotBelongToAnyOf(SourceState.class)
        .should()
        .callMethod(Relation.Source.class, "paused")
        .check(CODE);
  }

  @Test
  void onlyKnownClassesAskOneNodeForTheTimeOfDay() throws IOException {
    List<String> known = Resources.readLines(Resources.getResource("own-clock-readers.txt"), UTF_8);

    assertThat(CODE.get(Clock.class).getMethod("wallMillis").getAccessesToSelf())
        .map(call -> call.getOriginOwner().getName().replaceAll("io.tidemark.|\\$.*", ""))
        .as("what deletes or is stored goes by NodeRegistry.agreedWallMillis; list any other use")
        .isSubsetOf(known);
  }

  @Test
  void decodersKnowNoBroker() {
    noClasses()
        .that()
        .resideInAnyPackage(
            packages(
                "connectors.records connectors.decoding connectors.json connectors.avro connectors.protobuf connectors.registry"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.tidemark.connectors.kafka..",
            "org.apache.kafka.clients..",
            "org.apache.kafka.common.record..")
        .check(CODE);
  }

  @Test
  void theClusterOnlyCarriesATopicsProgress() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("protocol coordinator worker router gateway"))
        .and()
        .resideOutsideOfPackage("io.tidemark.coordinator.topic")
        .and()
        .haveNameNotMatching(".*\\.SourceProgress")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io.tidemark.(connectors.(topic|kafka).|plan.progress.Topic).*")
        .check(CODE);
  }

  @Test
  void simulatedModulesReachTheWorldOnlyThroughThePlatform() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("consensus storage dataflow query coordinator worker router"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(TimeSlice.class, "cpuNanos")
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .check(CODE);
  }

  /** Returns classes with these letters for names, of which each uses the next. */
  private static Graph<String> ring(String names) {
    MutableGraph<String> uses = GraphBuilder.directed().build();
    for (int i = 0; i < names.length(); i++) {
      uses.putEdge("p." + names.charAt(i), "p." + names.charAt((i + 1) % names.length()));
    }
    return uses;
  }

  private static String[] packages(String modules) {
    return Stream.of(modules.split(" +", -1))
        .map(module -> "io.tidemark." + module + "..")
        .toArray(String[]::new);
  }
}
