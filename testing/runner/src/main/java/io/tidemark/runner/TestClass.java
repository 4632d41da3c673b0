package io.tidemark.runner;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * A test class, or some of its methods.
 *
 * @param module the folder of its Maven module
 * @param name with its package
 */
record TestClass(Path module, String name, List<TestMethod> methods) {
  /** Says whether it may start clusters. */
  boolean isSystemTest() {
    return module.endsWith("system-tests");
  }

  boolean hasTag(String tag) {
    return methods.stream().anyMatch(method -> method.tags().contains(tag));
  }

  TestClass only(Predicate<TestMethod> wanted) {
    return new TestClass(module, name, methods.stream().filter(wanted).toList());
  }
}
