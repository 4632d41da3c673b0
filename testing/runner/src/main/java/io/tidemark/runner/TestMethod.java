package io.tidemark.runner;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A method that is a test, or that makes several.
 *
 * @param id as JUnit selects it: {@code package.Class#method(parameter types)}
 * @param tags its own and its class's
 */
record TestMethod(String id, List<String> tags) {
  static TestMethod parse(String line) {
    List<String> fields = List.of(line.split("\t", -1));
    return new TestMethod(fields.getFirst(), fields.subList(1, fields.size()));
  }

  static String classOf(String id) {
    return id.split("#", 2)[0];
  }

  String line() {
    return Stream.concat(Stream.of(id), tags.stream()).collect(Collectors.joining("\t"));
  }

  /** Takes {@code Class} or {@code Class#method}, with none, some or all of the package. */
  boolean isNamed(String name) {
    String own = name.contains("#") ? id.substring(0, id.indexOf('(')) : classOf(id);
    return id.equals(name) || ("." + own).endsWith("." + name);
  }
}
