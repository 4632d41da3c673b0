package io.tidemark.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidemark.server.node.Roles;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maven lets a module use whatever its dependencies use. These rules say what it may. */
class ArchitectureTest {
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
  void simulatedModulesReachTheWorldOnlyThroughThePlatform() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("consensus storage dataflow query coordinator worker router"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .check(CODE);
  }

  private static String[] packages(String modules) {
    return Stream.of(modules.split(" +", -1))
        .map(module -> "io.tidemark." + module + "..")
        .toArray(String[]::new);
  }
}
